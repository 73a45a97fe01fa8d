//! Pins keep the decisions that a query may have to replay from being garbage collected.
//!
//! A stream's pins and its floors (the first decision kept in each partition) are stored under one key, so they change
//! atomically. A floor is raised only as far as the pins allow, and before any page below it is deleted. A pin is
//! accepted only at or above the floor.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::stream::{
    Decision, MIN_TIME, Micros, PAGE_DECISIONS, PartitionPin, Pins, Position, StreamId, micros,
};
use firstlight_model::{Failure, JobId};
use futures::future::try_join_all;

use super::{Stream, decode, encode, update};
use crate::retry::retry_transient;

/// The most pages that one call deletes.
const PAGES_AT_ONCE: u64 = 1024;

/// Where a continuous query starts to read.
#[derive(Clone, Debug)]
pub struct Start {
    /// By partition, the position before its first chunk.
    pub positions: Vec<Position>,
    /// Every on-time record from this event time on is in those chunks or later ones. It is later than the requested
    /// time only if the stream's history does not go back that far.
    pub complete_from: Micros,
}

/// One submit's share in a pin. It is withdrawn when this is dropped, unless the job may exist.
pub struct TentativePin {
    stream: Arc<Stream>,
    holder: JobId,
    submit: u64,
    /// Whether this submit may have stored the job's plan.
    pub is_kept: bool,
}

impl Drop for TentativePin {
    fn drop(&mut self) {
        let (stream, holder, submit) = (self.stream.clone(), self.holder, self.submit);
        if !self.is_kept {
            // If this fails, the pin is collected as abandoned.
            let withdraw =
                async move { retry_transient(|| stream.edit_pins(|pins| pins.withdraw(holder, submit))).await };
            self.stream.stores.runtime.spawn(withdraw);
        }
    }
}

impl Stream {
    /// Pins all that is left, for a submit that may not start its job.
    pub async fn pin_tentatively(self: &Arc<Self>, holder: JobId) -> Result<TentativePin, Failure> {
        let pin = TentativePin { stream: self.clone(), holder, submit: rand::random(), is_kept: false };
        let hold = |pins: &mut Pins| {
            pins.note_submit(holder, pin.submit);
            pins.hold_all(holder);
        };
        self.edit_pins(hold).await.map(|()| pin)
    }

    /// Pins the latest start from which a query sees every record that is on time and not before `time`.
    pub async fn pin_from(&self, holder: JobId, name: Option<&str>, time: Micros) -> Result<Start, Failure> {
        // Pin all that is left while searching, but never lower an existing pin: a query that was submitted twice may
        // be running already.
        let hold = |pins: &mut Pins| {
            pins.names.extend(name.map(|name| (holder, name.to_lowercase())));
            Ok(pins.hold_all(holder))
        };
        let (floors, heads) = (self.change_pins(hold).await?, self.heads().await?);
        let searches = (0..).zip(floors).zip(heads).map(|((partition, floor), head)| {
            let floor = floor.max(head.map_or(0, |head| head.unbroken_from));
            self.search(partition, floor, move |decision| decision.to.greatest >= time.max(MIN_TIME + 1))
        });
        let positions = try_join_all(searches).await?;
        let passed = positions.iter().map(|position| position.greatest).max().filter(|&passed| passed > MIN_TIME);
        Ok(Start { complete_from: passed.map_or(time, |passed| time.max(passed + 1)), positions })
    }

    /// Releases the holder's pins on each partition's decisions before `seqs`.
    pub async fn advance_pin(&self, holder: JobId, seqs: &[u64]) -> Result<(), Failure> {
        self.edit_pins(|pins| pins.advance(holder, seqs)).await
    }

    /// Releases the holder's pins.
    pub async fn unpin(&self, holder: JobId) -> Result<(), Failure> {
        self.edit_pins(|pins| pins.remove(holder)).await
    }

    /// Keeps the pins of a holder that has ended, until it is submitted again.
    pub async fn orphan_pin(&self, holder: JobId) -> Result<(), Failure> {
        self.edit_pins(|pins| pins.orphan(holder)).await
    }

    /// See [`Pins::age_orphans`]. No job can be submitted again while a partition is halted, so that time does not count.
    pub async fn age_orphans(&self, elapsed: Duration, is_running: impl Fn(JobId) -> bool) -> Result<(), Failure> {
        if self.pins().await?.orphans.is_empty() || self.has_halted().await? {
            return Ok(());
        }
        self.edit_pins(|pins| pins.age_orphans(elapsed, &is_running)).await
    }

    /// Whether any partition is halted.
    pub async fn has_halted(&self) -> Result<bool, Failure> {
        Ok(self.heads().await?.iter().flatten().any(|head| head.halted.is_some()))
    }

    /// The jobs that hold pins, other than orphans.
    pub async fn holders(&self) -> Result<Vec<JobId>, Failure> {
        let Pins { held, orphans, .. } = self.pins().await?;
        Ok(held.into_keys().filter(|holder| !orphans.contains_key(holder)).collect())
    }

    /// Deletes the decisions before `table_seq`, which are in the table, if they are older than the stream's history,
    /// hold no idempotency key that is still remembered, and are not pinned.
    pub async fn forget(&self, partition: u32, table_seq: u64, now: Micros) -> Result<(), Failure> {
        let Some((head, _)) = self.head(partition).await? else { return Ok(()) };
        let needed = head.keys_from.min(table_seq);
        let history = self.definition().history.min(self.definition().retention.unwrap_or(Duration::MAX));
        let (at, horizon) = (partition as usize, now.saturating_sub(micros(history)));
        let floor = self.pins().await?.floors[at];
        // The pages before a break may be lost.
        let first = floor.max(head.unbroken_from);
        if self.decisions(partition, first..first + 1).await?.pop().is_none_or(|first| first.clock > horizon) {
            return Ok(());
        }
        let expired = self.search(partition, first, |decision| decision.clock > horizon).await?.seq;
        // The page that holds the last decision stays, so that a search always finds a position.
        let wanted = expired.min(needed).saturating_sub(1).min(floor + PAGES_AT_ONCE * PAGE_DECISIONS);
        if wanted < floor + PAGE_DECISIONS {
            return Ok(());
        }
        let raise = |pins: &mut Pins| {
            let allowed = pins.first_held(at, wanted);
            pins.floors[at] = pins.floors[at].max(allowed - allowed % PAGE_DECISIONS);
            Ok(pins.floors[at])
        };
        for page in floor / PAGE_DECISIONS..self.change_pins(raise).await? / PAGE_DECISIONS {
            try_join_all(self.page_keys(partition, page).iter().map(|key| self.stores.store.delete(key))).await?;
        }
        Ok(())
    }

    /// Bars new queries from a partition's first `rows`, as far as no running one needs them. Returns how many that is.
    pub(super) async fn release_rows(&self, partition: u32, rows: u64) -> Result<u64, Failure> {
        let (at, pins) = (partition as usize, self.pins().await?);
        let unbroken_from = self.head(partition).await?.map_or(0, |(head, _)| head.unbroken_from);
        let floor = pins.floors[at].max(pins.retained[at]).max(unbroken_from);
        let wanted = self.search(partition, floor, |decision| decision.from.counts.rows() >= rows).await?;
        let retained = self.change_pins(|pins| Ok(pins.release(at, wanted.seq))).await?;
        if retained >= wanted.seq {
            return Ok(rows);
        }
        Ok(self.decisions(partition, retained..retained + 1).await?.pop().map_or(0, |it| it.from.counts.rows()))
    }

    /// Binary search for the position before the first decision from `floor` on that `is_past`, or else after the last.
    pub(super) async fn search(
        &self,
        partition: u32,
        floor: u64,
        is_past: impl Fn(&Decision) -> bool,
    ) -> Result<Position, Failure> {
        let mut found =
            self.head(partition).await?.map_or(self.entry.first_position(partition), |(head, _)| head.position);
        let mut low = floor;
        while low < found.seq {
            let middle = low.midpoint(found.seq);
            match self.decisions(partition, middle..middle + 1).await?.pop() {
                Some(decision) if is_past(&decision) => found = decision.from,
                _ => low = middle + 1,
            }
        }
        Ok(found)
    }

    /// Records how far back a recovered stream's decisions go, unless an earlier try has.
    pub(super) async fn restore_floors(&self, floors: Vec<u64>) -> Result<(), Failure> {
        let pins = Pins { floors, ..Pins::default() };
        self.stores.meta.put_if(&key_of(self.id()), None, encode(&pins)).await.map(drop)
    }

    /// See [`Pins::recover`].
    pub(super) async fn restore_pins(&self, checkpointed: &[Vec<PartitionPin>]) -> Result<(), Failure> {
        self.edit_pins(|pins| pins.recover(checkpointed)).await
    }

    async fn edit_pins(&self, edit: impl Fn(&mut Pins)) -> Result<(), Failure> {
        let change = |pins: &mut Pins| {
            edit(pins);
            Ok(())
        };
        self.change_pins(change).await
    }

    pub(super) async fn pins(&self) -> Result<Pins, Failure> {
        let stored = self.stores.meta.get(&key_of(self.id())).await?;
        let mut pins = stored.map_or_else(|| Ok(Pins::default()), |stored| decode(&stored.value))?;
        pins.widen_to(self.partitions());
        Ok(pins)
    }

    async fn change_pins<T>(&self, mut change: impl FnMut(&mut Pins) -> Result<T, Failure>) -> Result<T, Failure> {
        let change = |pins: &mut Option<Pins>| {
            let pins = pins.get_or_insert_default();
            pins.widen_to(self.partitions());
            change(pins)
        };
        update(&self.stores.meta, &key_of(self.id()), change).await
    }
}

pub(super) fn key_of(id: StreamId) -> String {
    format!("pins/{id}")
}
