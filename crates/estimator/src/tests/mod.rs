//! Tests of the estimator on synthetic logs. They go through real pages, and compare estimates with the exact answer.

mod cases;
mod gate;
mod log;
mod query;
mod rows;
