//! The estimator on made-up logs, through real pages, judged as an outsider would judge it.

mod cases;
mod gate;
mod log;
mod query;
