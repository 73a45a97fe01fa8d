//! Many jobs on a large cluster of one-thread nodes of unequal speed, in virtual time.
//!
//! The coordinators, the workers and the scheduling policy are the real ones. Nothing fails here, and data has no
//! contents: this measures waits, and the rest of the simulator checks answers.

mod cluster;
mod coordinators;
mod thread;
mod waits;
mod workers;
mod workload;

pub use self::waits::Waits;
pub use self::workload::Load;
