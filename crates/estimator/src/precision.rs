//! Whether an estimate is good enough to act on, or to stop at, and if not, how many more rows it needs.
//!
//! Each row is graded on the partition that computes its intervals. The verdict needs the grades of every partition,
//! because a group counts only if it has 0.1% of all the rows.

use arrow::array::UInt64Array;
use firstlight_compute::{Precision, ProgramAnswer};

use super::cell::{CellEstimate, MIN_GROUP_SHARE};
use super::linearisation::Groups;
use super::reason::Reason;
use super::unseen::unseen_blocks;

/// An estimate is usable once all but a tenth of its cells are within 5%, both in their intervals and in truth.
pub(super) const USABLE_ERROR: f64 = 0.05;
/// A correlation nearer zero than this is judged against this, so that an error of 5% is 0.01.
pub(super) const CORRELATION_ERROR_SCALE_MIN: f64 = 0.2;
/// The share of cells that may be outside [`USABLE_ERROR`] in a usable estimate.
const BAD_SHARE: f64 = 0.1;
/// A cell whose interval is only just narrow enough may still be off by more than [`USABLE_ERROR`]. For a cell this
/// narrow, that happens once in a thousand.
const SURE_ERROR: f64 = 0.6 * USABLE_ERROR;
/// The share of the cells between the two widths that are assumed to be off. At worst one in twenty is, but their
/// errors are correlated. The costs also differ: a job called usable too soon waits behind all the others, while one
/// called usable late only reads a few more blocks first.
const UNSURE_RISK: f64 = 0.15;
/// Stopping at the first narrow interval (optional stopping) favours samples that underestimate their variance. The
/// effect is small from this many blocks on.
const MIN_BLOCKS_FOR_USABLE: u32 = 32;
/// A cell's shortfall is recorded in steps, of which this many make a doubling.
const STEPS_PER_DOUBLING: f64 = 8.0;
/// A grade has room to tell so many branches of a union apart. In any later one, every group counts.
const BRANCHES_MAX: u8 = 7;

/// The precision of an answer whose rows have these grades. A group counts if it has `min_share` of the rows of all
/// the groups of its branch.
pub fn precision(grades: &UInt64Array, min_share: f64) -> Precision {
    let mut grades: Vec<Grade> = grades.values().iter().map(|&bits| Grade::from(bits)).collect();
    if grades.is_empty() {
        return Precision::Imprecise;
    }
    // More reading will never give this query an interval, so there is nothing to wait for.
    if grades.iter().all(|grade| !grade.can_have_intervals) {
        return Precision::Usable;
    }
    retain_scored(&mut grades, min_share);
    if grades.iter().any(|grade| !grade.is_group_set_stable) || grades.iter().all(|grade| grade.cells == 0) {
        return Precision::Imprecise;
    }
    if grades.iter().all(|grade| grade.is_sufficient) {
        return Precision::Sufficient;
    }
    let is_usable_by = |weight: fn(&Grade) -> f64| {
        let total = |cells: fn(&Grade) -> u8| grades.iter().map(|it| weight(it) * f64::from(cells(it))).sum::<f64>();
        let (all, narrow, sure) = (total(|it| it.cells), total(|it| it.narrow_cells), total(|it| it.sure_cells));
        let largest_unsure = grades.iter().filter(|it| it.sure_cells < it.narrow_cells).map(weight).fold(0.0, f64::max);
        (all - narrow) + (UNSURE_RISK * (narrow - sure)).max(largest_unsure) <= BAD_SHARE * all
    };
    // The test must pass both by the number of cells and weighted by the groups' rows.
    if is_usable_by(|_| 1.0) && is_usable_by(|grade| grade.rows.into()) {
        Precision::Usable
    } else {
        Precision::Imprecise
    }
}

/// Whether all but [`BAD_SHARE`] of the rows are free of *loose* cells, which [`precision`] does not wait for: those that can
/// have no interval, such as a maximum, and wide ones outside the ranking of a top-k answer.
pub fn has_few_loose_rows(grades: &UInt64Array, min_share: f64) -> bool {
    let mut grades: Vec<Grade> = grades.values().iter().map(|&bits| Grade::from(bits)).collect();
    retain_scored(&mut grades, min_share);
    grades.iter().filter(|grade| grade.has_loose_cell).count() as f64 <= BAD_SHARE * grades.len() as f64
}

/// About how many times as many rows would bring all but [`BAD_SHARE`] of the cells within [`USABLE_ERROR`], if intervals
/// narrow with the square root of the rows. It has no margin: a forecast that falls short costs one more estimate, and
/// one that overshoots costs as many rows again.
pub fn shortfall(grades: &UInt64Array, min_share: f64) -> f64 {
    let mut grades: Vec<Grade> = grades.values().iter().map(|&bits| Grade::from(bits)).collect();
    retain_scored(&mut grades, min_share);
    if grades.iter().all(|grade| grade.cells == 0) {
        return ProgramAnswer::UNKNOWN_SHORTFALL;
    }
    let steps_by = |weight: fn(&Grade) -> f64| {
        let mut by_steps = [0.0; 1 << u8::BITS];
        for grade in &grades {
            grade.shortfalls().for_each(|steps| by_steps[steps] += weight(grade));
        }
        let mut allowed = BAD_SHARE * grades.iter().map(|it| weight(it) * f64::from(it.cells)).sum::<f64>();
        let first_too_many = by_steps.iter().rposition(|cells| {
            allowed -= cells;
            allowed < 0.0
        });
        first_too_many.unwrap_or(0)
    };
    (steps_by(|_| 1.0).max(steps_by(|grade| grade.rows.into())) as f64 / STEPS_PER_DOUBLING).exp2()
}

/// The `grades` of some rows, with one more column of `cells` counted. Each is a value and its half-width, which is
/// infinite if it has no interval, or else `None` if it needs none. Rows that had no grades all weigh the same.
pub fn with_column(
    grades: Option<&UInt64Array>,
    cells: &[Option<(f64, f64)>],
    is_decisive: bool,
    until_error: Option<f64>,
) -> UInt64Array {
    let blank = Grade { rows: 1.0, is_group_set_stable: true, ..Grade::new(None, 0) };
    let grades = grades.cloned().unwrap_or_else(|| UInt64Array::from_value(blank.into(), cells.len()));
    let with_cell = |(bits, cell): (Option<u64>, &Option<(f64, f64)>)| {
        let mut grade = Grade::from(bits?);
        if let &Some((value, half_width)) = cell {
            let cell =
                CellEstimate { value, low: value - half_width, high: value + half_width, error_scale: value.abs() };
            grade.add(
                is_decisive,
                &if half_width.is_finite() { Ok(cell) } else { Err(Reason::RareGroup) },
                until_error,
            );
        }
        Some(u64::from(grade))
    };
    grades.iter().zip(cells).map(with_cell).collect()
}

/// The `grades` of the rows of a union of aggregates, given the number of each one's branch.
pub fn in_branches(grades: &UInt64Array, numbers: &[i32]) -> UInt64Array {
    let in_branch = |(&bits, &number): (&u64, &i32)| {
        u64::from(Grade { branch: number.clamp(0, BRANCHES_MAX.into()) as u8, ..Grade::from(bits) })
    };
    grades.values().iter().zip(numbers).map(in_branch).collect()
}

/// Leaves out the groups that are too small to count.
fn retain_scored(grades: &mut Vec<Grade>, min_share: f64) {
    for branch in 0..BRANCHES_MAX {
        let sizes = || grades.iter().filter(|it| it.branch == branch && !it.is_copy).map(|it| f64::from(it.rows));
        let min_rows = min_share * sizes().sum::<f64>();
        if sizes().any(|rows| rows >= min_rows) {
            grades.retain(|grade| grade.branch != branch || f64::from(grade.rows) >= min_rows);
        }
    }
}

/// The precision of one row. It is packed into a `u64` to travel with the row in a partial result.
#[derive(Clone, Copy, Debug)]
pub(super) struct Grade {
    /// The estimated number of input rows in the row's group. Only its upper 16 bits are packed.
    rows: f32,
    /// How many of its decisive cells have an interval, or will have one.
    cells: u8,
    /// How many of those are within [`USABLE_ERROR`].
    narrow_cells: u8,
    /// How many are within [`SURE_ERROR`].
    sure_cells: u8,
    /// The least and the greatest shortfall of the cells that are not narrow, as logarithms: see [`STEPS_PER_DOUBLING`].
    shortfall_steps: [u8; 2],
    /// Whether every cell meets the job's `until_error`.
    is_sufficient: bool,
    can_have_intervals: bool,
    /// See [`has_few_loose_rows`].
    has_loose_cell: bool,
    /// Whether enough has been read that no group of this size is likely to be missing.
    is_group_set_stable: bool,
    /// Whether another row shows the same group.
    pub(super) is_copy: bool,
    /// Its branch in a union of aggregates, up to [`BRANCHES_MAX`].
    branch: u8,
}

impl Grade {
    pub(super) fn new(groups: Option<&Groups<'_>>, row: usize) -> Grade {
        // A group seen in just one block suggests others that have not been seen at all (the Good-Turing argument).
        let is_group_set_stable = groups.is_some_and(|groups| {
            // A sample of rows is judged by its size instead, which only the coordinator knows for all partitions.
            groups.moments.is_some()
                || groups.sample.scan.read.blocks >= MIN_BLOCKS_FOR_USABLE
                    && groups.sample.largest_unread_stratum < MIN_GROUP_SHARE
                    && !groups.sample.lacks_outlying_key
                    && (groups.observations.of(row).len() > 1 || groups.is_complete(row))
        });
        // Blocks that could all have been missed may hold a whole group. Less than one block holds none.
        let may_lack_groups = groups.is_some_and(|groups| {
            let most_blocks = (MIN_GROUP_SHARE * f64::from(groups.sample.scan.whole.blocks)).max(1.0);
            // The coordinator knows what a sample of rows may lack, and what a census has found.
            let is_judged_here = groups.moments.is_none() && groups.census.is_empty();
            is_judged_here && !groups.are_known && unseen_blocks(&groups.sample.scan) > most_blocks
        });
        let rows = groups.map_or(0.0, |groups| groups.totals[0][row] * groups.scale(row)) as f32;
        Grade {
            rows,
            cells: 0,
            narrow_cells: 0,
            sure_cells: 0,
            shortfall_steps: [u8::MAX, 0],
            is_sufficient: !may_lack_groups,
            can_have_intervals: false,
            has_loose_cell: false,
            is_group_set_stable,
            is_copy: false,
            branch: 0,
        }
    }

    /// Counts one of the row's cells.
    pub(super) fn add(&mut self, is_decisive: bool, cell: &Result<CellEstimate, Reason>, until_error: Option<f64>) {
        self.can_have_intervals |= !cell.is_err_and(Reason::is_permanent);
        if cell.is_err_and(Reason::is_permanent) {
            self.has_loose_cell = true;
            return;
        }
        let is_within = |error: f64| cell.is_ok_and(|cell| cell.is_within(error));
        self.is_sufficient &= until_error.is_some_and(is_within);
        self.has_loose_cell |= !is_decisive && !is_within(until_error.unwrap_or(0.0).max(USABLE_ERROR));
        if is_decisive && self.cells < u8::MAX {
            self.cells += 1;
            self.narrow_cells += u8::from(is_within(USABLE_ERROR));
            self.sure_cells += u8::from(is_within(SURE_ERROR));
            if !is_within(USABLE_ERROR) {
                let excess = |cell: CellEstimate| (cell.high - cell.low) / 2.0 / (USABLE_ERROR * cell.error_scale);
                // A count of no events yet says nothing of how many rows it needs.
                let cell = cell.ok().filter(|cell| cell.error_scale > 0.0);
                let shortfall = cell.map_or(ProgramAnswer::UNKNOWN_SHORTFALL, |cell| excess(cell).powi(2));
                let steps = (STEPS_PER_DOUBLING * shortfall.log2()).round() as u8;
                self.shortfall_steps = [self.shortfall_steps[0].min(steps), self.shortfall_steps[1].max(steps)];
            }
        }
    }

    /// The shortfall of each cell that is not narrow, in steps. They are taken to be evenly spread.
    fn shortfalls(&self) -> impl Iterator<Item = usize> {
        let [least, greatest] = self.shortfall_steps.map(usize::from);
        let count = usize::from(self.cells.saturating_sub(self.narrow_cells));
        (0..count).map(move |place| greatest - greatest.saturating_sub(least) * place / (count - 1).max(1))
    }
}

/// The denominator of a proportion's relative error: the Bernoulli standard deviation. So an error of 5% is 1.1 points
/// at a proportion of 5%.
pub(super) fn proportion_error_scale(share: f64) -> f64 {
    (share * (1.0 - share)).sqrt().max(0.02)
}

impl From<Grade> for u64 {
    fn from(grade: Grade) -> u64 {
        let ([a, b], [.., c, d]) = (grade.shortfall_steps, grade.rows.to_le_bytes());
        let flags = u8::from(grade.is_sufficient)
            | u8::from(grade.can_have_intervals) << 1
            | u8::from(grade.is_group_set_stable) << 2
            | u8::from(grade.has_loose_cell) << 3
            | u8::from(grade.is_copy) << 4
            | grade.branch << 5;
        u64::from_le_bytes([a, b, c, d, grade.cells, grade.narrow_cells, grade.sure_cells, flags])
    }
}

impl From<u64> for Grade {
    fn from(bits: u64) -> Grade {
        let [a, b, c, d, cells, narrow_cells, sure_cells, flags] = bits.to_le_bytes();
        Grade {
            rows: f32::from_le_bytes([0, 0, c, d]),
            shortfall_steps: [a, b],
            cells,
            narrow_cells,
            sure_cells,
            is_sufficient: flags & 1 != 0,
            can_have_intervals: flags & 2 != 0,
            is_group_set_stable: flags & 4 != 0,
            has_loose_cell: flags & 8 != 0,
            is_copy: flags & 16 != 0,
            branch: flags >> 5,
        }
    }
}
