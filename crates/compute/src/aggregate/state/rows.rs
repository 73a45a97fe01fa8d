//! A chunk's rows, each with its group.

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use firstlight_storage::{simd, tables};

use crate::aggregate::column::nulls_of;
use crate::aggregate::dictionary::{DictionaryEncoded, look_up};
use crate::aggregate::encoding::{cast, plain};
use crate::aggregate::error::failure;
use crate::aggregate::numbers::to_double;
use crate::aggregate::routes::{Routes, RowGroups};
use crate::aggregate::scatter::count_by_group;
use crate::error::Result;
use crate::ordering::radix::counts_to_starts;

/// The rows that pass a filter, and in which none of some arguments is NULL. By default, all of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(in crate::aggregate) struct Selection {
    pub filter: Option<usize>,
    pub arguments: Vec<usize>,
}

pub(in crate::aggregate) struct GroupedRows<'a> {
    pub groups: usize,
    of_rows: RowGroups,
    /// The rows that have not been split off, unless that is all of them.
    own: Option<NullBuffer>,
    pub arguments: &'a [Vec<ArrayRef>],
    pub filters: &'a [Vec<BooleanArray>],
    /// How many rows each group has.
    pub sizes: ScalarBuffer<i64>,
}

impl<'a> GroupedRows<'a> {
    /// Each argument and filter is a list of batches.
    pub fn new(
        group_of_row: Vec<u32>,
        sizes: Vec<i64>,
        arguments: &'a [Vec<ArrayRef>],
        filters: &'a [Vec<BooleanArray>],
    ) -> Self {
        GroupedRows::of(RowGroups::listed(group_of_row, sizes), arguments, filters)
    }

    /// Like [`new`](Self::new), if the sizes of the `groups` are not known yet.
    pub fn counted(
        group_of_row: Vec<u32>,
        groups: usize,
        arguments: &'a [Vec<ArrayRef>],
        filters: &'a [Vec<BooleanArray>],
    ) -> Self {
        let sizes = count_by_group(&group_of_row, groups);
        GroupedRows::new(group_of_row, sizes, arguments, filters)
    }

    /// The same rows, in other groups.
    pub fn regrouped(&self, group_of_row: Vec<u32>, groups: usize) -> GroupedRows<'a> {
        GroupedRows::counted(group_of_row, groups, self.arguments, self.filters)
    }

    /// Like [`new`](Self::new), for groups in any form.
    pub fn of(of_rows: RowGroups, arguments: &'a [Vec<ArrayRef>], filters: &'a [Vec<BooleanArray>]) -> Self {
        GroupedRows {
            groups: of_rows.sizes.len(),
            sizes: of_rows.sizes.clone(),
            of_rows,
            own: None,
            arguments,
            filters,
        }
    }

    /// How many rows there are, with any that were split off.
    pub fn count(&self) -> usize {
        self.of_rows.rows()
    }

    pub fn group_of_row(&self) -> &[u32] {
        self.of_rows.list()
    }

    /// Leaves the rows of a `selection`, which has these `marks`, out of every state. Returns their groups.
    pub fn split_off(&mut self, selection: &tables::Selection, marks: &BooleanBuffer) -> RowGroups {
        let picked = self.of_rows.pick(selection);
        self.sizes = self.sizes.iter().zip(&picked.sizes).map(|(all, picked)| all - picked).collect();
        self.own = Some(NullBuffer::new(!marks));
        picked
    }

    pub(super) fn batches(&self, argument: usize) -> &[ArrayRef] {
        &self.arguments[argument]
    }

    /// An argument as one array of some type.
    pub(super) fn whole(&self, argument: usize, data_type: &DataType) -> Result<ArrayRef> {
        let batches = self.batches(argument).iter().map(|batch| cast(batch, data_type)).collect::<Result<Vec<_>>>()?;
        concat(&batches.iter().map(AsRef::as_ref).collect::<Vec<_>>()).map_err(failure)
    }

    /// An argument as a double for each row. The value under a NULL is arbitrary.
    pub(super) fn doubles(&self, argument: usize) -> Result<Vec<f64>> {
        let (values, codes) = self.encoded_doubles(argument)?;
        Ok(codes.map_or_else(|| values.to_vec(), |codes| look_up(&values, &codes).collect()))
    }

    /// The same as a dictionary with its codes, if the argument has one.
    pub(super) fn encoded_doubles(&self, argument: usize) -> Result<(ScalarBuffer<f64>, Option<ScalarBuffer<u16>>)> {
        Ok(match (DictionaryEncoded::of(self.batches(argument)), self.batches(argument)) {
            (Some(DictionaryEncoded { entries, codes }), _) => (doubles(&entries)?, Some(codes)),
            (None, [only]) => (doubles(only)?, None),
            (None, batches) => {
                (batches.iter().map(doubles).collect::<Result<Vec<_>>>()?.iter().flatten().copied().collect(), None)
            }
        })
    }

    /// Whether an argument comes from small dictionaries that have no value but zero and one.
    pub(super) fn is_zero_or_one(&self, argument: usize) -> bool {
        const ENTRIES_MAX: usize = 64;
        self.batches(argument).iter().all(|batch| {
            let entries = batch.as_any_dictionary_opt().map(|it| it.values()).filter(|it| it.len() <= ENTRIES_MAX);
            entries
                .and_then(|it| doubles(it).ok())
                .is_some_and(|it| it.iter().all(|&value| value == 0.0 || value == 1.0))
        })
    }

    /// Which rows are selected, unless all are.
    pub(super) fn mask(&self, selection: &Selection) -> Option<NullBuffer> {
        NullBuffer::union(self.passing(selection).as_ref(), self.own.as_ref())
    }

    /// How many selected rows each group has.
    pub(super) fn counts(&self, selection: &Selection) -> ScalarBuffer<i64> {
        match self.passing(selection) {
            Some(passing) => self.routes(&Selection::default()).only(passing.inner()).count(),
            None => self.sizes.clone(),
        }
    }

    fn passing(&self, selection: &Selection) -> Option<NullBuffer> {
        let filter = selection.filter.map(|filter| {
            let mut passed = BooleanBufferBuilder::new(self.count());
            for batch in &self.filters[filter] {
                match batch.nulls() {
                    Some(nulls) => passed.append_buffer(&(batch.values() & nulls.inner())),
                    None => passed.append_buffer(batch.values()),
                }
            }
            NullBuffer::new(passed.finish())
        });
        let nulls = selection.arguments.iter().map(|&argument| nulls_of(self.batches(argument)));
        nulls.fold(filter, |mask, nulls| NullBuffer::union(mask.as_ref(), nulls.as_ref()))
    }

    /// Each row's group if it is selected, and otherwise the discard group, whose number is `self.groups`.
    pub(super) fn route(&self, selection: &Selection) -> Cow<'_, [u32]> {
        self.routes(selection).list()
    }

    /// The selected rows, with their groups.
    pub(super) fn routes(&self, selection: &Selection) -> Routes<'_> {
        self.of_rows.routes(self.mask(selection).map(NullBuffer::into_inner))
    }

    /// Calls `visit` for each group in turn, with the values of its selected rows.
    pub(super) fn for_each_group<T: Copy + Default>(
        &self,
        selection: &Selection,
        values: &[T],
        mut visit: impl FnMut(&mut [T]),
    ) {
        let routes = self.route(selection);
        // A counting sort by group. `ends` holds each group's size, then its start, and after the scatter its end.
        let mut ends = vec![0u32; self.groups + 1];
        routes.iter().for_each(|&group| ends[group as usize] += 1);
        counts_to_starts(&mut ends);
        let mut gathered = vec![T::default(); values.len()];
        for (&group, &value) in routes.iter().zip(values) {
            let end = &mut ends[group as usize];
            gathered[*end as usize] = value;
            *end += 1;
        }
        let mut start = 0;
        for &end in &ends[..self.groups] {
            visit(&mut gathered[start..end as usize]);
            start = end as usize;
        }
    }
}

/// Arrow's own cast of decimals takes a call for each value, and would cast a dictionary's unused entries.
fn doubles(array: &ArrayRef) -> Result<ScalarBuffer<f64>> {
    let array = cast(array, plain(array.data_type()))?;
    let Some(decimals) = array.as_primitive_opt::<Decimal128Type>() else {
        return Ok(cast(&array, &DataType::Float64)?.as_primitive::<Float64Type>().values().clone());
    };
    let unit = libm::pow(10.0, decimals.scale().into());
    if simd::all_fit_in_words(decimals.values()) {
        return Ok(simd::mapped(decimals.values(), move |digits| digits as i64 as f64 / unit).into());
    }
    Ok(decimals.values().iter().map(|&digits| to_double(digits) / unit).collect())
}
