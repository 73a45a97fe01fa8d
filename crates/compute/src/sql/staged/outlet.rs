//! From rows to pages, for mappers and stages alike.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};

use super::inlet;
use super::layout::{NullKeys, Outlet};
use super::placement::{Placement, page_of, scatter};
use super::stage::Run;
use crate::Page;
use crate::aggregate::hash_keys;
use crate::sql::error::Result;
use crate::sql::operators::{Expression, Grouping, Order, Rows, any_null, whole};

/// An [`Outlet`], ready for rows.
pub(super) enum Paging {
    Group(Box<Grouping>),
    Shuffle(Vec<Expression>, NullKeys),
    Keep,
    /// The rows at which one hash gives way to the next.
    Range(Order, Rows),
    InOrder,
}

impl Paging {
    pub(super) fn new(outlet: &Outlet, run: Option<&Run>) -> Result<Paging> {
        Ok(match outlet {
            Outlet::Group(node) => Paging::Group(Box::new(Grouping::new(node, false)?)),
            Outlet::Shuffle(keys, nulls) => {
                let keys = inlet::fill(keys, run)?;
                let compile = |key| Expression::compile(&key, keys.inputs()[0].schema());
                Paging::Shuffle(keys.expressions().into_iter().map(compile).collect::<Result<_, _>>()?, *nulls)
            }
            Outlet::Keep | Outlet::Gather(..) => Paging::Keep,
            Outlet::Range(ranking, sample) => {
                Paging::Range(ranking.order()?, whole::evaluate(&inlet::fill(sample, run)?)?)
            }
            Outlet::Answer => Paging::InOrder,
        })
    }

    /// One page for all of `batches`, if there are any.
    pub(super) fn page(&self, batches: &[Rows], placement: &Placement) -> Result<Option<Page>> {
        if let Paging::Group(grouping) = self {
            let mut grouper = grouping.aggregation.grouper();
            batches.iter().try_for_each(|rows| grouping.update(&mut grouper, rows))?;
            return Ok(Some(grouper.finish(None)?));
        }
        let decoded = batches.iter().map(Rows::decoded).collect::<Result<Vec<_>, _>>()?;
        let Some(rows) = Rows::concat(&decoded)? else { return Ok(None) };
        let page = match self {
            Paging::Shuffle(keys, nulls) => shuffle(&rows, keys, *nulls, placement),
            Paging::Keep => scatter(&rows, |row| Some(placement.anywhere(row))),
            Paging::Range(order, boundaries) => range(rows, order, boundaries),
            Paging::InOrder | Paging::Group(_) => page_of(vec![0; rows.count], rows),
        };
        page.map(Some)
    }
}

fn shuffle(rows: &Rows, keys: &[Expression], nulls: NullKeys, placement: &Placement) -> Result<Page> {
    let keys = keys.iter().map(|key| key.evaluate(rows)).collect::<Result<Vec<_>, _>>()?;
    let (hashes, matchable) = (hash_keys(&keys, rows.count)?, any_null(&keys).filter(|_| nulls != NullKeys::Match));
    scatter(rows, |row| match &matchable {
        Some(matchable) if matchable.is_null(row) => (nulls == NullKeys::Keep).then(|| placement.anywhere(row)),
        _ => Some(placement.by_key(row, hashes[row])),
    })
}

/// Sorts the boundaries in among the rows. A row's hash is in proportion to how many of them come before it.
fn range(rows: Rows, order: &Order, boundaries: &Rows) -> Result<Page> {
    let marked =
        |rows: Rows, is_row| Rows { carried: vec![Arc::new(BooleanArray::from(vec![is_row; rows.count]))], ..rows };
    let both = Rows::concat(&[marked(boundaries.clone(), false), marked(rows.clone(), true)])?.unwrap_or(rows);
    let mut sorted = order.first(&both, usize::MAX)?;
    let is_row = sorted.carried.remove(0);
    let (mut passed, mut hashes) = (0, Vec::new());
    for is_row in is_row.as_boolean().values() {
        match is_row {
            true => hashes.push(((passed << 32) / (boundaries.count as u64 + 1)) as u32),
            false => passed += 1,
        }
    }
    page_of(hashes, sorted.filter(is_row.as_boolean())?)
}
