//! Tests of the `clast` program on clusters of real processes.

mod access;
mod certificates;
mod churn;
mod cli;
mod consensus;
#[cfg(feature = "fault-injection")]
mod faults;
#[cfg(feature = "fault-injection")]
mod follower_reads;
mod fragments;
#[cfg(feature = "fault-injection")]
mod integrity;
#[cfg(feature = "fault-injection")]
mod links;
mod maintenance;
mod membership;
#[cfg(feature = "fault-injection")]
mod metadata_disks;
mod reads;
mod recovery;
#[cfg(feature = "fault-injection")]
mod redundancy;
mod repair;
mod restarts;
mod simulation;
mod slot_files;
#[cfg(feature = "fault-injection")]
mod status;
mod writes;

const PROGRAM: &str = env!("CARGO_BIN_EXE_clast");
