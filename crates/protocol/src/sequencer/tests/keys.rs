//! A batch that is sent again counts once, however late its copy comes.

use super::*;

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
            let fresh = BatchId { key: 0, body: 0, user: 1 };
            assert_eq!(world.lives[0].sequencer.must_search_since(fresh, world.now - 60 * SECOND), None);
        }
    }
}

#[test]
fn keys_that_expired_while_the_clock_was_ahead_are_searched_for_during_an_hour() {
    let mut keys = Keys::default();
    let [first, ahead, fresh] = [1, 2, 3].map(|key| BatchId { key, body: 0, user: 1 });
    for (seq, (batch, clock)) in (0..).zip([(first, START), (ahead, START + 24 * HOUR), (fresh, START + SECOND)]) {
        keys.insert(batch, clock);
        keys.decide(seq, clock);
    }
    assert!(keys.is_overdue(first, START + HOUR));
    assert!(!keys.is_overdue(first, START + HOUR + SECOND));
}

#[test]
fn an_evicted_key_leads_to_its_decision_until_it_expires() {
    let (mut keys, batch) = (Keys::default(), |key, user| BatchId { key, body: 0, user });
    for seq in 0..crate::sequencer::keys::REMEMBERED_MAX as u64 / 500 + 3 {
        let user = if seq == 0 { BatchId::ANY_USER } else { 1 };
        (0..500).for_each(|at| _ = keys.insert(batch(u128::from(seq) * 500 + at, user), START));
        keys.decide(seq, START);
    }
    let found = [batch(7, 2), batch(507, 1), batch(507, 2)].map(|batch| keys.evicted_to(batch));
    assert_eq!((found, keys.first_seq()), ([vec![0], vec![1], vec![]], Some(0)));
    keys.note_drained(START + 2 * HOUR);
    keys.decide(2000, START + 2 * HOUR);
    assert_eq!((keys.evicted_to(batch(507, 1)), keys.first_seq()), (vec![], None));
}

#[test]
fn an_overdue_batch_that_cannot_be_checked_is_left_out() {
    let mut sequencer = Sequencer::resume(RULES, Head::start(ME, 0), [].iter());
    let (keyed, now) = (BatchId { key: 1, body: 1, user: 1 }, START + 24 * HOUR);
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
    let (batch, ahead) = (BatchId { key: 1, body: 1, user: 1 }, START + 24 * HOUR);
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
    first.admit(0, BatchId { key: 2, body: 2, user: 1 }, ahead);
    first.admit(1, batch, START);
    assert!(!first.are_admissions_final());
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

#[test]
fn a_resend_is_refused_if_a_resumption_of_format_5_may_have_lost_its_batch() {
    use firstlight_model::stream::{Decoding, Loss};
    let [before, after] = [1, 2].map(|key| BatchId { key, body: 7, user: 1 });
    let at = |seq| Position { seq, ..Position::start(seq) };
    let decided = |seq, keys| Decision { keys, ..Decision::plain(at(seq), at(seq + 1), START, 1) };
    for (decoding, is_break, expected) in [
        (Decoding::ByBatch, true, Admission::Conflict),
        (Decoding::ByBatch, false, Admission::Repeat),
        (Decoding::CURRENT, true, Admission::Repeat),
    ] {
        let loss = Some(Loss { what: String::new(), is_break });
        let resumption = Decision { decoding, loss, ..decided(1, Vec::new()) };
        let mut keys = Keys::default();
        [decided(0, vec![before]), resumption, decided(2, vec![after])].iter().for_each(|it| keys.recall(it, 0));
        assert_eq!([before, after].map(|batch| keys.insert(batch, START)), [expected, Admission::Repeat]);
    }
}
