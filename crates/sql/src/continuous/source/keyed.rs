//! The program of a source that compares the records of one key.
//!
//! ```text
//! map      a pane's records -> those that any of the source's scans needs, under the hash of their key
//! reduce   the kept records of the keys that are due -> the source -> the window's rows -> its partial aggregate
//! finish   the partitions' aggregates, merged -> the rest of the query
//! ```
//!
//! Invariant: no hash is in two pages, so each batch has all the kept records of each of its keys.

use std::ops::Range;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::DFSchemaRef;
use firstlight_compute::aggregate::hash_keys;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Carried, Coverage, MapOutput, Page, Pages, Program, ProgramAnswer, runs};
use firstlight_model::{Chunk, Failure, Pane, WindowId, Windowing};

use super::SourcePlan;
use super::steps::{Records, times_within};
use super::time_bounds::Span;
use crate::analysis::within_keys::shared_scan;
use crate::continuous::program::WindowProgram;
use crate::error::{Error, Result};
use crate::language::event_time_of;
use crate::operators::{Pipeline, RowBatch, local, page_of, rows_of};

/// Keys are evaluated in batches of about this many records, since each batch compiles the operators again.
const BATCH_ROWS: usize = 1 << 16;

pub(super) struct KeyedProgram {
    source: SourcePlan,
    windows: WindowProgram,
    windowing: Windowing,
    /// The stream's columns that are kept, their schema, and the filter that says of which records.
    kept_columns: Vec<usize>,
    kept_schema: DFSchemaRef,
    filter: Pipeline,
    time_place: usize,
    key_places: Vec<usize>,
}

impl KeyedProgram {
    pub(super) fn new(mut source: SourcePlan, windows: WindowProgram, windowing: Windowing) -> Result<KeyedProgram> {
        let time = event_time_of(&source.scans[0].table).unwrap_or_default();
        let (kept, _) = shared_scan(&Vec::from_iter(&source.scans), time)?;
        let is_key = |place: &usize| source.look_back.keys.contains(&kept.columns[*place]);
        let key_places = (0..kept.columns.len()).filter(is_key).collect();
        source.look_back.step.read_tables()?;
        if source.sessions.is_some() {
            source.columns.extend(windows.bound_columns());
        }
        Ok(KeyedProgram {
            filter: Pipeline::new(&kept.operators)?,
            time_place: kept.columns.partition_point(|&column| column < time),
            kept_columns: kept.columns,
            kept_schema: kept.schema,
            key_places,
            source,
            windows,
            windowing,
        })
    }

    fn page_of_records(&self, batches: &[RecordBatch]) -> Result<Page> {
        let rows = local::collect(&self.kept_schema, |sink| {
            batches.iter().try_for_each(|batch| self.filter.run(RowBatch::from(batch.clone()), sink))
        })?;
        let keys = Vec::from_iter(self.key_places.iter().map(|&place| rows.columns[place].clone()));
        let mut order = Vec::from_iter(hash_keys(&keys, rows.count)?.into_iter().zip(0_u32..));
        order.sort_unstable();
        let (hashes, places): (Vec<u32>, Vec<u32>) = order.into_iter().unzip();
        Ok(page_of(hashes, rows.take(&UInt32Array::from(places))?)?)
    }

    /// The partial aggregate of the rows that some keys' `records` give `window`.
    fn evaluate(&self, window: WindowId, records: &[RowBatch]) -> Result<Page> {
        let SourcePlan { look_back, columns, time, sessions, .. } = &self.source;
        let rows = RowBatch::concat(records)?.unwrap_or_else(|| RowBatch::empty(&self.kept_schema));
        let records = Records { rows, columns: &self.kept_columns, time_place: self.time_place };
        let times = Span::of(&self.windowing.bounds(window));
        let mut rows = look_back.step.rows(&records, times + self.source.anchors())?;
        if let &Some((time, _)) = time {
            let needed = times + sessions.as_ref().map_or(Span::default(), |sessions| sessions.reach());
            rows = rows.filter(&times_within(&rows, time, needed))?;
            if let Some(sessions) = sessions {
                rows = sessions.ending_in(times, &rows, time)?;
            }
        }
        self.windows.map_rows(window, &[rows], columns)
    }
}

impl PaneProgram for KeyedProgram {
    fn input_columns(&self) -> Vec<usize> {
        self.kept_columns.clone()
    }

    fn map_pane(&self, _pane: Pane, batches: &[RecordBatch]) -> Result<Page, Failure> {
        Ok(self.page_of_records(batches)?)
    }

    fn is_digested_by_input(&self) -> bool {
        true
    }

    fn deciding_panes(&self, window: WindowId) -> Option<Range<Pane>> {
        let anchors = Span::of(&self.windowing.bounds(window)) + self.source.deciding_anchors();
        Some(self.windowing.pane_at(anchors.least)..self.windowing.pane_at(anchors.greatest) + 1)
    }

    fn finish_window(
        &self,
        partials: &[Bytes],
        coverage: &Coverage,
        carried: &mut Carried,
    ) -> Result<ProgramAnswer, Failure> {
        let pages = partials.iter().cloned().map(runs::decode).collect::<Result<Vec<_>, _>>()?;
        let partial = self.windows.reduce(Box::new(std::iter::once(self.windows.combine(&pages))), coverage)?;
        self.windows.finish_window(&[partial], coverage, carried)
    }
}

impl Program for KeyedProgram {
    fn schema(&self) -> SchemaRef {
        self.windows.schema()
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput, Failure> {
        self.windows.map(chunk)
    }

    fn combine(&self, pages: &[Page]) -> Result<Page, Failure> {
        match pages {
            [] => Ok(page_of(Vec::new(), RowBatch::empty(&self.kept_schema)).map_err(Error::from)?),
            pages => Page::interleave(pages),
        }
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes, Failure> {
        let (mut state, mut waiting, mut waiting_rows, mut pages) = (state.peekable(), Vec::new(), 0, Vec::new());
        while let Some(page) = state.next().transpose()? {
            waiting_rows += page.rows();
            waiting.push(rows_of(&page));
            if waiting_rows >= BATCH_ROWS || state.peek().is_none() {
                pages.push(self.evaluate(coverage.windows.start, &std::mem::take(&mut waiting))?);
                waiting_rows = 0;
            }
        }
        let page = self.windows.combine(&pages)?;
        if page.rows() == 0 { Ok(Bytes::new()) } else { runs::encode(&page) }
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer, Failure> {
        self.finish_window(partitions, coverage, &mut Carried::new())
    }
}
