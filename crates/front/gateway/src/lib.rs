//! Serves every committed table of a cluster as a Delta table over read-only S3.
