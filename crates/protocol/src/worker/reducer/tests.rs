//! Rebuilds that the simulator meets too seldom for a story.

use std::num::Wrapping;

use super::*;
use crate::JobState;
use crate::coordinator::fixtures::{batch_spec, node};

#[test]
fn a_program_whose_recompute_differed_fails_if_the_starved_holder_then_dies() {
    let (spec, health) = (JobSpec { is_program: true, ..batch_spec() }, Health::default());
    let committed = Label::from(vec![Span { map: 0, start: 0, end: 4 }]);
    let task = ReduceTask { partition: 0, node: node(0), moves: 1, recent_moves: 1, slow_moves: 0, since: 1 };
    let mut state = JobState { reduce_tasks: vec![task], ..JobState::blank(&spec, node(0)) };
    (state.commit.seq, state.commit.totals.digest) = (1, Wrapping(7));
    assert!(state.commit.cut.extend(&committed));
    let starved =
        Assignment { starved_holders: vec![node(1)], ..Assignment::new(&state, node(0), &[node(1)], &health) };
    let dead = Assignment::new(&state, node(0), &[], &health);

    let mut now = Time::ZERO;
    let mut search_in_vain = |reducer: &mut Reducer<()>, at_last: &Assignment| {
        for assignment in [&starved, &starved, at_last] {
            now += Duration::from_secs(60);
            reducer.poll(now, &spec, assignment, &health, Duration::ZERO, &mut Vec::new());
            reducer.on_fetched(now, FetchSource::Checkpoint, None);
        }
        reducer.report().and_then(|report| report.lacking)
    };
    let mut reducer = Reducer::new(task);
    assert_eq!(search_in_vain(&mut reducer, &starved), Some(committed.clone()));
    reducer.hold(ParcelId { map_task: 0, index: 0 }, Piece { label: committed, digest: Wrapping(8), data: () });

    assert_eq!(search_in_vain(&mut reducer, &dead), None, "it asks for a recompute that was delivered");
    assert!(reducer.holds_another_attempt());
}
