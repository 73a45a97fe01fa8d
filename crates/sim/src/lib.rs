//! The protocol under seeded faults: one job on a simulated cluster, in virtual time.
//!
//! The coordinator, the workers and the readers' floors are the real ones. Everything around them is a model of what a
//! node does with their actions. A [`Scenario`] decides every event of a run, and a seed decides a scenario, so a
//! failure replays exactly:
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
//! | `data` | piles of state, as the chunks that are truly in them, whatever their labels say |
//! | `working`, `coordinating`, `clients` | the node's drivers, and the people who watch |
//! | `staging` | jobs of several stages, which seeds from [`FIRST_STAGED_SEED`] on draw |
//! | `windows` | continuous jobs and their streams, which seeds from [`FIRST_CONTINUOUS_SEED`] on draw |
//! | `scenario`, `faults` | what goes wrong, and when |
//! | `checks`, `marks` | the judge: one checker a promise, and proof that the rare branches ran |

mod checks;
mod clients;
mod coordinating;
mod data;
mod dice;
mod faults;
mod marks;
mod network;
mod node;
mod outcome;
mod scenario;
mod staging;
mod store;
mod windows;
mod working;
mod world;

pub use checks::{Check, Violation};
pub use faults::{FOREVER, Fault, Harm, Moment, Victim};
pub use marks::Mark;
pub use outcome::{Effort, Outcome, Survey};
pub use scenario::{FIRST_CONTINUOUS_SEED, FIRST_STAGED_SEED, Hazards, Poison, Scenario};
pub use windows::Stream;
