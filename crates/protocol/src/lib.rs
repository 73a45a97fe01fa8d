//! The exchange and its coordination, as state machines with no I/O, no clock and no SQL.
//!
//! Events and the time go in; actions come out. The node carries the actions out with sockets and disks, and the
//! simulator with seeded faults. A job has one [`Coordinator`], and a [`Worker`] on each node.
//! Each partition of a stream has a [`Sequencer`]. Each node has a [`Detector`], whose verdicts all its jobs share;
//! [`Succession`] finds a job a new coordinator, and [`Failover`] leads a client's stream to it. Each node's
//! [`Waitlist`] and [`RunQueue`] decide which jobs go first.
//!
//! ```text
//!                 JobState ── stored first ──► Assignment
//!                   ▲                            │
//!   Coordinator ────┘                            ▼
//!     ▲      ▲                    Worker: mapper ── slices ──► Worker: reducer
//!     │      └────── Report (offers) ────┘                            │
//!     └────────────────────── partial result at the cut ──────────────┘
//! ```
//!
//! A mapper combines chunks into a parcel and sends each reducer its slice. Once all hold theirs, the mapper *offers*
//! the parcel, and the coordinator commits it by extending the cut. Each reducer then merges exactly the cut's chunks
//! into its state and sends a partial result, and the coordinator combines those into an answer.
//!
//! Every decision is first written to the [`JobState`], and an [`Assignment`] is only ever a view of a stored one.
//! Assignments and [`Report`]s carry full state, never a difference. So any message may be lost, repeated or late, and
//! a deposed coordinator can only repeat what was once true.
//!
//! # The six rules, and where each is enforced
//!
//! 1. **Disjoint.** Two pieces of data are merged only if their labels share no chunk. See `fold` in
//!    `worker/reducer.rs`, `on_pulled` in `worker/stage_input.rs`, and `Label::join`. The cut itself grows only by
//!    `Cut::extend`, in `extend_cut` in `coordinator/parcels.rs`.
//! 2. **Label equals cut.** State is evaluated only when its label is exactly the cut. See `poll` in
//!    `worker/reducer.rs`, `start` in `worker/stages.rs`, and `complete` in `worker/stage_input.rs`.
//! 3. **Same cut.** An answer combines partial results of one cut only. See `on_partial_result` in
//!    `coordinator/answer.rs`. Between stages, the cut is part of a [`StageOutputId`] and of its label.
//! 4. **Write ahead.** Nobody hears of a decision before it is stored. See `coordinator/writer.rs`, and the start of
//!    [`Coordinator::poll`]. Only a job's very first assignments, which hold no cut, go out while they are being
//!    stored: see `JobState::is_first`.
//! 5. **Fence.** A job state replaces only the one before it, so a deposed coordinator can store nothing. See
//!    [`JobState::taken_over_by`]; the node must carry out [`CoordinatorAction::Store`] as a compare-and-swap.
//! 6. **Reader's floor.** No client is given an answer older than one that it may have seen. See [`Floor`].
//!
//! A continuous job keeps the same rules and adds one: a window is dropped from state only once it is published. See
//! [`WindowProgress`] and `coordinator/windows.rs`. `scripts/break-rules` breaks each rule in turn, and shows that the
//! simulator notices.
//!
//! The rest of the coordinator and the worker decides how soon an answer comes, and not what is in it.

mod clock_vote;
mod coordinator;
mod follower;
mod health;
mod job_state;
pub mod lineage;
mod message;
mod restart;
mod scheduling;
mod sequencer;
mod sink;
mod spec;
mod stage_output;
mod stored_map_tasks;
mod takeover;
mod window_progress;
mod worker;

pub use clock_vote::{CLOCK_TOLERANCE, ClockBounds, ClockVote};
pub use coordinator::{Coordinator, CoordinatorAction, CoordinatorStart, Verdict, is_small_level, lanes_cached_by};
pub use follower::{Failover, Floor, Reconnect};
pub use health::peers::is_large_cluster;
pub use health::{
    CpuShare, Detector, Findings, Health, HealthMessage, Liveness, NodeVerdict, Reason, Remedy, Roster, TICK, Timeouts,
    VerdictLog, Vitals, Watchlist,
};
pub use job_state::{
    ChunkTotals, Commit, Costs, Digest, Ending, JobState, MapPurpose, MapTask, MapTaskId, ParcelId, ReduceTask,
};
pub use message::{Assignment, MapTaskReport, Offer, RebuildReport, Report, Slice, Stall, Task, TaskFailure};
pub use restart::RestartStep;
pub use scheduling::{
    Class, ClusterView, Demand, Need, Phase, Priority, RunQueue, Ticket, Urgency, Waitlist, WaitlistAction,
    WaitlistMessage, WorkItem,
};
pub use sequencer::{NextStep, Probe, Sequencer};
pub use sink::SinkStep;
pub use spec::{JobSpec, REFRESH_MAX, SMALL_PARCEL_CHUNKS, Time};
pub use stage_output::{Pull, StageOutputId, StageProgress, StageReport, StageRun, StageSlice};
pub use takeover::{Shard, Succession, TakeoverStep, successor_in_larger_build};
pub use window_progress::{Base, EmittedWindows, EpochStart, Published, WindowClose, WindowProgress};
pub use worker::{
    AwaitedMapping, BlockedOn, ChunkOutcome, ChunkWork, Delivery, FetchSource, Gathered, MapPriority, Piece, Pulled,
    StageResult, Worker, WorkerAction,
};
