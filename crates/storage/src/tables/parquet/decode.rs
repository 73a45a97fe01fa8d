//! Decodes one block. It yields exactly the rows that the index counted, or fails.

use arrow::array::{ArrayRef, RecordBatchReader};
use arrow::datatypes::FieldRef;
use firstlight_model::Failure;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder, RowSelectionPolicy, RowSelector,
};
use parquet::errors::ParquetError;

use super::{footer, guarded};
use crate::tables::batches::{BATCH_ROWS, Decoder};
use crate::tables::files::OpenFile;
use crate::tables::index::Block;

/// Starts to decode those of `fields` that the file holds.
pub fn open(file: &OpenFile, block: Block, fields: &[FieldRef]) -> Result<Box<dyn Decoder>, Failure> {
    let reader = if fields.is_empty() { None } else { guarded(file, || reader(file, block, fields))? };
    Ok(Box::new(ParquetDecoder { file: file.clone(), reader, rows_left: block.weight as usize }))
}

fn reader(
    file: &OpenFile,
    block: Block,
    fields: &[FieldRef],
) -> Result<Option<ParquetRecordBatchReader>, ParquetError> {
    let footer = footer::for_decoding(file, false)?;
    let roots: Vec<usize> =
        fields.iter().filter_map(|field| Some(footer.schema().fields().find(field.name())?.0)).collect();
    if roots.is_empty() {
        return Ok(None);
    }
    let (mut group, mut rows_before) = (0, block.start as usize);
    while rows_before >= footer.metadata().row_group_num_rows(group)? {
        rows_before -= footer.metadata().row_group_num_rows(group)?;
        group += 1;
    }
    let is_whole_group = footer.metadata().row_group_num_rows(group)? == block.weight as usize;
    let footer = if is_whole_group { footer } else { footer::for_decoding(file, true)? };

    let projection = ProjectionMask::roots(footer.parquet_schema(), roots);
    let mut builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file.clone(), footer)
        .with_row_groups(vec![group])
        .with_projection(projection)
        .with_batch_size(BATCH_ROWS);
    if !is_whole_group {
        let part = vec![RowSelector::skip(rows_before), RowSelector::select(block.weight as usize)];
        builder = builder.with_row_selection(part.into()).with_row_selection_policy(RowSelectionPolicy::Selectors);
    }
    builder.build().map(Some)
}

struct ParquetDecoder {
    file: OpenFile,
    /// None if only the count of rows is wanted from the file.
    reader: Option<ParquetRecordBatchReader>,
    rows_left: usize,
}

impl Decoder for ParquetDecoder {
    fn position(&self, name: &str) -> Option<usize> {
        Some(self.reader.as_ref()?.schema().fields().find(name)?.0)
    }

    fn next_rows(&mut self) -> Result<Option<(usize, Vec<ArrayRef>)>, Failure> {
        let rows = self.rows_left.min(BATCH_ROWS);
        self.rows_left -= rows;
        let mut columns = Vec::new();
        if let Some(reader) = &mut self.reader {
            let batch = guarded(&self.file, || Ok(reader.next().transpose()?))?;
            if batch.as_ref().map_or(0, |batch| batch.num_rows()) != rows {
                return Err(self.file.failure("its pages and its footer disagree on the number of rows"));
            }
            columns = batch.map_or(columns, |batch| batch.into_parts().1);
        }
        Ok((rows > 0).then_some((rows, columns)))
    }
}
