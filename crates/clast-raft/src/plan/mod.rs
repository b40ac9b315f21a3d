//! Membership decisions, as pure functions of what was observed.

pub(crate) mod cold_start;
pub(crate) mod comparison;
pub(crate) mod space;
#[cfg(test)]
mod tests;
pub(crate) mod voters;
