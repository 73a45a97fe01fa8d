//! The process: sockets, disks, scheduling and the API.
//!
//! Every node is the same. It makes no decision about a job itself: it feeds events to the state machines of
//! `firstlight_protocol`, and carries out the actions that they return.
//!
//! | Module | Role |
//! | --- | --- |
//! | `api`, `submit`, `follow` | serve clients, for any job on any node |
//! | `access`, `perimeter`, `tls` | who is calling and what they may do; what is encrypted, and what is hidden |
//! | `coordinating` | drives the coordinators of the jobs that this node has taken |
//! | `working` | drives this node's worker in every job: maps, sends, reduces, rebuilds |
//! | `ingest`, `sequencing`, `clock` | log streams' records, decide their chunks, and write their tables |
//! | `continuous` | starts continuous jobs, finds their next chunks, and saves and reads their windows |
//! | `hosting` | plans and loads users' programs, and keeps their files and logs |
//! | `output` | commits the files that a job writes |
//! | `pool` | the compute threads, and whose turn it is |
//! | `quarantine` | keeps a query that brings one node down from going on to the others |
//! | `exchange`, `wire`, `router` | the connections between nodes, what they carry, and who gets it |
//! | `membership`, `catalog`, `records` | nodes, tables and jobs in the metadata and shared stores |
//! | `draining`, `versions` | leave without holding jobs up; keep different builds apart |
//! | `collection`, `copies` | delete old jobs, and what only they kept alive |
//! | `metrics`, `load` | tell operators how it is going |
//!
//! Network I/O runs on the caller's tokio runtime. Whatever computes, or waits for a local disk, runs on the pool.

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
mod streams;
mod worker;

pub use cluster::versions::BUILD;
pub use firstlight_compute::budget::Counting;
pub use firstlight_programs::Registry;
pub use firstlight_transport::certify;
pub use node::Node;
pub use scheduler::STACK_BYTES;
pub use settings::{Settings, digest_of};
