//! Streams on this node: taking in records, sequencing them, and the windows of continuous jobs.

pub(crate) mod continuous;
pub(crate) mod ingest;
pub(crate) mod sequencing;
