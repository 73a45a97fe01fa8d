//! Sequencers under seeded faults: appends that linger or repeat, zombies, lost replies, and outages of hours.

mod keys;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};

use firstlight_model::stream::{Arrival, Timing};
use firstlight_model::{NodeId, mix};

use super::*;

const SECOND: Micros = 1_000_000;
const HOUR: Micros = 3600 * SECOND;
const START: Micros = 1000 * HOUR;
const RULES: Rules = Rules {
    former_lateness: None,
    lateness: 2 * SECOND,
    ahead: 60 * SECOND,
    idle: 5 * SECOND,
    waits_for_old_records: false,
    is_external: false,
};
const ME: NodeId = NodeId { seat: 0, incarnation: 0 };

#[derive(Clone)]
struct Batch {
    key: u128,
    arrival: Micros,
    time: Micros,
}

/// A sequencer's process. It may have been deposed.
struct Life {
    sequencer: Sequencer,
    version: u64,
    /// A probe, and the log's end once the question has got there.
    probing: Option<(Probe, Option<u64>)>,
}

struct World {
    seed: u64,
    draws: u64,
    now: Micros,
    log: Vec<Batch>,
    /// Appends that are under way.
    appending: Vec<Batch>,
    /// By key, when it was first acknowledged.
    acknowledged: BTreeMap<u128, Micros>,
    head: Head,
    version: u64,
    decisions: Vec<Decision>,
    lives: Vec<Life>,
}

impl World {
    fn new(seed: u64) -> World {
        let (log, appending, decisions, lives) = Default::default();
        let (head, acknowledged) = (Head::start(ME, 0), BTreeMap::new());
        World { seed, draws: 0, now: START, log, appending, acknowledged, head, version: 0, decisions, lives }
    }

    fn below(&mut self, limit: usize) -> usize {
        self.draws += 1;
        mix(self.seed, self.draws) as usize % limit
    }

    fn send(&mut self, time: Micros) {
        self.draws += 1;
        self.appending.push(Batch { key: self.draws.into(), arrival: self.now, time });
    }

    /// If the reply is lost, the sender tries again.
    fn land(&mut self, at: usize, is_heard: bool) {
        let batch = self.appending.swap_remove(at);
        self.log.push(batch.clone());
        if is_heard {
            self.acknowledged.insert(batch.key, self.now);
        } else {
            self.appending.push(Batch { arrival: self.now, ..batch });
        }
    }

    fn take_over(&mut self) {
        let earlier = &self.decisions[..self.decisions.len() - self.head.page.len()];
        self.version += 1;
        let sequencer =
            Sequencer::resume(Rules { is_external: self.seed % 2 == 1, ..RULES }, self.head.clone(), earlier.iter());
        self.lives.push(Life { sequencer, version: self.version, probing: None });
    }

    /// One turn of the driver's loop, in which the log shows at most `shown` messages.
    fn turn(&mut self, at: usize, shown: usize, log_answers: bool) {
        let Life { sequencer, version, probing } = &mut self.lives[at];
        let mut position = sequencer.head().position;
        let (mut offset, mut times) = (position.offset, EventTimes::default());
        for batch in self.log.iter().skip(offset as usize).take(shown) {
            let id = BatchId { key: batch.key, body: 0, user: 1 };
            if let Some(since) = sequencer.must_search_since(id, batch.arrival) {
                let expired = self.decisions.iter().take(sequencer.head().keys_from as usize).rev();
                if expired.take_while(|decision| decision.clock >= since).any(|decision| decision.keys.contains(&id)) {
                    sequencer.on_key_found(id);
                }
            }
            if sequencer.admit(offset, id, batch.arrival) == Admission::First {
                position.classify(RULES, Arrival::at(batch.arrival), &[batch.time], |timing| {
                    times
                        .push(Arrival::at(batch.arrival), (timing == Timing::OnTime).then_some(batch.time).into_iter());
                });
            }
            offset += 1;
        }
        match *probing {
            Some((probe, None)) if log_answers => *probing = Some((probe, Some(self.log.len() as u64))),
            Some((probe, Some(end))) if log_answers => {
                sequencer.on_confirmed(probe, end);
                *probing = None;
            }
            _ => {}
        }
        if sequencer.is_beginning(&times) {
            sequencer.check_beginning(&times, &[], self.now);
        }
        if let Some(decision) = sequencer.decide(offset, position, &times, self.now) {
            if *version != self.version {
                self.lives.swap_remove(at);
                return;
            }
            self.version += 1;
            (self.head, *version) = (sequencer.head().clone(), self.version);
            self.decisions.push(decision);
        }
        if probing.is_none() && sequencer.is_silent(self.now) {
            *probing = sequencer.probe(self.now, &[]).map(|probe| (probe, None));
        }
        if probing.is_none() {
            *probing = sequencer.probe_end(self.now).map(|probe| (probe, None));
        }
    }

    fn strike(&mut self, is_sending: bool) {
        self.now += self.below(100_000) as Micros;
        match self.below(100) {
            0..8 if is_sending => {
                let offsets = [0, 0, -SECOND, -RULES.lateness, -HOUR, 30 * SECOND, HOUR];
                let time = self.now + offsets[self.below(offsets.len())];
                self.send(time);
            }
            8..22 if !self.appending.is_empty() => {
                let (at, is_heard) = (self.below(self.appending.len()), self.below(3) > 0);
                self.land(at, is_heard);
            }
            22 => self.take_over(),
            23 if self.appending.is_empty() && self.below(5) == 0 => self.now += 3 * HOUR,
            24.. if !self.lives.is_empty() => {
                let (at, shown, log_answers) = (self.below(self.lives.len()), self.below(8) / 6, self.below(2) == 0);
                self.turn(at, shown, log_answers);
            }
            _ => {}
        }
    }

    fn run_healthy(&mut self, span: Micros) {
        while !self.appending.is_empty() {
            self.land(0, true);
        }
        for _ in 0..span / (SECOND / 5) {
            self.now += SECOND / 5;
            self.turn(0, usize::MAX, true);
        }
    }

    /// Replays the stored decisions as a query would, and returns each key's timing.
    fn replay(&self) -> BTreeMap<u128, (Micros, Timing)> {
        let (mut position, mut timings) = (Position::start(0), BTreeMap::new());
        for Decision { from, to, duplicates, .. } in &self.decisions {
            assert_eq!(*from, position, "seed {}: decisions do not follow on", self.seed);
            for offset in (from.offset..to.offset).filter(|offset| !duplicates.contains(offset)) {
                let Batch { key, arrival, time } = self.log[offset as usize];
                position.classify(RULES, Arrival::at(arrival), &[time], |timing| {
                    assert!(timing != Timing::OnTime || time >= from.watermark);
                    assert!(timings.insert(key, (time, timing)).is_none(), "seed {}: a batch counts twice", self.seed);
                });
            }
            assert!(position.counts == to.counts && position.watermark <= to.watermark);
            position = *to;
        }
        timings
    }
}

#[test]
fn every_acknowledged_record_counts_once_and_none_that_came_in_time_is_late() {
    let (mut repeats, mut advances, mut fates) = (0, 0, BTreeSet::new());
    for seed in 0..300 {
        let mut world = World::new(seed);
        (0..4000).for_each(|step| world.strike(step / 200 % 2 == 0));
        world.lives.clear();
        world.take_over();
        world.run_healthy(40 * SECOND);

        let timings = world.replay();
        assert!(timings.keys().eq(world.acknowledged.keys()), "seed {seed}: a batch was lost");
        for (key, &(time, timing)) in &timings {
            let is_in_time = world.acknowledged[key] <= time + RULES.lateness;
            assert!(!(is_in_time && timing == Timing::Late), "seed {seed}: a record that came in time is late");
            fates.insert(timing as u8);
        }
        let Position { watermark, greatest, .. } = world.head.position;
        assert!(watermark > greatest, "seed {seed}: silence holds a window open");
        repeats += world.decisions.iter().map(|decision| decision.duplicates.len()).sum::<usize>();
        advances += world.decisions.iter().filter(|decision| decision.from.offset == decision.to.offset).count();
    }
    assert!(repeats > 1000 && advances > 1000 && fates.len() == 3);
}
