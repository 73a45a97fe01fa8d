//! A table's kept sample: a copy of the rows whose rank is below some share, split by rank into levels.
//!
//! A job that gives estimates reads the sample first, lowest level first, and then the table's own blocks without the
//! sampled rows. The sample's blocks are numbered after the table's, so both keep their numbers whether or not a job
//! uses the sample.
//!
//! Invariant: the sample's blocks, and the [`UnsampledRows`] of the table's blocks, together hold every record
//! exactly once. The sample is derived data: a block of it that is lost or damaged is made again from the table.

mod checksums;
mod design;
mod key;
mod sizing;
mod unsampled;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use arrow::array::{RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::compute::take_arrays;
use bytes::Bytes;
use firstlight_model::api::BlockReceipt;
use firstlight_model::{BlockId, Failure, Level, TableVersion};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

pub use self::design::{Ranks, SampleDesign, SampledRow};
pub use self::unsampled::UnsampledRows;
use self::writer::RowGroup;
pub use self::writer::{SampleFile, SampleWriter, StoreFile};
use super::batches::{BlockBatches, Form};
use super::{Format, Table};

/// Starts the bytes of a table that has a sample.
const MAGIC: &[u8] = b"FLSAMPLED1";

/// The index of a sample, as it is stored.
#[derive(Clone, Serialize, Deserialize)]
struct SampleIndex {
    design: SampleDesign,
    /// The sample's blocks, by level and then in the table's order.
    blocks: Vec<SampleBlock>,
    /// For each of the table's own blocks, the weight of the rows that the sample holds.
    sampled_weights: Vec<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct SampleBlock {
    level: Level,
    /// In the table's unit: rows for Parquet, and bytes for text.
    weight: u64,
    group: RowGroup,
}

/// The sample of one version of a table. Its methods number its blocks from zero.
#[derive(Clone)]
pub struct Sample {
    index: Arc<SampleIndex>,
    files: Arc<Table>,
    is_damaged: Arc<AtomicBool>,
}

impl Table {
    /// The table's sample, if it has one.
    pub fn sample(&self) -> Option<&Sample> {
        self.sample.as_ref()
    }

    /// The version that this table has without its sample. It changes only when the table's own files do.
    pub fn files_version(&self) -> TableVersion {
        self.files_version
    }

    /// The same table with no sample.
    pub fn without_sample(&self) -> Result<Table, Failure> {
        Table::from_bytes(&self.own_index_bytes()?)
    }

    /// Whether this table starts with all the blocks of `former`, under the same numbers and with the same rows. The files
    /// of a sample of `former` are then also those of a sample of these blocks.
    pub fn extends(&self, former: &Table) -> bool {
        let (now, before) = (&self.index.layout, &former.index.layout);
        (&now.definition, &now.folder.path, self.schema()) == (&before.definition, &before.folder.path, former.schema())
            && now.files.starts_with(&before.files)
            && now.blocks.starts_with(&before.blocks)
    }

    /// A new version of this table, whose sample is in `files`: what the writers gave, with each level's in the table's
    /// order. There must be at least one, and they must all be in one folder.
    pub fn with_sample(&self, design: SampleDesign, files: &[SampleFile]) -> Result<Table, Failure> {
        let mut files = files.to_vec();
        files.sort_by_key(|file| file.level);
        let parts = files.iter().map(|file| index_verified(file).map(Arc::new));
        let joined = Table::join(&parts.collect::<Result<Vec<_>, _>>()?, None)?;
        self.check_types(&joined)?;
        let groups = Vec::from_iter(files.iter().flat_map(|file| file.groups.iter().map(|group| (file.level, group))));
        if groups.len() != joined.block_count() as usize {
            return Err(Failure::Permanent(
                "a sample's files are not as they were written; add the table again".into(),
            ));
        }

        let sampled_weights = self.sampled_weights(&design, &files);
        let weight_per_row = sampled_weights.iter().sum::<u64>() as f64 / joined.total_weight() as f64;
        let blocks = groups.into_iter().zip(0..).map(|((level, group), block)| {
            let weight = (joined.weight(block) as f64 * weight_per_row).round() as u64;
            SampleBlock { level, weight: weight.max(1), group: group.clone() }
        });
        let index = SampleIndex { design, blocks: blocks.collect(), sampled_weights };
        let stored = (self.own_index_bytes()?, joined.to_bytes(), index);
        Table::from_bytes(&postcard::to_extend(&stored, MAGIC.to_vec()).map_err(damaged)?)
    }

    /// Decodes what [`Table::with_sample`] encoded, if that is what `bytes` are.
    pub(super) fn from_sampled_bytes(bytes: &[u8]) -> Result<Option<Table>, Failure> {
        let Some(stored) = bytes.strip_prefix(MAGIC) else { return Ok(None) };
        let (own, files, index): (&[u8], &[u8], SampleIndex) = postcard::from_bytes(stored).map_err(damaged)?;
        let sample =
            Sample { is_damaged: Arc::default(), index: Arc::new(index), files: Arc::new(Table::from_bytes(files)?) };
        let (encoded, version) = (Bytes::copy_from_slice(bytes), TableVersion(xxh3_128(bytes)));
        Ok(Some(Table { encoded, version, sample: Some(sample), ..Table::from_bytes(own)? }))
    }

    fn own_index_bytes(&self) -> Result<Bytes, Failure> {
        let Some(stored) = self.encoded.strip_prefix(MAGIC) else { return Ok(self.encoded.clone()) };
        Ok(self.encoded.slice_ref(postcard::take_from_bytes::<&[u8]>(stored).map_err(damaged)?.0))
    }

    /// A value that came back from Parquet in another type might compare or add up differently.
    fn check_types(&self, sample: &Table) -> Result<(), Failure> {
        let mut pairs = self.schema().fields().iter().zip(sample.schema().fields());
        match pairs.find(|(own, copy)| own.name() != copy.name() || own.data_type() != copy.data_type()) {
            Some((own, _)) => {
                Err(Failure::Permanent(format!("Parquet cannot hold the column {} as it is", own.name())))
            }
            None => Ok(()),
        }
    }

    fn sampled_weights(&self, design: &SampleDesign, files: &[SampleFile]) -> Vec<u64> {
        let mut weights = vec![0; self.block_count() as usize];
        if self.format() == Format::Parquet {
            let sources = files.iter().flat_map(|file| &file.groups).flat_map(|group| &group.sources);
            sources.for_each(|&(block, rows)| weights[block as usize] += u64::from(rows));
        } else {
            // Text is weighed in bytes, and nobody records how many the sampled records took.
            weights.iter_mut().zip(0..).for_each(|(it, block)| *it = self.weight(block) / u64::from(design.one_in));
        }
        weights
    }
}

impl Sample {
    /// Which rows it holds.
    pub fn design(&self) -> &SampleDesign {
        &self.index.design
    }

    /// Its files, as a table: for their statistics and for fetching. The first columns are those of the sampled table.
    pub fn files(&self) -> &Arc<Table> {
        &self.files
    }

    /// The full path or URL of each file.
    pub fn locations(&self) -> Vec<String> {
        let layout = &self.files.index.layout;
        layout.files.iter().map(|file| layout.folder.path_of(file).display().to_string()).collect()
    }

    /// The level of a block.
    pub fn level_of(&self, block: BlockId) -> Level {
        self.index.blocks[block as usize].level
    }

    /// The weight of a block, in the sampled table's unit.
    pub fn weight(&self, block: BlockId) -> u64 {
        self.index.blocks[block as usize].weight
    }

    /// How much of the weight of one of the table's own blocks is in the sample.
    pub fn weight_taken_from(&self, own_block: BlockId) -> u64 {
        self.index.sampled_weights[own_block as usize]
    }

    /// Where a block's rows are from, in order: one of the table's own blocks, and how many rows in a row it gave.
    pub fn sources(&self, block: BlockId) -> &[(BlockId, u32)] {
        &self.index.blocks[block as usize].group.sources
    }

    /// Where a block is, by its file's place in [`Sample::locations`].
    pub fn receipt(&self, block: BlockId) -> BlockReceipt {
        let block = self.files.index.layout.blocks[block as usize];
        BlockReceipt::Sampled { sample: block.file, first_row: block.start, rows: block.weight }
    }

    /// Whether this process has found one of its blocks lost or damaged. New jobs should then do without it.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// These columns of a block, as [`Table::dictionary_batches`] gives them. `table` is the one that was sampled.
    ///
    /// If the block is lost or damaged, its rows are read from the table instead, which may take long. `check` is then
    /// called between the table's blocks, and may stop the read.
    pub fn read(
        &self,
        table: &Table,
        block: BlockId,
        columns: &[usize],
        check: &dyn Fn() -> Result<(), Failure>,
    ) -> Result<Vec<RecordBatch>, Failure> {
        let checksums = &self.index.blocks[block as usize].group.checksums;
        let batches = BlockBatches::open_verified(&self.files, block, columns, Form::Dictionary, |file, columns| {
            checksums.verify(file, columns)
        });
        match batches.and_then(Iterator::collect) {
            Err(Failure::Permanent(why)) => {
                if !self.is_damaged.swap(true, Relaxed) {
                    tracing::warn!(why, "a table's sample is damaged; its rows are read from the table instead");
                }
                self.read_from_table(table, block, columns, check)
            }
            outcome => outcome,
        }
    }

    /// The same sample, with its files changed by `equip`, which gives them caches.
    pub(super) fn equipped(self, equip: impl FnOnce(Table) -> Table) -> Sample {
        let files = Arc::try_unwrap(self.files).map_or_else(|shared| shared, |files| Arc::new(equip(files)));
        Sample { files, ..self }
    }

    /// Draws a block's rows again: they are the next so many of its level, in the table's order, from where it starts.
    fn read_from_table(
        &self,
        table: &Table,
        block: BlockId,
        columns: &[usize],
        check: &dyn Fn() -> Result<(), Failure>,
    ) -> Result<Vec<RecordBatch>, Failure> {
        let SampleBlock { level, group, .. } = &self.index.blocks[block as usize];
        let wanted = group.rows_before..group.rows_before + self.files.weight(block);
        let (mut seen, mut batches) = (0, Vec::new());
        for source in group.sources[0].0..table.block_count() {
            check()?;
            let mut ranks = self.design().ranks(table, source)?;
            for batch in table.batches(source, columns)? {
                let batch = batch?;
                let mut of_level = ranks.next_sampled(batch.num_rows());
                of_level.retain(|row| row.level == *level);
                let numbered = of_level.iter().zip(seen..);
                let places = numbered.filter(|(_, number)| wanted.contains(number)).map(|(row, _)| row.place);
                let places = UInt32Array::from_iter_values(places);
                seen += of_level.len() as u64;
                if !places.is_empty() {
                    batches.push(take_rows(&batch, &places)?);
                }
            }
            if seen >= wanted.end {
                return Ok(batches);
            }
        }
        Err(Failure::Permanent("a table has fewer rows than its sample was drawn from; add it again".to_owned()))
    }
}

/// Indexes one of a sample's files. Its footer is checked now, because a block that damaged statistics rule out is never
/// read, and its rows would go missing unseen.
fn index_verified(file: &SampleFile) -> Result<Table, Failure> {
    let indexed = Table::index_file(file.location.clone())?;
    let layout = &indexed.index.layout;
    for (entry, group) in layout.files.iter().zip(&file.groups) {
        group.checksums.verify_footer(&layout.folder.open(entry)?)?;
    }
    Ok(indexed)
}

/// Unlike Arrow's own, this keeps the count of rows in a batch that has no columns.
fn take_rows(batch: &RecordBatch, places: &UInt32Array) -> Result<RecordBatch, Failure> {
    let options = RecordBatchOptions::new().with_row_count(Some(places.len()));
    take_arrays(batch.columns(), places, None)
        .and_then(|columns| RecordBatch::try_new_with_options(batch.schema(), columns, &options))
        .map_err(|error| Failure::Permanent(format!("cannot pick a sample's rows from its table: {error}")))
}

fn damaged(error: postcard::Error) -> Failure {
    Failure::Transient(format!("the index of a table's sample is damaged ({error}): add the table again"))
}
