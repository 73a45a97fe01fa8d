//! Tables, streams, spills, jobs' output, the metadata store, the shared store, and the way to S3 and HDFS.

mod durable;
pub mod ipc;
pub mod meta;
pub mod objects;
pub mod output;
pub mod retry;
pub mod secrets;
pub mod shared;
pub mod spill;
pub mod streams;
pub mod tables;
