//! A replica's persistent state.

mod store;
mod view;

pub(crate) use store::Store;
pub use store::StoreError;
pub use view::{ReadView, Transaction};
