//! A job as every part of a node sees it: its plan, its program, its events, and where its results go.
//!
//! | Module | Role |
//! | --- | --- |
//! | `job` | one shared copy of each job's plan and program |
//! | `loader` | builds a job's program from its plan |
//! | `loaded` | keeps that program for as long as the job runs here |
//! | `answer_schema` | the columns of a job's answer, which are known without its program |
//! | `joined` | a continuous query's own copy of the tables that it joins to |
//! | `hosting` | plans and loads users' programs, and keeps their files and logs |
//! | `sample_plan`, `sample_build` | the plan and the program of the job that builds a table's sample |
//! | `sample_draw`, `sample_segment`, `sample_uploads` | what that job's mappers draw, and how its reducers write and store it |
//! | `sample_shuffle` | how a sample's rows travel from that job's mappers to its reducers |
//! | `partial_results` | bounds the memory that a job's partial results take |
//! | `event` | what a job tells its clients, as nodes send and store it |
//! | `receipt` | the plan of a job's receipts, and its stored copy |
//! | `result` | a job's final result in the shared store |
//! | `output` | commits the files that a job writes |
//! | `saving` | makes a job's change to the saved views and tables |

pub(crate) mod analysis;
pub(crate) mod answer_schema;
mod changed_tables;
pub(crate) mod event;
pub(crate) mod history;
pub(crate) mod hosting;
pub(crate) mod job;
pub(crate) mod joined;
pub(crate) mod loaded;
pub(crate) mod loader;
mod outdated;
pub(crate) mod output;
pub(crate) mod partial_results;
pub(crate) mod receipt;
pub(crate) mod report;
pub(crate) mod result;
mod sample_build;
mod sample_draw;
mod sample_pieces;
pub(crate) mod sample_plan;
mod sample_segment;
mod sample_shuffle;
mod sample_uploads;
pub(crate) mod saving;
