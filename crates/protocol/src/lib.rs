//! The exchange and its coordination, as state machines with no I/O, no clock and no SQL.
//!
//! Events and the time go in; actions come out. The node carries the actions out with sockets and disks, and the
//! simulator with seeded faults. A job has one [`Coordinator`], and a [`Worker`] on each node.
//! Each partition of a stream has a [`Sequencer`].
//!
//! ```text
//!                 Ledger ── stored first ──► Orders
//!                   ▲                          │
//!   Coordinator ────┘                          ▼
//!     ▲      ▲                  Worker: mapper ── slices ──► Worker: reducer
//!     │      └────── Report (offers) ────┘                            │
//!     └─────────────────────────── yield at the cut ──────────────────┘
//! ```
//!
//! Every decision is first written to the job's [`Ledger`], and [`Orders`] are only ever a view of a stored ledger.
//! Orders and [`Report`]s state everything, never a difference. So any message may be lost, repeated or late, and a
//! deposed coordinator can only repeat what was once true.
//!
//! # Where the six rules are kept
//!
//! | Rule | Where |
//! | --- | --- |
//! | 1. Disjoint | `Reducer::fold`, `Intake::on_pulled`, and `Label::join` wherever data is merged |
//! | 2. Label equals cut | `Reducer::poll`, `Staging::start` |
//! | 3. Same cut | [`Coordinator::on_yield`]; between stages, the cut is part of an [`Edition`]'s label |
//! | 4. Write ahead | [`Coordinator::poll`] says nothing while a ledger is being stored |
//! | 5. Fence | [`CoordinatorAction::Store`] replaces exactly the ledger before it; [`Ledger::taken_over_by`] |
//! | 6. Reader's floor | [`Floor`] |
//!
//! A continuous job keeps the same rules, and its [`Course`] adds one: a window is forgotten only once it is published.
//!
//! Nothing else in this crate can make an answer wrong. The rest decides how soon it comes.

mod coordinator;
mod course;
mod edition;
mod floor;
mod ledger;
mod message;
mod sequencer;
mod terms;
mod worker;

pub use coordinator::{Coordinator, CoordinatorAction, Verdict, heir};
pub use course::{Base, Closing, Course, Debut, Harvest, Published};
pub use edition::{Edition, Lap, Portion, Progress, Pull, StageRun};
pub use floor::Floor;
pub use ledger::{Commit, Costs, Digest, Duty, Ending, Home, Ledger, ParcelId, Shift, ShiftId, Tally};
pub use message::{Offer, Orders, RebuildReport, Report, Role, Setback, ShiftReport, Slice};
pub use sequencer::{Probe, Sequencer};
pub use terms::{Terms, Time};
pub use worker::{
    Assignment, Delivery, Gathered, Holdup, Made, Output, Piece, Pulled, Source, Urgency, Worker, WorkerAction,
};
