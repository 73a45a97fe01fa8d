//! Reads the indexes of earlier releases, which had no parts, and divides them into parts in memory.
//!
//! Such an index is one zstd frame. That holds the layout, as a stored record, and then an Arrow stream of one batch with a
//! row for each block, and four columns for each of the table's. The table's schema is that of the first of each four.

use std::error::Error;
use std::sync::Arc;

use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use firstlight_model::api::{CsvQuoting, TableDefinition};
use firstlight_model::stored::RecordReader;
use serde::Deserialize;

use super::{Block, FileBlocks, Index, IndexedFiles, Layout, PagedStatistics, RefreshInfo};
use crate::tables::dialect::{CsvSyntax, Dialect, Dialects};
use crate::tables::files::{FileEntry, Folder};
use crate::tables::inspection::InspectedFile;
use crate::tables::{ColumnStatistics, Format};

const WITHOUT_CSV_OPTIONS: u8 = 4;
pub(super) const VERSIONS: [u8; 2] = [WITHOUT_CSV_OPTIONS, 5];

#[derive(Deserialize)]
struct FlatLayout<Definition = TableDefinition, TextDialects = Dialects> {
    definition: Definition,
    format: Format,
    folder: Folder,
    files: Vec<FileEntry>,
    dialects: TextDialects,
    blocks: Vec<Block>,
    refresh_info: RefreshInfo,
}

/// Its dialects are a list of the distinct ones, and each file's position in that list.
type WithoutCsvOptions = FlatLayout<(String, Option<String>, bool), (Vec<(Option<u8>, u64, Vec<String>)>, Vec<u32>)>;

impl From<WithoutCsvOptions> for FlatLayout {
    fn from(earlier: WithoutCsvOptions) -> FlatLayout {
        let FlatLayout { format, folder, files, blocks, refresh_info, .. } = earlier;
        let ((path, schema, skip_bad_records), (distinct, by_file)) = (earlier.definition, earlier.dialects);
        let definition = TableDefinition { path, schema, skip_bad_records, ..TableDefinition::default() };
        let dialects = by_file.iter().map(|&position| {
            let (delimiter, header_bytes, columns) = distinct[position as usize].clone();
            let csv =
                delimiter.map(|delimiter| CsvSyntax { delimiter, quoting: CsvQuoting::Doubled, is_spaced: false });
            Dialect { csv, header_bytes, columns, ..Dialect::default() }
        });
        FlatLayout { definition, format, folder, files, dialects: dialects.collect(), blocks, refresh_info }
    }
}

pub(super) fn read(version: u8, frame: &[u8]) -> Result<Index, Box<dyn Error>> {
    let (bytes, is_oldest) = (zstd::decode_all(frame)?, version == WITHOUT_CSV_OPTIONS);
    let mut reader = RecordReader::open(&bytes)?;
    let flat: FlatLayout = if is_oldest { reader.take::<WithoutCsvOptions>()?.into() } else { reader.take()? };
    let batch = StreamReader::try_new(reader.rest(), None)?.next().ok_or("it has no statistics")??;
    drop(bytes);
    let schema = Schema::new(Vec::from_iter(batch.schema().fields().iter().step_by(4).cloned()));
    let columns = schema.fields().iter().zip(batch.columns().as_chunks().0).map(|(field, arrays)| {
        Ok((field.name().clone(), PagedStatistics::plain(ColumnStatistics::from_arrays(arrays)?)))
    });
    let columns = Arc::new(columns.collect::<Result<_, ArrowError>>()?);
    let inspected = (0..flat.files.len() as u32).map(|file| {
        let [first_block, end] = [file, file + 1].map(|file| flat.blocks.partition_point(|block| block.file < file));
        let blocks = FileBlocks::from_iter(flat.blocks[first_block..end].iter().map(|block| block.start..block.end()));
        InspectedFile { blocks, columns: Arc::clone(&columns), first_block, part: None }
    });
    let files = IndexedFiles::cut(flat.format, schema.fields(), &flat.files, &Vec::from_iter(inspected))?;
    let layout = Layout {
        dialects: flat.dialects,
        refresh_info: flat.refresh_info,
        is_outdated: is_oldest,
        predates_csv_options: is_oldest,
        ..Layout::new(flat.definition, flat.format, flat.folder, files)
    };
    Ok(Index { layout, schema: Arc::new(schema) })
}
