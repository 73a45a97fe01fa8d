//! What every kind of job computes with: aggregates, sorted runs, windows, and the [`Program`] that the engine calls.
//!
//! Each module imports only those above it:
//!
//! | Module | Role |
//! | --- | --- |
//! | `error`, `page` | [`Page`]: state in memory, sorted by the hash of its keys |
//! | [`digest`] | Hashes of rows, which show that two attempts at the same work differed |
//! | [`budget`] | Accounts for each query's working memory, and the points at which its tasks yield or stop |
//! | [`aggregate`] | `GROUP BY` state as pages, with exact and order-independent merging |
//! | [`runs`] | Sorted sequences of pages: labelling, merging, spilling and encoding them |
//! | [`answer`] | An answer's rows, as Arrow and as JSON |
//! | `program` | The [`Program`] and [`Stage`] traits, and what their methods take and return |
//! | [`windows`] | Runs a program once for each window of a stream |

pub mod aggregate;
pub mod answer;
pub mod budget;
pub mod digest;
mod error;
mod page;
mod program;
pub mod runs;
pub mod windows;

pub use answer::ArrowRows;
pub use error::Result;
pub use firstlight_storage::tables::Fetch;
pub use page::{HashRange, Page, Pages};
pub use program::{
    Carried, Changes, Coverage, EarlyResult, HeldPanes, MapOutput, Precision, Program, ProgramAnswer, Repeatable,
    Request, ResultSpill, Stage, StageInput, Task, WindowAnswers, output,
};
