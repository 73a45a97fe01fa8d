//! What a node provides to a user's program: its plan, its input, and the node's own services.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::runs::RunStore;
use firstlight_compute::{Program, Result};
use firstlight_model::Plan;

use super::input::Reader;
use super::write_rules::WriteRules;

/// A yield point: it lets more urgent work run, and fails if this work has been cancelled.
pub(super) type Pause<'a> = &'a (dyn Fn() -> Result<()> + Send + Sync);

/// The files that were sent with a job, by name.
pub type Files = BTreeMap<String, Bytes>;

/// The services that a node provides to one job's program.
pub trait Host: Send + Sync {
    /// Yields the thread to more urgent work, and fails if the job has ended. Call it often in long work, holding no
    /// lock.
    fn pause(&self) -> Result<()>;

    /// Adds to the job's log.
    fn log(&self, entry: String);

    /// The node's memory and disk, for runs of the program's own.
    fn run_store(&self) -> &RunStore;

    /// A folder for scratch files, which a program must remove by itself.
    fn scratch(&self) -> PathBuf;

    /// Whether the operator lets commands run where they cannot be traced.
    fn allows_untraced_commands(&self) -> bool {
        false
    }

    /// Stores, for all the job's nodes, an input on which the command in this role has succeeded.
    fn store_sound_input(&self, role: &str, input: &[Bytes]) -> Result<()>;

    /// What any of the job's nodes last gave to [`Host::store_sound_input`].
    fn sound_input(&self, role: &str) -> Result<Option<Vec<Bytes>>>;
}

/// All that a user's program is made from. Every node that takes part in a job makes its own.
pub struct Setup {
    /// The job's plan.
    pub plan: Arc<Plan>,
    /// The reader of the job's input.
    pub input: Reader,
    /// The node that the program runs on.
    pub host: Arc<dyn Host>,
    /// Where commands may not write. It does not bind a Rust program.
    pub write_rules: WriteRules,
}

/// Makes a registered program from a job's argument.
pub(super) type Factory = Arc<dyn Fn(&str, Setup) -> Result<Arc<dyn Program>> + Send + Sync>;
