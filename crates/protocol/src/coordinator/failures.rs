//! Retrying the tasks that workers report as failed, within a bound.
//!
//! A permanent failure ends the job. A transient one excludes its node for a while, and the task is given to another.
//! A store's outage is retried without that bound, and a read that fails of one costs its node no reducer.
//!
//! The bound is on the tries of one map or partition, and not on the job's failures, which grow with the cluster. So a
//! job fails only of a fault that follows its work from node to node.

use std::collections::BTreeMap;
use std::time::Duration;

use firstlight_model::{Failure, MapId, NodeId, Partition};

use super::map_tasks;
use super::recovery::Recovery;
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::{JobState, Reason, Remedy, Task, TaskFailure, Time};

/// A batch job fails once the same work has failed this often with no answer between. A continuous job retries for ever.
const TRIES_MAX: u32 = 8;

/// Failures this close together count as one, as when a short outage of a store strikes every node.
const TRY_SPACING: Duration = Duration::from_secs(1);

/// The job's retry budget. The highest count is in the job state, so that it survives a takeover.
#[derive(Default)]
pub(super) struct TaskFailures {
    /// How often each piece of work has failed since the last answer, and when that was last counted.
    tries: BTreeMap<Work, (u32, Time)>,
    /// The count of an earlier coordinator, which may have been of any work.
    inherited_tries: u32,
    has_retried_answer: bool,
}

/// What stays the same when a task is replaced.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Map(MapId),
    Partition(Partition),
}

impl TaskFailures {
    /// Takes back the tasks that workers have given up. Returns the job's error if retrying is no use.
    pub(super) fn retry(
        &mut self,
        now: Time,
        writer: &mut StateWriter,
        peers: &mut Peers,
        recovery: &mut Recovery,
    ) -> Result<(), String> {
        let reported =
            peers.reports().flat_map(|(node, report)| report.task_failures.iter().map(move |it| (node, it.clone())));
        for (node, TaskFailure { task, failure }) in reported.collect::<Vec<_>>() {
            let state = writer.edit_deferred();
            // A worker repeats a failure in every report, until it hears that the task has been taken back.
            let is_current = match task {
                Task::MapTask(id) => state.map_tasks.iter().any(|map_task| map_task.id == id),
                Task::ReduceTask(reduce_task) => state.has_reduce_task(reduce_task),
            };
            if !is_current {
                continue;
            }
            if !matches!(failure, Failure::Outage(_)) {
                self.count_try(now, state, node, task);
            }
            let is_out_of_tries = state.task_failures >= TRIES_MAX && state.window_progress.is_none();
            match failure {
                Failure::Permanent(why) => return Err(why),
                // The node may be alone in not reaching the store, but if it is not, it must soon be trusted again.
                Failure::Outage(_) => {
                    peers.exclude_briefly(now, node, Reason::TaskFailed, matches!(task, Task::MapTask(_)))
                }
                Failure::Transient(why) | Failure::Damaged(why) if is_out_of_tries => {
                    return Err(format!("gave up after {TRIES_MAX} tries: {why}"));
                }
                Failure::Transient(_) | Failure::Damaged(_) => peers.exclude(now, node, Reason::TaskFailed),
            }
            match task {
                Task::MapTask(id) => {
                    writer.record_verdict(node, Reason::TaskFailed, Remedy::MapsMoved);
                    map_tasks::withdraw(writer, peers, |map_task| map_task.id == id);
                }
                Task::ReduceTask(failed) => {
                    let trusted = peers.trusted(now);
                    let why = |other: &_| (*other == failed).then_some(Reason::TaskFailed);
                    recovery.move_reduce_tasks(now, writer, peers, &trusted, why);
                }
            }
        }
        Ok(())
    }

    /// Counts the failure of `task` against all the work of its node, which loses it all.
    fn count_try(&mut self, now: Time, state: &mut JobState, node: NodeId, task: Task) {
        if state.task_failures == 0 || self.tries.is_empty() {
            self.tries.clear();
            self.inherited_tries = state.task_failures;
        }
        let failed = work_on(state, node).filter(|&(of, _)| of == task);
        let counted = match failed.filter_map(|(_, work)| self.tries.get(&work)).max() {
            Some(&(tries, at)) if now - at < TRY_SPACING => (tries, at),
            Some(&(tries, _)) => (tries + 1, now),
            None => (self.inherited_tries + 1, now),
        };
        for (_, work) in work_on(state, node) {
            let tries = self.tries.entry(work).or_default();
            *tries = counted.max(*tries);
        }
        state.task_failures = state.task_failures.max(counted.0);
    }

    /// Whether an answer that failed may be made again from fresh partial results. That is allowed once: if the next
    /// are no better, the cause is elsewhere.
    pub(super) fn take_answer_retry(&mut self) -> bool {
        !std::mem::replace(&mut self.has_retried_answer, true)
    }
}

/// The work that `node` has, each piece with its task.
fn work_on(state: &JobState, node: NodeId) -> impl Iterator<Item = (Task, Work)> {
    let map_tasks = state.map_tasks.iter().filter(move |task| task.node == node);
    let maps =
        map_tasks.flat_map(|task| task.todo.spans().iter().map(|it| (Task::MapTask(task.id), Work::Map(it.map))));
    let reduce_tasks = state.reduce_tasks.iter().filter(move |task| task.node == node);
    maps.chain(reduce_tasks.map(|&task| (Task::ReduceTask(task), Work::Partition(task.partition))))
}

#[cfg(test)]
mod tests {
    use firstlight_model::{Scan, Span};

    use super::*;
    use crate::coordinator::fixtures::{at, batch_spec, node, peers, stored_writer};
    use crate::{Coordinator, CoordinatorStart, JobSpec, MapPurpose, Report};

    #[test]
    fn a_failed_task_is_retried_elsewhere_and_counted_once() {
        let mut writer = stored_writer(&batch_spec());
        let mut peers = peers();
        let mut recovery = Recovery::new(at(0), false);
        let task = Task::ReduceTask(writer.state().reduce_tasks[1]);
        let task_failures = vec![TaskFailure { task, failure: Failure::Transient("disk full".to_owned()) }];
        peers.on_report(at(1), node(1), Report { task_failures, ..Report::default() });

        let mut failures = TaskFailures::default();
        for now in [at(1), at(1500)] {
            assert_eq!(failures.retry(now, &mut writer, &mut peers, &mut recovery), Ok(()));
        }
        assert_ne!(writer.state().reduce_tasks[1].node, node(1));
        assert_eq!(writer.state().task_failures, 1);
    }

    #[test]
    fn a_read_that_meets_an_outage_moves_its_nodes_maps_and_not_its_reducers() {
        let tasks_left_after = |failure| {
            let (members, health) = ([0, 1, 2].map(node), Default::default());
            let start = CoordinatorStart {
                me: node(0),
                members: &members,
                health,
                is_submitter: true,
                stored: None,
                takeover_reason: None,
            };
            let spec = JobSpec { scan: Scan::new(1, 6, 0..60), reducers: 3, ..batch_spec() };
            let mut coordinator = Coordinator::new(at(0), spec.into(), start);
            coordinator.poll(at(0));
            coordinator.on_stored();
            let failed = coordinator.job_state().map_tasks.iter().find(|task| task.node == node(1)).unwrap();
            let task_failures = vec![TaskFailure { task: Task::MapTask(failed.id), failure }];
            coordinator.on_report(
                at(1),
                node(1),
                Report { number: 1, revision: 1, task_failures, ..Report::default() },
            );
            coordinator.poll(at(2));
            let tasks = Vec::from_iter(work_on(coordinator.job_state(), node(1)).map(|(task, _)| task));
            let reducers = tasks.iter().filter(|task| matches!(task, Task::ReduceTask(_))).count();
            (tasks.len() - reducers, reducers)
        };
        assert_eq!(tasks_left_after(Failure::Outage("timed out".to_owned())), (0, 1));
        assert_eq!(tasks_left_after(Failure::Transient("disk full".to_owned())), (0, 0));
    }

    #[test]
    fn a_job_fails_only_when_the_same_work_keeps_failing() {
        let failures_survived = |map_of: fn(u64) -> MapId| {
            let (mut writer, mut peers) = (stored_writer(&batch_spec()), peers());
            let (mut failures, mut recovery) = (TaskFailures::default(), Recovery::new(at(0), false));
            let survives = |&number: &u64| {
                let (now, task) = (at(number * 2000), Task::MapTask(writer.state().next_map_task));
                let todo = vec![Span { map: map_of(number), start: 0, end: 1 }].into();
                writer.edit().add_map_task(node(1), todo, MapPurpose::Advance { attempt: 0, speculated: false });
                let task_failures = vec![TaskFailure { task, failure: Failure::Transient("timed out".to_owned()) }];
                peers.on_report(now, node(1), Report { number, task_failures, ..Report::default() });
                failures.retry(now, &mut writer, &mut peers, &mut recovery).is_ok()
            };
            (1..=100).take_while(survives).count()
        };
        assert_eq!([failures_survived(|number| number as MapId), failures_survived(|_| 0)], [100, 7]);
    }

    #[test]
    fn an_outage_of_a_store_is_retried_for_as_long_as_it_lasts_and_a_full_store_is_not() {
        let outage = Failure::Outage("503 Service Unavailable".to_owned());
        for (why, fails) in [(outage, false), (Failure::Transient("No space left on device".to_owned()), true)] {
            let (mut writer, mut peers) = (stored_writer(&batch_spec()), peers());
            let (mut failures, mut recovery) = (TaskFailures::default(), Recovery::new(at(0), false));
            let has_failed = (1..100).any(|number| {
                let (now, task) = (at(number * 45_000), writer.state().reduce_tasks[1]);
                let failed = TaskFailure { task: Task::ReduceTask(task), failure: why.clone() };
                peers.on_report(now, task.node, Report { number, task_failures: vec![failed], ..Report::default() });
                failures.retry(now, &mut writer, &mut peers, &mut recovery).is_err()
            });
            assert_eq!(has_failed, fails, "{why}");
        }
    }
}
