//! Client for S3 endpoints and the Clast admin API.
