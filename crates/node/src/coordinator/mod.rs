//! Runs the coordinators of the jobs that this node has taken.
//!
//! [`firstlight_protocol::Coordinator`] makes every decision. This module feeds it events and carries out its actions.
//!
//! Invariant: a coordinator shows nothing before the job state that commits it is stored, and each such write is
//! conditional on the previous one. A coordinator that has been replaced is therefore fenced at its next write.
//!
//! | Module | Role |
//! | --- | --- |
//! | `registry` | routes inputs to each job's coordinator, and its answers to followers |
//! | `runner` | a coordinator's slow work: storing job states, checking files, computing answers |
//! | `window_driver` | the slow work of a continuous job: finding target frontiers, emitting windows |
//! | `driver` | one coordinator's event loop |
//! | `takeover` | gives orphaned jobs a new coordinator, and cleans up after ended ones |
//! | `garbage` | deletes what ended jobs and failed submits left behind |
//! | `profile` | where the job's time has gone, and the operator's limits on that |
//! | `events`, `latency` | the events that clients get, and metrics of how long they waited |

mod carried_state;
mod driver;
mod events;
mod garbage;
mod late_records;
mod latency;
mod profile;
mod registry;
mod relief;
mod runner;
mod stop_timer;
mod takeover;
mod waitlist;
mod window_driver;

pub(crate) use self::events::{other_build_event, recovery_event, started_event};
pub(crate) use self::garbage::collect_job_garbage;
pub(crate) use self::profile::JobLimits;
pub(crate) use self::registry::{
    Claim, CoordinatorInput, CoordinatorRegistry, Subscription, receive_partial_result, send_updates, serve_follower,
};
pub(crate) use self::runner::CoordinatorRunner;
pub(crate) use self::takeover::Takeover;
pub(crate) use self::waitlist::WaitlistDriver;
