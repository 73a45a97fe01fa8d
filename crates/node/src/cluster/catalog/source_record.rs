//! What the catalog records of how one table follows its source.

use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::api::{FollowOptions, Overlaps, SourceSummary, TableDefinition};
use firstlight_model::{Failure, SourceCheck, TableVersion, stored};
use firstlight_storage::tables::{Occasion, Snapshot, SourceState, Table};
use serde::{Deserialize, Serialize};

/// Once a periodic check is this late, as after an outage, queries no longer make do with the last one.
const OVERDUE_AFTER: Duration = Duration::from_secs(10 * 60);

/// After so many requested checks in a row have found a change, jobs wait for the next one before they start. Otherwise a
/// table that changes faster than it is checked would have each job submitted again without end.
const CHANGES_IN_A_ROW_MAX: u8 = 2;

/// A table's options, and the outcome of its latest check. The default is that of a table from before there were checks.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SourceRecord {
    /// The index has it too, but adding a table again must keep its options even if the index is lost.
    pub(super) definition: Option<TableDefinition>,
    pub(super) options: FollowOptions,
    /// See [`Snapshot::commit`].
    pub(super) commit: Option<String>,
    /// See [`Snapshot::state`].
    pub(super) state: Option<SourceState>,
    /// Whether the table is so small that every query polls its source.
    pub(super) is_polled: bool,
    /// When the version was last known to be current. A polled table's time moves only with its state.
    pub(super) checked_at: Option<DateTime<Utc>>,
    /// See [`Snapshot::warnings`].
    pub(super) warnings: Vec<String>,
    /// What a query that needs every file is told, if any is lost.
    pub(super) loss: Option<String>,
    /// Why the latest check made no snapshot.
    pub(super) error: Option<String>,
    /// How many checks have been asked for out of turn, and how many of those the latest check began after. Only nodes of
    /// earlier releases ask in this way.
    pub(super) checks_wanted: u64,
    pub(super) checks_done: u64,
    /// Drawn anew whenever a table is added, so that a late drop can tell it from the one that it was meant for.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(super) id: u64,
    /// For a saved table that has been sealed, the digest of its list of files.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(super) files_digest: Option<u128>,
    /// How many requested checks of a large table have found a change, since any check found none.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    pub(super) changes_in_a_row: u8,
    /// See [`Snapshot::overlap`]. It is `None` if the table's options say what that means.
    #[serde(deserialize_with = "stored::since::<7, _, _>")]
    pub(super) overlap: Option<String>,
}

impl SourceRecord {
    /// The record of a sealed table, which is always current.
    pub(super) fn of_saved(table: &Table) -> SourceRecord {
        SourceRecord {
            definition: Some(table.definition().clone()),
            is_polled: true,
            warnings: table.assumptions(),
            files_digest: table.file_list().map(|list| list.digest()),
            ..SourceRecord::default()
        }
    }

    /// The record after a check that `began` then, and made this snapshot.
    pub(super) fn with_snapshot(self, snapshot: &Snapshot, began: DateTime<Utc>) -> SourceRecord {
        let Snapshot { table, commit, state, is_cheap_to_poll, warnings, overlap } = snapshot;
        SourceRecord {
            definition: Some(table.definition().clone()),
            commit: commit.clone(),
            state: *state,
            is_polled: *is_cheap_to_poll,
            warnings: warnings.clone(),
            loss: table.refuse_lost(0..table.block_count()).err().map(|failure| failure.to_string()),
            error: None,
            overlap: overlap.clone().filter(|_| self.overlaps() == Overlaps::Refuse),
            ..self.confirmed(began)
        }
    }

    /// The record after a check that `began` then, and found the source as it was.
    pub(super) fn confirmed(self, began: DateTime<Utc>) -> SourceRecord {
        SourceRecord { checked_at: Some(began), checks_done: self.checks_wanted, ..self }
    }

    /// The record after a check that found something which the table cannot take in.
    pub(super) fn with_failure(self, failure: Failure) -> SourceRecord {
        SourceRecord {
            state: None,
            error: Some(failure.abridged().to_string()),
            checks_done: self.checks_wanted,
            ..self
        }
    }

    /// Whether storing this in place of `stored` would tell anybody anything. Every node hears of each write, so the time of a
    /// check that every exact answer makes is stored only once a period.
    pub(super) fn is_news_after(&self, stored: &SourceRecord) -> bool {
        let is_routine = self.options.check_every.is_none() && stored.age() < self.options.period();
        let checked_at = if self.is_polled || is_routine { stored.checked_at } else { self.checked_at };
        SourceRecord { checked_at, ..self.clone() } != *stored
    }

    /// Whether a node of an earlier release waits for the first member to check the table.
    pub(super) fn is_check_wanted(&self) -> bool {
        self.checks_wanted > self.checks_done
    }

    pub(super) fn overlaps(&self) -> Overlaps {
        self.options.overlaps.unwrap_or_default()
    }

    pub(super) fn occasion(&self) -> Occasion {
        Occasion::Check { follow_removals: self.options.follow_removals == Some(true) }
    }

    /// How long ago the version was last known to be current. A time in the future is of a wrong clock, and no better.
    pub(super) fn age(&self) -> Duration {
        self.checked_at.map_or(Duration::MAX, |time| (Utc::now() - time).abs().to_std().unwrap_or_default())
    }

    /// What [`SourceRecord::changes_in_a_row`] becomes after the next check.
    pub(super) fn changes_after(&self, has_changed: bool, is_requested: bool) -> u8 {
        let counts = is_requested && !self.is_polled;
        if has_changed { self.changes_in_a_row.saturating_add(counts.into()) } else { 0 }
    }

    /// When a new job has the table compared with its source.
    pub(super) fn check_for_a_job(&self) -> SourceCheck {
        let is_recent = self.age() < self.options.period() + OVERDUE_AFTER;
        match self.options.check_every {
            _ if self.is_polled || self.overlap.is_some() => SourceCheck::AtSubmit,
            Some(_) if is_recent || self.error.is_some() => SourceCheck::Periodic,
            None if is_recent && self.error.is_none() && self.changes_in_a_row < CHANGES_IN_A_ROW_MAX => {
                SourceCheck::BesideScan
            }
            _ => SourceCheck::AtSubmit,
        }
    }

    /// Fails if the table lacks something of its source that it cannot take in. No answer may leave that out.
    pub(super) fn refuse_if_stuck(&self, name: &str) -> Result<(), Failure> {
        let Some(why) = self.refusal() else { return Ok(()) };
        let advice = match self.check_for_a_job() {
            SourceCheck::Periodic => format!("\n`firstlight table wait {name}` checks it again."),
            _ => String::new(),
        };
        Err(Failure::Permanent(format!("table {name} cannot follow its files: {why}{advice}")))
    }

    fn refusal(&self) -> Option<String> {
        let of_overlap = |files: &String| {
            format!(
                "{files}. That may be a compaction, or new records that repeat old ones. Wait for one side to be deleted, \
                 or add the table again with `--overlaps append` to count every file, or with `--overlaps compaction` to \
                 count one side"
            )
        };
        self.error.clone().or(self.overlap.as_ref().map(of_overlap))
    }

    /// What clients are told.
    pub(super) fn into_summary(self, version: TableVersion) -> SourceSummary {
        SourceSummary {
            error: self.refusal(),
            version: self.commit.unwrap_or_else(|| version.to_string()),
            as_of: self.checked_at.filter(|_| !self.is_polled),
            follow_removals: self.options.follow_removals == Some(true),
            check_every: self.options.period(),
            warnings: self.warnings.into_iter().chain(self.loss).collect(),
        }
    }
}
