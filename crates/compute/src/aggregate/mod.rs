//! Grouped aggregate state, as pages.
//!
//! Invariant: a page is a function of the *multiset* of rows that it stands for (and of which blocks were observed). It
//! does not depend on how the rows were split into batches and chunks, on how their strings were encoded, or on the
//! order of the merges. That holds because nothing is rounded until it is evaluated, and every state has one canonical
//! form.
//!
//! A page's columns are the key's hash, the keys, the states that the calls share, and the *observations*: each
//! observed block's own totals, which the estimator needs. They are in this module's own encodings, so read them with
//! [`Aggregation::evaluate`], [`Aggregation::totals`] and [`Aggregation::observations`]. This file has the exact state,
//! and `observing` has all that serves only the estimator. A mapper may also ask for `sparse` pages, which list sampled rows.
//!
//! ```text
//! batches -> Grouper -> Page -> combine -> Page -> evaluate -> keys and values
//! ```

mod alignment;
mod arrays;
mod buckets;
mod call;
mod census;
mod coded_groups;
mod collections;
mod column;
mod combining;
mod contenders;
mod dictionary;
mod distribution;
mod encoding;
mod error;
mod evaluation;
mod exact;
mod floats;
mod grouper;
mod grouping;
mod hash;
mod interner;
mod key_codes;
mod key_counts;
mod layout;
mod measures;
mod moments;
mod numbers;
mod observation_merge;
mod observing;
mod percentile;
mod products;
mod replicate_totals;
mod replicates;
mod retiring;
mod routes;
mod scatter;
mod sparse;
mod state;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};

use self::alignment::Alignment;
pub use self::call::{Argument, Call, Function};
pub use self::census::{GroupCensus, is_of_census};
pub use self::distribution::Distributions;
use self::encoding::Encoding;
use self::error::failure;
pub use self::floats::{comparable, has_floats};
pub use self::grouper::Grouper;
use self::hash::KEY_FIELD;
pub(crate) use self::hash::{HASH_FIELD, hash_of_words, key_columns};
use self::layout::Layout;
pub use self::measures::{Formula, Measure, Observation, Observations, Observe, Paired};
pub use self::moments::{
    MomentLayout, Moments, READ_WHOLE, RETIRED, independent_rows, is_level_totals, is_replicate_in, is_retired,
    level_number, replicate_number, single_row_number,
};
pub use self::observation_merge::Detail;
pub use self::percentile::Percentile;
use crate::digest::OBSERVATIONS_FIELD;
use crate::error::Result;
use crate::page::Page;

/// A `GROUP BY` and its aggregate calls: how to make, merge and read their state.
#[derive(Debug)]
pub struct Aggregation {
    keys: Vec<Encoding>,
    layout: Layout,
    observable: bool,
    schema: SchemaRef,
}

impl Aggregation {
    /// Plans the state. With no keys there is one group; with no calls this is `SELECT DISTINCT`.
    pub fn new(key_types: &[DataType], calls: &[Call]) -> Result<Aggregation> {
        let keys = key_types.iter().map(Encoding::of_key).collect::<Result<_>>()?;
        let layout = Layout::new(calls)?;
        let observable = !layout.measures.is_empty();
        Ok(Aggregation::assemble(keys, layout, observable))
    }

    /// Keeps the bits of floats in keys, for an aggregation that only carries rows: -0.0 must not arrive as 0.0.
    pub fn with_verbatim_keys(self) -> Aggregation {
        Aggregation::assemble(self.keys.into_iter().map(Encoding::verbatim).collect(), self.layout, self.observable)
    }

    fn assemble(keys: Vec<Encoding>, layout: Layout, observable: bool) -> Aggregation {
        let mut fields = vec![Field::new(HASH_FIELD, DataType::UInt32, false)];
        fields.extend(
            keys.iter().enumerate().map(|(n, key)| Field::new(format!("{KEY_FIELD}{n}"), key.stored_type(), true)),
        );
        let states = layout.states.iter().enumerate();
        fields.extend(states.map(|(n, state)| Field::new(format!("state{n}"), state.stored_type(), true)));
        fields.extend(observable.then(|| Field::new(OBSERVATIONS_FIELD, measures::observations_type(), false)));
        Aggregation { keys, layout, observable, schema: Arc::new(Schema::new(fields)) }
    }

    /// The schema of every page.
    pub fn schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// Starts aggregating one chunk.
    pub fn grouper(&self) -> Grouper<'_> {
        Grouper::new(self, false)
    }

    /// Like [`grouper`](Self::grouper), but a chunk of the table's sample may give a sparse page. Whoever reads the state
    /// must first have it [`aggregated`](Self::aggregated).
    pub fn sparse_grouper(&self) -> Grouper<'_> {
        Grouper::new(self, true)
    }

    /// Each row's keys, in the types given to [`new`](Self::new), and each call's value, in its output type.
    ///
    /// A sum that does not fit its output type is a permanent failure. A partial sum may overflow where the whole does
    /// not, so a failure on incomplete state need not be the job's.
    pub fn evaluate(&self, page: &Page) -> Result<(Vec<ArrayRef>, Vec<ArrayRef>)> {
        let values = self.layout.evaluations.iter().map(|call| call.evaluate(self.states(page)));
        Ok((self.keys_of(page)?, values.collect::<Result<_>>()?))
    }

    /// The keys alone.
    pub fn keys_of(&self, page: &Page) -> Result<Vec<ArrayRef>> {
        self.keys.iter().zip(&page.batch().columns()[1..]).map(|(key, stored)| key.decode(stored)).collect()
    }

    /// What [`evaluate`](Self::evaluate) should give when no row qualified: SQL has one row of zeros and NULLs for an
    /// aggregation with no keys, and no rows otherwise. (A page never holds a group without rows.)
    pub fn empty_result(&self) -> Result<(Vec<ArrayRef>, Vec<ArrayRef>)> {
        if !self.keys.is_empty() {
            return self.evaluate(&self.combine(&[])?);
        }
        Ok((Vec::new(), self.layout.evaluations.iter().map(|call| call.of_no_rows()).collect::<Result<_>>()?))
    }

    /// Each call's function.
    pub fn functions(&self) -> &[Function] {
        &self.layout.functions
    }

    fn states<'a>(&self, page: &'a Page) -> &'a [ArrayRef] {
        &page.batch().columns()[1 + self.keys.len()..][..self.layout.states.len()]
    }

    fn page(&self, columns: Vec<ArrayRef>) -> Result<Page> {
        RecordBatch::try_new(self.schema.clone(), columns).map(Page::new).map_err(failure)
    }
}

/// The hash that each of `rows` rows would have in a page, with these keys. Keys that SQL groups together hash alike.
pub fn hash_keys(keys: &[ArrayRef], rows: usize) -> Result<Vec<u32>> {
    let stored = keys.iter().map(|key| Encoding::of_key(key.data_type())?.encode(key));
    Ok(hash::of_keys(&stored.collect::<Result<Vec<_>>>()?, rows))
}

/// The hash and key columns of a page, with one row for each of the alignment's groups.
fn arrange_keys(alignment: &Alignment, keys: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
    let keys = keys.iter().map(|key| take(key, alignment.representatives(), None).map_err(failure));
    [Ok(Arc::new(alignment.hashes()) as ArrayRef)].into_iter().chain(keys).collect()
}
