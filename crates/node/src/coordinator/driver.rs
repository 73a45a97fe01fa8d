//! Drives one [`Coordinator`]: stores its job states, sends its orders, and makes and shows its answers.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::Event;
use firstlight_model::{Failure, TargetFrontier};
use firstlight_protocol::{Coordinator, CoordinatorAction, JobState, Time};
use firstlight_storage::meta::Version;
use firstlight_transport::PeerFailure;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::events::{self, Answer};
use super::latency::Waits;
use super::registry::{Claim, CoordinatorInput};
use super::runner::{CoordinatorRunner, Elsewhere, FileCheck, Made, StoredJobState};
use super::window_driver::{Reaped, WindowDriver};
use crate::cluster::records::{Halt, Stored};
use crate::cluster::wire::{Message, encode};
use crate::jobs::event::{EncodedEvent, News};
use crate::jobs::job::Job;

/// A poll takes time in proportion to the cluster, and so does the number of reports. So after one that came to nothing,
/// they gather for this many times as long. A small cluster's polls are too quick for that to be worth a timer.
const REST_PER_POLL: u32 = 20;
const REST_MIN: Duration = Duration::from_millis(1);
const REST_MAX: Duration = Duration::from_millis(15);

/// A successor has to compute the last estimate again before it can stop a cancelled job with it. The job may have been
/// cancelled because that takes for ever, so after this long the job fails instead.
const STOP_TIME_MAX: Duration = Duration::from_secs(30);

struct Driver {
    runner: Arc<CoordinatorRunner>,
    claim: Claim,
    job: Arc<Job>,
    coordinator: Coordinator,
    /// The version of the last job state that this coordinator read or wrote.
    version: Option<Version>,
    /// The answer that was made last. It is not yet shown, if the coordinator has not said to.
    answer: Option<Answer>,
    elsewhere: Elsewhere,
    /// The job's last event, once the job state that ends it is stored.
    last_event: Option<EncodedEvent>,
    waits: Waits,
    /// When the first job state was stored after the job was cancelled. Time without the store does not count against it.
    stopping_since: Option<Time>,
    /// For a continuous job: who does its tasks, and its last early answer with the number of that cut.
    window_driver: Option<Arc<WindowDriver>>,
    provisional: (u64, Option<EncodedEvent>),
    file_check: FileCheck,
    replies: FuturesUnordered<BoxFuture<'static, Reply>>,
}

enum Reply {
    Stored(StoredJobState),
    Deposed,
    FilesChecked(Result<(), Failure>),
    Finished(Box<Result<Made, Failure>>),
    Scouted(Result<TargetFrontier, Failure>),
    Harvested(u64, Result<Reaped, Failure>),
}

impl CoordinatorRunner {
    /// Coordinates the job in a new epoch, until it ends or another node takes it over. `stored` is its job state, if any.
    pub(crate) fn start(self: &Arc<Self>, claim: Claim, job: Arc<Job>, stored: Option<Stored<JobState>>) {
        claim.mark_coordinating();
        self.lifecycle.spawn(drive(self.clone(), claim, job, stored));
    }
}

async fn drive(runner: Arc<CoordinatorRunner>, claim: Claim, job: Arc<Job>, stored: Option<Stored<JobState>>) {
    let mut members = runner.membership.changes();
    let (version, job_state) = stored.map(|stored| (stored.version, stored.value)).unzip();
    let waits = Waits::of(&job.plan, job_state.as_ref());
    let has_published =
        job_state.as_ref().and_then(|it| it.window_progress.as_ref()).is_some_and(|it| it.published.count() > 0);
    let mut suspects = runner.suspicion.suspects();
    let mut halts = runner.records.halt_changes();
    let mut coordinator = Coordinator::new(
        runner.clock.now(),
        runner.membership.id(),
        job.spec.clone(),
        job_state,
        &members.borrow_and_update().ids(),
    );
    // At the start a node is cheap to do without. Later, a silent one is given a little longer.
    suspects.borrow_and_update().keys().for_each(|&node| coordinator.on_absent(node));
    let file_check = runner.clone().check_files(job.clone(), has_published).boxed().shared();
    let replies = FuturesUnordered::from_iter([file_check.clone().map(Reply::FilesChecked).boxed()]);
    let mut driver = Driver {
        runner: runner.clone(),
        claim,
        window_driver: WindowDriver::new(&runner.streams, &runner.records, &runner.loader, &job),
        provisional: (0, None),
        job,
        coordinator,
        version,
        answer: None,
        elsewhere: Elsewhere::NOWHERE,
        last_event: None,
        waits,
        file_check,
        stopping_since: None,
        replies,
    };
    driver.on_members();
    driver.on_halts();
    driver.expect_refresh();

    loop {
        while let Ok(input) = driver.claim.inputs.try_recv() {
            driver.on_input(input);
        }
        let began = runner.clock.now();
        let actions = driver.coordinator.poll(began);
        let rest = if actions.is_empty() { (runner.clock.now() - began) * REST_PER_POLL } else { Duration::ZERO };
        for action in actions {
            if !driver.perform(action) {
                return;
            }
        }
        if rest >= REST_MIN {
            sleep(rest.min(REST_MAX)).await;
        }
        let now = runner.clock.now();
        tokio::select! {
            Some(reply) = driver.replies.next() => if !driver.on_reply(reply) { return },
            Some(input) = driver.claim.inputs.recv() => driver.on_input(input),
            Ok(()) = members.changed() => driver.on_members(),
            Ok(()) = suspects.changed() => driver.on_members(),
            Ok(()) = halts.changed() => driver.on_halts(),
            () = sleep(driver.coordinator.next_wake(now) - now) => {}
        }
    }
}

impl Driver {
    /// A node that is gone is a member only until its lease runs out, and that is not waited for.
    fn on_members(&mut self) {
        let suspects = self.runner.suspicion.suspects().borrow().clone();
        let members = self.runner.membership.members();
        let (gone, living): (Vec<_>, Vec<_>) =
            members.ids().into_iter().partition(|node| suspects.get(node) == Some(&PeerFailure::Gone));
        self.coordinator.on_members(self.runner.clock.now(), &living);
        gone.into_iter().for_each(|node| self.coordinator.on_absent(node));
        self.coordinator.on_leaving(&members.leaving());
    }

    fn on_halts(&mut self) {
        if let Some(reason) = self.runner.records.halt_reason(Halt::Fatal(self.job.id)) {
            self.coordinator.fail(reason);
        } else if self.is_cancelled() {
            self.coordinator.cancel();
        }
    }

    fn is_cancelled(&self) -> bool {
        self.runner.records.halt_reason(Halt::Cancelled(self.job.id)).is_some()
    }

    /// Called at each write of the job state, of which there is one every few seconds at least.
    fn limit_time_to_stop(&mut self) {
        let now = self.runner.clock.now();
        if self.is_cancelled() && now - *self.stopping_since.get_or_insert(now) > STOP_TIME_MAX {
            self.coordinator.fail("the job was cancelled, and its last estimate was lost with its coordinator".into());
        }
    }

    fn expect_refresh(&self) {
        if !self.job.plan.options.blocking {
            self.claim.expect_refresh(self.job.plan.options.every);
        }
    }

    fn on_input(&mut self, input: CoordinatorInput) {
        match input {
            CoordinatorInput::Report(from, report) => {
                self.coordinator.on_report(self.runner.clock.now(), from, *report)
            }
            CoordinatorInput::PartialResult(reduce_task, seq, bytes) => {
                self.coordinator.on_partial_result(self.runner.clock.now(), reduce_task, seq, bytes)
            }
            CoordinatorInput::Cancel => self.coordinator.cancel(),
            CoordinatorInput::Fail(why) => self.coordinator.fail(why),
        }
    }

    /// Says whether to go on.
    fn on_reply(&mut self, reply: Reply) -> bool {
        match reply {
            Reply::Deposed => {
                tracing::info!(job = %self.job.id, "another node has taken the job over");
                return false;
            }
            Reply::Stored(StoredJobState { version, last_event }) => {
                self.version = Some(version);
                self.last_event = last_event;
                self.coordinator.on_stored();
                self.limit_time_to_stop();
            }
            Reply::FilesChecked(Ok(())) => {}
            Reply::FilesChecked(Err(failure)) => self.coordinator.fail(failure.to_string()),
            Reply::Scouted(outcome) => self.coordinator.on_frontier_found(outcome),
            Reply::Harvested(seq, outcome) => {
                self.expect_refresh();
                self.coordinator.on_windows_emitted(outcome.map(|Reaped { harvest, provisional }| {
                    self.runner.metrics.windows_saved.inc_by(harvest.saved);
                    self.provisional = (seq, provisional);
                    harvest
                }));
            }
            Reply::Finished(outcome) => {
                let verdict = outcome.map(|Made { answer, elsewhere, verdict }| {
                    self.answer = answer.or(self.answer.take());
                    self.elsewhere = elsewhere;
                    let is_exact = self.coordinator.job_state().commit.complete;
                    self.waits.on_answer(verdict, is_exact, &self.job.plan, &self.runner.metrics);
                    self.expect_refresh();
                    verdict
                });
                self.coordinator.on_finished(self.runner.clock.now(), verdict);
            }
        }
        true
    }

    /// Says whether to go on.
    fn perform(&mut self, action: CoordinatorAction) -> bool {
        let (runner, job) = (&self.runner, &self.job);
        match action {
            CoordinatorAction::Assign { to, assignment, with_plan } => {
                let plan = with_plan.then(|| job.plan.clone());
                runner.exchange.send(to, encode(&Message::Assignment(job.id, Box::new(assignment), plan)));
            }
            CoordinatorAction::Collect { to, map_task } => {
                runner.exchange.send(to, encode(&Message::Collect(job.id, map_task)))
            }
            CoordinatorAction::Store(job_state) => {
                let answer = if job_state.ending.is_some() { self.answer.take() } else { None };
                let rows = self.elsewhere.clone();
                let storing = runner.clone().store(job.clone(), self.version, *job_state, answer, rows);
                self.replies.push(storing.map(|stored| stored.map_or(Reply::Deposed, Reply::Stored)).boxed());
            }
            CoordinatorAction::Finish { commit, partial_results } => {
                let finishing = runner.clone().finish(job.clone(), commit, partial_results, self.file_check.clone());
                self.replies.push(finishing.map(|outcome| Reply::Finished(Box::new(outcome))).boxed());
            }
            CoordinatorAction::EmitWindows { commit, partial_results, first_seq } => {
                let (seq, epoch) = (commit.seq, self.coordinator.job_state().epoch);
                let file_check = self.file_check.clone();
                let harvesting = self.window_driver.clone().map(|window_driver| async move {
                    file_check.await?;
                    window_driver.harvest(commit, partial_results, (first_seq, epoch)).await
                });
                self.replies.extend(harvesting.map(|it| it.map(move |outcome| Reply::Harvested(seq, outcome)).boxed()));
            }
            CoordinatorAction::FindFrontier { from, rest } => {
                let scouting = self.window_driver.clone().map(|window_driver| window_driver.scout(from, rest));
                self.replies.extend(scouting.map(|it| it.map(Reply::Scouted).boxed()));
            }
            CoordinatorAction::Show => {
                if let Some(window_progress) = &self.coordinator.job_state().window_progress {
                    let (seq, provisional) = self.provisional.clone();
                    self.claim.publish(News::Windows {
                        published: window_progress.published.clone(),
                        seq,
                        provisional,
                    });
                }
                if let Some(answer) = &mut self.answer {
                    answer.stats = self.coordinator.job_state().stats();
                    runner.metrics.estimates.inc();
                    self.claim.publish(News::Estimate {
                        seq: answer.seq,
                        event: EncodedEvent::new(Event::Estimate(answer.clone())),
                    });
                }
            }
            CoordinatorAction::Recovering(recovering) => {
                runner.metrics.recoveries.inc_by(recovering.into());
                self.claim.publish(News::Status(events::recovery_event(recovering)))
            }
            CoordinatorAction::Retire => {
                let job_state = self.coordinator.job_state();
                if job_state.ending.is_none() {
                    runner.exchange.send(job_state.coordinator, encode(&Message::HandOver(job.id)));
                }
                self.last_event.take().into_iter().for_each(|event| self.claim.publish(News::Ending(event)));
                return false;
            }
        }
        true
    }
}
