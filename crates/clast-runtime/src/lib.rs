//! The handles from which the subsystems of a gateway are built. Each is given those that it uses.
//!
//! | Module | Job |
//! |---|---|
//! | [`cluster`], [`keys`] | The gateway's identity, and its clients of the nodes and the metadata |
//! | [`peers`] | The health and load of each site, node and disk |
//! | [`audit`], [`certifier`] | Verify stored records and coefficient matrices |
//! | [`damage`], [`history`] | Carry observations between subsystems |
//! | [`admission`], [`compute`] | Bound memory and CPU use |
//! | [`worker`] | Background tasks |

pub mod admission;
pub mod audit;
pub mod certifier;
pub mod cluster;
pub mod compute;
pub mod damage;
pub mod history;
pub mod keys;
pub mod metrics;
pub mod names;
pub mod peers;
pub mod worker;
