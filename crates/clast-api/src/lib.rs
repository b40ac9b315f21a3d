//! HTTP front ends of a Clast gateway.
