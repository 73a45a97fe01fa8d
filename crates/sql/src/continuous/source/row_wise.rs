//! The program of a source that only filters, computes and joins to tables. It runs in the maps, before the windows' own
//! operators, so the query costs what it would with the view written into it.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use firstlight_compute::windows::PaneProgram;
use firstlight_compute::{Carried, Coverage, MapOutput, Page, Pages, Program, ProgramAnswer};
use firstlight_model::{Chunk, Failure, Pane};

use crate::continuous::program::WindowProgram;
use crate::error::Result;
use crate::operators::{Pipeline, RowBatch, ScanPath};

pub(super) struct RowWiseProgram {
    input_columns: Vec<usize>,
    pipeline: Pipeline,
    /// Which column of the windowed table each of the pipeline's is.
    columns: Vec<usize>,
    windows: WindowProgram,
}

impl RowWiseProgram {
    pub(super) fn new(scan: &ScanPath, columns: Vec<usize>, windows: WindowProgram) -> Result<RowWiseProgram> {
        let pipeline = Pipeline::new(&scan.operators)?;
        Ok(RowWiseProgram { input_columns: scan.columns.clone(), pipeline, columns, windows })
    }
}

impl PaneProgram for RowWiseProgram {
    fn input_columns(&self) -> Vec<usize> {
        self.input_columns.clone()
    }

    fn map_pane(&self, pane: Pane, batches: &[RecordBatch]) -> Result<Page, Failure> {
        let mut passed = Vec::new();
        for batch in batches {
            self.pipeline.run(RowBatch::from(batch.clone()), &mut |rows| {
                passed.push(rows.decoded()?);
                Ok(())
            })?;
        }
        Ok(self.windows.map_rows(pane, &passed, &self.columns)?)
    }

    fn is_digested_by_input(&self) -> bool {
        true
    }

    fn finish_window(
        &self,
        partials: &[Bytes],
        coverage: &Coverage,
        carried: &mut Carried,
    ) -> Result<ProgramAnswer, Failure> {
        self.windows.finish_window(partials, coverage, carried)
    }
}

impl Program for RowWiseProgram {
    fn schema(&self) -> SchemaRef {
        self.windows.schema()
    }

    fn map(&self, chunk: &Chunk) -> Result<MapOutput, Failure> {
        self.windows.map(chunk)
    }

    fn combine(&self, pages: &[Page]) -> Result<Page, Failure> {
        self.windows.combine(pages)
    }

    fn reduce(&self, state: Pages<'_>, coverage: &Coverage) -> Result<Bytes, Failure> {
        self.windows.reduce(state, coverage)
    }

    fn finish(&self, partitions: &[Bytes], coverage: &Coverage) -> Result<ProgramAnswer, Failure> {
        self.windows.finish(partitions, coverage)
    }
}
