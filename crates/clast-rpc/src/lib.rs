//! Multiplexed RPC over mutual TLS.
