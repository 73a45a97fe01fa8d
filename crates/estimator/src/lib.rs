//! Estimates of the exact answer from the state at a cut, with 95% confidence intervals where they can be trusted.
//!
//! A cut is seen as one of three kinds of sample:
//!
//! - **Rows**, if the scan starts with the table's kept sample. Its whole levels have textbook variances. After them,
//!   the blocks that have been read count exactly, and only the rest are estimated.
//! - **Keys**, if that sample was drawn by a column. Each key is then a cluster of rows.
//! - **Blocks**, if there is no kept sample. Intervals come from the variation between blocks.
//!
//! Some rows are *read whole* before the first interval: the sample's extreme rows, files that it does not cover yet, the
//! other branches of a `UNION ALL`, and take-all blocks. They count only for themselves, and add no variance.
//!
//! A block is *observed* if its own totals are stored in the state beside the combined ones, which is so for
//! the first [`observed_ranks`] of a scan. A *call* is one aggregate call of the query, and a *measure* is one of the
//! additive totals (a count, a sum, a sum of squares) from which a call's value follows. What mappers record, including
//! the moments and random groups of a level, is in [`firstlight_compute::aggregate`].
//!
//! Invariant: an estimate is a function of the plan, the table's index and the cut. `docs/estimates.md` has the
//! method, and entries 8, 75, 79 and 83 of the journal the measurements behind its constants.
//!
//! ```text
//! Estimator --at a cut--> CutSample --evaluate--> scaled values --HAVING, ORDER BY, LIMIT--> the rows that are shown
//!                              |------intervals(those rows)--> bounds, reasons and grades --> precision, shortfall
//!                              `------limits(hidden rows)----> whether they could yet be in the answer
//! ```
//!
//! | Step | Technique | Modules |
//! | --- | --- | --- |
//! | What a job knows before reading | The design, and the index's bounds | `estimator`, `block_statistics` |
//! | Design of a sample of blocks | Stratification, a take-all stratum | `strata`, `stratum_keys`, `null_times`, `take_all`, `scan_order` |
//! | Small groups in a sample of blocks | Two-phase sampling | `census` |
//! | Point estimates | Ratio estimation within a sampling frame | `frame`, `cut_sample` |
//! | A call as a linear function of measures | Taylor linearisation | `linearisation`, `paired` |
//! | Variances from rows | Horvitz-Thompson, over the rows that are not retired | `row_sample` |
//! | Variances from blocks | Successive differences | `residuals` |
//! | Samples of keys | Allowances for heavy hitters | `key_sample`, `large_keys` |
//! | Percentiles from rows | Woodruff's intervals | `percentiles` |
//! | Minima and maxima | The index's bounds | `extremes` |
//! | What the sample missed | The rule of three, at true bounds | `unseen`, `unread_keys`, `outlying_keys`, `loose_blocks` |
//! | Intervals | Student's t, widened for skew and selection bias | `margin`, `selection_bias`, `intervals` |
//! | Values of several groups | Balanced replication of the margins | `replicates` |
//! | When to stop | A grade for each row, and limits for the hidden ones | `precision`, `limits` |
//! | Shared types | Columns and cells, why a cell has no interval, conversions | `cell`, `sampling_error`, `reason`, `floats` |

mod block_statistics;
mod cell;
mod census;
mod cut_sample;
mod estimator;
mod extremes;
mod floats;
mod frame;
mod intervals;
mod key_sample;
mod large_keys;
mod limits;
mod linearisation;
mod loose_blocks;
mod margin;
mod null_times;
mod outlying_keys;
mod paired;
mod percentiles;
mod precision;
mod reason;
mod replicates;
mod residuals;
mod row_sample;
mod sampling_error;
mod scan_order;
mod selection_bias;
mod strata;
mod stratum_keys;
mod take_all;
#[cfg(test)]
mod tests;
mod trials;
mod unread_keys;
mod unseen;

pub use self::block_statistics::{ArgumentBounds, BlockStatistics, ExpressionBounds, Role, RowBounds, ValueRange};
pub use self::cell::{MIN_GROUP_SHARE, OutputColumn, Quantity};
pub use self::census::CensusDesign;
pub use self::cut_sample::CutSample;
pub use self::estimator::{Estimator, observed_ranks, ranks_to_observe};
pub use self::intervals::{ColumnIntervals, Intervals};
pub use self::key_sample::{InnerGroups, KeyDesign};
pub use self::limits::Limits;
pub use self::precision::{has_few_loose_rows, in_branches, precision, shortfall, with_column};
pub use self::reason::{Reason, is_estimable_from_rows};
pub use self::replicates::{REPLICATES, Replicates, half_width};
pub use self::row_sample::{MIN_ROWS_FOR_ALL_GROUPS, unseen_share};
pub use self::scan_order::prioritize_scan;
pub use self::selection_bias::Selection;
