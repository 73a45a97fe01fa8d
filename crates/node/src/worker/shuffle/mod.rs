//! Moves a job's data between nodes.
//!
//! Slices are pushed, from mappers to reducers. Stage outputs and retained runs are pulled, by the reducer that needs
//! them. Every transfer is one call, whose data counts only if the call finishes cleanly. Nothing is retried here: the
//! protocol decides what to do about a failure. A slice for a reducer on the same node needs no call, and is handed over.

mod client;
mod sender;
mod turns;

pub(super) use self::client::ShuffleClient;
pub(super) use self::sender::{SendEvent, ShuffleSender};
