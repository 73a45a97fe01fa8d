//! The one type to which values are brought that are compared, or that are alternatives for one result.
//!
//! Left to itself, DataFusion turns a float into a decimal when the two meet, which loses small values and fails on NaN
//! and on large ones. And it turns a number into text when it meets a string literal, and then ranks it as text.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Field, TimeUnit};
use datafusion::common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::binary::comparison_coercion;
use datafusion::logical_expr::{
    Cast, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, Subquery, Union, Values, cast,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use firstlight_storage::tables::sql_type_name;

use super::casts::{HUGEINT, item_of};
use super::nanoseconds;

/// Whether these are integers that only a `HUGEINT` can all hold. DataFusion would take a `DECIMAL` for them.
pub(super) fn need_hugeint(types: &[&DataType]) -> bool {
    types.iter().all(|it| it.is_integer() || it.is_null())
        && types.contains(&&DataType::UInt64)
        && types.iter().any(|it| it.is_signed_integer())
}

/// Casts integers to `HUGEINT` if one is that already, or if they need it. DataFusion might choose another `DECIMAL`,
/// which `//` would divide as a fraction.
pub(super) fn keep_whole(peers: &mut [&mut Expr], schema: &DFSchema) {
    let Ok(types) = peers.iter().map(|peer| peer.get_type(schema)).collect::<Result<Vec<_>>>() else { return };
    let is_huge = types.contains(&HUGEINT) && types.iter().all(|it| it.is_integer() || *it == HUGEINT);
    if is_huge || need_hugeint(&Vec::from_iter(&types)) {
        for (peer, _) in peers.iter_mut().zip(&types).filter(|(_, own)| own.is_integer()) {
            **peer = cast(std::mem::take(*peer), HUGEINT);
        }
    }
}

/// The type of a value, or of the innermost items of a list.
pub(super) fn leaf_of(data_type: &DataType) -> &DataType {
    item_of(data_type).map_or(data_type, leaf_of)
}

pub(super) fn with_leaf(data_type: &DataType, leaf: DataType) -> DataType {
    match item_of(data_type) {
        Some(item) => DataType::new_list(with_leaf(item, leaf), true),
        None => leaf,
    }
}

/// Casts each decimal in `expr`, at any depth of lists and structs, to the widest float that `peers` have in its place.
/// Integers that [need a `HUGEINT`](need_hugeint) are cast to that.
pub(super) fn promote_to_float(expr: &mut Expr, own: &DataType, peers: &[DataType]) {
    if let Some(promoted) = promoted(own, &Vec::from_iter(peers)) {
        *expr = cast(std::mem::take(expr), promoted);
    }
}

/// Gives a decimal 256 bits if one of its `peers` has them. DataFusion would give both one scale, which doubles that of a
/// product, or would find no type for both.
pub(super) fn widen_decimal(expr: &mut Expr, own: &DataType, peers: &[DataType]) {
    if let DataType::Decimal128(digits, scale) = *own
        && peers.iter().any(|peer| matches!(peer, DataType::Decimal256(..)))
    {
        *expr = cast(std::mem::take(expr), DataType::Decimal256(digits, scale));
    }
}

/// The type that [`promote_to_float`] casts to, or `None` if `own` stays as it is.
fn promoted(own: &DataType, peers: &[&DataType]) -> Option<DataType> {
    let peers = Vec::from_iter(peers.iter().map(|peer| leaf_of(peer)));
    let leaf = match leaf_of(own) {
        DataType::Struct(fields) => {
            let members = fields.iter().map(|field| {
                let namesakes = peers.iter().filter_map(|peer| match peer {
                    DataType::Struct(theirs) => Some(theirs.find(field.name())?.1.data_type()),
                    _ => None,
                });
                let promoted = promoted(field.data_type(), &Vec::from_iter(namesakes));
                promoted.map_or_else(|| field.clone(), |it| Arc::new(Field::new(field.name(), it, true)))
            });
            DataType::Struct(Some(members.collect()).filter(|members| members != fields)?)
        }
        leaf if leaf.is_decimal() => {
            [DataType::Float64, DataType::Float32].into_iter().find(|it| peers.contains(&it))?
        }
        leaf if leaf.is_integer() && need_hugeint(&peers) => HUGEINT,
        _ => return None,
    };
    Some(with_leaf(own, leaf))
}

/// The type to which numbers or times of type `own` are widened beside those of `other`, at any depth of lists and
/// structs. Times keep their own unit, in which they are sure to fit.
pub(super) fn widened(own: &DataType, other: &DataType) -> Option<DataType> {
    let leaf = match (leaf_of(own), leaf_of(other)) {
        (DataType::Struct(fields), DataType::Struct(theirs)) => {
            let members = fields.iter().map(|field| {
                let wider = theirs.find(field.name()).and_then(|(_, it)| widened(field.data_type(), it.data_type()));
                wider.map_or_else(|| field.clone(), |it| Arc::new(Field::new(field.name(), it, true)))
            });
            DataType::Struct(members.collect())
        }
        (DataType::Date32, DataType::Timestamp(_, zone)) => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
        (DataType::Timestamp(unit, None), DataType::Timestamp(_, zone)) => DataType::Timestamp(*unit, zone.clone()),
        (own, other) if own.is_decimal() && other.is_floating() => other.clone(),
        (own, other) if own.is_floating() && other.is_decimal() => own.clone(),
        (own, other) if need_hugeint(&[own, other]) => HUGEINT,
        // `//` would take the decimal for an integer.
        (DataType::Decimal128(_, 0), &HUGEINT) => return None,
        (own, other) if own.is_numeric() && other.is_numeric() => comparison_coercion(own, other)?,
        _ => return None,
    };
    (leaf != *leaf_of(own)).then(|| with_leaf(own, leaf))
}

/// Coerces `value`, and the one column of the subquery with which it is compared.
pub(super) fn coerce_subquery(value: &mut Expr, subquery: &mut Subquery, schema: &DFSchema) -> Result<()> {
    let (table, field) = subquery.subquery.schema().qualified_field(0);
    let types = [value.get_type(schema).unwrap_or(DataType::Null), field.data_type().clone()];
    let mut member = Expr::Column((table, field).into());
    coerce_key(value, &types[0], &types);
    coerce_key(&mut member, &types[1], &types);
    if member.try_as_col().is_none() {
        let coerced = Projection::try_new(vec![member], subquery.subquery.clone())?;
        subquery.subquery = Arc::new(LogicalPlan::Projection(coerced));
    }
    Ok(())
}

/// Coerces one of two values that are matched, by a join or by `IN`. They have these `types`, of which `own` is one.
pub(super) fn coerce_key(key: &mut Expr, own: &DataType, types: &[DataType; 2]) {
    if nanoseconds::have_no_common_type(types) {
        *key = nanoseconds::counted(std::mem::take(key));
    } else {
        promote(key, own, types);
    }
}

/// [`promote_to_float`], and reads text or a date beside a timestamp in the unit of that timestamp. DataFusion would take
/// nanoseconds, which overflow in the year 2262.
fn promote(expr: &mut Expr, own: &DataType, peers: &[DataType]) {
    match peers.iter().find(|peer| matches!(peer, DataType::Timestamp(..))) {
        Some(time) if own.is_string() || *own == DataType::Date32 => {
            *expr = cast(std::mem::take(expr), literal_type(time));
        }
        _ if let Some(finest) = finest_time_of_day(peers) => *expr = cast(std::mem::take(expr), finest),
        _ if peers.iter().all(DataType::is_decimal) => widen_decimal(expr, own, peers),
        _ => promote_to_float(expr, own, peers),
    }
}

/// The type that holds all of these, if they are times of day in several units, perhaps beside text and NULLs.
pub(super) fn finest_time_of_day(types: &[DataType]) -> Option<DataType> {
    let times = types.iter().filter(|own| !own.is_null() && !own.is_string()).map(|own| match own {
        DataType::Time32(unit) | DataType::Time64(unit) => Some((unit, own)),
        _ => None,
    });
    let times = times.collect::<Option<BTreeSet<_>>>().filter(|times| times.len() > 1)?;
    times.last().map(|&(_, finest)| finest.clone())
}

/// Gives each string literal among the alternatives for one result the type of the others, if those are numbers, times
/// or booleans. Any other text among them is refused.
pub(super) fn coerce_alternatives(alternatives: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    keep_whole(alternatives, schema);
    let types = Vec::from_iter(alternatives.iter().map(|it| it.get_type(schema).unwrap_or(DataType::Null)));
    let typed = types.iter().filter(|it| it.is_numeric() || it.is_temporal() || **it == DataType::Boolean).cloned();
    let Some(common) = typed.reduce(|left, right| comparison_coercion(&left, &right).unwrap_or(left)) else {
        return Ok(());
    };
    for (text, _) in alternatives.iter_mut().zip(&types).filter(|(_, own)| own.is_string()) {
        **text = match &**text {
            Expr::Literal(..) => cast(std::mem::take(*text), literal_type(&common)),
            // A parameter of no stated type, when it is NULL or has no value yet.
            Expr::Cast(Cast { expr: null, .. }) if null.as_literal() == Some(&ScalarValue::Null) => *null.clone(),
            _ => return plan_err!("Cannot mix VARCHAR and {} in one result; cast one of them", sql_type_name(&common)),
        };
    }
    Ok(())
}

/// The type as which to read a string literal that meets a value of type `other`.
pub(super) fn literal_type(other: &DataType) -> DataType {
    match other {
        DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone) => {
            DataType::Timestamp(TimeUnit::Microsecond, zone.clone())
        }
        _ => other.clone(),
    }
}

/// The type as which to read the texts of a list that are compared with a value of type `other`. A decimal gets more
/// places, so that an item is not rounded to a value that it does not equal.
pub(super) fn item_type(other: &DataType) -> DataType {
    const PLACES: i8 = 18;
    match *other {
        DataType::Decimal128(digits, scale @ 0..PLACES) => {
            let spare = (DECIMAL128_MAX_PRECISION - digits) as i8;
            DataType::Decimal128(DECIMAL128_MAX_PRECISION, PLACES.min(scale + spare))
        }
        _ => literal_type(other),
    }
}

/// Coerces the columns of `VALUES` again, where DataFusion has cast floats to decimals. A cast to a decimal at the top of
/// a cell is always DataFusion's, since [`super::syntax`] wraps those that are written.
pub(super) fn coerce_values(Values { schema, mut values }: Values) -> Result<LogicalPlan> {
    let written = |cell: &Expr| if let Expr::Cast(implied) = cell { *implied.expr.clone() } else { cell.clone() };
    let mut is_changed = false;
    for (place, field) in schema.fields().iter().enumerate() {
        if !field.data_type().is_decimal() && !field.data_type().is_nested() {
            continue;
        }
        let types =
            Vec::from_iter(values.iter().filter_map(|row| written(&row[place]).get_type(&DFSchema::empty()).ok()));
        if let Some(floats) = promoted(field.data_type(), &Vec::from_iter(&types)) {
            values.iter_mut().for_each(|row| row[place] = cast(written(&row[place]), floats.clone()));
            is_changed = true;
        }
    }
    match is_changed {
        true => LogicalPlanBuilder::values(values)?.build(),
        false => Ok(LogicalPlan::Values(Values { schema, values })),
    }
}

/// Coerces a union's types now, because until DataFusion's analyzer runs it reports those of its first branch.
pub(super) fn coerce_union(mut union: Union) -> Result<LogicalPlan> {
    let schemas: Vec<_> = union.inputs.iter().map(|input| input.schema().clone()).collect();
    for input in &mut union.inputs {
        let columns = input.schema().iter().enumerate().map(|(place, (table, field))| {
            let mut column = Expr::Column((table, field).into());
            let peers = Vec::from_iter(schemas.iter().map(|schema| schema.field(place).data_type().clone()));
            promote(&mut column, field.data_type(), &peers);
            // A union's columns have no table. If a branch's had one, a filter could pass its projection unchanged.
            let name = union.schema.field(place).name();
            if column == Expr::Column(Column::new_unqualified(name)) { column } else { column.alias(name) }
        });
        *input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns.collect(), input.clone())?));
    }
    let types = union.inputs[0].schema().fields().iter().map(|field| field.data_type().clone());
    let fields =
        union.schema.iter().zip(types).map(|((table, field), data_type)| {
            (table.cloned(), Arc::new(Field::clone(field).with_data_type(data_type)))
        });
    union.schema = Arc::new(DFSchema::new_with_metadata(fields.collect(), union.schema.metadata().clone())?);
    TypeCoercionRewriter::coerce_union(union)
}
