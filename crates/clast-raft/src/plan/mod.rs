//! Membership decisions, as pure functions of what was observed.

pub(crate) mod cold_start;
pub(crate) mod comparison;
#[cfg(test)]
mod tests;
pub(crate) mod voters;
