//! The exchange and its coordination, as state machines with no I/O, no clock and no SQL.
//!
//! Events and the time go in; actions come out. The node carries the actions out with sockets and disks, and the
//! simulator with seeded faults. A job has one [`Coordinator`], and a [`Worker`] on each node.
//! Each partition of a stream has a [`Sequencer`].
//!
//! ```text
//!                 Job state ── stored first ──► Orders
//!                   ▲                          │
//!   Coordinator ────┘                          ▼
//!     ▲      ▲                  Worker: mapper ── slices ──► Worker: reducer
//!     │      └────── Report (offers) ────┘                            │
//!     └─────────────────────────── yield at the cut ──────────────────┘
//! ```
//!
//! Every decision is first written to the job's [`JobState`], and [`Assignment`] are only ever a view of a stored job state.
//! Orders and [`Report`]s state everything, never a difference. So any message may be lost, repeated or late, and a
//! deposed coordinator can only repeat what was once true.
//!
//! # Where the six rules are retained
//!
//! | Rule | Where |
//! | --- | --- |
//! | 1. Disjoint | `Reducer::fold`, `Intake::on_pulled`, and `Label::join` wherever data is merged |
//! | 2. Label equals cut | `Reducer::poll`, `Staging::start` |
//! | 3. Same cut | [`Coordinator::on_partial_result`]; between stages, the cut is part of an [`StageOutputId`]'s label |
//! | 4. Write ahead | [`Coordinator::poll`] says nothing while a job state is being stored |
//! | 5. Fence | [`CoordinatorAction::Store`] replaces exactly the job state before it; [`JobState::taken_over_by`] |
//! | 6. Reader's floor | [`Floor`] |
//!
//! A continuous job keeps the same rules, and its [`WindowProgress`] adds one: a window is forgotten only once it is published.
//!
//! Nothing else in this crate can make an answer wrong. The rest decides how soon it comes.

mod coordinator;
mod floor;
mod job_state;
mod message;
mod sequencer;
mod spec;
mod stage_output;
mod window_progress;
mod worker;

pub use coordinator::{Coordinator, CoordinatorAction, Verdict, successor};
pub use floor::Floor;
pub use job_state::{
    ChunkTotals, Commit, Costs, Digest, Ending, JobState, MapPurpose, MapTask, MapTaskId, ParcelId, ReduceTask,
};
pub use message::{Assignment, MapTaskReport, Offer, RebuildReport, Report, Slice, Task, TaskFailure};
pub use sequencer::{Probe, Sequencer};
pub use spec::{JobSpec, Time};
pub use stage_output::{Pull, StageOutputId, StageProgress, StageReport, StageRun, StageSlice};
pub use window_progress::{Base, EmittedWindows, EpochStart, Published, WindowClose, WindowProgress};
pub use worker::{
    BlockedOn, ChunkOutcome, ChunkWork, Delivery, FetchSource, Gathered, MapPriority, Piece, Pulled, StageResult,
    Worker, WorkerAction,
};
