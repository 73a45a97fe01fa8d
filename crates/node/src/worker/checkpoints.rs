//! A partition's state in the shared store: a *chain* whose first link is the whole state at some cut, and whose other
//! links are what it has gained since.
//!
//! Each reducer has a chain of its own, and starts it over in the same keys, so a checkpoint is one request. Every link
//! carries its label, and one that does not fit is passed over. So a link that is stale, missing or damaged costs only
//! the mapping of its chunks.

use std::sync::Arc;

use firstlight_compute::HashRange;
use firstlight_compute::runs::{Purpose, RunSet, Snapshot};
use firstlight_model::{Failure, Label, Partition};
use firstlight_protocol::{Digest, Piece, ReduceTask, Time};
use futures::StreamExt;

use super::computing::snapshot_of;
use super::pages::{Mishap, Reading, Saving};
use super::{Data, Working};
use crate::cluster::wire::encode;

/// Writing this much takes about a fiftieth of a second.
const BYTES_FOR_A_THREAD_SECOND: f64 = (10 << 20) as f64;

/// A request costs about as much as this many bytes more in it.
const REQUEST_BYTES: u64 = 256 << 10;

const LINKS_MAX: u32 = 32;
const LINKS_READ_AT_ONCE: usize = 8;
const FIRST_LINK: &str = "-00";

/// What each of a job's reducers here may have written by now.
pub(super) struct Allowance {
    bytes: u64,
    until: Time,
}

impl Allowance {
    pub(super) fn new(now: Time) -> Allowance {
        Allowance { bytes: 0, until: now }
    }
}

/// What one reducer has written.
#[derive(Clone, Copy, Default)]
pub(super) struct Chain {
    links: u32,
    /// What it would cost to read them.
    bytes: u64,
    /// What all its links have cost, those since replaced too.
    spent_bytes: u64,
}

impl Chain {
    /// The chain once it is brought up to date. It starts over rather than cost twice as much to read as the state.
    fn next(self, state_bytes: u64, gain_bytes: Option<u64>) -> Chain {
        let (whole, gain) = (state_bytes + REQUEST_BYTES, gain_bytes.map(|bytes| bytes + REQUEST_BYTES));
        let is_longer = |&gain: &u64| self.links < LINKS_MAX && 2 * gain < whole && self.bytes + gain <= 2 * whole;
        match gain.filter(is_longer) {
            Some(gain) => {
                Chain { links: self.links + 1, bytes: self.bytes + gain, spent_bytes: self.spent_bytes + gain }
            }
            None => Chain { links: 1, bytes: whole, spent_bytes: self.spent_bytes + whole },
        }
    }
}

impl Working {
    pub(super) async fn checkpoint(
        self: Arc<Self>,
        reduce_task: ReduceTask,
        state: Piece<Data>,
        gain: Option<Piece<Vec<Data>>>,
    ) {
        let written = self.save(reduce_task, state, gain).await.unwrap_or_else(|failure| {
            tracing::warn!(job = %self.job.id, reduce_task.partition, %failure, "skipped a checkpoint");
            false
        });
        self.step(|worker, _| worker.on_checkpointed(reduce_task, written));
    }

    /// Replaces the first link, whatever that costs.
    pub(super) async fn save_whole(
        self: &Arc<Self>,
        reduce_task: ReduceTask,
        state: Piece<Data>,
    ) -> Result<(), Failure> {
        let (snapshot, digest) = (snapshot_of(&state.data, &state.label)?, state.digest);
        drop(state);
        self.write_link(reduce_task, 0, snapshot, digest).await
    }

    /// All that the newest chain has of `wanted`.
    pub(super) async fn restore(&self, partition: Partition, wanted: &Label) -> Result<Option<Piece<Data>>, Failure> {
        let keys = self.context.records.store().list(&self.job.checkpoint_prefix(partition)).await?;
        let Some(first) = keys.iter().rposition(|key| key.ends_with(FIRST_LINK)) else { return Ok(None) };
        let whole = self.read_link(keys[first].clone(), wanted).await;
        let rest = whole.as_ref().map_or_else(|| wanted.clone(), |whole| wanted.minus(&whole.label));
        let gains = futures::stream::iter(keys[first + 1..].to_vec()).map(|key| self.read_link(key, &rest));
        let gains: Vec<_> = gains.buffered(LINKS_READ_AT_ONCE).collect().await;

        let (run_set, mut digest) = (RunSet::new(&self.context.space, Purpose::Reducing), Digest::default());
        for link in whole.into_iter().chain(gains.into_iter().flatten()) {
            // A chain that was started over while it was being read may give some chunks twice.
            if run_set.absorb(&link.data.snapshot()).is_ok() {
                digest += link.digest;
            }
        }
        Ok(Some(Piece { label: run_set.label(), digest, data: Arc::new(run_set) })
            .filter(|found| !found.label.is_empty()))
    }

    /// Says whether it was worth it.
    async fn save(
        self: &Arc<Self>,
        reduce_task: ReduceTask,
        state: Piece<Data>,
        gain: Option<Piece<Vec<Data>>>,
    ) -> Result<bool, Failure> {
        let before = self.chains.lock().get(&reduce_task).copied().unwrap_or_default();
        let Some((chain, snapshot, digest)) = self.next_link(before, state, gain)? else { return Ok(false) };
        self.write_link(reduce_task, chain.links - 1, snapshot, digest).await?;
        self.chains.lock().insert(reduce_task, chain);

        if before.links == 0 && reduce_task.moves > 0 {
            let (store, own) = (self.context.records.store(), self.key_of(reduce_task, 0));
            let keys = store.list(&self.job.checkpoint_prefix(reduce_task.partition)).await?;
            for former in keys.iter().filter(|&key| *key < own) {
                store.delete(former).await?;
            }
        }
        Ok(true)
    }

    fn next_link(
        &self,
        chain: Chain,
        state: Piece<Data>,
        gain: Option<Piece<Vec<Data>>>,
    ) -> Result<Option<(Chain, Snapshot, Digest)>, Failure> {
        let joined = |gain: Piece<Vec<Data>>| {
            let run_set = RunSet::new(&self.context.space, Purpose::Reducing);
            gain.data.iter().try_for_each(|piece| run_set.absorb(&piece.snapshot()))?;
            Ok::<_, Failure>((snapshot_of(&run_set, &gain.label)?, gain.digest))
        };
        let (whole, gain) = (snapshot_of(&state.data, &state.label)?, gain.map(joined).transpose()?);
        let chain = chain.next(whole.bytes(), gain.as_ref().map(|(gain, _)| gain.bytes()));
        let (snapshot, digest) = gain.filter(|_| chain.links > 1).unwrap_or((whole, state.digest));
        Ok((chain.spent_bytes <= self.allowance_bytes()).then_some((chain, snapshot, digest)))
    }

    /// A checkpoint spares only the mapping of what a lost node had kept, so it must be small beside the time that the
    /// job has had. State that grows as fast as blocks can be read costs more to write once than that would to redo.
    fn allowance_bytes(&self) -> u64 {
        let threads: u32 = self.context.membership.members().iter().map(|member| member.threads).sum();
        let sharers = self.context.workers.count().max(1) as f64 * f64::from(self.job.plan.reducers);
        // It is earned as time passes, or the last jobs of a rush would take all the others' time for their own.
        let Allowance { bytes, until } = &mut *self.allowance.lock();
        let now = self.context.now();
        let thread_seconds = (now - std::mem::replace(until, now)).as_secs_f64() * f64::from(threads) / sharers;
        *bytes += (thread_seconds * BYTES_FOR_A_THREAD_SECOND) as u64;
        *bytes
    }

    async fn write_link(
        self: &Arc<Self>,
        reduce_task: ReduceTask,
        link: u32,
        snapshot: Snapshot,
        digest: Digest,
    ) -> Result<(), Failure> {
        let mut writer = self.context.records.store().writer(&self.key_of(reduce_task, link))?;
        writer.write(encode(&(snapshot.label(), digest))).await?;
        let mut saving = Saving { writer, working: self.clone() };
        self.pour(snapshot, Reading::of_state(HashRange::ALL), &mut saving, None)
            .await
            .map_err(Mishap::into_failure)?;
        saving.writer.finish().await
    }

    fn key_of(&self, reduce_task: ReduceTask, link: u32) -> String {
        format!("{}/{:010}-{link:02}", self.job.checkpoint_prefix(reduce_task.partition), reduce_task.moves)
    }

    async fn read_link(&self, key: String, wanted: &Label) -> Option<Piece<Data>> {
        let read = async {
            let Some(mut reader) = self.context.records.store().reader(&key).await? else { return Ok(None) };
            self.draw_labelled(&mut reader, wanted).await
        };
        read.await
            .inspect_err(|failure| tracing::info!(job = %self.job.id, %failure, "passed over a checkpoint"))
            .ok()?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// The chain after each of 200 cuts, each of which brings `gain_bytes`.
    fn chains(state_bytes: impl Fn(u64) -> u64, gain_bytes: u64) -> Vec<Chain> {
        let step = |chain: &mut Chain, cut| {
            *chain = chain.next(state_bytes(cut), (cut > 1).then_some(gain_bytes));
            Some(*chain)
        };
        (1..=200).scan(Chain::default(), step).collect()
    }

    #[test]
    fn small_state_is_always_one_link() {
        assert!(chains(|_| 50_000, 40_000).iter().all(|chain| chain.links == 1));
    }

    #[test]
    fn growing_state_is_written_a_few_times_over_and_not_once_for_each_cut() {
        let spent_bytes = chains(|cut| cut * 10 * MIB, 10 * MIB)[199].spent_bytes;
        assert!(spent_bytes < 5 * 2000 * MIB, "{}", spent_bytes / MIB);
    }

    #[test]
    fn state_that_has_stopped_growing_is_never_over_twice_its_size_to_read() {
        assert!(chains(|_| 100 * MIB, 10 * MIB).iter().all(|chain| chain.bytes <= 201 * MIB));
    }
}
