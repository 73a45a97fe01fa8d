//! Tables, spills, jobs' output, the metadata store and the shared store.

mod durable;
pub mod meta;
pub mod output;
pub mod shared;
pub mod spill;
pub mod tables;
