//! Streams on this node: ingesting records, sequencing them into chunks, and planning continuous jobs over them.

pub(crate) mod continuous;
pub(crate) mod freezes;
pub(crate) mod ingest;
pub(crate) mod key_conflicts;
pub(crate) mod relay;
pub(crate) mod sequencing;
pub(crate) mod status;
