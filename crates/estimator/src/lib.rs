//! Estimates of the exact answer from the state at a cut, with 95% confidence intervals where they can be trusted.
//!
//! If the table has a kept sample, a cut starts as a sample of rows, with textbook variances. Otherwise, and once it
//! reaches the table's own blocks, it is a cluster sample: blocks are what was drawn, and intervals come from the
//! variation between them.
//!
//! A block is *observed* if its own totals are stored in the state beside the combined ones, which is so for
//! the first [`observed_ranks`] of a scan. A *call* is one aggregate call of the query, and a *measure* is one of the
//! additive totals (a count, a sum, a sum of squares) from which a call's value follows.
//!
//! Invariant: an estimate is a function of the plan, the table's index and the cut. `docs/estimates.md` has the
//! method, and `journal/08-estimator.md` the measurements behind its constants.
//!
//! ```text
//! Estimator --at a cut--> CutSample --evaluate--> scaled values --HAVING, ORDER BY, LIMIT--> the rows that are shown
//!                              `------intervals(those rows)--> bounds, reasons and grades --> precision
//! ```
//!
//! | Step | Technique | Modules |
//! | --- | --- | --- |
//! | Design, before reading | Stratification, a take-all stratum | `strata`, `take_all`, `scan_order` |
//! | Point estimates | Ratio estimation within a sampling frame | `frame`, `cut_sample` |
//! | Variances | Taylor linearisation, successive differences | `linearisation`, `residuals` |
//! | Variances from rows | Horvitz-Thompson, and the handover to blocks | `row_sample` |
//! | Samples of keys | Allowances for large keys and heavy hitters | `key_sample` |
//! | Percentiles from rows | Woodruff's intervals | `percentiles` |
//! | What the sample missed | Bounds from block statistics | `tails`, `anomalies`, `outlying_keys` |
//! | Intervals | Student's t, widened for skew and selection bias | `margin`, `selection_bias`, `intervals` |
//! | When to stop | A grade for each row, and limits for the hidden ones | `precision`, `limits` |

mod anomalies;
mod block_statistics;
mod cell;
mod cut_sample;
mod estimator;
mod floats;
mod frame;
mod intervals;
mod key_sample;
mod limits;
mod linearisation;
mod margin;
mod outlying_keys;
mod percentiles;
mod precision;
mod reason;
mod residuals;
mod row_sample;
mod scan_order;
mod selection_bias;
mod strata;
mod stratum_keys;
mod tails;
mod take_all;
#[cfg(test)]
mod tests;

pub use self::block_statistics::{BlockStatistics, ExpressionBounds, InputColumn, Role};
pub use self::cell::{OutputColumn, Quantity};
pub use self::cut_sample::{CutSample, CutSamples};
pub use self::estimator::{Estimator, observed_ranks};
pub use self::intervals::{ColumnIntervals, Intervals};
pub use self::key_sample::{InnerGroups, KeyDesign};
pub use self::limits::Limits;
pub use self::percentiles::is_inner_percentile;
pub use self::precision::{MIN_GROUP_SHARE, precision, shortfall};
pub use self::reason::Reason;
pub use self::row_sample::{MIN_ROWS_FOR_ALL_GROUPS, blocks_take_over, unseen_share};
pub use self::scan_order::prioritize_scan;
pub use self::selection_bias::Selection;
