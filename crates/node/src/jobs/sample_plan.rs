//! Plans the job that [builds](super::sample_build) a segment of one or more samples, and finds what it has written.
//!
//! Invariant: a segment's sources follow from the plan alone, so mappers, reducers and the catalog number them alike.

use std::ops::Range;

use chrono::Utc;
use firstlight_compute::{Request, Result};
use firstlight_model::{BlockId, BlockSet, Failure, JobId, Options, Partition, Plan, Scan, StageGraph, Work, stored};
use firstlight_storage::shared::SharedStore;
use firstlight_storage::tables::{BuildOutput, ListDesign, SampleDesign, Screen, Table};
use serde::{Deserialize, Serialize};

use crate::cluster::catalog::{BuildInput, sample_folder};
use crate::cluster::membership::Members;
use crate::cluster::wire::{decode, encode};

/// The user under whom builds are listed. No token can have this name, so a build is in nobody's quota.
pub(crate) const USER: &str = "(cluster)";

/// Encoding Parquet is most of a reducer's work, so even a small sample is spread over several.
const SAMPLE_BYTES_FOR_A_REDUCER: u64 = 1 << 20;
/// But every block sends its tally to each, so a segment has more than this many only with so much of the table for each.
const MANY_REDUCERS: u64 = 200;
const TABLE_BYTES_FOR_ONE_OF_MANY: u64 = 4 << 30;

/// What a build must know of one of its segments before it starts.
#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentPlan {
    pub(super) design: SampleDesign,
    pub(super) screen: Screen,
    pub(super) lists: Option<ListDesign>,
    /// The partitions whose reducers write it. [`plan`] deals them out.
    pub(super) partitions: Range<Partition>,
}

/// The pilot for a segment of this design. This reads a few batches of the table.
pub(crate) async fn pilot(input: &BuildInput, design: SampleDesign) -> Result<SegmentPlan> {
    let (table, blocks) = (input.table.for_one_pass(), input.blocks.clone());
    let pilot = tokio::task::spawn_blocking(move || {
        let merged = table.sample().map_or(0, |merged| table.block_count() as usize - merged.uncovered().len());
        let share = (blocks.len() + merged) as f64 / f64::from(table.block_count());
        let lists = ListDesign::from_pilot(&table, &design, share)?;
        Ok(SegmentPlan { screen: Screen::from_pilot(&table, &design, &blocks)?, lists, design, partitions: 0..0 })
    });
    pilot.await.map_err(|error| Failure::Permanent(format!("cannot read the table to sample it: {error}")))?
}

/// The plan of a job that builds these `segments` for the table called `name`, and is named after the first. There may be
/// others only if the `input` has no segments to merge.
pub(crate) fn plan(name: &str, input: BuildInput, mut segments: Vec<SegmentPlan>, members: &Members) -> Plan {
    let (SampleDesign { seed, one_in, levels, key }, BuildInput { table, mut blocks }) =
        (segments[0].design.clone(), input);
    if segments[0].lists.is_some() {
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
    let most = MANY_REDUCERS.max(source_bytes as u64 / TABLE_BYTES_FOR_ONE_OF_MANY);
    let (most, mut reducers) = (most.min(threads.min(Request::REDUCERS_MAX / segments.len() as u32).into()), 0);
    for segment in &mut segments {
        let for_rows = source_bytes as u64 / u64::from(segment.design.one_in) / SAMPLE_BYTES_FOR_A_REDUCER;
        let wanted = for_rows.max(segment.lists.map_or(0, |lists| lists.buckets().into()));
        segment.partitions = reducers..reducers + wanted.min(most).max(1) as u32;
        reducers = segment.partitions.end;
    }
    Plan {
        nonce: rand::random(),
        digest: 0,
        user: USER.to_owned(),
        submitted: Utc::now(),
        work: Work::Sample { table: name.to_owned(), seed, one_in, levels, key, pilot: encode(&segments).into() },
        options: Options { blocking: true, ..Options::default() },
        sampled: Some(table.pin(name)),
        whole: Vec::new(),
        scan,
        weight,
        reducers,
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

/// The designs of a build's segments. Of a build that another release planned, only the first may be known.
pub(crate) fn designs_of(plan: &Plan) -> Vec<SampleDesign> {
    let &Work::Sample { seed, one_in, levels, ref key, ref pilot, .. } = &plan.work else { return Vec::new() };
    let first = SampleDesign { seed, one_in, levels, key: key.clone() };
    let all = Vec::from_iter(decode::<Vec<SegmentPlan>>(pilot).into_iter().flatten().map(|segment| segment.design));
    if all.first() == Some(&first) { all } else { vec![first] }
}

/// What a finished `build` has written for the segment of this `design`. `None` if it made no such segment, or the list of
/// its files is lost, or has an older form.
pub(crate) async fn files_of(
    store: &SharedStore,
    (build, plan): (JobId, &Plan),
    design: &SampleDesign,
) -> Result<Option<BuildOutput>> {
    let Some(place) = designs_of(plan).iter().position(|it| it == design) else { return Ok(None) };
    match store.get(&list_key(build, place)).await {
        Err(Failure::Damaged(_)) => Ok(None),
        list => Ok(list?.and_then(|list| stored::decode(&list).ok())),
    }
}

/// Where a build lists the files of the segment at this `place` among its own.
pub(super) fn list_key(build: JobId, place: usize) -> String {
    let folder = sample_folder(build);
    if place == 0 { format!("{folder}/list") } else { format!("{folder}/list-{place}") }
}
