//! Plans the job that [builds](super::sample_build) a segment of a sample, and finds what it has written.
//!
//! Invariant: the segment's sources follow from the plan alone, so mappers, reducers and the catalog number them alike.

use chrono::Utc;
use firstlight_compute::Result;
use firstlight_model::{BlockId, BlockSet, Failure, JobId, Options, Plan, Scan, StageGraph, Work, stored};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::tables::{BuildOutput, ListDesign, SampleDesign, Screen, Table};
use serde::{Deserialize, Serialize};

use crate::cluster::catalog::{BuildInput, sample_folder};
use crate::cluster::membership::Members;
use crate::cluster::wire::encode;

/// The user under whom builds are listed. No token can have this name, so a build is in nobody's quota.
pub(crate) const USER: &str = "(cluster)";

/// Encoding Parquet is most of a reducer's work, so even a small sample is spread over several.
const SAMPLE_BYTES_FOR_A_REDUCER: u64 = 1 << 20;
const REDUCERS_MAX: u32 = 200;

/// What a build must know of its table before it starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct Pilot {
    pub(super) screen: Screen,
    pub(super) lists: Option<ListDesign>,
}

/// The pilot of a job that builds a segment of this design. This reads a few batches of the table.
pub(crate) async fn pilot(input: &BuildInput, design: SampleDesign) -> Result<Pilot> {
    let (table, blocks) = (input.table.for_one_pass(), input.blocks.clone());
    let pilot = tokio::task::spawn_blocking(move || {
        let merged = table.sample().map_or(0, |merged| table.block_count() as usize - merged.uncovered().len());
        let share = (blocks.len() + merged) as f64 / f64::from(table.block_count());
        let lists = ListDesign::from_pilot(&table, &design, share)?;
        Ok(Pilot { screen: Screen::from_pilot(&table, &design, &blocks)?, lists })
    });
    pilot.await.map_err(|error| Failure::Permanent(format!("cannot read the table to sample it: {error}")))?
}

/// The plan of a job that builds a segment of this design, for the table called `name`.
pub(crate) fn plan(name: &str, input: BuildInput, design: SampleDesign, pilot: &Pilot, members: &Members) -> Plan {
    let (SampleDesign { seed, one_in, levels, key }, BuildInput { table, mut blocks }) = (design, input);
    if pilot.lists.is_some() {
        // Lists are not copied when segments merge, since their layout follows the size. The key is read again instead.
        blocks.extend((0..table.block_count()).filter(|&block| table.is_covered_by_sample(block)));
        blocks.sort_unstable();
    }
    let mut weight = blocks.iter().map(|&block| table.weight(block)).sum();
    if let Some(merged) = table.sample() {
        let remaining = (0..merged.files().block_count()).filter(|&block| merged.weight(block) > 0);
        weight += remaining.clone().map(|block| merged.weight(block)).sum::<u64>();
        blocks.extend(remaining.map(|block| table.block_count() + block));
    }
    let placement = members.placement();
    let maps = Scan::maps_for(&placement, table.block_count());
    let scan = Scan::new(seed, maps, BlockSet::from_iter(blocks)).placed_on(&placement).numbered_by(table.numbering());
    let source_weight: u64 = sources_of(&table, &scan).into_iter().map(|block| table.weight(block)).sum();
    let threads: u32 = members.iter().map(|member| member.threads).sum();
    let source_bytes = table.summary(name).bytes as f64 * source_weight as f64 / table.total_weight() as f64;
    let for_rows = source_bytes as u64 / u64::from(one_in) / SAMPLE_BYTES_FOR_A_REDUCER;
    let wanted_reducers = for_rows.max(pilot.lists.map_or(0, |lists| lists.buckets().into()));
    Plan {
        nonce: rand::random(),
        digest: 0,
        user: USER.to_owned(),
        submitted: Utc::now(),
        work: Work::Sample { table: name.to_owned(), seed, one_in, levels, key, pilot: encode(pilot).into() },
        options: Options { blocking: true, ..Options::default() },
        sampled: Some(table.pin(name)),
        whole: Vec::new(),
        scan,
        weight,
        reducers: wanted_reducers.min(threads.min(REDUCERS_MAX).into()).max(1) as u32,
        stage_graph: StageGraph::default(),
        planner: Default::default(),
        observed_ranks: 0,
        whole_weight: 0,
        branches: Vec::new(),
        freshness: Default::default(),
        statement: None,
        change: None,
        constants: Vec::new(),
        is_private: false,
        explanation: None,
        known_answer: None,
        continuous: None,
    }
}

/// The blocks of `table` that a build's segment covers, in order: those that it scans, and those of the merged segments.
pub(crate) fn sources_of(table: &Table, scan: &Scan) -> Vec<BlockId> {
    let scanned = scan.needed().flatten().filter(|&block| block < table.block_count());
    let merged = (0..table.block_count()).filter(|&block| table.is_covered_by_sample(block));
    let mut sources = Vec::from_iter(scanned.chain(merged));
    sources.sort_unstable();
    sources.dedup();
    sources
}

/// What a finished build has written. `None` if the list of that is lost, or has an older form.
pub(crate) async fn files_of(store: &SharedStore, build: JobId) -> Result<Option<BuildOutput>> {
    match store.get(&list_key(build)).await {
        Err(Failure::Damaged(_)) => Ok(None),
        list => Ok(list?.and_then(|list| stored::decode(&list).ok())),
    }
}

pub(super) fn list_key(build: JobId) -> String {
    format!("{}/list", sample_folder(build))
}
