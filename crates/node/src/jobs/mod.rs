//! A job as clients see it: submitting it, loading its code, following its answers and committing its output.

pub(crate) mod event;
pub(crate) mod follow;
pub(crate) mod hosting;
pub(crate) mod job;
pub(crate) mod loader;
pub(crate) mod output;
pub(crate) mod submit;
