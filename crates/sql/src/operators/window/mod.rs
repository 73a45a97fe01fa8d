//! Window functions.
//!
//! The common ones run as [`kernels`] over a sorted batch of many partitions. DataFusion runs the others, and any partition
//! that is too large to hold, which is [`streamed`] past it.
//!
//! Invariant: both give the same bits, since which of them a partition meets depends on the other keys in its bucket.

mod aggregates;
mod frames;
mod kernels;
mod streamed;

pub(crate) use self::kernels::WindowKernels;
pub(crate) use self::streamed::StreamedWindow;
