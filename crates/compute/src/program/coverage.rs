//! Coverage: how much of a job's input some state stands for.

use std::ops::Range;

use firstlight_model::{Cut, WindowId};

/// How much of the input some state stands for.
#[derive(Clone, Debug)]
pub struct Coverage {
    /// The chunks that the state stands for.
    pub cut: Cut,
    /// The sum of their weights.
    pub weight: u64,
    /// Whether that is every chunk, so that the answer is exact.
    pub complete: bool,
    /// For a continuous job, the windows that the cut closes. The program inside it is given just the window to answer
    /// for.
    pub windows: Range<WindowId>,
}
