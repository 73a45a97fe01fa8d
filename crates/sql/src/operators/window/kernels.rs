//! The common window functions, each as one pass over a sorted batch that holds any number of whole partitions.
//!
//! DataFusion keeps a state for each partition, which costs microseconds. A shipment has only a few rows to share that.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Scalar, UInt32Array, UInt64Array};
use arrow::compute::kernels::zip::zip;
use arrow::compute::{CastOptions, SortColumn, SortOptions, cast_with_options, is_not_null};
use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use firstlight_compute::aggregate::hash_keys;

use super::aggregates::Frames;
use super::frames::{Edge, Frame, Layout, Place};
use crate::error::Result;
use crate::operators::sizes::{reserve, scalar_bytes, take};
use crate::operators::sorting::Sorting;
use crate::operators::{Expression, Order, RowBatch};

/// A window operator, all of whose calls have kernels.
pub(crate) struct WindowKernels {
    partition_by: Vec<(Expression, SortOptions)>,
    order_by: Vec<(Expression, SortOptions)>,
    calls: Vec<(Kernel, DataType)>,
}

/// The ranks of each partition that a query wants. Peers share a rank, so all of them count.
#[derive(Clone, Copy)]
pub(crate) struct TopRanks {
    pub most: usize,
    pub is_dense: bool,
}

enum Kernel {
    RowNumber,
    Rank(fn(Place) -> u64),
    Fraction(fn(Place) -> f64),
    /// `lag` or `lead`: the value so many rows on, or else the default.
    Shift(Expression, i64, ScalarValue),
    OverFrame(Expression, Frame, FrameKernel),
}

#[derive(Clone, Copy)]
enum FrameKernel {
    First,
    Last,
    Count,
    Extreme(Ordering),
    Sum { is_exact: bool },
    Mean { is_exact: bool },
}

impl WindowKernels {
    /// Returns `None` unless `plan` is a window whose calls all have kernels, and the same keys.
    pub(crate) fn of(plan: &LogicalPlan) -> Option<WindowKernels> {
        let LogicalPlan::Window(window) = plan else { return None };
        let schema = window.input.schema();
        let calls = window.window_expr.iter().map(|expr| match expr.clone().unalias_nested().data {
            Expr::WindowFunction(call) => Some(call),
            _ => None,
        });
        let calls = calls.collect::<Option<Vec<_>>>()?;
        let keys = &calls.first()?.params;
        let kernels = calls.iter().zip(&window.schema.fields()[schema.fields().len()..]).map(|(call, field)| {
            let has_same_keys = call.params.partition_by == keys.partition_by && call.params.order_by == keys.order_by;
            Some((Kernel::of(call, schema).filter(|_| has_same_keys)?, field.data_type().clone()))
        });
        let key = |key: &Expr, descending, nulls_first| {
            Some((Expression::compile(key, schema).ok()?, SortOptions::new(descending, nulls_first)))
        };
        Some(WindowKernels {
            calls: kernels.collect::<Option<_>>()?,
            partition_by: keys.partition_by.iter().map(|it| key(it, false, false)).collect::<Option<_>>()?,
            order_by: keys.order_by.iter().map(|it| key(&it.expr, !it.asc, it.nulls_first)).collect::<Option<_>>()?,
        })
    }

    /// Sorts decoded `rows`, and appends each call's values. Peers are put in the order of `ties`, or else keep their own.
    pub(crate) fn run(&self, rows: &RowBatch, ties: Option<&Order>) -> Result<RowBatch> {
        let (mut sorting, layout) = self.sort(rows)?;
        if let Some(ties) = ties.filter(|_| sorting.has_ties() && self.calls.iter().any(|(it, _)| it.sees_ties())) {
            sorting.refine(&ties.keys(rows)?)?;
        }
        let mut sorted = rows.take(&sorting.rows.into())?;
        let strictly = CastOptions { safe: false, ..Default::default() };
        for (kernel, planned) in &self.calls {
            reserve(sorted.count * planned.primitive_width().unwrap_or(0))?;
            sorted.columns.push(cast_with_options(&kernel.run(&sorted, &layout)?, planned, &strictly)?);
        }
        Ok(sorted)
    }

    /// Drops the rows that rank too low within this batch alone, unless its partitions are small. Which rows remain does
    /// not depend on their order.
    pub(crate) fn leading(&self, rows: RowBatch, ranks: TopRanks) -> Result<RowBatch> {
        const ROWS_IN_A_PARTITION_MIN: usize = 16;
        let keys = self.partition_by.iter().map(|(key, _)| key.evaluate(&rows)).collect::<Result<Vec<_>, _>>()?;
        let mut partitions = hash_keys(&keys, rows.count)?;
        partitions.sort_unstable();
        partitions.dedup();
        if partitions.len().saturating_mul(ranks.most.max(ROWS_IN_A_PARTITION_MIN)) >= rows.count {
            return Ok(rows);
        }
        let (sorting, layout) = self.sort(&rows)?;
        let ahead = |it: &Place| if ranks.is_dense { it.earlier_groups } else { it.peers.start - it.partition.start };
        let kept = layout.places().filter(|it| ahead(it) < ranks.most).map(|it| sorting.rows[it.row]);
        Ok(rows.take(&UInt32Array::from_iter_values(kept))?)
    }

    fn sort(&self, rows: &RowBatch) -> Result<(Sorting, Layout)> {
        let mut sorting = Sorting::new((0..rows.count as u32).collect());
        let mut sort_by = |keys: &[(Expression, SortOptions)]| -> Result<Vec<u32>> {
            for (key, options) in keys {
                sorting.refine(&[SortColumn { values: key.evaluate(rows)?, options: Some(*options) }])?;
            }
            Ok(sorting.borders())
        };
        let layout = Layout { partitions: sort_by(&self.partition_by)?, peers: sort_by(&self.order_by)? };
        Ok((sorting, layout))
    }
}

impl Kernel {
    fn of(call: &WindowFunction, schema: &DFSchema) -> Option<Kernel> {
        let (name, call) = (call.fun.name(), &call.params);
        if call.distinct || call.filter.is_some() || call.null_treatment == Some(NullTreatment::IgnoreNulls) {
            return None;
        }
        Some(match (name, &call.args[..]) {
            ("row_number", []) => Kernel::RowNumber,
            ("rank", []) => Kernel::Rank(|it| (it.peers.start - it.partition.start + 1) as u64),
            ("dense_rank", []) => Kernel::Rank(|it| it.earlier_groups as u64 + 1),
            ("percent_rank", []) => Kernel::Fraction(|it| {
                (it.peers.start - it.partition.start) as f64 / (it.partition.len() - 1).max(1) as f64
            }),
            ("cume_dist", []) => {
                Kernel::Fraction(|it| (it.peers.end - it.partition.start) as f64 / it.partition.len() as f64)
            }
            ("lag" | "lead", [value, rest @ ..]) => {
                let offset = match rest.first() {
                    None => 1,
                    Some(Expr::Literal(ScalarValue::Int64(Some(offset)), _)) => i64::from(i32::try_from(*offset).ok()?),
                    Some(_) => return None,
                };
                let default = rest.get(1).map_or(Some(&ScalarValue::Null), Expr::as_literal)?;
                let data_type = value.get_type(schema).ok().filter(|it| !it.is_null())?;
                let offset = if name == "lag" { -offset } else { offset };
                Kernel::Shift(Expression::compile(value, schema).ok()?, offset, default.cast_to(&data_type).ok()?)
            }
            (_, [value]) => {
                let frame = Frame::of(&call.window_frame)?;
                let kernel = FrameKernel::of(name, &value.get_type(schema).ok()?, frame)?;
                Kernel::OverFrame(Expression::compile(value, schema).ok()?, frame, kernel)
            }
            _ => return None,
        })
    }

    /// Whether its values depend on the order of peers.
    fn sees_ties(&self) -> bool {
        use FrameKernel::{Count, Extreme, Mean, Sum};
        match self {
            Kernel::Rank(_) | Kernel::Fraction(_) => false,
            Kernel::OverFrame(_, frame, Count | Extreme(_) | Sum { is_exact: true } | Mean { is_exact: true }) => {
                !frame.ignores_ties()
            }
            _ => true,
        }
    }

    fn run(&self, sorted: &RowBatch, layout: &Layout) -> Result<ArrayRef> {
        Ok(match self {
            Kernel::RowNumber => Arc::new(UInt64Array::from_iter_values(
                layout.places().map(|it| (it.row - it.partition.start + 1) as u64),
            )),
            Kernel::Rank(rank) => Arc::new(UInt64Array::from_iter_values(layout.places().map(rank))),
            Kernel::Fraction(fraction) => Arc::new(Float64Array::from_iter_values(layout.places().map(fraction))),
            Kernel::Shift(value, offset, default) => {
                let shifted = |Place { row, partition, .. }| {
                    Some(row.wrapping_add_signed(*offset as isize))
                        .filter(|it| partition.contains(it))
                        .map(|it| it as u32)
                };
                let rows = UInt32Array::from_iter(layout.places().map(shifted));
                let values = take(&value.evaluate(sorted)?, &rows)?;
                if default.is_null() {
                    return Ok(values);
                }
                reserve(scalar_bytes(default) * sorted.count)?;
                zip(&is_not_null(&rows)?, &values, &Scalar::new(default.to_array()?))?
            }
            Kernel::OverFrame(value, frame, kernel) => {
                kernel.run(&Frames { frame: *frame, layout, values: &value.evaluate(sorted)? })?
            }
        })
    }
}

impl FrameKernel {
    fn of(name: &str, argument: &DataType, frame: Frame) -> Option<FrameKernel> {
        let is_exact = argument.is_integer() || matches!(argument, DataType::Decimal128(..));
        // A float cannot be taken out of a sum again.
        let can_add = is_exact || *argument == DataType::Float64 && frame.0 == Edge::Partition;
        let is_ordered = argument.is_primitive() && !matches!(argument, DataType::Interval(_)) || argument.is_string();
        Some(match name {
            "first_value" => FrameKernel::First,
            "last_value" => FrameKernel::Last,
            "count" => FrameKernel::Count,
            "min" if is_ordered => FrameKernel::Extreme(Ordering::Less),
            "max" if is_ordered => FrameKernel::Extreme(Ordering::Greater),
            "sum" if can_add => FrameKernel::Sum { is_exact },
            "avg" if can_add => FrameKernel::Mean { is_exact },
            _ => return None,
        })
    }

    fn run(self, frames: &Frames<'_>) -> Result<ArrayRef> {
        let ranges = frames.frame.ranges(frames.layout).map(|frame| frame.start as u32..frame.end as u32);
        let rows = match self {
            FrameKernel::Count => return Ok(frames.counts()),
            FrameKernel::Sum { .. } => return frames.sums(),
            FrameKernel::Mean { .. } => return frames.means(),
            FrameKernel::First => ranges.map(|mut frame| frame.next()).collect(),
            FrameKernel::Last => ranges.map(|mut frame| frame.next_back()).collect(),
            FrameKernel::Extreme(wanted) => frames.extreme_rows(wanted)?,
        };
        Ok(take(frames.values, &rows)?)
    }
}
