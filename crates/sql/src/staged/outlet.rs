//! From rows to pages, for mappers and stages alike.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::UInt32Type;
use firstlight_model::BlockId;

use super::inlet;
use super::layout::{NullKeys, Outlet};
use super::placement::{Placement, scatter};
use super::stage::Run;
use crate::error::{Error, Result};
use crate::operators::{Expression, Grouping, Order, Rows, any_null, page_of, whole};
use firstlight_compute::Page;
use firstlight_compute::aggregate::hash_keys;

/// An [`Outlet`], ready for rows.
pub(super) enum Paging {
    Group(Box<Grouping>),
    /// At an early cut, for rows that carry their block if it is observed.
    GroupByBlock(Box<Grouping>),
    Shuffle(Vec<Expression>, NullKeys),
    Keep,
    /// The rows at which one hash gives way to the next.
    Range(Order, Rows),
    InOrder,
}

impl Paging {
    /// `observes` says whether the plan has any observed blocks.
    pub(super) fn new(outlet: &Outlet, observes: bool, run: Option<&Run>) -> Result<Paging> {
        Ok(match outlet {
            Outlet::Group(node) => Paging::Group(Box::new(Grouping::new(node, false)?)),
            Outlet::Observe(node) if observes && run.is_some_and(Run::is_early) => {
                Paging::GroupByBlock(Box::new(Grouping::new(node, true)?))
            }
            Outlet::Observe(node) => Paging::Group(Box::new(Grouping::new(node, observes)?)),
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
            return group(grouping, batches, None).map(Some);
        }
        let decoded = batches.iter().map(Rows::decoded).collect::<Result<Vec<_>, _>>()?;
        let Some(rows) = Rows::concat(&decoded)? else { return Ok(None) };
        let page = match self {
            Paging::Shuffle(keys, nulls) => shuffle(&rows, keys, *nulls, placement),
            Paging::GroupByBlock(grouping) => group_by_block(grouping, &rows),
            Paging::Keep => scatter(&rows, |row| Some(placement.anywhere(row))),
            Paging::Range(order, boundaries) => range(rows, order, boundaries),
            Paging::InOrder | Paging::Group(_) => Ok(page_of(vec![0; rows.count], rows)?),
        };
        page.map(Some)
    }
}

pub(super) fn group(grouping: &Grouping, batches: &[Rows], observed: Option<BlockId>) -> Result<Page> {
    let mut grouper = grouping.aggregation.grouper();
    batches.iter().try_for_each(|rows| grouping.update(&mut grouper, rows))?;
    Ok(grouper.finish(observed)?)
}

fn group_by_block(grouping: &Grouping, rows: &Rows) -> Result<Page> {
    let blocks = rows.carried.first().ok_or_else(|| Error::refusal("the rows' blocks are not known"))?;
    let mut rows_by_block: BTreeMap<Option<BlockId>, Vec<u32>> = BTreeMap::new();
    for (block, row) in blocks.as_primitive::<UInt32Type>().iter().zip(0..) {
        rows_by_block.entry(block).or_default().push(row);
    }
    let pages = rows_by_block.into_iter().map(|(block, own)| group(grouping, &[rows.take(&own.into())?], block));
    Ok(grouping.aggregation.combine(&pages.collect::<Result<Vec<_>>>()?)?)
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
    Ok(page_of(hashes, sorted.filter(is_row.as_boolean())?)?)
}
