//! Which of a stream's decisions and rows its continuous jobs still need.
//!
//! Invariant: a floor is raised only as far as the pins allow, and a new job pins nothing below it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{JobId, stored};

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

    /// Moves `holder`'s pin up to `seqs`. A deposed coordinator neither moves it back, nor pins again for a job that has ended.
    pub fn advance(&mut self, holder: JobId, seqs: &[u64]) {
        for (held, &seq) in self.held.get_mut(&holder).into_iter().flatten().zip(seqs) {
            *held = seq.max(*held);
        }
    }

    /// Lets the retention have a partition's decisions before `wanted`, as far as no job needs them. Returns the first that is left.
    pub fn release(&mut self, at: usize, wanted: u64) -> u64 {
        self.retained[at] = self.retained[at].max(self.first_held(at, wanted));
        self.retained[at]
    }
}
