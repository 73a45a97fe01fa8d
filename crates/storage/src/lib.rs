//! Everything that Firstlight reads from or writes to durable storage.
//!
//! - [`tables`]: users' files, indexed once and read a block at a time.
//! - [`streams`]: logs of ingested records, their sequencers' decisions, and their tables.
//! - [`sinks`]: where windows may be sent, and how far each sink has got.
//! - [`meta`]: the metadata store, in a folder or in etcd.
//! - [`shared`]: the shared store, for indexes, results and checkpoints.
//! - [`output`]: the files that a job writes for its user.
//! - [`spill`]: a node's temporary files.
//! - [`objects`]: access to S3 and HDFS, for all of the above.
//! - [`simd`]: the vector instructions that scans and aggregates use.

mod disk_turns;
mod durable;
pub mod ipc;
pub mod meta;
pub mod objects;
pub mod output;
mod part_digest;
pub mod private;
pub mod retry;
pub mod secrets;
pub mod shared;
pub mod simd;
pub mod sinks;
pub mod spill;
pub mod streams;
pub mod tables;
