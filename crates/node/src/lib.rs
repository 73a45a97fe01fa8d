//! A Firstlight node: the process that gives the protocol its sockets, disks, clocks and threads.
//!
//! Every node is the same. It makes no decision about a job itself: it feeds events to the state machines of
//! `firstlight_protocol`, and carries out the actions that they return. `firstlight_server` puts HTTP and PostgreSQL
//! ports in front of it, through [`api`].
//!
//! Each module imports only those above it in this table, and each part holds only the handles that it uses.
//!
//! | Module | Role |
//! | --- | --- |
//! | `settings` | what an operator can set, and how the memory budget is divided |
//! | `scheduler` | the compute threads, and which job runs next |
//! | `metrics` | the counters that the other parts add to |
//! | `cluster` | members, failure detection, clocks, the catalog, jobs' records, and the messages between nodes |
//! | `jobs` | a job's plan and program, its events, its result and its output files |
//! | `streams` | logs streams' records, cuts them into chunks, writes their tables, and plans continuous jobs |
//! | `worker` | this node's part in each job: it maps, shuffles, reduces and checkpoints |
//! | `coordinator` | drives the jobs that this node coordinates, and takes over those of nodes that have failed |
//! | `operations` | plans, submits, follows and cancels jobs; collects garbage; reports load and metrics |
//! | `api` | the public handles to those operations |
//! | `node` | opens the stores, wires the parts together, routes messages to them, and drains |
//!
//! Network I/O runs on the caller's tokio runtime. Whatever computes, or waits for a local disk, runs on the
//! scheduler's threads.

pub mod api;
mod cluster;
mod coordinator;
#[cfg(test)]
mod fuzz;
mod jobs;
mod metrics;
mod node;
mod operations;
mod scheduler;
mod settings;
mod sinks;
mod streams;
mod worker;

pub use cluster::revocations::Revocations;
pub use cluster::versions::BUILD;
pub use firstlight_compute::budget::{Counting, runaway};
pub use firstlight_programs::Registry;
pub use firstlight_transport::certify;
pub use node::Node;
pub use scheduler::STACK_BYTES;
pub use settings::{Settings, digest_of};
