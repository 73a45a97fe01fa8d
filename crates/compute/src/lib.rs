//! What every kind of job computes with: aggregates, sorted runs, windows, and the [`Program`] that the engine calls.

pub mod aggregate;
pub mod answer;
pub mod budget;
pub mod output;
mod page;
mod program;
mod request;
mod result_spill;
pub mod runs;
mod stage;
pub mod windows;

pub use answer::ArrowRows;
pub use firstlight_storage::tables::Fetch;
pub use page::{HashRange, Page};
pub use program::{Coverage, MapOutput, Pages, Precision, Program, ProgramAnswer, Result};
pub use request::Request;
pub use result_spill::ResultSpill;
pub use stage::{Stage, StageInput, Task};
