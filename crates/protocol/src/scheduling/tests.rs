//! A node's policy, checked by counting work items.

use std::time::Duration;

use firstlight_model::JobId;

use super::Class::*;
use super::*;
use crate::AwaitedMapping;

const CHUNK: Duration = Duration::from_millis(5);

fn mapping(class: Class) -> Demand {
    Demand { chunk: Some(class), ..Demand::of_tasks(class) }
}

fn opening(forecast_ms: u64, width: u32) -> Demand {
    Demand { forecast: Duration::from_millis(forecast_ms), width, ..mapping(Opening) }
}

/// A queued job whose refresh waits for a chunk.
fn refreshing() -> Demand {
    Demand { awaited: AwaitedMapping::Next, is_queued: true, urgency: Urgency::Due, ..mapping(Spare) }
}

/// One thread with these users' jobs, the oldest first. A job's id is its index.
fn busy_with<E>(jobs: &[(&str, Demand)]) -> RunQueue<E> {
    let mut queue = RunQueue::new(1);
    for (job, &(user, demand)) in (0..).map(JobId).zip(jobs) {
        queue.register(job, user, job.0);
        queue.set_demand(job, demand);
    }
    queue
}

/// Maps chunks for so many milliseconds, each taking what `cost` gives for its job. Returns each job's time, in percent.
fn shares_costing<const N: usize>(queue: &mut RunQueue<()>, ms: u64, cost: impl Fn(usize) -> Duration) -> [u32; N] {
    let (mut times, mut total) = ([Duration::ZERO; N], Duration::ZERO);
    while total < Duration::from_millis(ms) {
        let Some(WorkItem::Job { job, class, .. }) = queue.next_item() else { panic!("there are always chunks") };
        let took = cost(job.0 as usize);
        queue.charge(job, class, took);
        queue.on_item_ended(job);
        times[(job.0 as usize).min(N - 1)] += took;
        total += took;
    }
    times.map(|time| (100.0 * time.div_duration_f64(total)).round() as u32)
}

/// The last share is that of all the remaining jobs.
fn shares<const N: usize>(queue: &mut RunQueue<()>, ms: u64) -> [u32; N] {
    shares_costing(queue, ms, |_| CHUNK)
}

#[test]
fn opening_takes_all_but_the_floors() {
    let jobs = [Opening, Continuous, Finishing, Upkeep, Background, Spare].map(|class| ("ann", mapping(class)));
    assert_eq!(shares(&mut busy_with(&jobs), 20_000), [42, 20, 20, 15, 3, 0]);
}

#[test]
fn a_sample_that_queries_wait_for_has_most_of_the_node_and_leaves_them_their_floors() {
    let jobs = [Opening, AwaitedSample].map(|class| ("ann", mapping(class)));
    assert_eq!(shares(&mut busy_with(&jobs), 20_000), [40, 60]);

    let jobs = [mapping(Opening), mapping(Finishing), refreshing(), mapping(AwaitedSample)].map(|it| ("ann", it));
    let shares = shares(&mut busy_with(&jobs), 20_000);
    assert!(matches!(shares, [22..=30, 14..=20, 10..=15, 45..=60]), "{shares:?}");
}

#[test]
fn floors_that_add_up_to_more_than_the_node_starve_no_class() {
    let overdue = Demand { awaited: AwaitedMapping::Next, urgency: Urgency::Overdue, ..mapping(Continuous) };
    let jobs = [mapping(Opening), mapping(Finishing), mapping(Upkeep), refreshing(), overdue].map(|it| ("ann", it));
    let shares = shares(&mut busy_with(&jobs), 20_000);
    assert!(matches!(shares, [18..=30, 12..=20, 9..=15, 9..=15, 35..=55]), "{shares:?}");
}

#[test]
fn a_first_estimate_goes_before_cheaper_later_ones_and_those_share_with_the_oldest() {
    let later = |forecast_ms| ("ann", Demand { has_estimate: true, ..opening(forecast_ms, 1) });
    assert_eq!(shares(&mut busy_with(&[later(0), ("ann", opening(60, 1))]), 50), [0, 100]);

    let jobs = [(1_000_000, "ann"), (2_000_000, "bob"), (0, "cy")].map(|(ms, user)| (user, later(ms).1));
    let mut queue = busy_with(&jobs);
    assert_eq!(shares(&mut queue, 400), [0, 0, 100]);
    assert!(matches!(shares(&mut queue, 1000), [48..=53, 0, 47..=52]));
}

#[test]
fn the_oldest_opening_has_less_the_more_are_old() {
    let users = Vec::from_iter((0..20).map(|number| format!("user{number}")));
    let later = |forecast_ms| Demand { has_estimate: true, ..opening(forecast_ms, 1) };
    let mut jobs = Vec::from_iter(users.iter().map(|user| (user.as_str(), later(0))));
    jobs[0].1 = later(1_000_000);
    let mut queue = busy_with(&jobs);
    shares::<2>(&mut queue, 1000);
    assert_eq!(shares(&mut queue, 5000), [10, 90]);
}

#[test]
fn equal_openings_go_in_the_order_of_their_submits_wherever_they_arrive_first() {
    let mut queue = RunQueue::new(1);
    for (job, submitted) in [(JobId(0), 2), (JobId(1), 1)] {
        queue.register(job, "ann", submitted);
        queue.set_demand(job, mapping(Opening));
    }
    assert_eq!(shares(&mut queue, 40), [0, 100]);
}

#[test]
fn long_work_items_buy_no_more_than_the_floor() {
    let mut queue = busy_with(&[("ann", mapping(Opening)), ("bob", mapping(Finishing))]);
    assert_eq!(shares_costing(&mut queue, 100_000, |job| [CHUNK, 50 * CHUNK][job]), [80, 20]);
}

#[test]
fn a_brief_rush_has_the_node_to_itself() {
    let mut queue = busy_with(&[("ann", Demand::of_tasks(Opening)), ("bob", mapping(Finishing))]);
    assert_eq!(shares(&mut queue, 5000), [0, 100]);
    queue.set_demand(JobId(0), mapping(Opening));
    assert_eq!([shares(&mut queue, 2000), shares(&mut queue, 5000)], [[100, 0], [80, 20]]);
}

#[test]
fn openings_that_have_been_away_go_before_wide_jobs_overdue_answers_for_half_a_second() {
    let overdue = Demand { urgency: Urgency::Overdue, width: 400, ..refreshing() };
    let finishing = Demand { width: 400, ..mapping(Finishing) };
    let mut queue = busy_with(&[("ann", Demand::of_tasks(Opening)), ("bob", overdue), ("cy", finishing)]);
    shares::<1>(&mut queue, 2000);
    queue.set_demand(JobId(0), mapping(Opening));
    assert!(queue.holds_up_a_burst());
    assert_eq!(shares(&mut queue, 500), [100, 0]);
    assert!(matches!(shares(&mut queue, 2000), [_, 48..=55, _]));
}

#[test]
fn the_opening_that_costs_the_cluster_least_goes_first_and_equal_ones_go_by_age() {
    let jobs = [opening(100, 400), opening(2000, 4), opening(250, 4), opening(240, 4)].map(|demand| ("ann", demand));
    assert_eq!(shares(&mut busy_with(&jobs), 50), [0, 0, 100, 0]);
}

#[test]
fn a_flood_of_cheap_openings_leaves_half_to_another_user() {
    let jobs = [[("ann", opening(1_000_000, 1))].as_slice(), &[("bob", opening(0, 1)); 200]].concat();
    let [of_ann, _] = shares(&mut busy_with(&jobs), 60_000);
    assert!((45..=55).contains(&of_ann), "{of_ann}");
}

#[test]
fn refreshes_take_15_percent_however_many_they_are_and_one_that_is_overdue_has_35_more() {
    let mut jobs = [[("ann", mapping(Finishing))].as_slice(), &[("bob", refreshing()); 500]].concat();
    assert_eq!(shares(&mut busy_with(&jobs[..2]), 10_000), [85, 15]);
    assert_eq!(shares(&mut busy_with(&jobs), 60_000), [85, 15]);
    jobs[1].1 = Demand { urgency: Urgency::Overdue, waiting_since: CHUNK, ..refreshing() };
    assert_eq!(shares(&mut busy_with(&jobs), 5000), [50, 35, 15]);
}

#[test]
fn overdue_refreshes_keep_to_15_percent_once_their_credit_is_spent() {
    let overdue = ("bob", Demand { urgency: Urgency::Overdue, ..refreshing() });
    let mut queue = busy_with(&[[("ann", mapping(Finishing))].as_slice(), &[overdue; 500]].concat());
    assert_eq!(shares(&mut queue, 5000), [50, 50]);
    shares::<2>(&mut queue, 30_000);
    assert_eq!(shares(&mut queue, 60_000), [85, 15]);
}

#[test]
fn only_a_standing_crowd_of_openings_swamps_a_node_and_never_for_a_user_with_one_job() {
    for (class, swamps) in [(Opening, true), (Finishing, false)] {
        let mut queue = busy_with(&[[("ann", mapping(class))].as_slice(), &[("bob", mapping(class)); 79]].concat());
        shares::<2>(&mut queue, 4000);
        assert!(!queue.is_swamped_by("bob"), "a rush is not refused");
        shares::<2>(&mut queue, 4000);
        assert_eq!(["ann", "bob", "cy"].map(|user| queue.is_swamped_by(user)), [false, swamps, false]);
    }
}

#[test]
fn a_standing_queue_of_many_users_openings_refuses_everyone_until_it_is_short() {
    let users = Vec::from_iter((0..80).map(|user| format!("user {user}")));
    let mut queue = busy_with(&Vec::from_iter(users.iter().map(|user| (user.as_str(), mapping(Opening)))));
    let set_class = |queue: &mut RunQueue<()>, first, class| {
        (first..80).for_each(|job| queue.set_demand(JobId(job), mapping(class)));
        shares::<1>(queue, 100);
        queue.is_swamped_by("ann")
    };
    shares::<1>(&mut queue, 4000);
    assert!(!queue.is_swamped_by("ann"), "a rush is not refused");
    shares::<1>(&mut queue, 4000);
    assert_eq!([80, 16, 15, 0].map(|first| set_class(&mut queue, first, Finishing)), [true, true, false, false]);
    assert!(!set_class(&mut queue, 0, Opening), "nor is a rush beside the scans that the last one left");
}

#[test]
fn a_swamped_node_takes_a_large_job_only_while_it_has_few() {
    let mut queue = busy_with(&[("bob", mapping(Opening)); 80]);
    let refuses_with = |queue: &mut RunQueue<()>, count, class| {
        (0..count).for_each(|job| queue.set_demand(JobId(job), Demand { is_large: true, ..mapping(class) }));
        queue.refuses_large_job()
    };
    shares::<1>(&mut queue, 4000);
    assert!(!refuses_with(&mut queue, 2, Opening), "a rush is not refused");
    shares::<1>(&mut queue, 4000);
    let steps = [(2, Opening), (1, Background), (7, Background), (8, Background)];
    assert_eq!(steps.map(|(count, class)| refuses_with(&mut queue, count, class)), [true, false, false, true]);
}

#[test]
fn a_node_stays_swamped_until_its_crowd_has_nearly_gone() {
    let mut queue = busy_with(&[("bob", mapping(Opening)); 80]);
    shares::<1>(&mut queue, 8000);
    let is_swamped_with = |jobs| {
        (jobs..80).for_each(|job| queue.unregister(JobId(job)));
        shares::<1>(&mut queue, 100);
        queue.is_swamped_by("bob")
    };
    assert_eq!([8, 7].map(is_swamped_with), [true, false]);
}

#[test]
fn continuous_jobs_are_no_crowd() {
    let idle = ("ops", Demand::of_tasks(Continuous));
    let mut queue = busy_with(&[[("ann", mapping(Opening)); 3].as_slice(), &[idle; 100]].concat());
    shares::<1>(&mut queue, 20_000);
    assert!(!queue.is_swamped_by("ann"));
}

#[test]
fn a_swamped_node_takes_all_the_panels_of_a_dashboard() {
    let mut queue = busy_with(&[("bob", mapping(Opening)); 80]);
    shares::<1>(&mut queue, 8000);
    (80..90).for_each(|job| queue.register(JobId(job), "ann", job));
    shares::<1>(&mut queue, 500);
    assert_eq!(["ann", "bob"].map(|user| queue.is_swamped_by(user)), [false, true]);
    shares::<1>(&mut queue, 500);
    assert!(queue.is_swamped_by("ann"));
}

#[test]
fn the_refresh_that_clients_have_waited_for_longest_goes_first() {
    let since = |seconds| ("ann", Demand { waiting_since: Duration::from_secs(seconds), ..refreshing() });
    assert_eq!(shares(&mut busy_with(&[since(5), since(2), since(4)]), 1000), [0, 100, 0]);
}

#[test]
fn a_continuous_query_that_is_behind_takes_what_the_refreshes_leave_for_as_long_as_it_is() {
    let behind = Demand { awaited: AwaitedMapping::Next, urgency: Urgency::Overdue, ..mapping(Continuous) };
    let mut queue = busy_with(&[("ann", mapping(Opening)), ("bob", behind), ("cy", Demand::of_tasks(Spare))]);
    assert_eq!(shares(&mut queue, 60_000), [30, 70, 0]);
    queue.set_demand(JobId(2), Demand { waiting_since: Duration::MAX, ..refreshing() });
    assert_eq!(shares(&mut queue, 10_000), [30, 55, 15]);
}

#[test]
fn a_costly_refresh_gives_way_to_cheap_ones_and_then_loses_its_claim_until_the_next_cut() {
    let mut queue = busy_with(&[("ann", mapping(Finishing)), ("bob", refreshing()), ("cy", Demand::of_tasks(Spare))]);
    assert_eq!(shares(&mut queue, 15_000), [85, 15, 0]);
    queue.set_demand(JobId(2), refreshing());
    assert!(matches!(shares(&mut queue, 2000), [_, 0, 15..=40]));
    queue.unregister(JobId(2));
    shares::<2>(&mut queue, 15_000);
    assert_eq!(shares(&mut queue, 5000), [100, 0]);
    queue.set_demand(JobId(1), Demand { cut: 1, ..refreshing() });
    assert_eq!(shares(&mut queue, 5000), [85, 15]);
}

#[test]
fn finishing_jobs_share_time_equally_and_one_that_was_idle_has_saved_up_nothing() {
    let mut queue = busy_with(&[("ann", mapping(Finishing)), ("bob", Demand::of_tasks(Finishing))]);
    shares::<2>(&mut queue, 5000);
    queue.set_demand(JobId(1), mapping(Finishing));
    assert_eq!(shares_costing(&mut queue, 20_000, |job| [CHUNK, 10 * CHUNK][job]), [50, 50]);
}

#[test]
fn brief_finishing_jobs_go_one_after_another_and_leave_a_quarter_to_equal_turns() {
    let finishing = |ms| ("ann", Demand { forecast: Duration::from_millis(ms), ..mapping(Finishing) });
    let mut queue = busy_with(&[finishing(60_000), finishing(400), finishing(400)]);
    let shares = shares(&mut queue, 400);
    assert!(matches!(shares, [10..=15, 74..=78, 10..=15]), "{shares:?}");
}

fn next_task(item: Option<WorkItem<&'static str>>) -> Option<&'static str> {
    item.map(|item| match item {
        WorkItem::Quick(task) => task,
        WorkItem::Job { task, .. } => task.unwrap_or("a chunk"),
    })
}

#[test]
fn a_heavy_jobs_small_tasks_wait_behind_an_opening_except_on_the_shuffle_thread() {
    let mut queue = busy_with(&[("ann", mapping(Finishing)), ("bob", mapping(Opening))]);
    queue.push(Priority::QuickOf(JobId(0)), "ann's slice");
    queue.push(Priority::Of(JobId(1)), "bob's merge");
    assert_eq!([queue.next_item(), queue.next_item()].map(next_task), [Some("bob's merge"), Some("a chunk")]);
    assert_eq!([queue.next_task(), queue.next_task()].map(next_task), [Some("ann's slice"), None]);
    assert!(queue.is_outranked(JobId(0), Finishing) && !queue.is_outranked(JobId(1), Opening));
}

#[test]
fn a_jobs_own_shuffle_leaves_three_quarters_of_its_time_to_its_answer() {
    let shuffle_steps = |has_stage| {
        let mut queue = busy_with(&[("ann", Demand { has_stage, ..mapping(Finishing) })]);
        (0..100).for_each(|_| queue.push(Priority::Shuffle(JobId(0)), "a page"));
        let is_shuffle = |_: &u32| {
            let task = next_task(queue.next_item());
            queue.charge(JobId(0), Finishing, CHUNK);
            task == Some("a page")
        };
        (0..100).filter(is_shuffle).count()
    };
    assert_eq!([false, true].map(shuffle_steps), [100, 25]);
}

#[test]
fn a_queued_job_with_a_long_merge_takes_turns_with_the_finishing_jobs() {
    let merging = Demand { has_stage: true, chunk: Some(Background), class: Background, ..refreshing() };
    let mut queue = busy_with(&[("ann", mapping(Finishing)), ("bob", merging)]);
    shares::<2>(&mut queue, 60_000);
    assert_eq!(shares(&mut queue, 5000), [50, 50]);
}

#[test]
fn a_job_whose_threads_all_wait_for_a_service_runs_only_brief_tasks() {
    let mut queue = busy_with(&[("ann", mapping(Opening))]);
    queue.set_waiting(JobId(0), true);
    queue.push(Priority::Answer(JobId(0)), "a merge");
    queue.push(Priority::QuickOf(JobId(0)), "a slice");
    assert_eq!([queue.next_item(), queue.next_item()].map(next_task), [Some("a slice"), None]);
    queue.set_waiting(JobId(0), false);
    assert_eq!(next_task(queue.next_item()), Some("a merge"));
}

#[test]
fn a_job_whose_threads_all_wait_still_resumes_what_it_has_begun() {
    let mut queue = busy_with(&[("ann", mapping(Opening))]);
    queue.set_waiting(JobId(0), true);
    for priority in [Priority::Answer(JobId(0)), Priority::Of(JobId(0))] {
        queue.push(priority, "a new task");
        queue.push_resumption(priority, "a permit");
        assert_eq!([queue.next_item(), queue.next_item()].map(next_task), [Some("a permit"), None]);
    }
}

#[test]
fn relief_is_only_for_a_cheap_opening_or_an_overdue_answer_that_has_no_thread() {
    let mut queue = busy_with::<()>(&[("ann", mapping(Finishing)), ("bob", opening(900, 1)), ("cy", opening(0, 1))]);
    assert!(matches!(queue.next_for_relief(), Some(WorkItem::Job { job: JobId(2), .. })));
    assert!(queue.next_for_relief().is_none());
    queue.set_demand(JobId(1), refreshing());
    assert!(queue.next_for_relief().is_none());
    queue.set_demand(JobId(1), Demand { urgency: Urgency::Overdue, ..refreshing() });
    assert!(matches!(queue.next_for_relief(), Some(WorkItem::Job { job: JobId(1), class: Overdue, .. })));
}

#[test]
fn a_job_that_has_ended_is_in_no_queue_and_its_tasks_still_run() {
    let mut queue = busy_with(&[("ann", refreshing())]);
    queue.push(Priority::Of(JobId(0)), "a merge");
    queue.unregister(JobId(0));
    assert_eq!([queue.next_item(), queue.next_item()].map(next_task), [Some("a merge"), None]);
}
