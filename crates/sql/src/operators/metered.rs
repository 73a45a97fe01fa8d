//! Runs the costly nodes of an expression in steps, with a [budget check](firstlight_compute::budget::check) before
//! each.
//!
//! An Arrow kernel cannot be interrupted, so it must never be given too much at once. The arguments of each function,
//! cast, concatenation and pattern match are evaluated first. Their sizes bound its output and its work, and it is then
//! called on as many rows at a time as keep both small. An ordinary batch takes one step.
//!
//! Invariant: these nodes treat each row independently, so the step boundaries change no value.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{partition, sort_to_indices};
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{ColumnarValue, Operator};
use datafusion::physical_expr::expressions::{BinaryExpr, CaseExpr, CastExpr, Column, LikeExpr, Literal, TryCastExpr};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use super::sizes::{bytes_in, fixed_width, reserve, scalar_bytes, spend, widest};
use super::{RowBatch, long_replace, sizes, varying_like};

type Physical = Arc<dyn PhysicalExpr>;

/// The most bytes, or comparisons, in a step of more than one row.
const STEP_MAX: usize = 16 << 20;

/// The bytes that a kernel may allocate for each byte of its arguments, allowing for a buffer that grows by doubling or
/// for a wider encoding.
const LINEAR_GROWTH: usize = 3;

/// One row cannot be split, and this many comparisons take about half a second.
const ROW_COMPARISONS_MAX: usize = 1 << 28;

/// How many bytes of two texts are compared in the time that [`ROW_COMPARISONS_MAX`] allows for one comparison.
const BYTES_IN_A_COMPARISON: usize = 32;

/// The target duration of a pattern-matching step. A pattern's cost cannot be told from its length, so a first step of
/// one row is timed, and later steps are sized from it.
const STEP_TIME: Duration = Duration::from_millis(50);

/// A step keeps each regular expression that it compiles, and a short one can take 10 MB.
const PATTERNS_IN_A_STEP: usize = 4;

/// A constant of up to this size may be copied for each row of a batch without a reservation.
const SMALL_CONSTANT_BYTES: usize = 64;

/// The [work](super::work) of calling a function for one row, and the steps of a pattern that one unit pays for.
const CALL_UNITS: usize = 16;
const PATTERN_STEPS_IN_A_UNIT: usize = 16;

/// How a node's cost follows from its arguments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Cost {
    /// The cost is proportional to the arguments' bytes.
    Linear,
    /// The output may hold a copy of the argument at this index for each byte or item of the first argument.
    Substitutes(usize),
    /// The output holds a copy of the first argument, a separator, for each of the others.
    Separates,
    /// The node may compare each part of its first argument with each part of its second.
    Compares,
    /// As [`Cost::Compares`], but many bytes are compared at once.
    Searches,
    /// The output may hold a position or an offset for each byte or item of the first argument.
    Indexes,
    /// The node matches the regular expression in its second argument. `substitutes` is as in [`Cost::Substitutes`].
    Matches { substitutes: Option<usize> },
    /// A `LIKE` whose pattern is long, or differs between rows.
    Like,
    /// A branch of a `CASE`, whose value may be a constant that is then copied for each row.
    Branch,
}

impl Cost {
    fn of_function(name: &str) -> Cost {
        match name {
            "replace" | "array_replace_all" | "array_replace_n" => Cost::Substitutes(2),
            "array_to_string" => Cost::Substitutes(1),
            "concat_ws" => Cost::Separates,
            "array_positions" | "string_to_array" | "json_keys" => Cost::Indexes,
            "levenshtein" | "btrim" | "ltrim" | "rtrim" | "array_has_all" | "array_has_any" => Cost::Compares,
            "strpos" => Cost::Searches,
            "regexp_replace" => Cost::Matches { substitutes: Some(2) },
            "regexp_match" | "regexp_extract_all" | "regexp_split_to_array" => Cost::Matches { substitutes: Some(1) },
            name if name.starts_with("regexp_") => Cost::Matches { substitutes: None },
            _ => Cost::Linear,
        }
    }

    fn of(node: &Physical) -> Option<Cost> {
        if let Some(call) = node.downcast_ref::<ScalarFunctionExpr>() {
            return Some(Cost::of_function(call.name()));
        }
        if let Some(like) = node.downcast_ref::<LikeExpr>() {
            let is_plain = like.pattern().downcast_ref::<Literal>().is_some_and(is_small);
            return Some(if is_plain { Cost::Linear } else { Cost::Like });
        }
        if let Some(binary) = node.downcast_ref::<BinaryExpr>() {
            return match binary.op() {
                Operator::StringConcat => Some(Cost::Linear),
                Operator::RegexMatch | Operator::RegexIMatch | Operator::RegexNotMatch | Operator::RegexNotIMatch => {
                    Some(Cost::Matches { substitutes: None })
                }
                _ => None,
            };
        }
        let target = node.downcast_ref::<CastExpr>().map(CastExpr::cast_type);
        let target = target.or_else(|| node.downcast_ref::<TryCastExpr>().map(TryCastExpr::cast_type))?;
        fixed_width(target).is_none().then_some(Cost::Linear)
    }
}

/// Whether a call of this function on constants surely takes no more than one step.
pub(crate) fn is_cheap_call(function: &str, constants: &[&ScalarValue]) -> bool {
    let values = constants.iter().map(|&constant| ColumnarValue::Scalar(constant.clone()));
    let arguments = Arguments::new(values.collect(), Cost::of_function(function));
    let (bytes, mut comparisons) = arguments.cost_of(0..1);
    if let (Cost::Matches { .. }, [text, ..]) = (arguments.cost, constants) {
        // Each search for a match may read to the end of the text.
        comparisons = scalar_bytes(text).saturating_pow(2);
    }
    bytes.max(comparisons) <= STEP_MAX
}

fn is_small(constant: &Literal) -> bool {
    scalar_bytes(constant.value()) <= SMALL_CONSTANT_BYTES
}

/// Wraps `node` in a [`Metered`] if it may be costly. Its children must have been metered already.
pub(super) fn meter(node: Physical) -> Result<Physical> {
    // `CASE` evaluates each branch only for its own rows, so its arguments cannot be evaluated first.
    if node.is::<CaseExpr>() {
        let branch = |child: &Physical| match child.downcast_ref::<Literal>().is_some_and(is_small) {
            true => child.clone(),
            false if child.is::<Column>() => child.clone(),
            false => Arc::new(Metered { node: child.clone(), cost: Cost::Branch }),
        };
        let branches = node.children().into_iter().map(branch).collect();
        return node.with_new_children(branches);
    }
    Ok(match Cost::of(&node) {
        Some(cost) => Arc::new(Metered { node, cost }),
        None => node,
    })
}

/// A copy of `node` whose children have these `values` in so many rows, and the batch to evaluate it on.
pub(super) fn over_values(node: &Physical, values: &[ColumnarValue], count: usize) -> Result<(Physical, RecordBatch)> {
    let mut columns = Vec::new();
    let leaf = |value: &ColumnarValue| -> Physical {
        match value {
            ColumnarValue::Scalar(scalar) => Arc::new(Literal::new(scalar.clone())),
            ColumnarValue::Array(array) => {
                columns.push(array.clone());
                Arc::new(Column::new("", columns.len() - 1))
            }
        }
    };
    let kernel = node.clone().with_new_children(values.iter().map(leaf).collect())?;
    Ok((kernel, RowBatch::new(columns, count).batch()?))
}

/// Replaces a costly node, with the same children and the same value.
#[derive(Debug, Eq)]
struct Metered {
    node: Physical,
    cost: Cost,
}

/// A node's evaluated arguments, for one batch.
struct Arguments {
    values: Vec<ColumnarValue>,
    cost: Cost,
    /// The most that the bytes of the first argument are multiplied by, in output or in comparisons.
    factor: usize,
}

impl Arguments {
    fn new(values: Vec<ColumnarValue>, cost: Cost) -> Arguments {
        let widest_from = |place: usize| {
            let width = |value: &ColumnarValue| match value {
                ColumnarValue::Array(array) => widest(array),
                ColumnarValue::Scalar(scalar) => scalar_bytes(scalar),
            };
            // Subtract the four-byte offset, which is not part of the value.
            values.iter().skip(place).map(|value| width(value).saturating_sub(4)).max().unwrap_or(0)
        };
        let factor = match cost {
            Cost::Substitutes(place) | Cost::Matches { substitutes: Some(place) } => widest_from(place),
            Cost::Compares => widest_from(1),
            Cost::Searches => widest_from(1) / BYTES_IN_A_COMPARISON,
            Cost::Indexes => LINEAR_GROWTH * size_of::<u64>(),
            Cost::Separates => values.len(),
            Cost::Linear | Cost::Matches { .. } | Cost::Like | Cost::Branch => 0,
        };
        Arguments { values, cost, factor }
    }

    /// Each row's regular expression, if there is one and it is not a constant.
    fn patterns(&self) -> Option<&ArrayRef> {
        match (self.cost, self.values.get(1)) {
            (Cost::Matches { .. }, Some(ColumnarValue::Array(patterns))) => Some(patterns),
            _ => None,
        }
    }

    /// Whether these are the arguments of a `regexp_replace` with flags, whose text is long in this row.
    fn replaces_in_long_text(&self, row: usize) -> bool {
        let bytes = |text: &ColumnarValue| match text {
            ColumnarValue::Array(array) => bytes_in(array, row..row + 1),
            ColumnarValue::Scalar(scalar) => scalar_bytes(scalar),
        };
        matches!((self.cost, &self.values[..]), (Cost::Matches { substitutes: Some(2) }, [text, _, _, _])
            if bytes(text) > long_replace::LONG_BYTES)
    }

    /// Upper bounds on the bytes that a step over `rows` allocates, and the comparisons that it makes.
    fn cost_of(&self, rows: Range<usize>) -> (usize, usize) {
        let bytes = |value: &ColumnarValue| match value {
            ColumnarValue::Array(array) => bytes_in(array, rows.clone()),
            ColumnarValue::Scalar(scalar) => scalar_bytes(scalar) * rows.len(),
        };
        let linear = LINEAR_GROWTH * self.values.iter().map(bytes).sum::<usize>();
        let product = self.values.first().map_or(0, bytes).saturating_mul(self.factor);
        match self.cost {
            Cost::Compares | Cost::Searches => (linear, product),
            _ => (linear.saturating_add(product), 0),
        }
    }

    /// The [work](super::work) of so many `rows`, besides the bytes that their steps reserve.
    fn work(&self, rows: usize) -> usize {
        let (bytes, comparisons) = self.cost_of(0..rows);
        let pattern_steps = match (self.cost, self.values.get(1)) {
            (Cost::Matches { .. } | Cost::Like, Some(ColumnarValue::Scalar(pattern))) => {
                // A counted repetition copies its part of the pattern.
                let pattern = pattern.try_as_str().flatten().unwrap_or_default();
                let counts = pattern
                    .split('{')
                    .skip(1)
                    .filter_map(|rest| rest.split([',', '}']).take(2).filter_map(|it| it.parse().ok()).max());
                counts.fold(pattern.len(), usize::saturating_mul)
            }
            (Cost::Matches { .. } | Cost::Like, _) => return usize::MAX,
            _ => 0,
        };
        (bytes.saturating_mul(pattern_steps) / PATTERN_STEPS_IN_A_UNIT)
            .saturating_add(comparisons)
            .saturating_add(rows * CALL_UNITS)
    }

    /// Halves `rows` until they fit in one step, reserves memory for that step, and returns its rows.
    fn admit(&self, mut rows: Range<usize>) -> Result<Range<usize>> {
        loop {
            let (bytes, comparisons) = self.cost_of(rows.clone());
            if rows.len() > 1 && bytes.max(comparisons) > STEP_MAX {
                rows.end = rows.start + rows.len() / 2;
            } else if comparisons > ROW_COMPARISONS_MAX {
                return exec_err!(
                    "A function would compare each part of one long value with each part of another, {comparisons} \
                     times for one row. Shorten the values first"
                );
            } else {
                return Ok(reserve(bytes).map(|()| rows)?);
            }
        }
    }
}

impl Metered {
    fn evaluate_arguments_first(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let values = self.node.children().into_iter().map(|child| child.evaluate(batch)).collect::<Result<_>>()?;
        let (mut arguments, count) = (Arguments::new(values, self.cost), batch.num_rows());
        spend(|| arguments.work(count))?;
        if let Some(like) = self.node.downcast_ref::<LikeExpr>()
            && let Some(results) = varying_like::evaluate(like, &arguments.values)?
        {
            return Ok(ColumnarValue::Array(results));
        }
        let Some(patterns) = arguments.patterns() else { return self.evaluate_in_steps(&arguments, count) };

        // Sort the rows by their pattern, or every step would compile every pattern again.
        let order = sort_to_indices(patterns, None, None)?;
        for value in &mut arguments.values {
            if let ColumnarValue::Array(array) = value {
                *array = sizes::take(array, &order)?;
            }
        }
        // Invert the permutation, to return the results in the input's order.
        let mut places = vec![0; count];
        order.values().iter().zip(0..).for_each(|(&row, place)| places[row as usize] = place);
        let results = self.evaluate_in_steps(&arguments, count)?.into_array(count)?;
        Ok(ColumnarValue::Array(sizes::take(&results, &UInt32Array::from(places))?))
    }

    /// The result for one row, if that is a `regexp_replace` which the kernel might take too long over.
    fn replace_in_long_text(&self, arguments: &Arguments, row: usize) -> Result<Option<ArrayRef>> {
        let call = self.node.downcast_ref::<ScalarFunctionExpr>().filter(|_| arguments.replaces_in_long_text(row));
        let Some(call) = call else { return Ok(None) };
        let of_row = arguments.values.iter().map(|value| match value {
            ColumnarValue::Array(array) => Ok(array.slice(row, 1)),
            ColumnarValue::Scalar(scalar) => scalar.to_array(),
        });
        long_replace::replace_all(&of_row.collect::<Result<Vec<_>>>()?, call.return_type())
    }

    fn evaluate_in_steps(&self, arguments: &Arguments, count: usize) -> Result<ColumnarValue> {
        let (kernel, input) = over_values(&self.node, &arguments.values, count)?;
        // All the arguments are constants, so the kernel runs once.
        if input.num_columns() == 0 {
            arguments.admit(0..1)?;
            return match self.replace_in_long_text(arguments, 0)? {
                Some(text) => ScalarValue::try_from_array(&text, 0).map(ColumnarValue::Scalar),
                None => kernel.evaluate(&input),
            };
        }

        let same_pattern =
            arguments.patterns().map(|patterns| partition(std::slice::from_ref(patterns))).transpose()?;
        let same_pattern = same_pattern.map(|partitions| partitions.ranges()).unwrap_or_default();
        let mut max_rows = if matches!(self.cost, Cost::Matches { .. } | Cost::Like) { 1 } else { count };
        let (mut parts, mut start, mut step_time) = (Vec::new(), 0, STEP_TIME);
        while start < count || parts.is_empty() {
            let last_pattern = same_pattern.partition_point(|rows| rows.end <= start) + PATTERNS_IN_A_STEP - 1;
            let end = same_pattern.get(last_pattern).map_or(count, |rows| rows.end);
            let end = end.min(start + max_rows);
            // A long text takes a step of its own.
            let end =
                (start..end).find(|&row| arguments.replaces_in_long_text(row)).map_or(end, |row| row.max(start + 1));
            let rows = arguments.admit(start..end)?;
            if !rows.is_empty()
                && let Some(text) = self.replace_in_long_text(arguments, start)?
            {
                parts.push(text);
                start += 1;
                continue;
            }
            if rows.len() == count {
                return kernel.evaluate(&input);
            }
            let began = Instant::now();
            parts.push(kernel.evaluate(&input.slice(start, rows.len()))?.into_array(rows.len())?);
            let took = began.elapsed().max(Duration::from_micros(1));
            if rows.len() == 1 {
                // Each step compiles its pattern again. If that is slow, lengthen the steps so that compiling does not
                // dominate.
                step_time = step_time.max(2 * took);
            }
            max_rows = ((rows.len() as f64 * step_time.div_duration_f64(took)).ceil() as usize).clamp(1, count);
            start = rows.end;
        }
        Ok(ColumnarValue::Array(sizes::concat(&parts.iter().map(Arc::as_ref).collect::<Vec<&dyn Array>>())?))
    }
}

impl PhysicalExpr for Metered {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        if self.cost != Cost::Branch {
            return self.evaluate_arguments_first(batch);
        }
        let value = self.node.evaluate(batch)?;
        if let ColumnarValue::Scalar(constant) = &value {
            reserve(scalar_bytes(constant) * batch.num_rows())?;
        }
        Ok(value)
    }

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.node.return_field(input)
    }

    fn children(&self) -> Vec<&Physical> {
        self.node.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Physical>) -> Result<Physical> {
        Ok(Arc::new(Metered { node: self.node.clone().with_new_children(children)?, cost: self.cost }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.node.fmt_sql(f)
    }
}

impl fmt::Display for Metered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.node.fmt(f)
    }
}

impl PartialEq for Metered {
    fn eq(&self, other: &Self) -> bool {
        (&self.node, self.cost) == (&other.node, other.cost)
    }
}

impl Hash for Metered {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.node.hash(state);
    }
}
