//! What is expected of one column's values, and of a join on such columns.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array};
use arrow::compute::{cast, max, min};
use arrow::datatypes::{DataType, Float64Type};
use firstlight_storage::tables::Table;

use crate::operators::integer_keys::{integers, is_stored_as_integer};

const DENSE_SPAN_PER_VALUE: f64 = 8.0;

/// A table, and the index of one of its columns.
#[derive(Clone)]
pub(crate) struct TableColumn(pub Arc<Table>, pub usize);

impl TableColumn {
    /// About the least and the greatest value, if those are numbers or times.
    pub(crate) fn bounds(&self) -> Option<(f64, f64)> {
        if !self.data_type().is_primitive() {
            return None;
        }
        let [least, greatest] = &self.0.zone_statistics(self.1).loose_bounds;
        min(&numbers(least)?).zip(max(&numbers(greatest)?)).filter(|(least, greatest)| (greatest - least).is_finite())
    }

    pub(super) fn data_type(&self) -> &DataType {
        self.0.schema().field(self.1).data_type()
    }

    /// How many values lie within the bounds, if they are whole numbers.
    fn span(&self) -> Option<f64> {
        let (least, greatest) = is_stored_as_integer(self.data_type()).then(|| self.bounds())??;
        Some(greatest - least + 1.0)
    }
}

/// Numbers or times, as floats.
pub(super) fn numbers(values: &ArrayRef) -> Option<Float64Array> {
    if is_stored_as_integer(values.data_type()) {
        return Some(integers(values).ok()?.unary(|value| value as f64));
    }
    let floats = values.data_type().is_numeric().then(|| cast(values, &DataType::Float64).ok())??;
    Some(floats.as_primitive::<Float64Type>().clone())
}

/// The values of a column. The table's index is consulted only on demand, since most columns are never asked about.
#[derive(Clone)]
pub(crate) struct Values {
    pub(super) source: Option<TableColumn>,
    domain: f64,
    distinct: f64,
    /// The rows of the source's table.
    table_rows: f64,
}

impl Values {
    pub(super) fn at_most(count: f64) -> Values {
        Values { source: None, domain: count, distinct: count, table_rows: count }
    }

    pub(super) fn stored(column: TableColumn, rows: f64) -> Values {
        Values { source: Some(column), ..Values::at_most(rows) }
    }

    pub(super) fn united<'a>(branches: impl Iterator<Item = &'a Values>) -> Values {
        branches.fold(Values::at_most(1.0), |all, branch| Values {
            distinct: all.distinct.max(branch.distinct()),
            ..Values::at_most(all.domain.max(branch.domain()))
        })
    }

    /// The values that two columns share.
    pub(crate) fn shared_with(&self, other: &Values) -> Values {
        Values { distinct: self.distinct.min(other.distinct), ..Values::at_most(self.domain().min(other.domain())) }
    }

    /// The values of a function of this column: as many, with no bounds.
    pub(crate) fn computed(&self) -> Values {
        Values { distinct: self.distinct, ..Values::at_most(self.domain()) }
    }

    /// How many values the column's are drawn from. Only a condition on the column itself lowers this.
    pub(crate) fn domain(&self) -> f64 {
        self.domain.min(self.span().unwrap_or(f64::INFINITY)).max(1.0)
    }

    /// How many of those occur.
    pub(crate) fn distinct(&self) -> f64 {
        self.distinct.clamp(1.0, self.domain())
    }

    /// Whether these are integers that lie close together, as a table's own ids do. Only then do the bounds tell their number.
    pub(crate) fn is_dense(&self) -> bool {
        self.span().is_some_and(|span| span <= DENSE_SPAN_PER_VALUE * self.table_rows)
    }

    /// The most values that the bounds allow, with NULL.
    pub(super) fn most(&self) -> f64 {
        self.span().map_or(f64::INFINITY, |span| span + 1.0)
    }

    pub(super) fn span(&self) -> Option<f64> {
        self.source.as_ref()?.span()
    }

    pub(crate) fn limit_to(&mut self, most: f64) {
        self.distinct = self.distinct.min(most);
    }

    pub(super) fn narrow_to(&mut self, share: f64) {
        self.domain = self.domain() * share;
    }
}

/// The share of all pairs of rows that agree in these `keys`. The smaller side has `smaller_rows` before any filter.
pub(crate) fn share_of_pairs(keys: &[[Values; 2]], smaller_rows: f64) -> f64 {
    // A calendar covers centuries and the facts a few years, but the days that a query picks are among those years. So
    // what counts is the smaller domain, unless a side has more keys than that.
    let choices = keys.iter().map(|[one, other]| {
        let shared = one.shared_with(other).domain;
        // Such a side's filter may fall within the shared domain or outside it, so the estimate lies between the two.
        let of_side = |it: &Values| if it.distinct() > shared { (it.distinct() * it.domain()).sqrt() } else { shared };
        of_side(one).max(of_side(other))
    });
    let (product, largest) = choices.fold((1.0, 1.0), |(product, largest), it| (product * it, it.max(largest)));
    // The columns of a composite key are not independent.
    1.0 / smaller_rows.min(product).max(largest)
}
