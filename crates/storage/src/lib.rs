//! Tables, spills, the metadata store and the shared store.

pub mod spill;
pub mod tables;
