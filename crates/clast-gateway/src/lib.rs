//! Read path, write path, failure detection and repair.
