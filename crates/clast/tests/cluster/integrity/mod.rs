//! Bit rot, forging nodes, and what the participants of a repair receive.

mod colluders;
mod fixture;
mod oracle;
mod scrub;
mod undecodable;
