//! When a watermark moves, and when silence, an outage or a wrong date must not move it.

use super::*;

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
fn misdated_records_before_a_pause_make_none_of_a_load_late() {
    let load = Vec::from_iter((0..40).map(|second| HOUR + second * SECOND));
    let (before, after) = load.split_at(20);
    for (partitions, is_external) in [(1, false), (4, false), (1, true), (4, true)] {
        let rules = Rules { is_external, waits_for_old_records: true, ..RULES };
        for misdated in [&[2 * HOUR][..], &[2 * HOUR, 3 * HOUR], &[2 * HOUR, 2 * HOUR]] {
            let joined = [before, misdated].concat();
            // The sequencer is replaced between the two times at which the misdated batch may come alone.
            let sendings: [&[(i64, &[Micros])]; 3] = [
                &[(0, &joined), (40, after)],
                &[(0, before), (1, misdated), (40, after)],
                &[(0, before), (12, misdated), (40, after)],
            ];
            for batches in &sendings[..if misdated.len() == 1 { 3 } else { 2 }] {
                let Position { counts, watermark, .. } = after_a_minute(rules, partitions, batches, true);
                assert_eq!((counts.late, watermark), (0, load[39] - RULES.lateness), "{partitions} {batches:?}");
            }
        }
    }
}
