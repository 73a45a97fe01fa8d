//! Map, combine and reduce: SQL on DataFusion, users' programs, and estimates.

pub mod aggregate;
pub mod answer;
pub mod budget;
pub mod estimate;
pub mod output;
mod page;
mod program;
pub mod programs;
pub mod runs;
mod shelf;
pub mod sql;
mod stage;
pub mod windows;

pub use answer::ArrowRows;
pub use firstlight_storage::tables::Fetch;
pub use page::{HashRange, Page};
pub use program::{Finished, Mapped, Pages, Precision, Program, Reach, Result};
pub use shelf::Shelf;
pub use stage::{Feed, Stage, Task};
