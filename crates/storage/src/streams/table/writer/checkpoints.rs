//! A table writer's checkpoints, and the way back to the last one if the shared store loses what was written since.
//!
//! Invariant: a checkpoint replaces an earlier one, and a log is trimmed, only once the files that take the place of the
//! log's records have been seen in the store. So whatever the store's latest checkpoint lacks is still in the log.

use std::collections::HashSet;

use firstlight_model::Failure;
use firstlight_model::stream::{Micros, PartitionPin};

use super::super::{Manifest, StreamTable};
use super::TableWriter;
use crate::shared::SharedStore;
use crate::streams::recovery::Checkpoint;
use crate::streams::{Replay, Stream};

/// Proof that a checkpoint was stored, without which no log is trimmed.
#[derive(Clone)]
pub struct Checkpointed {
    /// The log is needed from this offset on.
    pub offset: u64,
    /// The first decision that must be kept.
    pub first_needed: u64,
    serial: u64,
    pins: Vec<PartitionPin>,
    /// The keys of the checkpoint, and of the parts that the one before it did not list.
    keys: Vec<String>,
    store: SharedStore,
}

impl Stream {
    /// Trims a partition's log up to a checkpoint, if the store still has that. Its files are the only copy from here on.
    pub async fn trim_to(&self, partition: u32, checkpoint: &Checkpointed) -> Result<(), Failure> {
        checkpoint.store.confirm(&checkpoint.keys).await?;
        self.log(partition).trim(checkpoint.offset).await
    }

    fn part_keys(&self, manifest: &Manifest) -> HashSet<String> {
        let keys_of = |kind: StreamTable| {
            let parts = manifest.parts[kind as usize].iter().filter(|part| !part.is_gap());
            parts.map(move |part| kind.key(self.id(), &part.name))
        };
        StreamTable::BOTH.into_iter().flat_map(keys_of).collect()
    }
}

impl TableWriter {
    /// Makes what is committed recoverable without the metadata store. Only then may the log be trimmed to it, or a
    /// retired part be deleted.
    pub fn checkpoint(&mut self) -> Result<Checkpointed, Failure> {
        let stream = self.stream.clone();
        let runtime = &stream.stores.runtime;
        let pins = runtime.block_on(stream.pins())?.of_partition(self.partition as usize);
        match &self.checkpointed {
            Some(last) if last.serial == self.manifest.serial && last.pins == pins => {
                return runtime.block_on(self.store.confirm(&last.keys[..1])).map(|()| last.clone());
            }
            Some(_) => {}
            // An older release may have created the stream.
            None => runtime.block_on(stream.store_definition())?,
        }
        let head = runtime.block_on(stream.head(self.partition))?.map(|(head, _)| head);
        // A recovery must find the definition that the head was written by.
        stream.check_knows(head.as_ref().map_or(0, |head| head.revision))?;
        let clock = runtime.block_on(stream.clock(self.partition))?;
        // The fenced write comes after the read, so a checkpoint with a higher serial never has an earlier head.
        self.store_manifest()?;
        let (serial, parts) = (self.manifest.serial, stream.part_keys(&self.manifest));
        let mut keys = vec![stream.checkpoint_key(self.partition, serial)];
        keys.extend(parts.difference(&self.checkpointed_parts).cloned());
        let checkpoint = Checkpoint { manifest: self.manifest.clone(), head, pins: Some(pins.clone()), clock };
        runtime.block_on(stream.store_checkpoint(&self.store, self.partition, &checkpoint, &keys[1..]))?;
        self.checkpointed_parts = parts;
        let (offset, first_needed, store) = (self.committed().offset, checkpoint.first_needed(), self.store.clone());
        Ok(self.checkpointed.insert(Checkpointed { offset, first_needed, serial, pins, keys, store }).clone())
    }

    /// The key of a part that was committed after the store's checkpoint, and that the store lacks.
    pub fn first_lost_part(&self) -> Result<Option<String>, Failure> {
        let parts = self.stream.part_keys(&self.manifest);
        let recent = Vec::from_iter(parts.difference(&self.checkpointed_parts).cloned());
        self.stream.stores.runtime.block_on(self.store.first_missing(&recent))
    }

    /// Writes again, from the log, all that was committed since the store's checkpoint, if the store lacks any of it. A file
    /// server that fails over to its replica may go back by a moment, which no heartbeat shows.
    ///
    /// Call it before any chunk is added. The manifest changes in one write, so the table never has fewer rows than it had.
    pub fn remake_lost_parts(&mut self, now: Micros) -> Result<(), Failure> {
        let (stream, partition) = (self.stream.clone(), self.partition);
        let runtime = &stream.stores.runtime;
        let earlier = match runtime.block_on(stream.stored_manifest(partition)) {
            // Only a new checkpoint mends this. Nothing says which parts the log could make up for.
            Err(Failure::Damaged(_)) => self.manifest.clone(),
            earlier => earlier?,
        };
        self.checkpointed_parts = stream.part_keys(&earlier);
        // If the store cannot say, the next checkpoint asks again.
        let Ok(Some(lost)) = self.first_lost_part() else { return Ok(()) };
        let committed = self.manifest.clone();
        match self.rewrite_since(earlier, now) {
            Ok(()) => {
                tracing::warn!(stream = stream.name(), lost, "a lost file has been made again from the log");
                self.commit(now)
            }
            // The table goes on. Its next checkpoint fails, and this is then tried again.
            Err(failure) => {
                tracing::error!(stream = stream.name(), lost, %failure, "a file is lost, so the log is kept until it is restored");
                (self.position, self.manifest, self.buffers) = (committed.position, committed, [None, None]);
                Ok(())
            }
        }
    }

    fn rewrite_since(&mut self, earlier: Manifest, now: Micros) -> Result<(), Failure> {
        let (stream, partition, end) = (self.stream.clone(), self.partition, self.committed());
        let differs = || Failure::Permanent("the stream has had another loss since".to_owned());
        if rows_of_no_chunk(&earlier) != rows_of_no_chunk(&self.manifest) {
            return Err(differs());
        }
        let committed_sizes = sizes(&self.manifest);
        for kind in StreamTable::BOTH {
            let is_recent = |name: &String| !self.checkpointed_parts.contains(&kind.key(stream.id(), name));
            let parts = self.manifest.parts[kind as usize].iter().filter(|it| !it.is_gap() && is_recent(&it.name));
            self.manifest.retired.extend(parts.map(|part| (kind, part.name.clone(), now)));
        }
        self.list_again(earlier.parts, now);
        self.position = earlier.position;
        let mut replay = Replay::default();
        while self.position.seq < end.seq {
            let decisions = stream.stores.runtime.block_on(stream.decisions(partition, self.position.seq..end.seq))?;
            decisions.first().ok_or_else(differs)?;
            for decision in &decisions {
                self.add(decision, &*stream.rows(partition, decision, &mut replay)?)?;
                if self.is_full() {
                    self.store_buffers(now)?;
                    // The next file needs another name.
                    self.manifest.serial += 1;
                }
            }
        }
        let buffered = self.buffers.each_ref().map(|buffer| buffer.as_ref().map_or(0, |it| it.rows));
        let rewritten = sizes(&self.manifest).into_iter().zip(buffered).map(|(listed, buffered)| listed + buffered);
        if self.position.offset != end.offset || !rewritten.eq(committed_sizes) {
            return Err(differs());
        }
        Ok(())
    }
}

/// How many rows each table has, with those in gaps.
fn sizes(manifest: &Manifest) -> [u64; 2] {
    manifest.parts.each_ref().map(|parts| parts.iter().map(|part| part.rows).sum())
}

/// How many rows of each table no replay would give: salvaged records, and notes of losses.
fn rows_of_no_chunk(manifest: &Manifest) -> [u64; 2] {
    let ([records, rejected], counts) = (sizes(manifest), manifest.position.counts);
    [records.abs_diff(counts.rows()), rejected.abs_diff(counts.rejected)]
}
