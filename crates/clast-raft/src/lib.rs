//! Raft group hosting with automatic voter replacement.
