//! Which group each of a chunk's rows is in, as a list or [by codes](super::coded_groups), and exact totals by either.
//!
//! Rows that a state must skip are not tested for in its loop. They are routed to one extra *discard group*, which is
//! dropped afterwards. So NULLs and filters cost no branch, and each state needs only one loop.

use std::borrow::Cow;
use std::cell::OnceCell;

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use firstlight_storage::simd;
use firstlight_storage::tables::Selection;

use super::coded_groups::CodedGroups;
use super::scatter::{count_by_group, sum_by_group};

/// The group of every row.
pub(super) struct RowGroups {
    coded: Option<CodedGroups>,
    /// It is made from `coded` only for a state that needs it.
    list: OnceCell<Vec<u32>>,
    /// How many rows each group has.
    pub sizes: ScalarBuffer<i64>,
}

/// Some of the rows, with their groups.
pub(super) struct Routes<'a> {
    all: &'a RowGroups,
    /// `None` stands for every row.
    mask: Option<BooleanBuffer>,
}

impl RowGroups {
    pub fn listed(group_of_row: Vec<u32>, sizes: Vec<i64>) -> RowGroups {
        RowGroups { coded: None, list: group_of_row.into(), sizes: sizes.into() }
    }

    pub fn coded(groups: CodedGroups, sizes: Vec<i64>) -> RowGroups {
        RowGroups { coded: Some(groups), list: OnceCell::new(), sizes: sizes.into() }
    }

    pub fn rows(&self) -> usize {
        self.coded.as_ref().map_or_else(|| self.list().len(), |coded| coded.codes.len())
    }

    pub fn list(&self) -> &[u32] {
        let of_codes = |coded: &CodedGroups| simd::Dictionary::new(&coded.group_of_code).expand(&coded.codes);
        self.list.get_or_init(|| self.coded.as_ref().map(of_codes).unwrap_or_default())
    }

    /// A copy with only the selected rows, and the same groups.
    pub fn pick(&self, selection: &Selection) -> RowGroups {
        let Some(CodedGroups { codes, group_of_code }) = &self.coded else {
            let list = selection.filter_values(self.list());
            let sizes = count_by_group(&list, self.sizes.len());
            return RowGroups::listed(list, sizes);
        };
        let coded = CodedGroups { codes: selection.filter_values(codes).into(), group_of_code: group_of_code.clone() };
        let sizes = coded.count(None, self.sizes.len());
        RowGroups::coded(coded, sizes)
    }

    pub fn routes(&self, mask: Option<BooleanBuffer>) -> Routes<'_> {
        Routes { all: self, mask }
    }
}

impl<'a> Routes<'a> {
    pub fn groups(&self) -> usize {
        self.all.sizes.len()
    }

    /// How many rows there are, with those that are discarded.
    pub fn rows(&self) -> usize {
        self.all.rows()
    }

    /// Those of these rows that `mask` marks.
    pub fn only(&self, mask: &BooleanBuffer) -> Routes<'a> {
        self.all.routes(Some(self.mask.as_ref().map_or_else(|| mask.clone(), |own| own & mask)))
    }

    /// Each row's group, or the discard group, which comes after all the others.
    pub fn list(&self) -> Cow<'a, [u32]> {
        let mut list = Cow::Borrowed(self.all.list());
        self.mask.iter().for_each(|mask| simd::fill_where(list.to_mut(), mask, false, self.groups() as u32));
        list
    }

    /// Each group's count of these rows. If the others are fewer, it counts those.
    pub fn count(&self) -> ScalarBuffer<i64> {
        let Some(mask) = &self.mask else { return self.all.sizes.clone() };
        if let Some(coded) = self.all.coded.as_ref().filter(|coded| coded.are_compared()) {
            return coded.count(Some(mask), self.groups()).into();
        }
        if 2 * mask.count_set_bits() <= mask.len() {
            return self.all.pick(&Selection::new(mask)).sizes;
        }
        let others = self.all.pick(&Selection::new(&!mask)).sizes;
        simd::zipped(&self.all.sizes, &others, |all, others| all - others).into()
    }

    /// Each group's sum of `term` of its rows' `values`. The order of the additions is not fixed, so `add` must be exact.
    pub fn sum<V: Copy, T: Copy + Default>(
        &self,
        values: &[V],
        term: impl Fn(V) -> T + Copy,
        add: impl Fn(T, T) -> T + Copy,
    ) -> Vec<T> {
        let mut sums = match &self.all.coded {
            Some(coded) => coded.sum(self.mask.as_ref(), values, self.groups(), term, add),
            None => sum_by_group(&self.list(), values, self.groups() + 1, term, add),
        };
        sums.truncate(self.groups());
        sums
    }
}
