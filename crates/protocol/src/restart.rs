//! The order of the steps by which a batch job that has outlived its build gets a *successor*.
//!
//! The successor's id follows from the job's plan, and holds a plan or a tombstone, whichever is stored first. Any node may take
//! these steps at any time, and die after any of them. The job keeps its hint until one has taken them all.
//!
//! Invariant: once a cancel has taken its steps, it either sees the successor, or there will never be one.

/// What a node must do next. Each step but the writes asks the metadata store one question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestartStep {
    /// Where a cancel begins: store a tombstone under the successor's id, unless that is taken.
    Forbid,
    /// Where all others begin: does the job still have its hint?
    CheckHint,
    /// Does the successor have a plan?
    CheckPlan,
    /// Has the job been cancelled?
    CheckCancel,
    /// Plan the successor, and store its plan and its hint.
    Start,
    /// Does the successor have a job state?
    CheckBegun,
    /// Store the successor's hint, by which other nodes find it. The node that stored its plan may have died first.
    Hint,
}

impl RestartStep {
    /// The step after this one, which has succeeded with the answer `yes`, if there is any.
    pub fn next(self, yes: bool) -> Option<RestartStep> {
        use RestartStep::*;
        match self {
            Forbid => Some(CheckHint),
            CheckHint => yes.then_some(CheckPlan),
            CheckPlan => Some(if yes { CheckBegun } else { CheckCancel }),
            CheckCancel => (!yes).then_some(Start),
            CheckBegun => (!yes).then_some(Hint),
            Start | Hint => None,
        }
    }
}
