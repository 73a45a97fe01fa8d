//! Compiles a plan's `Aggregate` node to the engine's own [`firstlight_compute::aggregate`], whose state is mergeable.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, UInt16Array, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Int64Type, UInt16Type};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, GroupingSet};
use firstlight_compute::Page;
use firstlight_compute::aggregate::{Aggregation, Argument, Call, Detail, Function, Grouper};
use firstlight_storage::tables::dictionary_of;

use super::choice::AggregateInput;
use super::limits::{MAX_ROWS, too_many_rows};
use super::ranked_argument::RankedArgument;
use super::sizes::{decoded_bytes, reserve};
use super::{Expression, RowBatch};
use crate::error::{Error, Result};
use crate::semantics::function_of;

/// An aggregation, and the expressions that compute its keys, arguments and `FILTER`s from input rows.
pub(crate) struct Grouping {
    pub aggregation: Aggregation,
    keys: Vec<AggregateInput>,
    arguments: Vec<AggregateInput>,
    /// For each argument, a shorter way to it, if there is one.
    ranked: Vec<Option<RankedArgument>>,
    filters: Vec<Expression>,
    mode: Mode,
}

enum Mode {
    Plain,
    /// `ROLLUP`, `CUBE` or `GROUPING SETS`: each row is added once to each set. An extra last key identifies the set.
    Sets {
        key_types: Vec<DataType>,
        sets: Vec<KeySet>,
        values_of_no_rows: Vec<ArrayRef>,
    },
    /// The query has no aggregate here. Whole rows are the keys and are counted, so that they can be shuffled as state.
    RowsAsKeys,
}

/// One grouping set: which keys it includes, and its grouping id.
struct KeySet {
    included: Vec<bool>,
    id: ScalarValue,
}

impl Grouping {
    /// Compiles `node`. With `observed`, the state also has room for the per-block observations that the estimator
    /// needs.
    pub(crate) fn new(node: &Aggregate, observed: bool) -> Result<Grouping> {
        let input = node.input.schema();
        let types: Vec<DataType> = node.schema.fields().iter().map(|field| field.data_type().clone()).collect();
        let (key_types, outputs) = types.split_at(types.len() - node.aggr_expr.len());

        let (mut arguments, mut filters, mut calls) = (Vec::new(), Vec::new(), Vec::new());
        for (expr, output) in node.aggr_expr.iter().zip(outputs) {
            let Expr::AggregateFunction(call) = expr.clone().unalias_nested().data else {
                return Err(Error::refusal(format!("{expr} is not supported as an aggregate")));
            };
            let (function, values) = function_of(&call)?;
            let values = values.iter().map(|value| {
                Ok(Argument { index: place_in(&mut arguments, value), data_type: value.get_type(input)? })
            });
            let filter = call.params.filter.as_deref().map(|filter| place_in(&mut filters, filter));
            calls.push(Call { function, arguments: values.collect::<Result<_>>()?, filter, output: output.clone() });
        }

        let keys: Vec<Expr> = match &node.group_expr[..] {
            [Expr::GroupingSet(_)] => grouping_set_to_exprlist(&node.group_expr)?.into_iter().cloned().collect(),
            keys => keys.to_vec(),
        };
        let mode = match &node.group_expr[..] {
            [Expr::GroupingSet(sets)] => Mode::Sets {
                sets: key_sets(sets, &keys, &key_types[keys.len()])?,
                key_types: key_types.to_vec(),
                values_of_no_rows: Aggregation::new(&[], &calls)?.empty_result()?.1,
            },
            _ => Mode::Plain,
        };
        let aggregation = Aggregation::new(key_types, &calls)?;
        Ok(Grouping {
            aggregation: if observed { aggregation } else { aggregation.without_observations() },
            keys: compile_all(&keys, input)?,
            arguments: compile_all(&arguments, input)?,
            ranked: arguments.iter().enumerate().map(|it| RankedArgument::of(it, &calls, input)).collect(),
            filters: filters.iter().map(|filter| Expression::compile(filter, input)).collect::<Result<_, _>>()?,
            mode,
        })
    }

    /// See [`Aggregation::with_joint_calls`].
    pub(crate) fn with_joint_calls(self, joint: &[Vec<usize>]) -> Grouping {
        Grouping { aggregation: self.aggregation.with_joint_calls(joint), ..self }
    }

    /// A grouping that carries rows of `schema` to the reducers unchanged.
    pub(crate) fn of_rows(schema: &DFSchema) -> Result<Grouping> {
        let types: Vec<DataType> = schema.fields().iter().map(|field| field.data_type().clone()).collect();
        let count = Call { function: Function::Count, arguments: Vec::new(), filter: None, output: DataType::Int64 };
        Ok(Grouping {
            aggregation: Aggregation::new(&types, &[count])?.without_observations().with_verbatim_keys(),
            keys: compile_all(&schema.columns().into_iter().map(Expr::Column).collect::<Vec<_>>(), schema)?,
            arguments: Vec::new(),
            ranked: Vec::new(),
            filters: Vec::new(),
            mode: Mode::RowsAsKeys,
        })
    }

    /// See [`Aggregation::with_key_counts`].
    pub(crate) fn with_key_counts(self, calls: &[usize]) -> Grouping {
        Grouping { aggregation: self.aggregation.with_key_counts(calls), ..self }
    }

    /// See [`Aggregation::with_retired_groups`].
    pub(crate) fn with_retired_groups(self) -> Grouping {
        Grouping { aggregation: self.aggregation.with_retired_groups(), ..self }
    }

    /// How many groups each input row is added to.
    pub(crate) fn sets(&self) -> usize {
        if let Mode::Sets { sets, .. } = &self.mode { sets.len() } else { 1 }
    }

    /// Marks which of the `width` input columns are read.
    pub(crate) fn inputs(&self, width: usize) -> Vec<bool> {
        let mut live = vec![false; width];
        self.keys.iter().chain(&self.arguments).for_each(|input| input.mark_inputs(&mut live));
        self.filters.iter().for_each(|filter| filter.mark_inputs(&mut live));
        live
    }

    pub(crate) fn update(&self, grouper: &mut Grouper<'_>, rows: &RowBatch) -> Result<()> {
        self.add(grouper, rows, None)
    }

    /// Like [`Grouping::update`], for rows that carry a mark of which are [retired](Grouper::mark_retired).
    pub(crate) fn update_with_retired(&self, grouper: &mut Grouper<'_>, rows: &RowBatch) -> Result<()> {
        let retired = rows.carried[0].as_boolean().values();
        self.add(grouper, rows, Some(retired)).map(|()| grouper.mark_retired(retired))
    }

    fn add(&self, grouper: &mut Grouper<'_>, rows: &RowBatch, retired: Option<&BooleanBuffer>) -> Result<()> {
        let keys = self.keys.iter().map(|key| key.evaluate(rows)).collect::<Result<Vec<_>, _>>()?;
        let filters = self.filters.iter().map(|filter| filter.test(rows)).collect::<Result<Vec<_>, _>>()?;
        // A row that loses among those with all the same keys loses in every grouping set.
        let evaluate = |(argument, ranked): (&AggregateInput, &Option<RankedArgument>)| -> Result<ArrayRef> {
            let few = ranked.as_ref().map(|it| it.evaluate(&self.aggregation, rows, (&keys, &filters), retired));
            few.transpose()?.flatten().map_or_else(|| Ok(argument.evaluate(rows)?), Ok)
        };
        let arguments = self.arguments.iter().zip(&self.ranked).map(evaluate).collect::<Result<Vec<_>>>()?;
        // At worst each row is a new group, and every value is kept.
        let max_bytes = keys.iter().chain(&arguments).map(|column| decoded_bytes(column)).sum();
        let Mode::Sets { key_types, sets, .. } = &self.mode else {
            reserve(max_bytes)?;
            return Ok(grouper.update(rows.count, &keys, &arguments, &filters)?);
        };
        // Keys are grouped by their codes only if all the sets share their dictionaries.
        let ids = ScalarValue::iter_to_array(sets.iter().map(|set| set.id.clone()))?;
        for (number, set) in sets.iter().enumerate() {
            reserve(max_bytes)?;
            let mut keys = set.keys(&keys, key_types, rows.count)?;
            if let (Some(id), Ok(code)) = (keys.last_mut(), u16::try_from(number)) {
                *id = Arc::new(dictionary_of(vec![code; rows.count].into(), ids.clone())?);
            }
            grouper.update(rows.count, &keys, &arguments, &filters)?;
        }
        Ok(())
    }

    /// A page for each grouping set, from a `page` of the same calls by all the sets' keys, which is `finest`.
    pub(crate) fn roll_up<'a>(
        &'a self,
        finest: &Grouping,
        page: Page,
        detail: Detail,
    ) -> Result<impl Iterator<Item = Result<Page>> + use<'a>> {
        let Mode::Sets { key_types, sets, .. } = &self.mode else {
            return Err(Error::refusal("an aggregate has no sets to roll up; please report this bug"));
        };
        let keys = finest.aggregation.keys_of(&page)?;
        Ok(sets
            .iter()
            .map(move |set| Ok(self.aggregation.regroup(&page, &set.keys(&keys, key_types, page.rows())?, detail)?)))
    }

    /// Aggregates one batch into a page.
    pub(crate) fn page_of(&self, rows: &RowBatch) -> Result<Page> {
        let mut grouper = self.aggregation.grouper();
        self.update(&mut grouper, rows)?;
        Ok(grouper.finish(None)?)
    }

    /// Aggregates `rows` onto `pages`. They are merged once the newer pages are as large as the first, which amortises
    /// the cost of merging.
    pub(crate) fn fold(&self, pages: &mut Vec<Page>, rows: &RowBatch) -> Result<()> {
        self.fold_page(pages, self.page_of(rows)?)
    }

    /// Like [`Grouping::fold`], for rows that are a page already.
    pub(crate) fn fold_page(&self, pages: &mut Vec<Page>, page: Page) -> Result<()> {
        pages.push(page);
        if pages[1..].iter().map(Page::rows).sum::<usize>() >= pages[0].rows() && pages.len() >= 8 {
            *pages = vec![self.aggregation.combine(pages)?];
        }
        Ok(())
    }

    /// The node's output rows for the groups of one page.
    pub(crate) fn evaluate(&self, page: &Page) -> Result<RowBatch> {
        let (keys, values) = self.aggregation.evaluate(page)?;
        let Mode::RowsAsKeys = self.mode else { return Ok(RowBatch::new([keys, values].concat(), page.rows())) };
        // Expand each distinct row back into as many copies as were counted.
        let counts = values[0].as_primitive::<Int64Type>().values();
        if counts.iter().sum::<i64>() as u64 > MAX_ROWS {
            return Err(too_many_rows());
        }
        let copies = counts.iter().zip(0..).flat_map(|(&count, row)| std::iter::repeat_n(row, count as usize));
        Ok(RowBatch::new(keys, page.rows()).take(&UInt32Array::from_iter_values(copies))?)
    }

    /// The node's whole output, given all its state. Unlike [`Grouping::evaluate`], this returns the grand-total rows
    /// that SQL requires for an empty input.
    pub(crate) fn finalize(&self, pages: &[Page]) -> Result<RowBatch> {
        let page = self.aggregation.combine(pages)?;
        match &self.mode {
            Mode::Plain if page.rows() == 0 && self.keys.is_empty() => {
                Ok(RowBatch::new(self.aggregation.empty_result()?.1, 1))
            }
            Mode::Sets { .. } if page.rows() == 0 => {
                self.sets_of_no_rows(&[])?.map_or_else(|| self.evaluate(&page), Ok)
            }
            _ => self.evaluate(&page),
        }
    }

    /// The totals of an empty input: a row for each grouping set that has no keys but those whose one value is `known`.
    pub(crate) fn sets_of_no_rows(&self, known: &[Option<ArrayRef>]) -> Result<Option<RowBatch>> {
        let Mode::Sets { key_types, sets, values_of_no_rows } = &self.mode else { return Ok(None) };
        let known = |place: usize| known.get(place).cloned().flatten();
        let keys =
            key_types.iter().enumerate().map(|(place, key)| known(place).unwrap_or_else(|| new_null_array(key, 1)));
        let keys = Vec::from_iter(keys);
        let is_total =
            |set: &&KeySet| set.included.iter().enumerate().all(|(place, &has)| !has || known(place).is_some());
        let totals = sets
            .iter()
            .filter(is_total)
            .map(|set| Ok(RowBatch::new([set.keys(&keys, key_types, 1)?, values_of_no_rows.clone()].concat(), 1)));
        Ok(RowBatch::concat(&totals.collect::<Result<Vec<_>>>()?)?)
    }
}

impl KeySet {
    /// The keys of `count` rows in this set: NULL for each excluded key, and then the grouping id.
    fn keys(&self, keys: &[ArrayRef], types: &[DataType], count: usize) -> Result<Vec<ArrayRef>> {
        let keys = keys.iter().zip(types).zip(&self.included);
        let keys = keys.map(|((key, data_type), &included)| match key.as_dictionary_opt::<UInt16Type>() {
            _ if included => Ok(Arc::clone(key)),
            Some(key) => Ok(Arc::new(dictionary_of(UInt16Array::new_null(count), key.values().clone())?) as ArrayRef),
            None => Ok(new_null_array(data_type, count)),
        });
        keys.chain([Ok(self.id.to_array_of_size(count)?)]).collect()
    }
}

/// Assigns grouping ids as `grouping()` expects: one bit for each excluded key, with the number of earlier identical
/// sets above those bits.
fn key_sets(sets: &GroupingSet, keys: &[Expr], id_type: &DataType) -> Result<Vec<KeySet>> {
    let sets: Vec<Vec<&Expr>> = match sets {
        GroupingSet::Rollup(keys) => (0..=keys.len()).map(|length| keys[..length].iter().collect()).collect(),
        GroupingSet::Cube(keys) if keys.len() <= 8 => datafusion::logical_expr::utils::powerset(keys)?,
        GroupingSet::Cube(_) => return Err(Error::refusal("A CUBE can have at most 8 keys; use GROUPING SETS")),
        GroupingSet::GroupingSets(sets) => sets.iter().map(|set| set.iter().collect()).collect(),
    };
    let mut numbered: Vec<KeySet> = Vec::new();
    for set in sets {
        let included: Vec<bool> = keys.iter().map(|key| set.contains(&key)).collect();
        let repeats = numbered.iter().filter(|earlier| earlier.included == included).count() as u64;
        if keys.len() > repeats.leading_zeros() as usize {
            return Err(Error::refusal(
                "GROUPING SETS or a ROLLUP can have at most 64 keys, or fewer if a set is repeated; use a UNION ALL of several",
            ));
        }
        let id = included.iter().fold(repeats, |id, &included| id << 1 | u64::from(!included));
        numbered.push(KeySet { included, id: ScalarValue::UInt64(Some(id)).cast_to(id_type)? });
    }
    Ok(numbered)
}

/// The index of `expr` in `list`, which gains it if it is new. Calls with the same argument can then share their state.
pub(crate) fn place_in(list: &mut Vec<Expr>, expr: &Expr) -> usize {
    list.iter().position(|known| known == expr).unwrap_or_else(|| {
        list.push(expr.clone());
        list.len() - 1
    })
}

fn compile_all(exprs: &[Expr], schema: &DFSchema) -> Result<Vec<AggregateInput>> {
    Ok(exprs.iter().map(|expr| AggregateInput::compile(expr, schema)).collect::<Result<_, _>>()?)
}
