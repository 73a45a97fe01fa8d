//! From one partition's state to its share of an answer.
//!
//! Invariant: the state is read once, a page at a time, and only rows that can appear in the answer are held.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::{sort_to_indices, take};
use arrow::datatypes::UInt32Type;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use firstlight_model::Failure;
use serde::{Deserialize, Serialize};

use super::error::Result;
use super::operators::whole::MOST_BYTES;
use super::operators::{Grouping, Pipeline, Rows, too_many_rows};
use super::outlook::Outlook;
use super::shape::Shape;
use super::top_k::{Contest, TopK};
use firstlight_compute::{Page, Pages};
use firstlight_estimator::{BlockSample, Reason};

/// What a reducer sends to the coordinator.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Share {
    /// How many groups the partition has.
    pub groups: usize,
    /// The rows so far, as they are: an exact answer's, or a receipt's. Under a second aggregate, its state.
    pub plain: Listing,
    /// The same scaled up, carrying their intervals.
    pub scaled: Listing,
    /// For each estimated column, why some cells have no interval.
    pub reasons: Vec<Option<Reason>>,
    /// Why the query has no value at this cut, though it may have one at the last: a partial sum overflows, say.
    pub failure: Option<String>,
}

impl Share {
    pub(super) fn to_bytes(&self) -> Result<Bytes, Failure> {
        let bytes = postcard::to_stdvec(self);
        bytes.map(Bytes::from).map_err(|error| Failure::Permanent(format!("could not encode an answer: {error}")))
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Result<Share, Failure> {
        postcard::from_bytes(bytes)
            .map_err(|error| Failure::Transient(format!("a reducer's answer is damaged: {error}")))
    }
}

/// The best of some rows.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Listing {
    /// How many there were to choose from.
    pub offered: usize,
    visible_columns: usize,
    /// An Arrow stream of one batch, or nothing.
    encoded: Bytes,
    /// Where the rows are instead, in order, if they [overflowed](super::overflow).
    pub spilled: Option<String>,
}

impl Listing {
    pub(super) fn new(offered: usize, rows: Option<Rows>) -> Result<Listing> {
        let Some(rows) = rows else { return Ok(Listing { offered, ..Listing::default() }) };
        let visible_columns = rows.columns.len();
        let batch = Rows::new([rows.columns, rows.carried].concat(), rows.count).batch()?;
        let mut writer = StreamWriter::try_new(Vec::new(), &batch.schema())?;
        writer.write(&batch)?;
        Ok(Listing { offered, visible_columns, encoded: writer.into_inner()?.into(), spilled: None })
    }

    pub(super) fn spilled(offered: usize, key: String) -> Listing {
        Listing { offered, spilled: Some(key), ..Listing::default() }
    }

    pub(super) fn rows(&self) -> Result<Option<Rows>> {
        if self.encoded.is_empty() {
            return Ok(None);
        }
        let batch = StreamReader::try_new(&self.encoded[..], None)?.next().transpose()?;
        Ok(batch.map(Rows::from).map(|mut rows| {
            rows.carried = rows.columns.split_off(self.visible_columns);
            rows
        }))
    }
}

pub(super) struct Reducer {
    pub pipeline: Pipeline,
    pub regrouping: Option<Grouping>,
    pub top_k: TopK,
    /// The coordinator holds every share at once, so each has a part of its allowance, with room for some skew.
    most_bytes: usize,
}

impl Reducer {
    pub(super) fn new(shape: &Shape, reducers: u32) -> Result<Reducer> {
        Ok(Reducer {
            pipeline: Pipeline::new(&shape.on_reducers)?,
            regrouping: shape.regrouping.as_ref().map(|node| Grouping::new(node, false)).transpose()?,
            top_k: TopK::new(shape)?,
            most_bytes: (MOST_BYTES / reducers as usize * 2).clamp(MOST_BYTES / 32, MOST_BYTES),
        })
    }

    /// The share of an answer in which nothing is scaled.
    pub(super) fn plain(&self, grouping: &Grouping, state: Pages<'_>, exact: bool) -> Result<Share> {
        let (mut groups, mut best, mut regrouped) = (0, self.top_k.start(exact), Vec::new());
        for page in state {
            let page = page?;
            groups += page.rows();
            self.pipeline.run(grouping.evaluate(&page)?, &mut |rows| match &self.regrouping {
                Some(regrouping) => regrouping.fold(&mut regrouped, &rows),
                None => best.offer(rows, Ok),
            })?;
            self.check_size(
                best.held_bytes + regrouped.iter().map(|page| Rows::from(page.batch().clone()).bytes()).sum::<usize>(),
            )?;
        }
        let plain = match &self.regrouping {
            Some(regrouping) => {
                Listing::new(0, Some(regrouping.aggregation.combine(&regrouped)?.batch().clone().into()))?
            }
            None => Listing::new(best.offered, best.into_rows()?)?,
        };
        Ok(Share { groups, plain, ..Share::default() })
    }

    /// The share of an estimate, and of its receipt if one is wanted.
    pub(super) fn scaled(
        &self,
        grouping: &Grouping,
        state: Pages<'_>,
        (outlook, sample): (&Outlook, &BlockSample<'_>),
        receipt: bool,
    ) -> Result<Share> {
        let (mut groups, mut best, mut best_plain) = (0, self.top_k.start(false), self.top_k.start(false));
        for page in state {
            let page = page?;
            groups += page.rows();
            let (keys, values) = sample.evaluate(&grouping.aggregation, &page)?;
            self.offer_with_state(Rows::new([keys, values].concat(), page.rows()), &page, &mut best)?;
            self.check_size(best.held_bytes)?;
            if receipt {
                self.pipeline.run(grouping.evaluate(&page)?, &mut |rows| best_plain.offer(rows, Ok))?;
            }
        }

        let (offered, mut reasons) = (best.offered, Vec::new());
        let mut survivors = best.into_rows()?;
        if let Some(rows) = &mut survivors {
            *rows = rows.take(&sort_to_indices(&rows.carried[0], None, None)?)?;
            let state = RecordBatch::try_new(grouping.aggregation.schema().clone(), std::mem::take(&mut rows.carried))?;
            let selection = outlook.selection(groups, offered > rows.count);
            (rows.carried, reasons) =
                outlook.intervals(sample, &grouping.aggregation, &Page::new(state), &selection)?;
        }
        let plain = Listing::new(best_plain.offered, best_plain.into_rows()?)?;
        Ok(Share { groups, plain, scaled: Listing::new(offered, survivors)?, reasons, failure: None })
    }

    fn check_size(&self, bytes: usize) -> Result<()> {
        if bytes > self.most_bytes { Err(too_many_rows()) } else { Ok(()) }
    }

    /// Those of the page's `groups` that stay in the contest carry their rows of state, for their intervals.
    fn offer_with_state(&self, mut groups: Rows, page: &Page, best: &mut Contest<'_>) -> Result<()> {
        groups.carried.push(Arc::new(UInt32Array::from_iter_values(0..page.rows() as u32)));
        let attach_state = |rows: Rows| {
            let places = rows.carried[0].as_primitive::<UInt32Type>();
            let state = page.batch().columns().iter().map(|column| take(column, places, None));
            Ok(Rows { carried: state.collect::<Result<_, ArrowError>>()?, ..rows })
        };
        self.pipeline.run(groups, &mut |rows| best.offer(rows, attach_state))
    }
}
