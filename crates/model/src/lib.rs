//! Blocks, chunks, labels, cuts and plans: the plain data that every other crate speaks in.
//!
//! A [`Plan`] is stored once, when a job is submitted. Its [`Scan`] numbers every piece of work as a [`Chunk`].
//! From then on, all data carries a [`Label`] that says exactly which chunks it stands for, and a [`Cut`] says which
//! chunks an answer must stand for. The [`api`] module is what clients send and see.

pub mod access;
pub mod api;
mod block_set;
mod cut;
mod failure;
mod following;
mod ids;
mod label;
mod memo;
mod mix;
mod numbering;
mod placement;
mod plan;
pub mod profile;
mod programs;
pub mod progress;
mod sampling;
pub mod saved;
mod scan;
pub mod sink;
mod stage_graph;
pub mod stored;
pub mod stream;
mod text_options;
pub mod upload;
pub mod vital;
mod wall_clock;
mod windows;
mod zones;

pub use block_set::BlockSet;
pub use cut::Cut;
pub use failure::{Failure, abridge, may_be_abridged};
pub use following::{Freshness, SourceCheck, age_note};
pub use ids::{BlockId, EXTREME_LEVEL, JobId, Level, MapId, NodeId, Partition};
pub use label::{ChunkId, Label, Overlap, Span};
pub use memo::Memo;
pub use mix::mix;
pub use numbering::Numbering;
pub use placement::Placement;
pub use plan::{
    Fraction, Options, OutputFormat, PinnedTable, Plan, PlannerFlags, ScannedBranch, SegmentId, SqlEdition,
    TableVersion, TimeZone, Work,
};
pub use programs::{Code, Commands, Source, Step, UserProgram};
pub use sampling::SampleKey;
pub use scan::{Chunk, SampleLevel, Scan, ScanLevel};
pub use stage_graph::{Input, StageGraph, StageId};
pub use windows::{Continuous, Pane, Since, TargetFrontier, WindowId, Windowing};
pub use zones::Zones;
