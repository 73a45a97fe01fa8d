//! `first`, `last` and `list` with an `ORDER BY`, whose values must not depend on the order in which rows arrive.
//!
//! Each row's sort keys and value are packed into bytes that compare as the keys do, and then as the value does. `first`
//! is the `min` of those bytes, `last` their `max`, and `list` their sorted list. So they are merged, shuffled and spilled
//! as any other aggregate is.
//!
//! Invariant: tied rows are ordered by the values of all the calls that have the same `ORDER BY`, from left to right. So
//! those calls see the rows in one order, and never piece together a row that does not exist.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StructArray, new_null_array};
use arrow::compute::{SortOptions, cast};
use arrow::datatypes::{DataType, Field, Fields};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{
    Accumulator, Aggregate, AggregateUDF, AggregateUDFImpl, Expr, ExprSchemable, LogicalPlan, Signature, SortExpr,
    Volatility, ident,
};

use super::build::{Names, columns_of, project, renamed};
use super::conversion::map_items;
use super::kernel::kernel;
use super::{intervals, nested};
use crate::semantics::floats::comparable;

/// The aggregates that take a value of any type. The engine computes `mode` as it is written.
pub(super) const NAMES: [&str; 4] = ["first", "last", "list", "mode"];

pub(super) fn declared(name: &'static str) -> Arc<AggregateUDF> {
    Arc::new(Declared { name, signature: Signature::any(1, Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declared {
    name: &'static str,
    signature: Signature,
}

impl AggregateUDFImpl for Declared {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        let value = arguments[0].clone();
        Ok(if self.name == "list" { DataType::new_list(value, true) } else { value })
    }

    fn accumulator(&self, _arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        plan_err!("{}() cannot be used over a window", self.name)
    }
}

/// Rewrites each such call in terms of packed rows. Types must be final by now.
pub(super) fn lower(plan: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let lowered = plan.transform_up_with_subqueries(|node| match &node {
        LogicalPlan::Aggregate(aggregate) if aggregate.aggr_expr.iter().any(|it| ordered_call(it).is_some()) => {
            lower_node(aggregate, names).map(Transformed::yes)
        }
        _ => Ok(Transformed::no(node)),
    });
    Ok(lowered?.data)
}

fn ordered_call(expr: &Expr) -> Option<AggregateFunction> {
    match expr.clone().unalias_nested().data {
        Expr::AggregateFunction(call) if matches!(call.func.name(), "first" | "last" | "list") => Some(call),
        _ => None,
    }
}

fn lower_node(node: &Aggregate, names: &Names) -> Result<LogicalPlan> {
    let ordered = Vec::from_iter(node.aggr_expr.iter().filter_map(ordered_call));
    let mut columns = columns_of(&node.schema);
    let first_call = columns.len() - node.aggr_expr.len();
    // The calls that stay as they are, and those of packed rows, each with its name.
    let (mut calls, mut of_packed) = (Vec::new(), Vec::<(Expr, String)>::new());
    for (expr, column) in node.aggr_expr.iter().zip(&mut columns[first_call..]) {
        let Some(call) = ordered_call(expr) else {
            calls.push(expr.clone());
            continue;
        };
        let (values, place) = values_to_pack(&call, &ordered);
        let (function, is_list) = match call.func.name() {
            "first" => (min_udaf(), false),
            "last" => (max_udaf(), false),
            _ => (call.func.clone(), true),
        };
        let (is_distinct, schema) = (is_list && call.params.distinct, node.input.schema());
        let packing = Packing::new(call.params.order_by, values, is_distinct, schema)?;
        let arguments = vec![packing.packed()];
        let lowered =
            AggregateFunction::new_udf(function, arguments, is_distinct, call.params.filter, Vec::new(), None);
        let lowered = Expr::AggregateFunction(lowered);
        let known = of_packed.iter().position(|(known, _)| *known == lowered).unwrap_or_else(|| {
            of_packed.push((lowered, names.next("PACKED")));
            of_packed.len() - 1
        });
        let packed = ident(&of_packed[known].1);
        *column = if is_list { packing.list_of(packed, place) } else { packing.value_of(packed, place) };
    }
    calls.extend(of_packed.into_iter().map(|(call, name)| call.alias(name)));
    let aggregate = Aggregate::try_new(node.input.clone(), node.group_expr.clone(), calls)?;
    project(LogicalPlan::Aggregate(aggregate), renamed(columns, &node.schema))
}

/// The values that follow the sort keys of `call`, and the place of its own among them.
fn values_to_pack(call: &AggregateFunction, all: &[AggregateFunction]) -> (Vec<Expr>, usize) {
    let (own, is_list) = (&call.params, call.func.name() == "list");
    if is_list && own.distinct {
        return (own.args.clone(), 0);
    }
    let peers =
        all.iter().map(|it| &it.params).filter(|it| it.order_by == own.order_by && (!it.distinct || *it == own));
    let mut values = Vec::new();
    for value in peers.clone().map(|peer| &peer.args[0]) {
        values.extend((!values.contains(value)).then(|| value.clone()));
    }
    let place = values.iter().position(|value| *value == own.args[0]).unwrap_or_default();
    // Later values cannot change which this one is. They are packed only so that all the calls can share one state.
    if is_list || peers.clone().any(|peer| peer.filter != own.filter) {
        values.truncate(place + 1);
    }
    (values, place)
}

/// How the sort keys and the values of a row become bytes, in Arrow's row format.
struct Packing {
    /// The keys, and then the values.
    columns: Vec<SortExpr>,
    types: Vec<DataType>,
    keys: usize,
    /// How many of the columns have their floats made canonical. Any other keeps its bits.
    compared: usize,
    converter: Arc<RowConverter>,
}

impl Packing {
    fn new(mut keys: Vec<SortExpr>, values: Vec<Expr>, is_distinct: bool, schema: &DFSchema) -> Result<Packing> {
        intervals::sort_by_length(&mut keys, schema);
        nested::sort_with_nulls_greatest(&mut keys, schema);
        let columns = Vec::from_iter(keys.iter().cloned().chain(values.into_iter().map(|it| it.sort(true, false))));
        let types = columns.iter().map(|column| column.expr.get_type(schema)).collect::<Result<Vec<_>>>()?;
        let field = |(column, own): (&SortExpr, &DataType)| {
            SortField::new_with_options(own.clone(), SortOptions::new(!column.asc, column.nulls_first))
        };
        let Ok(converter) = RowConverter::new(columns.iter().zip(&types).map(field).collect()) else {
            return plan_err!("A value here is of a type that cannot be put in order; select its parts instead");
        };
        let compared = if is_distinct { columns.len() } else { keys.len() };
        Ok(Packing { columns, types, keys: keys.len(), compared, converter: Arc::new(converter) })
    }

    /// The bytes of each row, which are never NULL.
    fn packed(&self) -> Expr {
        let direction = |key: &SortExpr| match (key.asc, key.nulls_first) {
            (true, false) => "_asc",
            (true, true) => "_nulls_asc",
            (false, false) => "_desc",
            (false, true) => "_nulls_desc",
        };
        let directions = String::from_iter(self.columns[..self.compared].iter().map(direction));
        let (types, compared, converter) = (self.types.clone(), self.compared, self.converter.clone());
        let pack = kernel(format!("pack{directions}"), DataType::Binary, move |columns| {
            let typed = columns.iter().zip(&types).enumerate().map(|(place, (column, own))| {
                cast(column, own).map(|column| if place < compared { comparable(column) } else { column })
            });
            Ok(Arc::new(converter.convert_columns(&typed.collect::<Result<Vec<_>, _>>()?)?.try_into_binary()?))
        });
        pack.call(self.columns.iter().map(|column| column.expr.clone()).collect())
    }

    /// One value of a packed row. The optimiser unpacks the row only once for all its values.
    fn value_of(&self, row: Expr, place: usize) -> Expr {
        let members =
            self.types[self.keys..].iter().zip(0..).map(|(own, n)| Field::new(n.to_string(), own.clone(), true));
        let (members, unpack) = (Fields::from_iter(members), self.unpacker());
        let unpacked = kernel("unpack", DataType::Struct(members.clone()), move |rows| {
            Ok(Arc::new(StructArray::try_new(members.clone(), unpack(&rows[0])?, None)?))
        });
        let own = self.types[self.keys + place].clone();
        let member = kernel(format!("value{place}"), own, move |rows| Ok(rows[0].as_struct().column(place).clone()));
        member.call(vec![unpacked.call(vec![row])])
    }

    /// One value of each of a list of packed rows.
    fn list_of(&self, rows: Expr, place: usize) -> Expr {
        let (own, unpack) = (DataType::new_list(self.types[self.keys + place].clone(), true), self.unpacker());
        let items = move |lists: &[ArrayRef]| Ok(map_items(&lists[0], |rows| Ok(unpack(rows)?.swap_remove(place)))?);
        kernel(format!("unpack_list{place}"), own, items).call(vec![rows])
    }

    /// A function from packed rows to their values. A group with no rows has NULL for its bytes, and so for each value.
    fn unpacker(&self) -> impl Fn(&ArrayRef) -> Result<Vec<ArrayRef>, ArrowError> + use<> {
        let (types, keys, converter) = (self.types.clone(), self.keys, self.converter.clone());
        move |rows| {
            let nulls = converter.convert_columns(&Vec::from_iter(types.iter().map(|own| new_null_array(own, 1))))?;
            let (rows, parser) = (cast(rows, &DataType::Binary)?, converter.parser());
            let rows = rows.as_binary::<i32>().iter().map(|row| row.map_or(nulls.row(0), |row| parser.parse(row)));
            converter.convert_rows(rows)?.iter().zip(&types).skip(keys).map(|(column, own)| cast(column, own)).collect()
        }
    }
}
