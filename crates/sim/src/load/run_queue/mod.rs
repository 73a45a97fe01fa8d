mod classes;
mod entry;
mod run_queue;
pub use {classes::*, entry::*, run_queue::*};
