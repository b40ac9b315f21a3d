//! Raft groups on in-process nodes that talk over the real RPC transport.

mod bootstrap;
mod cluster;
mod damage;
mod hung_disk;
mod machine;
mod replacement;
mod restart;
