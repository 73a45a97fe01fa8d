//! The protocol under seeded faults: one job on a simulated cluster, in virtual time.
//!
//! The coordinator, the workers, the failure detectors, takeover and clients' failover are the real ones. Everything
//! around them is a model of what a node does with their actions.
//!
//! A [`Scenario`] decides every event of a run, and a seed decides a scenario, so a failure replays exactly:
//!
//! ```text
//! cargo run --release -p firstlight-sim -- 0..1000000   # a range of seeds
//! cargo run --release -p firstlight-sim -- 4711         # one seed, with a trace
//! ```
//!
//! | Module | Stands in for |
//! | --- | --- |
//! | `world`, `node` | time, and processes that crash, freeze and keep their own clocks |
//! | `network`, `store` | the exchange; the metadata store and the shared store |
//! | `data` | run sets of state, as the chunks that are truly in them, whatever their labels say |
//! | `worker_driver`, `coordinator_driver`, `health`, `clients` | the node's drivers, and the people who watch |
//! | `stages` | jobs of several stages, which seeds from [`FIRST_STAGED_SEED`] on draw |
//! | `windows` | continuous jobs and their streams, which seeds from [`FIRST_CONTINUOUS_SEED`] on draw |
//! | `scenario`, `faults` | what goes wrong, and when; seeds from [`FIRST_SAMPLED_SEED`] on also draw a kept sample |
//! | `checks`, `marks` | one check for each promise, and proof that the rare branches ran |
//! | `sinks` | a separate model, of one sink and its destination |
//! | `revisions` | a separate model, of one partition of a stream that is altered and has a retention |
//! | `growth`, `salvage` | separate models, of a topic that gains partitions, and of a stream's own log that loses messages |
//! | `restarts` | a separate model, of a batch job that starts again on another build |
//! | `load` | a separate model, of many jobs that compete for a large cluster: `firstlight-sim load 400 2` |

mod checks;
mod clients;
mod coordinator_driver;
mod data;
mod faults;
mod growth;
mod health;
mod load;
mod marks;
mod network;
mod node;
mod outcome;
mod restarts;
mod revisions;
mod rng;
mod salvage;
mod scenario;
mod sinks;
mod stages;
mod store;
mod windows;
mod worker_driver;
mod world;

pub use checks::{Check, Violation};
pub use faults::{FOREVER, Fault, Harm, Moment, Victim};
pub use growth::{GrowthFlaw, run_growth};
pub use load::{Load, Waits};
pub use marks::Mark;
pub use outcome::{CallTimes, OpeningCosts, Outcome, SeedReport};
pub use restarts::{RestartFlaw, RestartPromise, run_restart};
pub use revisions::{Flaw, StreamPromise, StreamRun, run_stream};
pub use salvage::{SalvageFlaw, run_salvage};
pub use scenario::{FIRST_CONTINUOUS_SEED, FIRST_SAMPLED_SEED, FIRST_STAGED_SEED, Hazards, Poison, Scenario};
pub use sinks::{Deliveries, run_sink};
pub use windows::SimStream;
