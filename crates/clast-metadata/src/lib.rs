//! Cluster and catalog state machines and their client.
