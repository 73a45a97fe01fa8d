//! Sequencers under seeded faults: appends that linger or repeat, zombies, lost replies, and outages of hours.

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
            let id = BatchId { key: batch.key, body: 0 };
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

#[test]
fn a_partition_that_is_unreachable_or_backlogged_is_not_idle() {
    for (shown, log_answers) in [(usize::MAX, false), (0, true)] {
        let mut world = World::new(0);
        world.take_over();
        world.send(START);
        world.run_healthy(SECOND / 5);
        world.send(START - HOUR);
        world.land(0, true);
        for _ in 0..100 {
            world.now += SECOND;
            world.turn(0, shown, log_answers);
        }
        assert_eq!(world.head.position.watermark, START - RULES.lateness);
    }
}

/// Another partition's head, which last had a record at `heard`, with its front at `front`.
fn other(heard: Micros, front: Micros, caught_up: Micros) -> Head {
    let position = Position { watermark: front - RULES.lateness, ..Position::start(0) };
    Head { heard, caught_up, position, ..Head::start(ME, 0) }
}

/// Lets an empty partition probe beside `other`, and returns its front.
fn front_beside(empty: &mut Sequencer, other: Head, clock: Micros) -> Micros {
    let probe = empty.probe(clock, &[other]).or_else(|| empty.probe_end(clock)).unwrap();
    empty.on_confirmed(probe, 0);
    empty.decide(0, empty.head().position, &EventTimes::default(), clock);
    front_of(empty.head(), RULES)
}

#[test]
fn a_partition_that_never_gets_a_record_follows_the_others_and_then_the_clock() {
    let mut empty = Sequencer::resume(RULES, Head::start(ME, 0), [].iter());
    for clock in (1..20).map(|seconds| START + seconds * SECOND) {
        let heard = clock.min(START + 5 * SECOND);
        let expected = if clock - heard < RULES.idle { heard } else { clock };
        assert_eq!(front_beside(&mut empty, other(heard, heard, clock), clock), expected);
    }
}

#[test]
fn a_lateness_that_is_lowered_spares_the_backlog_that_arrived_before() {
    let former_lateness = Some(firstlight_model::stream::FormerLateness { lateness: HOUR, until: START + 10 * SECOND });
    let mut sequencer =
        Sequencer::resume(Rules { former_lateness, ..RULES }, other(START, START - HOUR, START), [].iter());
    for second in 1..20 {
        let (arrival, mut chunk) = (START + second * SECOND, EventTimes::default());
        (0..3).for_each(|_| chunk.push(firstlight_model::stream::Arrival::at(arrival), [arrival].into_iter()));
        let decision = sequencer.decide(second as u64, sequencer.head().position, &chunk, START + HOUR).unwrap();
        assert_eq!(arrival - decision.to.watermark, if second < 10 { HOUR } else { RULES.lateness });
    }
}

#[test]
fn a_stream_is_not_silent_while_one_of_its_partitions_cannot_hear() {
    let mut empty = Sequencer::resume(RULES, Head::start(ME, 0), [].iter());
    for clock in (1..60).map(|seconds| START + seconds * SECOND) {
        assert_eq!(front_beside(&mut empty, other(START, HOUR, START + SECOND), clock), HOUR);
    }
}

#[test]
fn a_first_record_moves_no_watermark_until_the_other_partitions_have_shown_theirs() {
    let unread = Head::start(ME, 0);
    let empty = Head { caught_up: START + SECOND, ..unread.clone() };
    let older = Head { position: Position { greatest: HOUR, ..Position::start(0) }, ..unread.clone() };
    let same = Head { position: Position { greatest: START, ..Position::start(0) }, ..unread.clone() };
    for (other, front) in [(unread.clone(), MIN_TIME), (empty, MIN_TIME), (older, HOUR), (same, START)] {
        for is_taken_over in [false, true] {
            let mut first = Sequencer::resume(RULES, unread.clone(), [].iter());
            let (mut position, mut times) = (Position::start(0), EventTimes::default());
            position.classify(RULES, Arrival::at(START), &[START], drop);
            times.push(Arrival::at(START), [START].into_iter());
            first.check_beginning(&times, std::slice::from_ref(&unread), START);
            first.decide(1, position, &times, START);
            assert_eq!(first.head().position.watermark, MIN_TIME);

            if is_taken_over {
                first = Sequencer::resume(RULES, first.head().clone(), [].iter());
            }
            let (nothing, clock) = (EventTimes::default(), START + SECOND);
            assert!(first.is_beginning(&nothing));
            first.check_beginning(&nothing, std::slice::from_ref(&other), clock);
            first.on_confirmed(first.probe_end(clock).unwrap(), 1);
            first.decide(1, first.head().position, &nothing, clock);
            assert_eq!(front_of(first.head(), RULES), front);
        }
    }
}

#[test]
fn the_wait_for_silence_starts_again_after_an_outage() {
    let mut world = World::new(0);
    world.take_over();
    world.send(HOUR);
    world.run_healthy(SECOND);
    world.now += 60 * SECOND;
    world.run_healthy(RULES.idle - SECOND);
    assert_eq!(front_of(&world.head, RULES), HOUR);
    world.run_healthy(3 * SECOND);
    assert!(front_of(&world.head, RULES) > START);
}

#[test]
fn misdated_records_make_no_other_late_and_hold_no_window_open() {
    for (step, misdated) in [(SECOND, 1), (SECOND, 2), (60 * SECOND, 2)] {
        for ahead in [10 * SECOND + 3 * step, HOUR, 500 * HOUR] {
            let mut world = World::new(0);
            world.take_over();
            for number in 0..50 {
                world.send(HOUR + number * step + if number % 10 >= 10 - misdated { ahead } else { 0 });
                world.run_healthy(SECOND / 5);
            }
            assert_eq!(world.head.position.counts.on_time, 50, "{step} {misdated} {ahead}");
            assert!(front_of(&world.head, RULES) >= HOUR + 45 * step);
        }
    }
}

#[test]
fn a_sender_of_old_records_may_pause_for_a_while() {
    let mut world = World::new(0);
    world.take_over();
    world.run_healthy(60 * SECOND);
    for (time, pause) in [(HOUR, RULES.idle - SECOND), (2 * HOUR, RULES.idle + 2 * SECOND), (3 * HOUR, SECOND)] {
        world.send(time);
        world.run_healthy(pause);
    }
    let timings = Vec::from_iter(world.replay().into_values().map(|(_, timing)| timing));
    assert_eq!(timings, [Timing::OnTime, Timing::OnTime, Timing::Late]);
}

#[test]
fn keys_are_kept_for_an_hour_and_then_let_go() {
    let mut world = World::new(0);
    world.take_over();
    world.send(START);
    world.run_healthy(HOUR);
    world.appending.push(Batch { arrival: world.now, ..world.log[0].clone() });
    world.run_healthy(HOUR / 6);
    assert_eq!(world.replay().len(), 1);
    assert_eq!(world.head.keys_from, world.head.position.seq);
}

#[test]
fn a_copy_that_a_frozen_node_appends_after_its_key_has_expired_does_not_count_again() {
    for (resent_after, frozen_for) in [(0, 70), (0, 300), (55, 15)] {
        for is_taken_over in [false, true] {
            let mut world = World::new(0);
            world.take_over();
            world.send(START);
            world.run_healthy(SECOND + resent_after * HOUR / 60);
            let copy = Batch { arrival: world.now, ..world.log[0].clone() };
            let only_copy = Batch { key: u128::MAX, ..copy.clone() };
            world.run_healthy(frozen_for * HOUR / 60);
            assert_eq!(world.head.keys_from, world.head.position.seq);
            if is_taken_over {
                world.lives.clear();
                world.take_over();
            }
            for _ in 0..2 {
                world.appending.extend([copy.clone(), only_copy.clone()]);
                world.run_healthy(SECOND);
            }
            assert_eq!(world.replay().len(), 2);
            let fresh = BatchId { key: 0, body: 0 };
            assert_eq!(world.lives[0].sequencer.must_search_since(fresh, world.now - 60 * SECOND), None);
        }
    }
}

#[test]
fn keys_that_expired_while_the_clock_was_ahead_are_searched_for_during_an_hour() {
    let mut keys = Keys::default();
    let [first, ahead, fresh] = [1, 2, 3].map(|key| BatchId { key, body: 0 });
    for (seq, (batch, clock)) in (0..).zip([(first, START), (ahead, START + 24 * HOUR), (fresh, START + SECOND)]) {
        keys.insert(batch, clock);
        keys.decide(seq, clock);
    }
    assert!(keys.is_overdue(first, START + HOUR));
    assert!(!keys.is_overdue(first, START + HOUR + SECOND));
}

#[test]
fn an_overdue_batch_that_cannot_be_checked_is_left_out() {
    let mut sequencer = Sequencer::resume(RULES, Head::start(ME, 0), [].iter());
    let (keyed, now) = (BatchId { key: 1, body: 1 }, START + 24 * HOUR);
    assert_eq!(sequencer.admit_unchecked(0, keyed, START, now), Admission::Conflict);
    assert!(!sequencer.are_admissions_final());
    // The key of the batch that was left out is still free, for the sender to send it again.
    assert_eq!(sequencer.admit_unchecked(1, keyed, now, now), Admission::First);
    let decision = sequencer.decide(2, sequencer.head().position, &EventTimes::default(), now).unwrap();
    assert_eq!((decision.duplicates, decision.conflicts), (vec![0], vec![0]));
    assert!(sequencer.are_admissions_final());
}

/// The date was a day ahead, and has been set back. The sequencer dies before it stores its decision on a fresh batch.
#[test]
fn no_sender_is_told_early_of_a_batch_that_a_successor_could_leave_out() {
    let (batch, ahead) = (BatchId { key: 1, body: 1 }, START + 24 * HOUR);
    let start = Head::start(ME, 0);
    let heads = [
        (Head { caught_up: START, ..start.clone() }, false),
        (Head { caught_up: ahead, ..start.clone() }, true),
        (Head { position: Position { watermark: ahead, ..start.position }, ..start.clone() }, true),
    ];
    for (head, is_overdue) in heads {
        let [mut first, successor] = [(); 2].map(|()| Sequencer::resume(RULES, head.clone(), [].iter()));
        assert_eq!(first.admit(0, batch, START), Admission::First);
        assert_eq!(successor.must_search_since(batch, START).is_some(), is_overdue);
        assert_eq!(first.are_admissions_final(), !is_overdue);
    }
    // A successor may end a chunk between these two, and so age its keys by the first.
    let mut first = Sequencer::resume(RULES, start, [].iter());
    first.admit(0, BatchId { key: 2, body: 2 }, ahead);
    first.admit(1, batch, START);
    assert!(!first.are_admissions_final());
}

/// Gives a lone partition a first batch at `START`, and then a batch each second, with these times. Returns how many
/// records were late, once the sender has paused.
fn late_after_a_lone_first_batch(later: &[&[Micros]], is_taken_over: bool) -> u64 {
    let mut lone = Sequencer::resume(RULES, Head::start(ME, 0), [].iter());
    let mut log: Vec<(Micros, &[Micros])> = vec![(START, &[START])];
    for turn in 0..later.len() + 7 {
        let clock = START + turn as Micros * SECOND;
        log.extend(turn.checked_sub(1).and_then(|at| later.get(at)).map(|&times| (clock, times)));
        if is_taken_over && turn == 2 {
            lone = Sequencer::resume(RULES, lone.head().clone(), [].iter());
        }
        let read = |mut position: Position| {
            let mut chunk = EventTimes::default();
            for &(arrival, times) in &log[position.offset as usize..] {
                position.classify(RULES, Arrival::at(arrival), times, drop);
                chunk.push(Arrival::at(arrival), times.iter().copied().filter(|&time| time >= position.watermark));
            }
            (position, chunk)
        };
        let end = log.len() as u64;
        lone.probe_end(clock).inspect(|&probe| lone.on_confirmed(probe, end));
        let (_, chunk) = read(lone.head().position);
        if !(lone.is_unsettled() && lone.check_first_batch(end, &chunk, false, clock) == NextStep::KeepOpen) {
            let (classified, chunk) = read(lone.head().position);
            lone.decide(end, classified, &chunk, clock);
        }
        assert!(clock - last_at_work(lone.head()) <= HEARTBEAT_PERIOD, "a standby would take over");
    }
    let Position { offset, watermark, counts, .. } = lone.head().position;
    assert!(offset == log.len() as u64 && watermark > MIN_TIME);
    counts.late
}

#[test]
fn the_batches_after_a_lone_first_one_decide_whether_it_was_misdated() {
    let (old, live): (&[Micros], &[Micros]) = (&[HOUR], &[START]);
    for is_taken_over in [false, true] {
        assert_eq!(late_after_a_lone_first_batch(&[old; 5], is_taken_over), 0);
        assert_eq!(late_after_a_lone_first_batch(&[&[HOUR; 100]], is_taken_over), 0);
        assert_eq!(late_after_a_lone_first_batch(&[live, old, old, old], is_taken_over), 3);
        assert_eq!(late_after_a_lone_first_batch(&[], is_taken_over), 0);
    }
    assert_eq!(late_after_a_lone_first_batch(&[old], false), 1);
    assert_eq!(late_after_a_lone_first_batch(&[old, old, live], false), 2);
}

/// Drives one partition of a new stream, whose others stay empty, for a minute. Each of the `batches` is sent at its
/// second. The sequencer is replaced after 10 s if it `is_taken_over`.
fn after_a_minute(rules: Rules, partitions: usize, batches: &[(i64, &[Micros])], is_taken_over: bool) -> Position {
    let mut sequencer = Sequencer::resume(rules, Head::start(ME, 0), [].iter());
    let is_alone = partitions == 1 && !rules.is_external;
    for second in 0..60 {
        let clock = START + second * SECOND;
        let others = vec![Head { caught_up: clock, ..Head::start(ME, 0) }; partitions - 1];
        if is_taken_over && second == 10 {
            sequencer = Sequencer::resume(rules, sequencer.head().clone(), [].iter());
        }
        let end = batches.iter().filter(|&&(sent, _)| sent <= second).count() as u64;
        let read = |mut position: Position| {
            let mut chunk = EventTimes::default();
            for &(sent, times) in &batches[position.offset as usize..end as usize] {
                let arrival = Arrival::at(START + sent * SECOND);
                position.classify(rules, arrival, times, drop);
                chunk.push(arrival, times.iter().copied().filter(|&time| time >= position.watermark));
            }
            (position, chunk)
        };
        let probe = sequencer.is_silent(clock).then(|| sequencer.probe(clock, &others)).flatten();
        probe.or_else(|| sequencer.probe_end(clock)).inspect(|&probe| sequencer.on_confirmed(probe, end));
        let (_, chunk) = read(sequencer.head().position);
        if is_alone && sequencer.is_unsettled() {
            if sequencer.check_first_batch(end, &chunk, false, clock) == NextStep::KeepOpen {
                continue;
            }
        } else if !is_alone && sequencer.is_beginning(&chunk) {
            sequencer.check_beginning(&chunk, &others, clock);
        }
        let (classified, chunk) = read(sequencer.head().position);
        sequencer.decide(end, classified, &chunk, clock);
    }
    assert_eq!(sequencer.head().position.offset, batches.len() as u64);
    sequencer.head().position
}

#[test]
fn a_lone_first_batch_waits_for_a_second_or_for_the_stream_to_go_idle() {
    let misdated: [&[Micros]; 4] = [&[START], &[START; 50], &[HOUR, START - 1, START], &[START - HOUR]];
    let backfill: [(i64, &[Micros]); 3] = [(20, &[HOUR]), (30, &[HOUR + SECOND]), (40, &[HOUR + 2 * SECOND])];
    for (partitions, is_external) in [(1, false), (4, false), (1, true), (4, true)] {
        let (hasty, patient) = (Rules { is_external, ..RULES }, Rules { is_external, idle: HOUR, ..RULES });
        for (first, is_taken_over) in misdated.into_iter().flat_map(|first| [(first, false), (first, true)]) {
            let case = format!("{partitions} {is_external} {first:?} {is_taken_over}");
            let run = |rules, later: &[(i64, &[Micros])]| {
                after_a_minute(rules, partitions, &[&[(0, first)], later].concat(), is_taken_over)
            };
            assert_eq!(run(patient, &[]).watermark, MIN_TIME, "{case}");
            assert!(run(hasty, &[]).watermark > START + 50 * SECOND, "{case}");
            assert!(run(patient, &[(20, &[START])]).watermark > MIN_TIME, "{case}");
            let Position { counts, watermark, .. } = run(patient, &backfill);
            assert_eq!((counts.late, watermark), (0, HOUR), "{case}");
            let soon = backfill.map(|(sent, times)| (2 + sent / 20, times));
            assert_eq!(run(hasty, &soon).counts.late, 0, "{case}");
        }
        let loaded = after_a_minute(patient, partitions, &[(0, &[HOUR, 2 * HOUR, 3 * HOUR])], false);
        assert_eq!(loaded.watermark, 2 * HOUR - RULES.lateness);
    }
}

#[test]
fn by_default_a_pause_makes_no_old_record_late_and_a_live_stream_still_moves_on() {
    for (partitions, is_external) in [(1, false), (4, false), (1, true), (4, true)] {
        for is_taken_over in [false, true] {
            let rules = Rules { is_external, waits_for_old_records: true, ..RULES };
            let run = |batches: &[(i64, &[Micros])]| after_a_minute(rules, partitions, batches, is_taken_over);
            let case = format!("{partitions} {is_external} {is_taken_over}");
            let first_half: (i64, &[Micros]) = (0, &[HOUR, START, 2 * HOUR, 3 * HOUR]);

            let Position { counts, watermark, .. } = run(&[first_half, (40, &[3 * HOUR, 4 * HOUR, 5 * HOUR])]);
            assert_eq!((counts.on_time, watermark), (7, 5 * HOUR - RULES.lateness), "{case}");
            let present = START + 50 * SECOND;
            assert!(run(&[first_half, (40, &[START + 40 * SECOND])]).watermark > present, "{case}");
            assert!(run(&[(0, &[START, START, HOUR])]).watermark > present, "{case}");
            assert!(run(&[(0, &[START - 30 * SECOND])]).watermark > present, "{case}");
            assert!(run(&[(0, &[START - 90 * SECOND])]).watermark < START - 90 * SECOND, "{case}");
        }
    }
}

#[test]
fn a_successor_searches_for_a_key_that_expired_while_the_clock_was_ahead() {
    let mut world = World::new(0);
    world.take_over();
    for now in [START, START + 2 * HOUR, START + 10 * SECOND] {
        world.now = now;
        world.send(HOUR);
        world.run_healthy(SECOND / 5);
    }
    world.lives.clear();
    world.take_over();
    world.appending.push(Batch { arrival: world.now, ..world.log[0].clone() });
    world.run_healthy(SECOND);
    assert_eq!((world.head.position.offset, world.replay().len()), (4, 3));
}
