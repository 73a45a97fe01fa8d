//! The gate through which a node sends its requests to one outside service: an object store, etcd or Kafka.
//!
//! Invariant: a service that is slow or failing is sent fewer requests, never more. Requests wait here, where they can
//! be reordered and cancelled, and not in the service's own queue, where they cannot.
//!
//! [`Policy`] makes every decision. It is a state machine with no I/O, clock or randomness, so a simulator can run it.
//! [`Gate`] carries its decisions out, on Tokio.

mod gate;
mod policy;

use std::time::Duration;

pub use gate::Gate;
pub use policy::{Decision, Policy, RequestId};

/// A moment, as the time since some fixed start.
pub type Time = Duration;

/// What a gate must know of its service.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How many interchangeable servers the service has.
    pub servers: usize,
    /// The queueing delay that the gate aims at when it has one request in flight. It aims lower with more.
    pub target_delay: Duration,
    /// How many requests may be in flight before anything is known of the service.
    pub initial_limit: f64,
    /// The retries and hedges that are allowed each second besides their share of the answers. Without them, a node
    /// that sends little could never retry.
    pub spare_repeats_per_second: f64,
    /// A request fails once the whole service has been silent, or the request itself has been failing, for this long.
    /// Waiting for a service that is answering others does not count.
    pub patience: Duration,
}

/// The classes of request, most urgent first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Never waits. Only for requests whose number is bounded already, such as a lease's renewal or a job's commit.
    Vital,
    /// Results, and the small requests that a client is waiting for.
    #[default]
    Result,
    /// The blocks of a job that has no usable estimate yet.
    FirstBlocks,
    /// The blocks that a later refresh waits for. In a recovery there may be thousands.
    AwaitedBlocks,
    /// The rest of a scan, and other large transfers.
    Bulk,
    /// Checkpoints and garbage collection.
    Background,
}

/// A request's place in the queue. Within a priority, jobs take turns, and each job's lowest rank goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Urgency {
    /// The request's class.
    pub priority: Priority,
    /// The job that the request is for, or zero.
    pub job: u64,
    /// How late the job needs it.
    pub rank: u32,
}

impl From<Priority> for Urgency {
    fn from(priority: Priority) -> Urgency {
        Urgency { priority, job: 0, rank: 0 }
    }
}

/// What a gate must know of a request.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// Its place in the queue.
    pub urgency: Urgency,
    /// About how much it transfers. A large request may take longer without counting as slow.
    pub bytes: u64,
    /// Whether it may be sent more than once.
    pub repeat: Repeat,
}

/// When a request may be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeat {
    /// Its first failure is final.
    Never,
    /// After a failure.
    Retry,
    /// After a failure, and also beside an attempt that is unusually slow and has taken at least this long.
    Hedge(Duration),
}

/// How one attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome<T = (), E = ()> {
    /// The service gave a reply that a retry would not change. It may be a refusal.
    Answered(T),
    /// The service was too busy, or its reply was lost.
    Failed(E),
    /// No connection to the server could be made.
    Unreachable(E),
}

/// A gate's counters and levels, for metrics.
#[derive(Clone, Copy, Debug, Default)]
pub struct Statistics {
    /// All the attempts that were sent.
    pub attempts: u64,
    /// Those of them that were retries or hedges.
    pub repeats: u64,
    /// The requests that are waiting to be sent, or sent again.
    pub waiting: usize,
    /// How many requests may now be in flight.
    pub limit: f64,
}
