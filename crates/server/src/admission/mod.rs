//! Admission control, which both ports share: how much of the node clients may take, and each user's fair part of it.
//!
//! Invariant: whatever a client can make the node hold has a bound, and no one user can lock the others out.

pub(crate) mod bodies;
pub(crate) mod connections;
pub(crate) mod holdings;
pub(crate) mod places;
mod quotas;
pub(crate) mod replies;

pub(crate) use self::quotas::{BODY_DEADLINE, Quotas};
