//! What the catalog records of one table's kept sample: its segments, and the build that is to add another.
//!
//! Invariant: a record names one build at a time, by a random job id that is stored before the job exists, and is never
//! named as running again once it has left. Only that build can add a segment. Several of a table's records may name one.

use std::sync::Arc;

use firstlight_model::api::{SampleOptions, SampleShare, SampleState, SampleSummary};
use firstlight_model::{Failure, JobId, SampleKey, SegmentId};
use firstlight_storage::tables::{SampleCoverage, SampleDesign, Segment, Table};
use serde::{Deserialize, Serialize};

/// A design is kept until the table has grown or shrunk by this many doublings, since a new one means reading the whole
/// table again. The lowest level is then still small enough to be read in a moment.
const OUTGROWN_LEVELS: u8 = 3;

/// The sample that a table has, or is to have.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SampleRecord {
    /// What was asked for, with the seed filled in.
    options: SampleOptions,
    /// The design of the next segment. Segments of another design serve queries until one of this replaces them all.
    pub(crate) design: SampleDesign,
    segments: Vec<SegmentRecord>,
    /// The latest build.
    job: Option<JobId>,
    pub(crate) status: BuildStatus,
    /// About how many of the table's bytes a build has to read.
    pub(crate) backlog_bytes: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct SegmentRecord {
    id: SegmentId,
    rows: u64,
    bytes: u64,
    /// See [`SegmentCoverage::is_stale`](firstlight_storage::tables::SegmentCoverage::is_stale).
    is_stale: bool,
}

/// How far the latest build has got.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum BuildStatus {
    /// The job may not have been submitted yet, or may have ended just now.
    Building {
        /// Whether somebody waits for records that have reached a stream's table since the build was asked for.
        needs_another: bool,
    },
    /// No build is under way.
    Ready,
    /// The build failed for this reason.
    Failed(String),
}

impl SampleRecord {
    /// The record for a table that has just been indexed, unless `options` ask for no sample. It has the segments of
    /// `former`, and also its design and its running build if the table `continues` the one that was there before.
    pub(super) fn wanted(
        table: &Table,
        options: &SampleOptions,
        key: Option<SampleKey>,
        former: Option<SampleRecord>,
        continues: bool,
    ) -> Option<SampleRecord> {
        if options.sample == Some(SampleShare::Off) {
            return None;
        }
        let former_seed = former.as_ref().map(|former| former.design.seed);
        // A drawn seed has 32 bits, so that clients that read numbers as doubles can repeat it.
        let seed = options.sample_seed.or(former_seed).unwrap_or_else(|| rand::random::<u32>().into());
        let mut fresh = SampleRecord::new(table, SampleOptions { sample_seed: Some(seed), ..options.clone() });
        fresh.design.key = key;
        let Some(mut record) = former else { return Some(fresh) };
        let former_wish = SampleOptions { sample_ids: fresh.options.sample_ids, ..record.options.clone() };
        let is_same_wish = former_wish == fresh.options && record.design.key == fresh.design.key;
        let keeps_design = record.design == fresh.design || (is_same_wish && !record.is_outgrown_by(table));
        if !(continues && keeps_design) {
            record.design = fresh.design;
            record.status = BuildStatus::Ready;
        }
        if matches!(record.status, BuildStatus::Failed(_)) {
            record.status = BuildStatus::Ready;
        }
        Some(SampleRecord { options: fresh.options, ..record })
    }

    /// The options that give a table this record again, or no sample if it has none.
    pub(super) fn options_of(record: Option<&SampleRecord>) -> SampleOptions {
        let off = SampleOptions { sample: Some(SampleShare::Off), ..SampleOptions::default() };
        record.map_or(off, |record| record.options.clone())
    }

    /// A record with no segments and no build.
    pub(super) fn new(table: &Table, options: SampleOptions) -> SampleRecord {
        let design = design_for(table, &options);
        SampleRecord { options, design, segments: Vec::new(), job: None, status: BuildStatus::Ready, backlog_bytes: 0 }
    }

    /// The job that is building the next segment, or is waiting for its turn to.
    pub(crate) fn running_build(&self) -> Option<JobId> {
        self.job.filter(|_| matches!(self.status, BuildStatus::Building { .. }))
    }

    /// How many ids a large table samples beside this, if it is the main sample.
    pub(super) fn wanted_ids(&self) -> usize {
        let most = SampleOptions::IDS_MAX - u8::from(self.options.sample_by.is_some());
        self.options.sample_ids.unwrap_or(most).min(most).into()
    }

    /// The name of the column that it is sampled by, if any.
    pub(super) fn key_name(&self) -> Option<&str> {
        self.design.key.as_ref().map(|key| key.name.as_str())
    }

    pub(crate) fn latest_build(&self) -> Option<JobId> {
        self.job
    }

    /// All the segments, including those that only wait to be merged.
    pub(crate) fn segments(&self) -> impl Iterator<Item = SegmentId> + '_ {
        self.segments.iter().map(|segment| segment.id)
    }

    /// The segments that new jobs pin.
    pub(super) fn serving(&self) -> Vec<SegmentId> {
        self.segments.iter().filter(|segment| !segment.is_stale).map(|segment| segment.id).collect()
    }

    /// Keeps just those of `segments` that cover any of `table`, and says whether the sample needs a build.
    pub(super) fn fit(&mut self, table: &Table, segments: &[Arc<Segment>]) -> Result<bool, Failure> {
        let coverage = SampleCoverage::of(table, segments)?;
        let useful = Vec::from_iter(segments.iter().zip(&coverage.segments).filter(|(_, covered)| covered.weight > 0));
        self.segments = Vec::from_iter(useful.iter().map(|(segment, covered)| SegmentRecord {
            id: segment.id(),
            rows: segment.rows(),
            bytes: segment.bytes(),
            is_stale: covered.is_stale,
        }));
        let reusable = useful.iter().filter(|(segment, _)| *segment.design() == self.design);
        let backlog = table.total_weight() - reusable.map(|(_, covered)| covered.weight).sum::<u64>();
        self.backlog_bytes = (table.summary("").bytes as f64 * backlog as f64 / table.total_weight() as f64) as u64;
        Ok(backlog > 0 || useful.iter().any(|(_, covered)| covered.needs_rewriting()))
    }

    /// Names a new build, in place of any other.
    pub(super) fn begin_build(&mut self) {
        self.job = Some(JobId(rand::random()));
        self.status = BuildStatus::Building { needs_another: false };
    }

    /// Names the build of another of the table's samples, in place of the one that is waiting for its turn.
    pub(super) fn join_build(&mut self, job: JobId) {
        self.job = Some(job);
    }

    /// Chooses a new design if the table has outgrown this one. No build may be running.
    pub(super) fn redesign_if_outgrown(&mut self, table: &Table) {
        if self.is_outgrown_by(table) {
            self.design = SampleDesign { key: self.design.key.take(), ..design_for(table, &self.options) };
        }
    }

    fn is_outgrown_by(&self, table: &Table) -> bool {
        let ideal = design_for(table, &self.options);
        let share = Some(SampleShare::OneIn(self.design.one_in));
        let as_dense = design_for(table, &SampleOptions { sample: share, ..self.options.clone() });
        as_dense.levels.abs_diff(self.design.levels) >= OUTGROWN_LEVELS || ideal.one_in / self.design.one_in >= 2
    }

    /// What clients are told. Only the job knows how far a build has got.
    pub(super) fn summary(&self) -> SampleSummary {
        let (state, error) = match &self.status {
            BuildStatus::Building { .. } => (SampleState::Building, None),
            BuildStatus::Ready => (SampleState::Ready, None),
            BuildStatus::Failed(why) => (SampleState::Failed, Some(why.clone())),
        };
        let total = |size: fn(&SegmentRecord) -> u64| {
            (state == SampleState::Ready).then(|| self.segments.iter().map(size).sum())
        };
        SampleSummary {
            state,
            one_in: self.design.one_in,
            seed: self.design.seed,
            sample_by: self.design.key.as_ref().map(|key| key.name.clone()),
            job: self.job.map(|job| job.to_string()).unwrap_or_default(),
            progress: None,
            rows: total(|segment| segment.rows),
            bytes: total(|segment| segment.bytes),
            error,
            ids: Vec::new(),
        }
    }
}

fn design_for(table: &Table, options: &SampleOptions) -> SampleDesign {
    let one_in = match options.sample {
        Some(SampleShare::OneIn(one_in)) => Some(one_in),
        Some(SampleShare::Off) | None => options.sample_by.as_ref().map(|_| SampleDesign::default_one_in_by_key(table)),
    };
    SampleDesign::for_table(table, options.sample_seed.unwrap_or_default(), one_in)
}
