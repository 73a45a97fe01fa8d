//! Decodes one Parquet block. It yields exactly the number of rows that the index counted, or fails.

use arrow::array::{ArrayRef, RecordBatchReader};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use firstlight_model::Failure;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder, RowSelectionPolicy, RowSelector,
};
use parquet::errors::ParquetError;

use super::leaves::leaves_of;
use super::{as_text, dictionary, footer, guarded};
use crate::tables::column_names::{find_field, same_name};
use crate::tables::decoder::Decoder;
use crate::tables::files::OpenFile;
use crate::tables::index::Block;
use crate::tables::logged::LogFormat;

/// Finds a table's column among those that are `stored` in a file. In Iceberg, one in another case is another column.
fn find_stored<'a>(file: &OpenFile, stored: &'a Fields, name: &str) -> Option<(usize, &'a FieldRef)> {
    match file.log_schema().map(|log| log.format) {
        Some(LogFormat::Iceberg) => stored.find(name),
        _ => find_field(stored, name),
    }
}

/// Reads one column of a block in one piece. `None` unless the file stores it with a dictionary, in the table's type.
pub fn read_dictionary(file: &OpenFile, block: Block, field: &Field) -> Result<Option<ArrayRef>, Failure> {
    guarded(file, || {
        let footer = footer::for_decoding(file, false)?;
        let root = find_stored(file, footer.schema().fields(), field.name());
        let root = root.filter(|(_, stored)| stored.data_type() == field.data_type());
        let Some(leaf) = root.and_then(|(root, _)| footer::flat_leaves(footer.metadata())[root]) else {
            return Ok(None);
        };
        let (group, first_row) = footer::group_of(footer.metadata(), block)?;
        let chunk = footer.metadata().row_group(group).column(leaf);
        let mut page_locations = None;
        if first_row > 0 {
            let with_index = footer::for_decoding(file, true)?;
            let page_index = with_index.metadata().page_index_for_row_group(group);
            page_locations =
                page_index.page_locations(leaf).filter(|pages| !pages.is_empty()).map(|pages| pages.to_vec());
        }
        dictionary::read(file, chunk, page_locations, field.data_type(), first_row..first_row + block.weight as usize)
    })
}

/// Starts to decode those of `fields` that the file holds. Of their members, it may leave out those that `needed` lacks.
pub fn open(
    file: &OpenFile,
    block: Block,
    [fields, needed]: [&[FieldRef]; 2],
    batch_rows: usize,
) -> Result<Box<dyn Decoder>, Failure> {
    let mut decoder = ParquetDecoder {
        file: file.clone(),
        reader: None,
        as_text: Vec::new(),
        rows_left: block.weight as usize,
        batch_rows,
    };
    if !fields.is_empty() {
        let footer = guarded(file, || footer::for_decoding(file, false))?;
        let is_stored = |field: &&FieldRef| find_stored(file, footer.schema().fields(), field.name()).is_some();
        let fields = &Vec::from_iter(fields.iter().filter(is_stored).cloned());
        let (columns, roots) = (footer.parquet_schema().root_schema().get_fields(), footer::roots_of(&footer, fields));
        if let Some(field) = roots.iter().map(|&root| footer.schema().field(root)).find(|it| has_interval(it)) {
            // The `parquet` crate would silently drop the months.
            return Err(Failure::Permanent(format!(
                "cannot read {} in {}: Parquet's INTERVAL is not supported. Store it as a number of seconds",
                field.name(),
                file.path()
            )));
        }
        for (position, &root) in roots.iter().enumerate() {
            let stored = footer.schema().field(root);
            let exposed = as_text::exposed_type(stored.data_type(), &columns[root]);
            // A table that an older build indexed may have the column as bytes.
            let is_wanted_as_stored = |field: &FieldRef| {
                same_name(field.name(), stored.name()) && as_text::keeps_bytes(field.data_type(), stored.data_type())
            };
            if &exposed != stored.data_type() && !fields.iter().any(is_wanted_as_stored) {
                decoder.as_text.push((position, exposed));
            }
        }
        if !roots.is_empty() {
            decoder.reader = Some(guarded(file, || reader(file, footer, block, needed, batch_rows))?);
        }
    }
    Ok(Box::new(decoder))
}

fn has_interval(field: &Field) -> bool {
    match field.data_type() {
        DataType::List(inner) | DataType::Map(inner, _) => has_interval(inner),
        DataType::Struct(fields) => fields.iter().any(|field| has_interval(field)),
        other => matches!(other, DataType::Interval(_)),
    }
}

fn reader(
    file: &OpenFile,
    footer: ArrowReaderMetadata,
    block: Block,
    fields: &[FieldRef],
    batch_rows: usize,
) -> Result<ParquetRecordBatchReader, ParquetError> {
    let (group, rows_before) = footer::group_of(footer.metadata(), block)?;
    let is_whole_group = footer.metadata().row_group_num_rows(group)? == block.weight as usize;
    // The page index lets the reader seek to part of a row group.
    let footer = if is_whole_group { footer } else { footer::for_decoding(file, true)? };

    let projection = ProjectionMask::leaves(footer.parquet_schema(), leaves_of(&footer, fields));
    let mut builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file.clone(), footer)
        .with_row_groups(vec![group])
        .with_projection(projection)
        .with_batch_size(batch_rows);
    if !is_whole_group {
        let part = vec![RowSelector::skip(rows_before), RowSelector::select(block.weight as usize)];
        builder = builder.with_row_selection(part.into()).with_row_selection_policy(RowSelectionPolicy::Selectors);
    }
    builder.build()
}

struct ParquetDecoder {
    file: OpenFile,
    /// `None` if no stored column is requested, so that only the row count is needed.
    reader: Option<ParquetRecordBatchReader>,
    /// Which of the reader's columns hold UUIDs or enums, and the type to give each.
    as_text: Vec<(usize, DataType)>,
    rows_left: usize,
    batch_rows: usize,
}

impl Decoder for ParquetDecoder {
    fn position(&self, name: &str) -> Option<usize> {
        Some(find_stored(&self.file, self.reader.as_ref()?.schema().fields(), name)?.0)
    }

    fn next_rows(&mut self) -> Result<Option<(usize, Vec<ArrayRef>)>, Failure> {
        let rows = self.rows_left.min(self.batch_rows);
        self.rows_left -= rows;
        let mut columns = Vec::new();
        if let Some(reader) = &mut self.reader {
            let batch = guarded(&self.file, || Ok(reader.next().transpose()?))?;
            if batch.as_ref().map_or(0, |batch| batch.num_rows()) != rows {
                return Err(self.file.failure("its pages and its footer disagree on the number of rows"));
            }
            columns = batch.map_or(columns, |batch| batch.into_parts().1);
        }
        if rows == 0 {
            return Ok(None);
        }
        for (position, exposed) in &self.as_text {
            columns[*position] = guarded(&self.file, || as_text::convert(&columns[*position], exposed))?;
        }
        Ok(Some((rows, columns)))
    }
}
