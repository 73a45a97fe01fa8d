//! What the nodes of a cluster share, and what one node knows of the others. It runs no job itself.
//!
//! | Module | Role |
//! | --- | --- |
//! | `membership` | which nodes there are, by their leases in the metadata store |
//! | `health` | runs the failure detector, whose verdicts all jobs share |
//! | `store_watch` | makes this node give up its roles while it alone cannot reach an object store |
//! | `load` | asks a node how busy it is |
//! | `wire` | the messages and requests between nodes |
//! | `secret` | what nodes authenticate each other with |
//! | `clock` | a monotonic clock for timers, and the time of day that the nodes agree on |
//! | `lifecycle` | ties background tasks to the life of this node |
//! | `catalog` | tables by name, their indexes by version, and the state of their samples |
//! | `records` | jobs' plans and states in the metadata store |
//! | `blobs` | content-addressed objects that can be garbage collected safely |
//! | `quarantine` | keeps a query that brings one node down from going on to the others |
//! | `starting` | lets this node's start outlast an outage of the metadata store |
//! | `versions` | keeps different builds and storage formats apart |
//! | `migrations` | brings up to date what an earlier format stored |
//! | `rollback` | stops the cluster if its metadata store goes back in time |

pub(crate) mod blobs;
pub(crate) mod catalog;
pub(crate) mod clock;
mod fresh_reads;
pub(crate) mod health;
pub(crate) mod lifecycle;
mod lingering;
pub(crate) mod load;
pub(crate) mod membership;
pub(crate) mod migrations;
pub(crate) mod quarantine;
pub(crate) mod records;
pub(crate) mod revocations;
pub(crate) mod rollback;
pub(crate) mod secret;
pub(crate) mod starting;
pub(crate) mod store_watch;
pub(crate) mod versions;
pub(crate) mod wire;
