//! Drives one [`Coordinator`]: stores its job states, sends its orders, and makes and shows its answers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use firstlight_compute::Precision;
use firstlight_model::api::Event;
use firstlight_model::{Failure, TargetFrontier};
use firstlight_protocol::{Commit, Coordinator, CoordinatorAction, Ending, JobState, Time, Verdict};
use firstlight_storage::meta::Version;
use firstlight_storage::output::Part;
use firstlight_storage::retry::retry_transient;
use firstlight_transport::PeerFailure;
use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::events::{self, Answer};
use super::timing::Waits;
use super::{Claim, Input};
use crate::cluster::records::{Halt, Stored};
use crate::cluster::wire::{Message, News, encode};
use crate::jobs::event::EncodedEvent;
use crate::jobs::job::{Job, coverage_of, state_of};
use crate::jobs::output;
use crate::node::Context;
use crate::scheduler::Priority;
use crate::streams::continuous::{Reaped, WindowDriver};

/// A poll takes time in proportion to the cluster, and so does the number of reports. So after one that came to nothing,
/// they gather for this many times as long. A small cluster's polls are too quick for that to be worth a timer.
const REST_PER_POLL: u32 = 20;
const REST_MIN: Duration = Duration::from_millis(1);
const REST_MAX: Duration = Duration::from_millis(15);

/// A successor has to compute the last estimate again before it can stop a cancelled job with it. The job may have been
/// cancelled because that takes for ever, so after this long the job fails instead.
const STOP_TIME_MAX: Duration = Duration::from_secs(30);

struct Driver {
    context: Arc<Context>,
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

/// Whether the tables' files are as they were indexed. Estimates do not wait for this. Whatever is final does: the
/// exact answer, an estimate that ends the job, and windows.
type FileCheck = Shared<BoxFuture<'static, Result<(), Failure>>>;

enum Reply {
    Stored { version: Version, last_event: Option<EncodedEvent> },
    Deposed,
    FilesChecked(Result<(), Failure>),
    Finished(Box<Result<Made, Failure>>),
    Scouted(Result<TargetFrontier, Failure>),
    Harvested(u64, Result<Reaped, Failure>),
}

/// What came of finishing a cut.
struct Made {
    answer: Option<Answer>,
    elsewhere: Elsewhere,
    verdict: Verdict,
}

/// The rows of an exact answer that does not hold them.
#[derive(Clone)]
struct Elsewhere {
    parts: Vec<Part>,
    spilled: Option<String>,
}

impl Elsewhere {
    const NOWHERE: Elsewhere = Elsewhere { parts: Vec::new(), spilled: None };
}

impl Made {
    const NOTHING: Made = Made { answer: None, elsewhere: Elsewhere::NOWHERE, verdict: Verdict::NoAnswer };
}

pub(super) async fn drive(claim: Claim, job: Arc<Job>, stored: Option<Stored<JobState>>) {
    let context = claim.context.clone();
    let mut members = context.membership.changes();
    let (version, job_state) = stored.map(|stored| (stored.version, stored.value)).unzip();
    let waits = Waits::of(&job.plan, job_state.as_ref());
    let has_published =
        job_state.as_ref().and_then(|it| it.window_progress.as_ref()).is_some_and(|it| it.published.count() > 0);
    let mut suspects = context.suspicion.suspects();
    let mut halts = context.records.halt_changes();
    let mut coordinator =
        Coordinator::new(context.now(), context.id, job.spec.clone(), job_state, &members.borrow_and_update().ids());
    // At the start a node is cheap to do without. Later, a silent one is given a little longer.
    suspects.borrow_and_update().keys().for_each(|&node| coordinator.on_absent(node));
    let file_check = check_files(context.clone(), job.clone(), has_published).boxed().shared();
    let replies = FuturesUnordered::from_iter([file_check.clone().map(Reply::FilesChecked).boxed()]);
    let mut driver = Driver {
        context: context.clone(),
        claim,
        window_driver: WindowDriver::new(&context, &job),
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
        let began = context.now();
        let actions = driver.coordinator.poll(began);
        let rest = if actions.is_empty() { (context.now() - began) * REST_PER_POLL } else { Duration::ZERO };
        for action in actions {
            if !driver.perform(action) {
                return;
            }
        }
        if rest >= REST_MIN {
            sleep(rest.min(REST_MAX)).await;
        }
        let now = context.now();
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
        let suspects = self.context.suspicion.suspects().borrow().clone();
        let members = self.context.membership.members();
        let (gone, living): (Vec<_>, Vec<_>) =
            members.ids().into_iter().partition(|node| suspects.get(node) == Some(&PeerFailure::Gone));
        self.coordinator.on_members(self.context.now(), &living);
        gone.into_iter().for_each(|node| self.coordinator.on_absent(node));
        self.coordinator.on_leaving(&members.leaving());
    }

    fn on_halts(&mut self) {
        if let Some(reason) = self.context.records.halt_reason(Halt::Fatal(self.job.id)) {
            self.coordinator.fail(reason);
        } else if self.is_cancelled() {
            self.coordinator.cancel();
        }
    }

    fn is_cancelled(&self) -> bool {
        self.context.records.halt_reason(Halt::Cancelled(self.job.id)).is_some()
    }

    /// Called at each write of the job state, of which there is one every few seconds at least.
    fn limit_time_to_stop(&mut self) {
        let now = self.context.now();
        if self.is_cancelled() && now - *self.stopping_since.get_or_insert(now) > STOP_TIME_MAX {
            self.coordinator.fail("the job was cancelled, and its last estimate was lost with its coordinator".into());
        }
    }

    fn expect_refresh(&self) {
        if !self.job.plan.options.blocking {
            self.claim.expect_refresh(self.job.plan.options.every);
        }
    }

    fn on_input(&mut self, input: Input) {
        match input {
            Input::Report(from, report) => self.coordinator.on_report(self.context.now(), from, *report),
            Input::PartialResult(reduce_task, seq, bytes) => {
                self.coordinator.on_partial_result(self.context.now(), reduce_task, seq, bytes)
            }
            Input::Cancel => self.coordinator.cancel(),
            Input::Fail(why) => self.coordinator.fail(why),
        }
    }

    /// Says whether to go on.
    fn on_reply(&mut self, reply: Reply) -> bool {
        match reply {
            Reply::Deposed => {
                tracing::info!(job = %self.job.id, "another node has taken the job over");
                return false;
            }
            Reply::Stored { version, last_event } => {
                (self.version, self.last_event) = (Some(version), last_event);
                self.coordinator.on_stored();
                self.limit_time_to_stop();
            }
            Reply::FilesChecked(Ok(())) => {}
            Reply::FilesChecked(Err(failure)) => self.coordinator.fail(failure.to_string()),
            Reply::Scouted(outcome) => self.coordinator.on_frontier_found(outcome),
            Reply::Harvested(seq, outcome) => {
                self.expect_refresh();
                self.coordinator.on_windows_emitted(outcome.map(|Reaped { harvest, provisional }| {
                    self.context.metrics.windows_saved.inc_by(harvest.saved);
                    self.provisional = (seq, provisional);
                    harvest
                }));
            }
            Reply::Finished(outcome) => {
                let verdict = outcome.map(|Made { answer, elsewhere, verdict }| {
                    self.answer = answer.or(self.answer.take());
                    self.elsewhere = elsewhere;
                    let is_exact = self.coordinator.job_state().commit.complete;
                    self.waits.on_answer(verdict, is_exact, &self.job.plan, &self.context.metrics);
                    self.expect_refresh();
                    verdict
                });
                self.coordinator.on_finished(self.context.now(), verdict);
            }
        }
        true
    }

    /// Says whether to go on.
    fn perform(&mut self, action: CoordinatorAction) -> bool {
        let (context, job) = (&self.context, &self.job);
        match action {
            CoordinatorAction::Assign { to, assignment, with_plan } => {
                let plan = with_plan.then(|| job.plan.clone());
                context.exchange.send(to, encode(&Message::Assignment(job.id, Box::new(assignment), plan)));
            }
            CoordinatorAction::Collect { to, map_task } => {
                context.exchange.send(to, encode(&Message::Collect(job.id, map_task)))
            }
            CoordinatorAction::Store(job_state) => {
                let answer = if job_state.ending.is_some() { self.answer.take() } else { None };
                let rows = self.elsewhere.clone();
                self.replies.push(store(context.clone(), job.clone(), self.version, *job_state, answer, rows).boxed());
            }
            CoordinatorAction::Finish { commit, partial_results } => {
                let finishing = finish(context.clone(), job.clone(), commit, partial_results, self.file_check.clone());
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
                    context.metrics.estimates.inc();
                    self.claim.publish(News::Estimate {
                        seq: answer.seq,
                        event: EncodedEvent::new(Event::Estimate(answer.clone())),
                    });
                }
            }
            CoordinatorAction::Recovering(recovering) => {
                context.metrics.recoveries.inc_by(recovering.into());
                self.claim.publish(News::Status(events::recovery_event(recovering)))
            }
            CoordinatorAction::Retire => {
                let job_state = self.coordinator.job_state();
                if job_state.ending.is_none() {
                    context.exchange.send(job_state.coordinator, encode(&Message::HandOver(job.id)));
                }
                self.last_event.take().into_iter().for_each(|event| self.claim.publish(News::Ending(event)));
                return false;
            }
        }
        true
    }
}

/// Stores a job state. If it ends the job, the result is saved first, and this write is what commits it.
async fn store(
    context: Arc<Context>,
    job: Arc<Job>,
    previous: Option<Version>,
    mut job_state: JobState,
    answer: Option<Answer>,
    Elsewhere { parts, spilled }: Elsewhere,
) -> Reply {
    tracing::debug!(job = %job.id, job_state.revision, job_state.commit.seq, map_tasks = job_state.map_tasks.len(), "storing a job state");
    if job_state.ending == Some(Ending::Finished)
        && let Err(failure) = output::assemble(&job.plan, job_state.epoch, parts).await
    {
        job_state.ending = Some(Ending::Failed(failure.to_string()));
    }
    let mut last_event = events::last_event(&job, &job_state, answer);
    if let (Some(Ending::Finished | Ending::Stopped), Some(event)) = (&job_state.ending, &last_event)
        && let Err(failure) =
            retry_transient(|| context.records.save_result(&job, job_state.epoch, event, spilled.as_deref())).await
    {
        last_event = Some(events::error_event(&failure));
        job_state.ending = Some(Ending::Failed(failure.to_string()));
    }
    context.metrics.job_state_writes.inc();
    let began = context.now();
    let Some(version) = context.records.replace_job_state(job.id, previous, &job_state).await else {
        return Reply::Deposed;
    };
    context.metrics.job_state_write_seconds.observe((context.now() - began).as_secs_f64());
    if let Some(ending) = &job_state.ending {
        let why = if let Ending::Failed(why) = ending { Some(why) } else { None };
        tracing::info!(job = %job.id, user = job.plan.user, state = state_of(&job_state), why, "a job has ended");
        context.metrics.jobs_ended.get_or_create(&[("state", state_of(&job_state))]).inc();
    }
    if spilled.is_some() || job_state.ending.is_some() && output::settle(&job.plan, &job_state).await.is_err() {
        // Each follower then reads the job state, and the result, for itself.
        last_event = None;
    }
    Reply::Stored { version, last_event }
}

async fn check_files(context: Arc<Context>, job: Arc<Job>, has_published: bool) -> Result<(), Failure> {
    // A published window shows that an earlier coordinator's check passed. A continuous query keeps the tables that it
    // began with, and the loss of a node is no reason to end it.
    if has_published {
        return Ok(());
    }
    let pins = || job.plan.sampled.iter().chain(&job.plan.whole).cloned().collect();
    // An outage of any length says nothing about the files. The driver drops this future when the job ends.
    loop {
        match retry_transient(|| context.catalog.check_files(pins())).await {
            Err(Failure::Transient(why)) => tracing::warn!(job = %job.id, why, "cannot check the tables' files yet"),
            outcome => return outcome,
        }
    }
}

async fn finish(
    context: Arc<Context>,
    job: Arc<Job>,
    commit: Commit,
    partial_results: Vec<Bytes>,
    file_check: FileCheck,
) -> Result<Made, Failure> {
    if !job.answers_at(&commit) {
        return Ok(Made::NOTHING);
    }
    let program = retry_transient(|| job.program(&context.loader)).await?;
    // It may write the job's output, and a disk's hiccup must not cost the whole job.
    let attempt = || {
        let (program, partial_results, reach) = (program.clone(), partial_results.clone(), coverage_of(&commit));
        job.pool(&context.loader)
            .run_task(Priority::Quick, job.account(&context.loader), move || program.finish(&partial_results, &reach))
    };
    let mut finished = match retry_transient(attempt).await {
        Err(Failure::Permanent(why)) if !commit.complete => {
            tracing::info!(job = %job.id, why, "this cut has no answer");
            return Ok(Made::NOTHING);
        }
        outcome => outcome?,
    };
    if commit.complete || finished.precision == Precision::Sufficient {
        file_check.await?;
    }
    let verdict = match finished.precision {
        Precision::Imprecise => Verdict::Imprecise,
        Precision::Usable => Verdict::Usable,
        Precision::Sufficient => Verdict::Sufficient,
    };
    if commit.complete && job.plan.options.output.is_some() && finished.written.is_none() {
        return Err(Failure::Permanent("this program writes no files; run it without an output".to_owned()));
    }
    let elsewhere = Elsewhere { parts: finished.written.take().unwrap_or_default(), spilled: finished.spilled.take() };
    Ok(Made { answer: Some(events::answer(&job, &commit, finished)), elsewhere, verdict })
}
