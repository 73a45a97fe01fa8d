//! Whether an estimate is good enough to act on, or to stop at.
//!
//! Each row is graded where its intervals are made. The verdict needs the rows of every partition, because a group
//! matters only if it has 0.1% of all the rows.

use arrow::array::UInt64Array;

use super::gauge::Groups;
use super::intervals::{Cell, OutputColumn};
use super::reason::Reason;
use firstlight_compute::Precision;

/// A group matters if it has this share of the rows.
pub(super) const MATTERS: f64 = 0.001;
/// An estimate is usable once all but a tenth of its cells are within 5%, both in their intervals and in truth.
const USABLE_ERROR: f64 = 0.05;
const BAD_SHARE: f64 = 0.1;
/// A cell whose interval is only just narrow enough may still be off by more. One this narrow is, once in a thousand.
const SURE_ERROR: f64 = 0.6 * USABLE_ERROR;
/// The share of the cells between the two that are allowed for being off. One in twenty is, at worst, but they tend to
/// be off together. And a job that is settled too soon waits behind all the others, where one settled late costs a few blocks.
const UNSURE_RISK: f64 = 0.15;
/// To stop at the first narrow interval favours samples that underrate their variance. That fades with more blocks.
const MIN_BLOCKS: u32 = 32;

/// How good the rows with these grades are. In a `top_k` answer every row matters, however small its group.
pub fn precision(grades: &UInt64Array, top_k: bool) -> Precision {
    let mut grades: Vec<Grade> = grades.values().iter().map(|&bits| Grade::from(bits)).collect();
    if grades.is_empty() {
        return Precision::Imprecise;
    }
    if grades.iter().all(|grade| !grade.can_have_intervals) {
        return Precision::Usable;
    }
    let least = MATTERS * grades.iter().map(|grade| f64::from(grade.rows)).sum::<f64>();
    if !top_k && grades.iter().any(|grade| f64::from(grade.rows) >= least) {
        grades.retain(|grade| f64::from(grade.rows) >= least);
    }
    if grades.iter().any(|grade| !grade.is_established) || grades.iter().all(|grade| grade.cells == 0) {
        return Precision::Imprecise;
    }
    if grades.iter().all(|grade| grade.is_sufficient) {
        return Precision::Sufficient;
    }
    let is_settled_by = |weight: fn(&Grade) -> f64| {
        let total = |cells: fn(&Grade) -> u8| grades.iter().map(|it| weight(it) * f64::from(cells(it))).sum::<f64>();
        let (all, narrow, sure) = (total(|it| it.cells), total(|it| it.narrow_cells), total(|it| it.sure_cells));
        let largest_unsure = grades.iter().filter(|it| it.sure_cells < it.narrow_cells).map(weight).fold(0.0, f64::max);
        (all - narrow) + (UNSURE_RISK * (narrow - sure)).max(largest_unsure) <= BAD_SHARE * all
    };
    if is_settled_by(|_| 1.0) && is_settled_by(|grade| grade.rows.into()) {
        Precision::Usable
    } else {
        Precision::Imprecise
    }
}

/// Whether a column is named as a rate, whose error is judged in points rather than against its own size.
pub(super) fn is_rate(name: &str) -> bool {
    name.ends_with("_rate")
}

/// How good one row is.
#[derive(Clone, Copy, Debug)]
pub(super) struct Grade {
    /// The estimated rows of its group.
    rows: f32,
    /// Its cells that have an interval, or will.
    cells: u8,
    narrow_cells: u8,
    sure_cells: u8,
    is_sufficient: bool,
    can_have_intervals: bool,
    /// Enough has been read that no group of its size is likely to be missing.
    is_established: bool,
}

impl Grade {
    pub(super) fn new(groups: Option<&Groups<'_>>, row: usize) -> Grade {
        // A group that has been met just once suggests others that have not been met at all.
        let is_established = groups.is_some_and(|groups| {
            groups.sample.scan.read.blocks >= MIN_BLOCKS
                && groups.sample.largest_unread_stratum < MATTERS
                && (groups.observations.of(row).len() > 1 || groups.frames[row].is_complete)
        });
        let rows = groups.map_or(0.0, |groups| groups.totals[0][row] * groups.frames[row].scale()) as f32;
        Grade {
            rows,
            cells: 0,
            narrow_cells: 0,
            sure_cells: 0,
            is_sufficient: true,
            can_have_intervals: false,
            is_established,
        }
    }

    pub(super) fn add(&mut self, output: &OutputColumn<'_>, cell: &Result<Cell, Reason>, until_error: Option<f64>) {
        self.can_have_intervals |= !cell.is_err_and(Reason::is_lasting);
        if cell.is_err_and(|reason| reason.is_lasting() || reason == Reason::NoValue) {
            return;
        }
        let is_within =
            |error: f64| cell.is_ok_and(|cell| (cell.high - cell.low) / 2.0 <= error * size(output.name, cell.value));
        self.is_sufficient &= until_error.is_some_and(is_within) && cell.is_ok_and(|cell| cell.may_stop);
        if output.is_decisive && self.cells < u8::MAX {
            self.cells += 1;
            self.narrow_cells += u8::from(is_within(USABLE_ERROR));
            self.sure_cells += u8::from(is_within(SURE_ERROR));
        }
    }
}

/// What an error is a share of. For a rate that is its standard deviation, so 5% is 1.1 points at a rate of 5%.
fn size(name: &str, value: f64) -> f64 {
    if is_rate(name) && (0.0..=1.0).contains(&value) { (value * (1.0 - value)).sqrt().max(0.02) } else { value.abs() }
}

impl From<Grade> for u64 {
    fn from(grade: Grade) -> u64 {
        let [a, b, c, d] = grade.rows.to_le_bytes();
        let flags = u8::from(grade.is_sufficient)
            | u8::from(grade.can_have_intervals) << 1
            | u8::from(grade.is_established) << 2;
        u64::from_le_bytes([a, b, c, d, grade.cells, grade.narrow_cells, grade.sure_cells, flags])
    }
}

impl From<u64> for Grade {
    fn from(bits: u64) -> Grade {
        let [a, b, c, d, cells, narrow_cells, sure_cells, flags] = bits.to_le_bytes();
        Grade {
            rows: f32::from_le_bytes([a, b, c, d]),
            cells,
            narrow_cells,
            sure_cells,
            is_sufficient: flags & 1 != 0,
            can_have_intervals: flags & 2 != 0,
            is_established: flags & 4 != 0,
        }
    }
}
