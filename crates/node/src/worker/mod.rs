//! This node's part in every job: mapping chunks, shuffling slices, reducing partitions and running stages.
//!
//! No decision about a job is made here. The protocol's [`Worker`](firstlight_protocol::Worker) makes them, and a
//! driver feeds it events and hands its actions to the components below. Those know nothing of the driver: each owns
//! its own state, does one thing, and returns the outcome.
//!
//! | Module | Role |
//! | --- | --- |
//! | `workers`, `table` | the node's drivers, one for each job; the entry point for all that other nodes send |
//! | `driver` | runs one job's state machine, and offers its chunks to the scheduler |
//! | `pause_points` | holds a job where a test asks |
//! | `prefetcher` | fetches the blocks of the next chunks from an object store |
//! | `mapper` | maps one chunk into its parcel |
//! | `shared_scans` | maps a block that missed the cache for the other jobs that will need it |
//! | `shuffle` | sends slices and other runs to other nodes, and asks them for theirs |
//! | `reducer` | merges a partition's state at a cut, and computes its partial result |
//! | `last_panes` | keeps a continuous job's partitions by pane from one cut to the next |
//! | `stage`, `stage_runner` | compute a stage on one partition; share the threads between stages and chunks |
//! | `checkpointer` | writes partition state to the shared store, and restores it |
//! | `transfer` | encodes and decodes runs a few pages at a time, for the shuffle and for checkpoints |
//! | `services`, `scope`, `program`, `data` | what those share: the node's handles, and the job's pool, code and runs |

mod checkpointer;
mod data;
mod driver;
mod last_panes;
mod mapper;
pub(crate) mod pause_points;
mod planted;
mod prefetcher;
mod program;
mod reducer;
mod refresh;
mod reports;
mod scope;
mod services;
mod shared_scans;
mod shuffle;
mod stage;
mod stage_runner;
mod table;
#[cfg(test)]
mod tests;
mod transfer;
mod workers;

pub(crate) use self::reports::ReportOutbox;
pub(crate) use self::services::WorkerServices;
pub(crate) use self::shared_scans::SharedScans;
pub(crate) use self::workers::Workers;
