//! Which work goes first: the whole policy, for the node and the simulator alike.
//!
//! A job *opens* until its estimate is usable, or to its end if it is short. Opening goes first on every node. The rest of
//! its scan is *finishing*. A job is *queued* only while others hold the memory, or give the nodes a second of work.
//!
//! | Module | Scope | Decides |
//! | --- | --- | --- |
//! | `coordinator::admission` | a job | its [`Phase`], and its forecast of cost |
//! | `places`, `waitlist` | the cluster | which jobs finish now, and when a submit is refused |
//! | `classes`, `entry`, `seniority`, `advances`, `tasks`, `run_queue` | a node | what the next free thread runs |
//! | `pressure` | a node | whether it is overloaded |
//!
//! Invariant: all of this affects only speed. `docs/operations.md` states the policy for operators.

mod advances;
mod classes;
mod entry;
mod places;
mod pressure;
mod run_queue;
mod seniority;
mod tasks;
#[cfg(test)]
mod tests;
mod waitlist;

use serde::{Deserialize, Serialize};

pub use self::classes::Class;
pub use self::entry::{Demand, Urgency};
pub use self::places::{Need, Ticket};
pub use self::run_queue::{RunQueue, WorkItem};
pub use self::tasks::Priority;
pub use self::waitlist::{ClusterView, Waitlist, WaitlistAction, WaitlistMessage};

/// Where a job stands with the scheduler. Continuous jobs and builds of samples are always finishing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// The job's client waits for a first useful answer, and that is forecast to be cheap.
    Opening {
        /// How many chunks that answer should need.
        goal: u32,
    },
    /// The job waits for its turn to finish. It stays on the nodes that it has, and reads a little for each refresh.
    Queued,
    /// It is the job's turn.
    #[default]
    Finishing,
}
