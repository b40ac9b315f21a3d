//! Storage nodes in one process, over the real transport and without Raft.

mod appends;
mod audits;
mod chains;
mod devices;
mod directories;
mod lost_files;
mod queues;
mod recoded_reads;
mod records;
mod restarts;
mod support;
mod tickets;
