//! Where a job's time has gone, as its coordinator knows it.
//!
//! | Module | Role |
//! | --- | --- |
//! | `keeper` | what the event loop calls |
//! | `profiler` | adds up the nodes' usage, and makes the stored profile of it |
//! | `diagnosis` | says why the last nodes were last, and what held the job up |
//! | `lag` | how far a continuous job is behind its stream |
//! | `limits` | the operator's limits on a job's time and CPU |

mod diagnosis;
mod keeper;
mod lag;
mod limits;
mod profiler;

pub(super) use self::keeper::ProfileKeeper;
pub(crate) use self::limits::JobLimits;
