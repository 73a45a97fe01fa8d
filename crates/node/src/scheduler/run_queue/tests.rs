//! The policy, checked by counting work items.

use firstlight_protocol::MapPriority;

use super::*;

const CHUNK: Duration = BACKGROUND_QUANTUM;

/// An answer that is nearly late, and waits for a stage or for chunks that never end.
const PRESSING: Refresh = Refresh {
    deadline: Duration::ZERO,
    is_pressing: true,
    awaits_running_chunks: true,
    awaits_next_chunk: true,
    slowdown: 1,
};

const IMPRECISE: Demand = Demand { has_chunk: true, chunks_left: 1_000_000, ..Demand::NOTHING_YET };
const USABLE: Demand = Demand { priority: MapPriority::Usable, ..IMPRECISE };
const AHEAD: Demand = Demand { priority: MapPriority::Ahead, ..IMPRECISE };
const UNWATCHED: Demand = Demand { is_unwatched: true, refresh: Some(PRESSING), may_be_short: true, ..IMPRECISE };
/// Alone, this takes half a second.
const LOOKUP: Demand = Demand { may_be_short: true, chunks_left: 800, ..USABLE };

fn in_round(round: u32) -> Demand {
    Demand { priority: MapPriority::Imprecise { round }, ..IMPRECISE }
}

/// Eight threads with these users' jobs, the oldest first. A job's id is its index.
fn busy_with<E>(jobs: &[(&str, Demand)]) -> RunQueue<E> {
    let mut queue = RunQueue::new(8);
    for (job, &(user, demand)) in (0..).map(JobId).zip(jobs) {
        let owner = if user == "(upkeep)" { Tenant::Upkeep } else { Tenant::User(user.into()) };
        queue.register(job, owner, DateTime::UNIX_EPOCH + Duration::from_secs(job.0));
        queue.set_demand(job, demand);
    }
    queue
}

/// Maps up to `count` chunks, which take the time that `cost` gives for their job. Returns each chunk's job, in order.
fn run_costing(queue: &mut RunQueue<()>, count: usize, cost: impl Fn(usize) -> Duration) -> Vec<usize> {
    let map_one = || {
        let WorkItem::Job { job, share, .. } = queue.next()? else { panic!("there are only chunks") };
        let mut demand = queue.jobs[&job].record.demand;
        demand.chunks_mapped += 1;
        // A job that is offered work with no chunks left is in a stage, which goes on.
        demand.has_chunk = demand.chunks_left != 1;
        demand.chunks_left = demand.chunks_left.saturating_sub(1);
        queue.set_demand(job, demand);
        queue.charge(job, share, cost(job.0 as usize));
        Some(job.0 as usize)
    };
    std::iter::from_fn(map_one).take(count).collect()
}

fn run(queue: &mut RunQueue<()>, count: usize) -> Vec<usize> {
    run_costing(queue, count, |_| CHUNK)
}

fn count_of(order: &[usize], job: usize) -> usize {
    order.iter().filter(|&&other| other == job).count()
}

/// How many chunks, of any job, had been mapped when `job` had its last.
fn end_of(order: &[usize], job: usize) -> usize {
    order.iter().rposition(|&other| other == job).unwrap() + 1
}

/// Checks each job's count of the next chunks, to within the rounding of the shares.
#[track_caller]
fn assert_shares(queue: &mut RunQueue<()>, expected: &[usize]) {
    let order = run(queue, expected.iter().sum());
    let counts = Vec::from_iter((0..expected.len()).map(|job| count_of(&order, job)));
    assert!(counts.iter().zip(expected).all(|(count, &expected)| count.abs_diff(expected) <= 1), "{counts:?}");
}

#[test]
fn imprecise_jobs_go_first_but_starve_nobody() {
    assert_shares(&mut busy_with(&[("ann", USABLE), ("bob", IMPRECISE)]), &[20, 300]);
}

#[test]
fn imprecise_jobs_go_by_round_and_then_by_age() {
    assert_eq!(run(&mut busy_with(&[("ann", in_round(1)), ("bob", IMPRECISE), ("cy", IMPRECISE)]), 10), [1; 10]);
}

#[test]
fn a_job_that_stays_imprecise_loses_its_head_start() {
    let order = run(&mut busy_with(&[("ann", USABLE), ("bob", IMPRECISE)]), 20_000);
    assert!(count_of(&order, 0) > 9_000);
}

#[test]
fn a_job_that_becomes_imprecise_again_goes_first_at_once_however_long_it_has_run() {
    let mut queue = busy_with(&[("ann", USABLE), ("ann", USABLE)]);
    run(&mut queue, 20_000);
    queue.set_demand(JobId(1), in_round(20));
    assert_eq!(run(&mut queue, 10), [1; 10]);
}

#[test]
fn a_stream_of_new_queries_leaves_half_the_time_to_the_background_while_an_answer_is_pressing() {
    for priority in [MapPriority::Usable, MapPriority::Rerun] {
        let overdue = Demand { priority, refresh: Some(PRESSING), ..USABLE };
        let order = run(&mut busy_with(&[("ann", overdue), ("bob", IMPRECISE), ("cy", USABLE)]), 100);
        assert_eq!([0, 1, 2].map(|job| count_of(&order, job)), [44, 50, 6]);
    }
}

#[test]
fn being_late_gives_no_claim_to_mapping_that_no_answer_waits_for() {
    let refresh = Some(Refresh { awaits_running_chunks: false, awaits_next_chunk: false, ..PRESSING });
    let mut queue = busy_with(&[("ann", Demand { refresh, ..USABLE }), ("bob", USABLE)]);
    assert_shares(&mut queue, &[50, 50]);
}

#[test]
fn answers_go_by_deadline_and_leave_a_quarter_to_the_rest() {
    let due_at =
        |seconds| Demand { refresh: Some(Refresh { deadline: Duration::from_secs(seconds), ..PRESSING }), ..USABLE };
    let jobs = [("ann", due_at(9)), ("bob", due_at(8)), ("cy", USABLE), ("di", USABLE)];
    assert_shares(&mut busy_with(&jobs), &[10, 130, 10, 10]);
}

#[test]
fn an_answer_that_takes_minutes_yields_to_cheap_ones_and_then_gets_only_its_fair_share() {
    let endless = Demand { refresh: Some(PRESSING), ..USABLE };
    let mut queue = busy_with(&[("ann", endless), ("bob", USABLE)]);
    run(&mut queue, 4000);
    let later = Some(Refresh { deadline: Duration::from_secs(60), ..PRESSING });
    queue.set_demand(JobId(1), Demand { refresh: later, ..USABLE });
    assert_shares(&mut queue, &[10, 70]);
    queue.set_demand(JobId(1), USABLE);
    run(&mut queue, 16_000);
    assert_shares(&mut queue, &[50, 50]);
}

#[test]
fn an_answer_does_not_become_costly_because_its_node_is_short_of_processor_time() {
    let due_at = |seconds| {
        let refresh = Refresh { deadline: Duration::from_secs(seconds), slowdown: 5, ..PRESSING };
        Demand { refresh: Some(refresh), ..USABLE }
    };
    let mut queue = busy_with(&[("ann", due_at(0)), ("bob", due_at(60))]);
    run(&mut queue, 4000);
    assert_shares(&mut queue, &[70, 10]);
    // An answer that is costly on any node still gives way.
    run(&mut queue, 4800);
    assert_shares(&mut queue, &[10, 70]);
}

#[test]
fn a_job_with_as_many_items_waiting_for_a_service_as_there_are_threads_starts_no_more() {
    let mut queue = busy_with(&[("ann", IMPRECISE), ("bob", USABLE)]);
    (0..8).for_each(|_| queue.set_waiting(JobId(0), true));
    assert_eq!(run(&mut queue, 10), [1; 10]);
    queue.set_waiting(JobId(0), false);
    assert_eq!(run(&mut queue, 10), [0; 10]);
}

#[test]
fn chunks_past_a_horizon_are_background_work_but_their_jobs_tasks_are_not() {
    let jobs = [("ann", AHEAD), ("bob", in_round(5))];
    assert_shares(&mut busy_with(&jobs), &[20, 300]);
    let mut queue = busy_with(&jobs);
    queue.push(Priority::Of(JobId(0)), "ann's evaluation");
    assert!(matches!(queue.next(), Some(WorkItem::Job { task: Some(_), share: Share::Foreground, .. })));
}

#[test]
fn users_share_equally_however_many_jobs_they_run_and_however_short() {
    let brief = Demand { chunks_left: 300, ..USABLE };
    let order = run(&mut busy_with(&[("ann", USABLE), ("bob", brief), ("bob", brief)]), 400);
    assert_eq!(count_of(&order, 0), 200);
}

#[test]
fn a_user_who_was_idle_has_saved_up_nothing() {
    let mut queue = busy_with(&[("ann", USABLE), ("bob", Demand::NOTHING_YET)]);
    run(&mut queue, 1000);
    queue.set_demand(JobId(1), USABLE);
    assert_shares(&mut queue, &[50, 50]);
}

#[test]
fn the_least_work_left_goes_first_by_time_and_not_by_chunks() {
    let jobs = [100, 300, 200].map(|chunks_left| ("ann", Demand { chunks_left, ..USABLE }));
    let order = run_costing(&mut busy_with(&jobs), 600, |job| if job == 0 { CHUNK * 10 } else { CHUNK });
    assert!(end_of(&order, 2) < 230 && end_of(&order, 1) < 530 && end_of(&order, 0) == 600);
}

#[test]
fn each_of_many_long_jobs_keeps_getting_chunks_beside_a_shorter_one() {
    let mut jobs = vec![("ann", USABLE); 2000];
    jobs.push(("ann", Demand { chunks_left: 100_000, ..USABLE }));
    let mut queue = busy_with(&jobs);
    // The cost of a job's chunks is unknown until it has had one.
    run(&mut queue, 4000);
    let order = run(&mut queue, 8008);
    assert_eq!(BTreeSet::from_iter(&order).len(), jobs.len());
    assert!(count_of(&order, 2000) > 6000);
}

#[test]
fn work_that_goes_on_after_the_last_chunk_stops_counting_as_nearly_done() {
    let merging = Demand { chunks_left: 0, chunks_mapped: 10, ..USABLE };
    let mut queue = busy_with(&[("ann", merging), ("ann", Demand { chunks_left: 100, ..USABLE })]);
    queue.charge(JobId(0), Share::Background(Choice::InTurn), CHUNK * 1000);
    assert_eq!(count_of(&run(&mut queue, 40), 1), 30);
}

#[test]
fn a_lookup_takes_about_four_times_as_long_in_a_rush_of_its_own_user() {
    let overdue = Demand { refresh: Some(PRESSING), ..USABLE };
    for heavy in [USABLE, overdue] {
        let jobs = [[("ann", LOOKUP)].as_slice(), &[("ann", IMPRECISE); 80], &[("ann", heavy); 4]].concat();
        let order = run(&mut busy_with(&jobs), 4 * 800);
        assert_eq!(count_of(&order, 0), 800);
    }
}

#[test]
fn any_number_of_lookups_leave_most_of_the_time_to_a_rush() {
    let jobs = [[("ann", IMPRECISE)].as_slice(), &[("ann", LOOKUP); 80]].concat();
    assert!(count_of(&run(&mut busy_with(&jobs), 1000), 0) > 660);
}

#[test]
fn a_long_exact_job_is_short_only_on_trial() {
    let mut queue = busy_with(&[("ann", Demand { may_be_short: true, ..USABLE }), ("bob", IMPRECISE)]);
    run(&mut queue, 400);
    assert_shares(&mut queue, &[20, 300]);
}

/// A user's job, beside a build that has already had the node to itself for 2 s.
fn beside_a_long_build(demand: Demand) -> RunQueue<()> {
    let mut queue = busy_with(&[("ann", Demand::NOTHING_YET), ("(upkeep)", USABLE)]);
    run(&mut queue, 3200);
    queue.set_demand(JobId(0), demand);
    queue
}

#[test]
fn upkeep_gives_way_to_users_but_does_not_starve() {
    let mut queue = beside_a_long_build(USABLE);
    assert_shares(&mut queue, &[150, 10]);
}

#[test]
fn brief_builds_together_get_one_users_share() {
    assert_shares(&mut busy_with(&[("ann", USABLE), ("(upkeep)", USABLE)]), &[80, 80]);
    let mut queue = busy_with(&[[("ann", USABLE)].as_slice(), &[("(upkeep)", USABLE); 20]].concat());
    assert_eq!(count_of(&run(&mut queue, 320), 0), 160);
}

#[test]
fn a_slow_step_of_a_long_build_does_not_hold_up_a_brief_one() {
    let mut queue = beside_a_long_build(USABLE);
    run_costing(&mut queue, 20, |job| if job == 1 { Duration::from_secs(1) } else { CHUNK });
    queue.register(JobId(2), Tenant::Upkeep, DateTime::UNIX_EPOCH);
    queue.set_demand(JobId(2), USABLE);
    assert_shares(&mut queue, &[50, 0, 50]);
}

#[test]
fn upkeep_keeps_its_share_beside_answers_that_go_by_deadline() {
    let mut queue = beside_a_long_build(Demand { refresh: Some(PRESSING), ..USABLE });
    assert!((19..=21).contains(&count_of(&run(&mut queue, 320), 1)));
}

#[test]
fn unwatched_jobs_together_get_a_small_share_until_they_are_watched_again() {
    let mut queue = busy_with(&[[("ann", USABLE)].as_slice(), &[("bob", UNWATCHED); 20]].concat());
    assert_eq!(count_of(&run(&mut queue, 320), 0), 300);
    queue.set_demand(JobId(1), USABLE);
    assert!(count_of(&run(&mut queue, 62), 1) >= 29);
}

#[test]
fn a_job_that_has_ended_is_in_no_queue_and_its_tasks_still_run() {
    let mut queue = busy_with(&[("ann", Demand { may_be_short: true, refresh: Some(PRESSING), ..IMPRECISE })]);
    queue.push(Priority::Of(JobId(0)), "a merge");
    queue.unregister(JobId(0));
    assert!(matches!(queue.next(), Some(WorkItem::Quick("a merge"))));
    assert!(queue.foreground.is_empty() && queue.short.is_empty() && queue.background.is_empty());
    assert!(!queue.background.has_pressing_answer());
}

#[test]
fn the_shuffle_thread_is_given_tasks_in_their_jobs_order_and_never_a_chunk() {
    let mut queue = busy_with(&[("ann", USABLE), ("bob", IMPRECISE), ("cy", IMPRECISE)]);
    queue.push(Priority::Of(JobId(0)), "ann's merge");
    queue.push(Priority::Of(JobId(2)), "cy's merge");
    assert!(matches!(queue.next_task(), Some(WorkItem::Job { task: Some("cy's merge"), .. })));
    assert!(matches!(queue.next_task(), Some(WorkItem::Job { task: Some("ann's merge"), .. })));
    assert!(queue.next_task().is_none());
}

#[test]
fn a_task_has_its_jobs_priority_and_goes_before_its_chunks() {
    let mut queue = busy_with(&[("ann", USABLE), ("bob", IMPRECISE)]);
    queue.push(Priority::Of(JobId(0)), "ann's merge");
    queue.push(Priority::Of(JobId(1)), "bob's merge");
    assert!(matches!(queue.next(), Some(WorkItem::Job { task: Some("bob's merge"), .. })));
    assert!(matches!(queue.next(), Some(WorkItem::Job { job: JobId(1), task: None, .. })));
}
