//! `firstlight generate`: writes the reference tables as Parquet.
//!
//! Invariant: a file appears under its name only once it is whole.

mod folder;
mod layout;
mod rows;

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::process::ExitCode;
use std::str::FromStr;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use parking_lot::Mutex;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowWriterOptions, compute_leaves};
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use rayon::prelude::*;

use self::folder::TableFolder;
pub use self::layout::Layout;
use self::layout::{BLOCK_ROWS, FileName, ScanFile};
use self::rows::ScanLog;
use crate::output::{self, Screen, bar, counted, percent, seconds};
use crate::signals::{INTERRUPTED, Signals};

const ZSTD_LEVEL: i32 = 3;

/// Rows are made this many at a time, so that they are still in the cache when they are encoded.
const BATCH_ROWS: u64 = 8192;

/// A dictionary does not pay for these: over a fifth of a block's values are distinct.
const PLAIN_COLUMNS: [&str; 3] = ["shipment_id", "customer_id", "scanner_id"];

/// What to generate, and where.
#[derive(Clone, Debug, clap::Args)]
pub struct Dataset {
    /// How many scans. A million take about 15 MB
    #[arg(long, value_name = "N")]
    pub rows: u64,
    /// Writes DIR/scans and DIR/depots. DIR may be at s3:// or hdfs://
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The same rows and seed always give the same data
    #[arg(long, value_name = "S", default_value_t = 1)]
    pub seed: u64,
    /// How the scans are stored
    #[arg(long, value_enum, default_value_t = Layout::InOrder)]
    pub layout: Layout,
    /// Write only share I of N, counting from 0, so that N machines can make one table between them
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub share: Shard,
}

/// The files that one of several generators writes: every `count`-th, starting at `index`.
#[derive(Clone, Copy, Debug)]
pub struct Shard {
    index: usize,
    count: usize,
}

impl Shard {
    pub const ALL: Shard = Shard { index: 0, count: 1 };
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Shard, Self::Err> {
        let numbers = text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let share = numbers.filter(|(index, count)| index < count).map(|(index, count)| Shard { index, count });
        share.ok_or("give I/N, such as 0/16, with I below N")
    }
}

/// A progress callback, given the number of rows just made. Returning `Break` aborts the work.
type OnRows<'a> = &'a (dyn Fn(u64) -> ControlFlow<()> + Sync);

impl Dataset {
    /// Writes both tables, and prints a summary.
    pub fn run(&self) -> Result<ExitCode> {
        let (began, signals) = (Instant::now(), Signals::listen()?);
        if let Err(error) = self.write_with_progress(&signals) {
            ensure!(signals.is_interrupted(), error);
            output::note(format!("Interrupted: the tables in {} are not whole.", self.out.display()));
            return Ok(INTERRUPTED.into());
        }
        let (scans, took) = (counted(self.rows, "scan"), seconds(began.elapsed()));
        let Shard { index, count } = self.share;
        let scans = if count == 1 { scans } else { format!("share {index}/{count} of {scans}") };
        output::print([format!("Wrote {scans}, and their depots, to {} in {took}.", self.out.display())])?;
        Ok(ExitCode::SUCCESS)
    }

    /// Writes both tables, with a bar on the terminal meanwhile. Ctrl-C makes it fail.
    pub fn write_with_progress(&self, signals: &Signals) -> Result<()> {
        let progress = Mutex::new((0, Screen::stdout()));
        let outcome = self.write(&|rows| {
            let (done, screen) = &mut *progress.lock();
            *done += rows;
            let share = (*done as f64 * self.share.count as f64 / self.rows as f64).min(1.0);
            let line = format!("Generating {} {} {}", counted(self.rows, "scan"), bar(share, 30), percent(share));
            let goes_on = screen.draw(&[line]).is_ok() && !signals.is_interrupted();
            if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        progress.into_inner().1.clear()?;
        outcome
    }

    /// Writes both tables, on every core.
    fn write(&self, on_rows: OnRows) -> Result<()> {
        let log = ScanLog::new(self.rows, self.seed, self.layout);
        let names = self.layout.file_names(&log);
        let folders = self.prepare_scan_folders(&names)?;
        let my_names: Vec<_> = names.into_iter().skip(self.share.index).step_by(self.share.count).collect();
        let files = Mutex::new(self.layout.files(&log, &my_names));
        let next_file = || files.lock().next();
        let write_files = || -> Result<()> {
            while let Some(file) = next_file() {
                self.write_scans(&log, &folders[&file.name.partition()], &file, on_rows)?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let writers: Vec<_> = (0..self.layout.open_files()).map(|_| scope.spawn(write_files)).collect();
            writers.into_iter().try_for_each(|writer| writer.join().unwrap_or_else(|panic| resume_unwind(panic)))
        })?;

        // The depots are a single file, which the first shard writes.
        if self.share.index > 0 {
            return Ok(());
        }
        let depots = rows::depots()?;
        let folder = TableFolder::prepare(self.out.join("depots"), &["depots.parquet".into()])?;
        let slice = |block: Range<u64>| Ok(depots.slice(block.start as usize, (block.end - block.start) as usize));
        let blocks = split(0..depots.num_rows() as u64, BLOCK_ROWS);
        write_file(&folder, "depots.parquet", blocks, &slice, &|_| ControlFlow::Continue(()))
    }

    /// The folders that hold these files, by the name of their Hive partition.
    fn prepare_scan_folders(&self, names: &[FileName]) -> Result<BTreeMap<Option<String>, TableFolder>> {
        let scans = self.out.join("scans");
        let mut contents: BTreeMap<Option<String>, Vec<String>> = BTreeMap::new();
        for name in names {
            if let Some(partition) = name.partition() {
                contents.entry(None).or_default().push(partition);
            }
            contents.entry(name.partition()).or_default().push(name.base_name());
        }
        let prepare = |(partition, names): (Option<String>, Vec<String>)| {
            let path = partition.as_ref().map_or_else(|| scans.clone(), |partition| scans.join(partition));
            Ok((partition, TableFolder::prepare(path, &names)?))
        };
        contents.into_iter().map(prepare).collect()
    }

    fn write_scans(&self, log: &ScanLog, folder: &TableFolder, file: &ScanFile, on_rows: OnRows) -> Result<()> {
        let batch = |rows: Range<u64>| {
            let mut batch = log.batch(file.positions[rows.start as usize..rows.end as usize].iter().copied())?;
            // A partition's column is in its folder's name, and not in its files.
            if self.layout == Layout::ByDepot {
                batch.remove_column(batch.schema_ref().index_of("depot")?);
            }
            Ok(batch)
        };
        let blocks = split(0..file.positions.len() as u64, self.layout.block_rows());
        write_file(folder, &file.name.base_name(), blocks, &batch, on_rows)
    }
}

/// Writes one row group for each of `blocks`, which are ranges of the rows that `batch` makes.
fn write_file(
    folder: &TableFolder,
    name: &str,
    blocks: Vec<Range<u64>>,
    batch: &(dyn Fn(Range<u64>) -> Result<RecordBatch, ArrowError> + Sync),
    on_rows: OnRows,
) -> Result<()> {
    let write = || -> Result<()> {
        let pending = folder.pending(name)?;
        let options = ArrowWriterOptions::new().with_properties(properties()?).with_skip_arrow_metadata(true);
        let (mut writer, encoders) =
            ArrowWriter::try_new_with_options(pending, batch(0..0)?.schema(), options)?.into_serialized_writer()?;
        let blocks = blocks.into_par_iter().enumerate().map(|(index, block)| {
            let mut columns = encoders.create_column_writers(index)?;
            for rows in split(block.clone(), BATCH_ROWS) {
                encode(&batch(rows)?, &mut columns)?;
            }
            if on_rows(block.end - block.start).is_break() {
                bail!("it was interrupted");
            }
            columns.into_iter().map(|column| Ok(column.close()?)).collect::<Result<Vec<_>>>()
        });
        for columns in blocks.collect::<Result<Vec<_>>>()? {
            let mut row_group = writer.next_row_group()?;
            columns.into_iter().try_for_each(|column| column.append_to_row_group(&mut row_group))?;
            row_group.close()?;
        }
        writer.into_inner()?.finish()
    };
    write().with_context(|| format!("could not write {}", folder.path.join(name).display()))
}

fn encode(batch: &RecordBatch, columns: &mut [ArrowColumnWriter]) -> Result<()> {
    for ((field, values), column) in batch.schema_ref().fields().iter().zip(batch.columns()).zip(columns) {
        compute_leaves(field, values)?.iter().try_for_each(|leaf| column.write(leaf))?;
    }
    Ok(())
}

/// One page a column in each block of the usual size, with statistics for the block: what is read is always a whole block.
fn properties() -> Result<WriterProperties> {
    let common = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL)?))
        .set_data_page_row_count_limit(BLOCK_ROWS as usize)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true);
    let plain = PLAIN_COLUMNS.into_iter();
    Ok(plain.fold(common, |builder, column| builder.set_column_dictionary_enabled(column.into(), false)).build())
}

fn split(whole: Range<u64>, size: u64) -> Vec<Range<u64>> {
    whole.clone().step_by(size as usize).map(|start| start..whole.end.min(start + size)).collect()
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::path::Path;

    use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

    use super::*;

    fn generate(out: &Path, rows: u64) -> Result<()> {
        Dataset { rows, out: out.into(), seed: 3, layout: Layout::InOrder, share: Shard::ALL }
            .write(&|_| ControlFlow::Continue(()))
    }

    #[test]
    fn files_hold_the_log_in_blocks() {
        let out = tempfile::tempdir().unwrap();
        for (rows, blocks) in [(0, 0), (1, 1), (BLOCK_ROWS + 5, 2)] {
            generate(out.path(), rows).unwrap();
            let file = File::open(out.path().join("scans/part-00000.parquet")).unwrap();
            let reader = ParquetRecordBatchReaderBuilder::try_new(file).unwrap();
            assert_eq!(reader.metadata().num_row_groups(), blocks);
            let schema = reader.schema().clone();
            let batches: Vec<_> = reader.build().unwrap().map(Result::unwrap).collect();
            let read = arrow::compute::concat_batches(&schema, &batches).unwrap();
            assert_eq!(read, ScanLog::new(rows, 3, Layout::InOrder).batch(0..rows).unwrap());
        }
    }

    #[test]
    fn files_left_by_a_larger_table_are_refused() {
        let out = tempfile::tempdir().unwrap();
        fs::create_dir(out.path().join("scans")).unwrap();
        fs::write(out.path().join("scans/part-00001.parquet"), "").unwrap();
        assert!(generate(out.path(), 10).unwrap_err().to_string().contains("part-00001.parquet"));
    }
}
