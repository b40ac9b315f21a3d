//! Raft groups on in-process nodes that talk over the real RPC transport.

mod bootstrap;
mod cluster;
mod copies;
mod damage;
mod followers;
mod full_disk;
mod hung_disk;
mod machine;
mod replacement;
mod restart;
