//! Users' own programs: Hadoop Streaming commands, Python functions, and Rust that is built into the nodes.
//!
//! A user's code is not trusted to keep the laws of [`Program`](firstlight_compute::Program), so for commands the
//! engine keeps them itself:
//!
//! ```text
//! map      block -> mapper -> sort -> combiner -> a page of pairs
//! combine  the union of the pairs; no user's code runs, so the order of merging cannot show
//! stage    sort -> reducer -> the next step's mapper -> sort -> combiner -> pages of pairs
//! reduce   sort -> reducer -> a part of the output, or the first lines of an estimate
//! ```
//!
//! One assumption is left: that a command gives the same pairs for the same input. It is checked with digests.

mod answer;
mod chain;
mod cpu_time;
mod host;
mod input;
mod mapreduce;
mod memory;
mod namespaces;
mod outages;
mod pairs;
mod process;
mod process_facts;
mod registry;
mod scratch;
mod shell;
mod signal_filter;
mod signal_scope;
mod sorting;
mod spool;
mod stage_digests;
mod steps;
#[cfg(test)]
mod tests;
mod tracer;
mod watchdog;
mod write_rules;

pub use self::answer::schema as schema_of_commands;
pub use self::host::{Files, Host, Setup};
pub use self::input::{Batches, Reader};
pub use self::registry::Registry;
pub use self::scratch::remove_task_folders;
pub use self::write_rules::WriteRules;
