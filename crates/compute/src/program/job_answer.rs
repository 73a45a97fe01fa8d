//! The answer that a program gives at one cut.

use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::WindowId;
use firstlight_model::api::Counters;
use firstlight_storage::output::Part;

use crate::answer::ArrowRows;

/// An answer, ready to be sent.
#[derive(Debug)]
pub struct ProgramAnswer {
    /// How many rows the answer has, including any that are not in `rows`.
    pub row_count: u64,
    /// All the rows of an exact answer, or the first 10,000 of an estimate.
    pub rows: ArrowRows,
    /// An estimate's 95% intervals: for each estimated column, `[low, high]` or null in each row.
    pub intervals: Option<ArrowRows>,
    /// By column, why some or all of its cells have no interval.
    pub no_interval: BTreeMap<String, String>,
    /// The columns that are not estimates, but only values over the input that has been read.
    pub so_far: BTreeSet<String>,
    /// The columns whose cells are NULL, because their values would mislead.
    pub withheld: BTreeSet<String>,
    /// How many groups `HAVING` or `LIMIT` hides by their estimates, although they could be in the exact answer.
    pub undecided_groups: u64,
    /// An estimate's result before scaling, if the plan asks for receipts.
    pub unscaled_rows: Option<ArrowRows>,
    /// If an estimate rests on a sample of rows, the most that a group which it lacks can hold of the qualifying rows.
    pub unseen_share: Option<f64>,
    /// How precise an estimate is.
    pub precision: Precision,
    /// Whether every computed column is exact or has narrow intervals. Clients are told this, and not the `precision`.
    pub is_usable: bool,
    /// If it is imprecise, about how many times as many rows a usable one needs.
    pub shortfall: f64,
    /// The files that hold an exact answer's rows, in order, if the plan has an output: see [`crate::output`].
    pub written: Option<Vec<Part>>,
    /// The key under which a [`ResultSpill`](crate::ResultSpill) stored an exact answer's rows, if they are too many
    /// for `rows`. Each frame there is an [`ArrowRows`].
    pub spilled: Option<String>,
    /// The program's own counters, as in Hadoop.
    pub counters: Counters,
}

impl ProgramAnswer {
    /// The shortfall to assume where there is no interval to forecast from.
    pub const UNKNOWN_SHORTFALL: f64 = 4.0;

    /// An answer with no intervals, which more time will not make more precise.
    pub fn plain(row_count: u64, rows: ArrowRows) -> ProgramAnswer {
        ProgramAnswer {
            row_count,
            rows,
            intervals: None,
            no_interval: BTreeMap::new(),
            so_far: BTreeSet::new(),
            withheld: BTreeSet::new(),
            undecided_groups: 0,
            unscaled_rows: None,
            unseen_share: None,
            precision: Precision::Usable,
            is_usable: false,
            shortfall: ProgramAnswer::UNKNOWN_SHORTFALL,
            written: None,
            spilled: None,
            counters: Counters::new(),
        }
    }

    /// An answer with no rows.
    pub fn empty() -> ProgramAnswer {
        ProgramAnswer::plain(0, ArrowRows::default())
    }

    /// An exact answer whose rows are in these parts.
    pub fn written(row_count: u64, parts: Vec<Part>) -> ProgramAnswer {
        ProgramAnswer { row_count, written: Some(parts), ..ProgramAnswer::empty() }
    }

    /// An exact answer whose rows were spilled to the shared store, under `key`.
    pub fn spilled(row_count: u64, key: String) -> ProgramAnswer {
        ProgramAnswer { row_count, spilled: Some(key), ..ProgramAnswer::empty() }
    }
}

/// What a continuous query remembers of the windows that it has published, such as its running sums. Most have nothing.
pub type Carried = Vec<ArrowRows>;

/// The answers of a continuous job at one cut.
#[derive(Debug, Default)]
pub struct WindowAnswers {
    /// The exact answers of the closed windows that are to be published, in order. One that its own records made
    /// impossible to compute has the reason.
    pub closed: Vec<(WindowId, Result<ProgramAnswer, String>)>,
    /// The first window that `closed` does not account for.
    pub until: WindowId,
    /// What the last of `closed` leaves to later windows.
    pub carried: Carried,
    /// The results so far of the first few open windows.
    pub open: Vec<(WindowId, ProgramAnswer)>,
    /// The last window that has any state.
    pub last_held: Option<WindowId>,
}

/// What the scheduler needs to know of an estimate's quality. Each level implies those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Precision {
    /// More data would soon make the estimate more useful, so the job is scheduled ahead of those that are usable.
    Imprecise,
    /// The cells that can have intervals have narrow ones, or no cell of this query can have any.
    Usable,
    /// The estimate meets the job's `until_error`, so the job may stop.
    Sufficient,
}
