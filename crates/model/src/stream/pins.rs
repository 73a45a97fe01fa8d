//! Which of a stream's decisions and rows its continuous jobs still need.
//!
//! Invariant: a floor is raised only as far as the pins allow, and a new job pins nothing below it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{JobId, stored};

/// How long the pin of a job that a fault has ended waits for the job to be submitted again.
const RESUBMIT_WAIT: Duration = Duration::from_secs(24 * 3600);

/// One job's pin on one partition, as that partition's checkpoint keeps it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct PartitionPin {
    /// The job.
    pub holder: JobId,
    /// The job's name.
    pub name: Option<String>,
    /// The first decision that the job needs.
    pub seq: u64,
}

/// A stream's pins and floors, which are stored together.
#[derive(Default, Serialize, Deserialize)]
pub struct Pins {
    /// By partition, the first decision that is kept. It is always the first of a page.
    pub floors: Vec<u64>,
    /// By job and partition, the first decision that the job needs.
    pub held: BTreeMap<JobId, Vec<u64>>,
    /// By partition, the first decision whose rows the table's retention has left.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub retained: Vec<u64>,
    /// The holders' names, in lower case.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub names: BTreeMap<JobId, String>,
    /// The holders that a fault has ended, and how much longer each one's pin waits for a job of the same name.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub orphans: BTreeMap<JobId, Duration>,
    /// By holder, the submits that have started it or still may. A pin that no submit made has no entry.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub submits: BTreeMap<JobId, BTreeSet<u64>>,
}

impl Pins {
    /// Adds the partitions that the stream has gained. Every job needs all of those.
    pub fn widen_to(&mut self, partitions: u32) {
        let partitions = self.floors.len().max(partitions as usize);
        for seqs in [&mut self.floors, &mut self.retained].into_iter().chain(self.held.values_mut()) {
            seqs.resize(seqs.len().max(partitions), 0);
        }
    }

    /// The first decision of a partition that any job needs, unless that is after `wanted`.
    pub fn first_held(&self, at: usize, wanted: u64) -> u64 {
        self.held.values().map(|seqs| seqs[at]).fold(wanted, u64::min)
    }

    /// Pins all that is left, unless `holder` has a pin already. Returns its pin.
    pub fn hold_all(&mut self, holder: JobId) -> Vec<u64> {
        let floors = self.floors.iter().zip(&self.retained).map(|(&floor, &retained)| floor.max(retained)).collect();
        self.held.entry(holder).or_insert(floors).clone()
    }

    /// Notes a `submit` that is about to pin for `holder`. Submits with one idempotency key have the same holder.
    pub fn note_submit(&mut self, holder: JobId, submit: u64) {
        if !self.held.contains_key(&holder) || self.submits.contains_key(&holder) {
            self.submits.entry(holder).or_default().insert(submit);
        }
    }

    /// A `submit` has started no job. Removes `holder`'s pin, unless something else needs it.
    pub fn withdraw(&mut self, holder: JobId, submit: u64) {
        if self.submits.get_mut(&holder).is_some_and(|submits| submits.remove(&submit) && submits.is_empty()) {
            self.remove(holder);
        }
    }

    /// Moves `holder`'s pin up to `seqs`. A deposed coordinator neither moves it back, nor pins again for a job that has ended.
    pub fn advance(&mut self, holder: JobId, seqs: &[u64]) {
        for (held, &seq) in self.held.get_mut(&holder).into_iter().flatten().zip(seqs) {
            *held = seq.max(*held);
        }
    }

    /// Removes `holder`'s pin.
    pub fn remove(&mut self, holder: JobId) {
        self.held.remove(&holder);
        self.names.remove(&holder);
        self.orphans.remove(&holder);
        self.submits.remove(&holder);
    }

    /// Keeps the pin of a `holder` that has ended, for its successor.
    pub fn orphan(&mut self, holder: JobId) {
        if self.held.contains_key(&holder) {
            self.orphans.entry(holder).or_insert(RESUBMIT_WAIT);
        }
    }

    /// Counts `elapsed` against each orphan's wait. Removes those whose wait is over, or whose successor `is_running`.
    pub fn age_orphans(&mut self, elapsed: Duration, is_running: impl Fn(JobId) -> bool) {
        for (orphan, left) in std::mem::take(&mut self.orphans) {
            let name = self.names.get(&orphan);
            let has_successor =
                self.names.iter().any(|(&job, it)| job != orphan && Some(it) == name && is_running(job));
            if left > elapsed && !has_successor {
                self.orphans.insert(orphan, left - elapsed);
            // A job that is submitted again under its idempotency key has the same id, and so the same pin.
            } else if !is_running(orphan) {
                self.remove(orphan);
            }
        }
    }

    /// The pins on one partition.
    pub fn of_partition(&self, at: usize) -> Vec<PartitionPin> {
        let name = |holder| self.names.get(&holder).cloned();
        self.held.iter().map(|(&holder, seqs)| PartitionPin { holder, name: name(holder), seq: seqs[at] }).collect()
    }

    /// Takes on, as orphans, the pins in each partition's checkpoint. A job holds all of a partition that does not name it.
    pub fn recover(&mut self, checkpointed: &[Vec<PartitionPin>]) {
        for PartitionPin { holder, name, .. } in checkpointed.iter().flatten() {
            if self.held.contains_key(holder) {
                continue;
            }
            let seq_in =
                |pins: &Vec<PartitionPin>| pins.iter().find(|pin| pin.holder == *holder).map_or(0, |pin| pin.seq);
            self.hold_all(*holder);
            self.advance(*holder, &Vec::from_iter(checkpointed.iter().map(seq_in)));
            self.names.extend(name.clone().map(|name| (*holder, name)));
            self.orphan(*holder);
        }
    }

    /// Lets the retention have a partition's decisions before `wanted`, as far as no job needs them. Returns the first that is left.
    pub fn release(&mut self, at: usize, wanted: u64) -> u64 {
        self.retained[at] = self.retained[at].max(self.first_held(at, wanted));
        self.retained[at]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_submit_withdraws_no_pin_that_another_submit_or_an_earlier_job_needs() {
        let mut pins = Pins::default();
        pins.hold_all(JobId(1));
        for (job, submit) in [(1, 10), (2, 20), (2, 21), (3, 30)] {
            pins.note_submit(JobId(job), submit);
            pins.hold_all(JobId(job));
        }
        for (job, submit) in [(1, 10), (2, 20), (2, 20), (3, 30)] {
            pins.withdraw(JobId(job), submit);
        }
        assert_eq!(Vec::from_iter(pins.held.into_keys()), [JobId(1), JobId(2)]);
    }

    #[test]
    fn a_recovered_pin_holds_until_a_job_of_its_name_runs_or_its_wait_is_over() {
        let pin = |id, name: Option<&str>, seq| PartitionPin { holder: JobId(id), name: name.map(str::to_owned), seq };
        let mut pins = Pins::default();
        pins.widen_to(2);
        pins.recover(&[vec![pin(1, Some("busy"), 5), pin(2, None, 7)], vec![pin(1, Some("busy"), 6)]]);
        assert_eq!((pins.first_held(0, 99), pins.first_held(1, 99)), (5, 0));

        pins.held.insert(JobId(3), vec![50, 50]);
        pins.names.insert(JobId(3), "busy".to_owned());
        pins.age_orphans(RESUBMIT_WAIT / 2, |_| false);
        assert_eq!(pins.first_held(0, 99), 5, "a submit that started no job is no successor");
        pins.age_orphans(Duration::ZERO, |job| job == JobId(3));
        assert_eq!(pins.first_held(0, 99), 7);
        pins.age_orphans(RESUBMIT_WAIT / 2, |job| job == JobId(3));
        assert_eq!(pins.first_held(0, 99), 50);
    }
}
