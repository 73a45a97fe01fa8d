//! The event loop of one job's [`Coordinator`]: feeds it reports and membership changes, and performs its actions.
//!
//! Invariant: the loop never waits for a store or for computation. Slow actions run as futures beside it, and their
//! outcomes come back as events, so reports are still handled while a job state is being written.

use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::{Event, StopReason};
use firstlight_model::profile::WorkPhase;
use firstlight_model::{Failure, SourceCheck, TargetFrontier};
use firstlight_protocol::{
    Coordinator, CoordinatorAction, CoordinatorStart, Ending, JobState, NodeVerdict, REFRESH_MAX, Reason, Time,
};
use firstlight_storage::meta::Version;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::events::{self, ArrowAnswer};
use super::latency::LatencyTimers;
use super::profile::ProfileKeeper;
use super::registry::{Claim, CoordinatorInput};
use super::runner::{CoordinatorRunner, ExternalRows, FileCheck, FinishedCut, StoredJobState};
use super::stop_timer::StopTimer;
use super::waitlist::TicketHolder;
use super::window_driver::{WindowCutOutcome, WindowDriver};
use crate::cluster::health::Watch;
use crate::cluster::records::{Halt, Stored};
use crate::cluster::wire::{Message, encode};
use crate::jobs::event::{EncodedEvent, JobUpdate};
use crate::jobs::job::Job;
use crate::jobs::loaded::Loaded;

/// Batches a wide job's reports, since both the cost of a poll and the rate of reports grow with the node count. After a
/// poll that produced no action, the loop pauses for this many times the poll's duration. A cell has too few reports for that.
const PAUSE_PER_POLL: u32 = 20;
/// A shorter pause is not worth a timer.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const PAUSE_MAX: Duration = Duration::from_millis(15);

/// How often a coordinator looks for a stored cancel of which no message has told it. It waits this long for each job
/// that its node coordinates, up to the maximum.
const CANCEL_CHECK_PERIOD: Duration = Duration::from_secs(1);
const CANCEL_CHECK_PERIOD_MAX: Duration = Duration::from_secs(4);

/// How long an exact answer waits for the check of its files before its clients are told why.
const FILE_CHECK_NOTICE_AFTER: Duration = Duration::from_secs(2);

/// Clients are told that a refresh will be late this long before it is.
const LATE_NOTICE_MARGIN: Duration = Duration::from_secs(1);

/// One coordinator, with the data that its state machine does not hold: answers, store versions and running actions.
struct CoordinatorDriver {
    runner: Arc<CoordinatorRunner>,
    /// This is dropped before the claim, so that it cannot withdraw the ticket of a successor on this node.
    ticket: TicketHolder,
    claim: Claim,
    job: Arc<Job>,
    /// Keeps the job's program between two answers.
    _loaded: Arc<Loaded>,
    coordinator: Coordinator,
    /// The nodes that the failure detector watches for this job.
    watch: Watch,
    /// The version of the last job state that this coordinator read or wrote. The next write is conditional on it.
    version: Option<Version>,
    /// The latest answer computed. Followers get it only on [`CoordinatorAction::Show`].
    answer: Option<ArrowAnswer>,
    external_rows: ExternalRows,
    /// The event that ends the job, once the job state that commits it is stored.
    last_event: Option<EncodedEvent>,
    latency: LatencyTimers,
    profile: ProfileKeeper,
    /// When to tell clients that the next answer is late, unless one is shown first. `None` once they know.
    late_notice_at: Option<Time>,
    is_cancelled: bool,
    /// Starts when the first job state is stored after a cancel, so that an earlier outage of the store does not count
    /// against it.
    stop_timer: Option<StopTimer>,
    /// Present only for a continuous job.
    window_driver: Option<Arc<WindowDriver>>,
    /// The `seq` of the last cut whose windows were emitted, and the provisional event for its open windows.
    provisional: (u64, Option<EncodedEvent>),
    file_check: FileCheck,
    /// That check, and then the one of large tables.
    exact_check: FileCheck,
    /// The slow actions in progress. Dropping the driver cancels them.
    pending_actions: FuturesUnordered<BoxFuture<'static, ActionOutcome>>,
}

/// How this node came by a job.
enum Origin {
    Submit,
    Takeover(Option<Box<Stored<JobState>>>, Option<Reason>),
}

/// The outcome of a slow action.
enum ActionOutcome {
    Stored(StoredJobState),
    /// The conditional write of the job state failed, because another coordinator has taken the job over.
    Fenced,
    FilesChecked(Result<Vec<String>, Failure>),
    /// The metadata store will never take the job state.
    Refused(Failure),
    /// A cancel of the job is stored.
    Cancelled,
    /// The last cut was made a while ago, and the job has not ended.
    ExactAnswerIsLate,
    Finished(Box<Result<FinishedCut, Failure>>),
    FrontierFound(Result<TargetFrontier, Failure>),
    /// The `seq` of a cut, and the outcome of emitting its windows.
    WindowsEmitted(u64, Result<WindowCutOutcome, Failure>),
}

impl CoordinatorRunner {
    /// Starts coordinating a job whose plan this node has just stored. The coordinator runs until the job ends or
    /// another node takes it over.
    pub(crate) fn start(self: &Arc<Self>, claim: Claim, job: Arc<Job>) {
        claim.mark_coordinating();
        self.spawn(claim, job, Origin::Submit);
    }

    /// Coordinates the job in a new epoch, from its `stored` job state if it has one. `reason` says what became of the
    /// last coordinator, unless it handed the job over.
    pub(super) fn take_over(
        self: &Arc<Self>,
        claim: Claim,
        job: Arc<Job>,
        stored: Option<Stored<JobState>>,
        reason: Option<Reason>,
    ) {
        claim.mark_coordinating();
        self.spawn(claim, job, Origin::Takeover(stored.map(Box::new), reason));
    }

    fn spawn(self: &Arc<Self>, claim: Claim, job: Arc<Job>, origin: Origin) {
        let meter = job.meter.of(WorkPhase::Coordinate);
        self.lifecycle.spawn(meter.polling(Box::pin(drive(self.clone(), claim, job, origin))));
    }
}

/// Runs the event loop until the job ends or moves to another node.
async fn drive(runner: Arc<CoordinatorRunner>, claim: Claim, job: Arc<Job>, origin: Origin) {
    let (is_submitter, stored, takeover_reason) = match origin {
        Origin::Submit => (true, None, None),
        Origin::Takeover(stored, reason) => (false, stored, reason),
    };
    let mut members = runner.membership.changes();
    let (version, mut job_state) = stored.map(|stored| (stored.version, stored.value)).unzip();
    let profile = ProfileKeeper::new(&job, (runner.clock, &runner.membership, runner.job_limits), job_state.as_mut());
    let latency = LatencyTimers::of(&job.plan, job_state.as_ref());
    let has_published =
        job_state.as_ref().and_then(|it| it.window_progress.as_ref()).is_some_and(|it| it.published.count() > 0);
    let were_current = job_state.as_ref().is_some_and(|it| it.were_tables_current);
    let mut health = runner.health.changes();
    let mut halts = runner.records.halt_changes();
    let start = CoordinatorStart {
        me: runner.membership.id(),
        members: &members.borrow_and_update().ids(),
        health: runner.health.current(),
        is_submitter,
        stored: job_state,
        takeover_reason,
    };
    let coordinator = Coordinator::new(runner.clock.now(), job.spec.clone(), start);
    // The check runs concurrently with the job, so that the first estimate does not wait for it.
    let file_check = runner.clone().check_files(job.clone(), has_published, were_current).boxed().shared();
    let has_large_tables = job.plan.freshness.values().any(|it| it.check == SourceCheck::BesideScan);
    let exact_check = match has_large_tables && !were_current && job.plan.continuous.is_none() {
        true => runner.clone().check_large_tables(job.clone(), file_check.clone()).boxed().shared(),
        false => file_check.clone(),
    };
    // A job that may stop with an estimate has its large tables checked only if it gets to its exact answer.
    let first_check = if job.plan.options.until_error.is_some() { &file_check } else { &exact_check };
    let pending_actions = FuturesUnordered::from_iter([first_check.clone().map(ActionOutcome::FilesChecked).boxed()]);
    let mut driver = CoordinatorDriver {
        runner: runner.clone(),
        ticket: TicketHolder::new(runner.waitlist.clone(), job.clone()),
        claim,
        window_driver: WindowDriver::new(&runner, &job),
        provisional: (0, None),
        _loaded: job.loaded(),
        job,
        coordinator,
        watch: runner.health.watch(),
        version,
        answer: None,
        external_rows: ExternalRows::NONE,
        last_event: None,
        latency,
        profile,
        file_check,
        exact_check,
        late_notice_at: None,
        is_cancelled: false,
        stop_timer: None,
        pending_actions,
    };
    driver.on_members();
    driver.on_halts();
    driver.await_stored_cancel();
    driver.expect_refresh();
    driver.expect_answer_within(2 * REFRESH_MAX);

    loop {
        // Drain the queue first, so that one poll handles a whole batch of reports.
        while let Ok(input) = driver.claim.inputs.try_recv() {
            driver.on_input(input);
        }
        driver.coordinator.on_health(runner.health.current());
        driver.count_followers();
        driver.announce_if_late();
        let first_open = driver.window_driver.as_ref().and_then(|it| it.first_open_in_stream());
        driver.profile.tick(&mut driver.coordinator, &driver.claim, first_open);
        let began = runner.clock.now();
        let actions = driver.coordinator.poll(began);
        let batches = actions.is_empty() && driver.coordinator.is_wide();
        let pause = if batches { (runner.clock.now() - began) * PAUSE_PER_POLL } else { Duration::ZERO };
        driver.ticket.set_need(driver.coordinator.need());
        if actions.iter().any(|action| matches!(action, CoordinatorAction::Assign { .. })) {
            driver.watch.set_nodes(driver.coordinator.watched());
        }
        for action in actions {
            if !driver.perform(action) {
                return;
            }
        }
        if pause >= PAUSE_MIN {
            sleep(pause.min(PAUSE_MAX)).await;
        }
        let now = runner.clock.now();
        tokio::select! {
            Some(outcome) = driver.pending_actions.next() => if !driver.on_outcome(outcome) { return },
            Some(input) = driver.claim.inputs.recv() => driver.on_input(input),
            Ok(()) = members.changed() => driver.on_members(),
            Ok(()) = health.changed() => {}
            Ok(()) = halts.changed() => driver.on_halts(),
            () = sleep(driver.coordinator.next_wake(now) - now) => {}
        }
    }
}

impl CoordinatorDriver {
    fn on_members(&mut self) {
        let members = self.runner.membership.members();
        self.coordinator.on_members(members.sorted_ids());
        self.coordinator.on_cluster_memory(members.state_bytes());
        self.coordinator.on_leaving(&members.leaving());
        self.coordinator.on_other_build(members.successor_in_larger_build(self.job.id));
        self.watch.set_nodes(self.coordinator.watched());
    }

    /// A job that leaves something behind (windows, files or a sample) is wanted whether or not a client follows it.
    fn count_followers(&mut self) {
        let plan = &self.job.plan;
        if plan.continuous.is_none() && plan.options.output.is_none() && !plan.work.is_upkeep() {
            self.coordinator.on_followers(self.runner.clock.now(), self.claim.followers());
        }
    }

    /// Applies a stored fatal error. It is stored so that it reaches whichever node coordinates the job.
    fn on_halts(&mut self) {
        if let Some(reason) = self.runner.records.halt_reason(Halt::Fatal(self.job.id)) {
            self.coordinator.fail(reason);
        }
    }

    fn await_stored_cancel(&mut self) {
        let (records, job) = (self.runner.records.clone(), self.job.id);
        let coordinators = self.runner.waitlist.coordinators.clone();
        self.pending_actions.push(Box::pin(async move {
            loop {
                let jobs = coordinators.count().max(1) as u32;
                sleep((CANCEL_CHECK_PERIOD * jobs).min(CANCEL_CHECK_PERIOD_MAX)).await;
                let _turn = records.routine_check().await;
                if records.is_cancelled(job).await.is_ok_and(|is_cancelled| is_cancelled) {
                    return ActionOutcome::Cancelled;
                }
            }
        }));
    }

    /// Stops the job. Its workers are told at once, since the job's end may have to wait for a store.
    fn cancel(&mut self) {
        self.coordinator.cancel();
        if !std::mem::replace(&mut self.is_cancelled, true) {
            let message = encode(&Message::Cancel(self.job.id));
            self.coordinator.watched().for_each(|node| self.runner.exchange.send(node, message.clone()));
        }
    }

    /// Ends a cancelled job that has not stopped in time. Called after each write of the job state, which happens at
    /// least every few seconds.
    fn enforce_stop_timeout(&mut self) {
        let (now, shuffle_bytes) = (self.runner.clock.now(), || self.coordinator.job_state().stats().shuffle_bytes);
        if self.is_cancelled && self.stop_timer.get_or_insert(StopTimer::new(now)).has_expired(now, shuffle_bytes()) {
            self.coordinator.stop_without_waiting();
        }
    }

    /// What the check of the tables' files has to tell the job's clients. `None` until the check has passed.
    fn file_warnings(&self) -> Option<Vec<String>> {
        self.file_check.peek()?.clone().ok()
    }

    /// Records when the next answer is due, for the metric of overdue refreshes.
    fn expect_refresh(&self) {
        if !self.job.plan.options.blocking {
            self.claim.expect_refresh(self.job.plan.options.every);
        }
    }

    /// A job that gives estimates promises the next within `wait`, unless its client has asked for fewer.
    fn expect_answer_within(&mut self, wait: Duration) {
        let plan = &self.job.plan;
        let is_promised = !plan.options.blocking && plan.continuous.is_none();
        let wait = if plan.options.every < REFRESH_MAX - LATE_NOTICE_MARGIN { wait } else { wait + plan.options.every };
        self.late_notice_at = is_promised.then(|| self.runner.clock.now() + wait - LATE_NOTICE_MARGIN);
    }

    fn announce_if_late(&mut self) {
        if self.late_notice_at.take_if(|at| *at <= self.runner.clock.now()).is_some() {
            self.claim.publish(JobUpdate::Status(events::late_event()));
        }
    }

    fn on_input(&mut self, input: CoordinatorInput) {
        match input {
            CoordinatorInput::Usage(from, used) => self.profile.on_usage(from, Some(used)),
            CoordinatorInput::Report(from, mut report) => {
                self.profile.on_usage(from, report.used.take());
                self.coordinator.on_report(self.runner.clock.now(), from, *report)
            }
            CoordinatorInput::PartialResult(reduce_task, seq, bytes) => {
                self.coordinator.on_partial_result(self.runner.clock.now(), reduce_task, seq, bytes)
            }
            CoordinatorInput::Polled => self.coordinator.on_polled(self.runner.clock.now()),
            CoordinatorInput::Place(place) => self.coordinator.on_place(place),
            CoordinatorInput::Cancel => self.cancel(),
            CoordinatorInput::Fail(why) => self.coordinator.fail(why),
        }
    }

    /// Feeds a slow action's outcome to the coordinator. Returns whether the loop should continue.
    fn on_outcome(&mut self, outcome: ActionOutcome) -> bool {
        match outcome {
            ActionOutcome::Cancelled => self.cancel(),
            ActionOutcome::Fenced => {
                tracing::info!(job = %self.job.id, "another node has taken the job over");
                return false;
            }
            ActionOutcome::Refused(failure) => self.coordinator.on_refused(format!(
                "the job's state is too large to store: {failure}; run it with fewer reducers or maps, or raise etcd's \
                 --max-request-bytes"
            )),
            ActionOutcome::Stored(StoredJobState { version, last_event }) => {
                self.version = Some(version);
                self.last_event = last_event;
                self.coordinator.on_stored();
                self.enforce_stop_timeout();
            }
            ActionOutcome::ExactAnswerIsLate if self.exact_check.peek().is_none() => {
                self.late_notice_at = None;
                self.claim.publish(JobUpdate::Status(events::unchecked_event()))
            }
            ActionOutcome::ExactAnswerIsLate | ActionOutcome::FilesChecked(Ok(_)) => {}
            ActionOutcome::FilesChecked(Err(failure)) => self.coordinator.fail(failure.to_string()),
            ActionOutcome::FrontierFound(outcome) => self.coordinator.on_frontier_found(outcome),
            ActionOutcome::WindowsEmitted(seq, outcome) => {
                self.expect_refresh();
                self.coordinator.on_windows_emitted(outcome.map(|WindowCutOutcome { emitted, provisional }| {
                    self.runner.metrics.windows_saved.inc_by(emitted.saved);
                    self.provisional = (seq, provisional);
                    emitted
                }));
            }
            ActionOutcome::Finished(outcome) => {
                let verdict = outcome.map(|FinishedCut { answer, external_rows, verdict }| {
                    if let Some(answer) = &answer {
                        self.latency.on_answer(answer, &self.job.plan, &self.runner.metrics);
                    }
                    // A cut with no answer keeps the previous one, which is what a stopped job ends with.
                    self.answer = answer.or(self.answer.take());
                    self.external_rows = external_rows;
                    self.expect_refresh();
                    verdict
                });
                self.coordinator.on_finished(self.runner.clock.now(), verdict);
            }
        }
        true
    }

    /// Performs an action, or starts it if it is slow. Returns whether the loop should continue.
    fn perform(&mut self, action: CoordinatorAction) -> bool {
        let (runner, job) = (&self.runner, &self.job);
        if matches!(action, CoordinatorAction::Assign { .. } | CoordinatorAction::Collect { .. }) {
            job.meter.count(|usage| usage.messages += 1);
        }
        match action {
            CoordinatorAction::Assign { to, assignment, with_plan } => {
                let plan = with_plan.then(|| job.plan.clone());
                runner.exchange.send(to, encode(&Message::Assignment(job.id, Box::new(assignment), plan)));
            }
            CoordinatorAction::Collect { to, map_task, must_map } => {
                runner.exchange.send(to, encode(&Message::Collect { job: job.id, map_task, must_map }))
            }
            CoordinatorAction::Store(mut job_state) => {
                self.profile.fill_in(&mut job_state);
                // Only the write that ends the job saves an answer.
                let mut answer = if job_state.ending.is_some() { self.answer.take() } else { None };
                // An answer is exact only if its files are confirmed. Without that, it only satisfies `until_error`.
                let is_confirmed = self.exact_check.peek().is_some_and(Result::is_ok);
                job_state.were_tables_current |= is_confirmed;
                let is_unconfirmed = job_state.ending == Some(Ending::Finished) && !is_confirmed;
                if is_unconfirmed {
                    job_state.ending = Some(Ending::Stopped);
                    answer.iter_mut().for_each(|answer| answer.reason = Some(StopReason::UntilError));
                }
                let mut warnings = self.file_warnings().unwrap_or_default();
                if is_unconfirmed || self.file_warnings().is_none() {
                    warnings.push(events::UNCHECKED.to_owned());
                }
                let answer = answer.map(|answer| ArrowAnswer { warnings, ..answer });
                let rows = self.external_rows.clone();
                let storing = runner.clone().store(job.clone(), self.version, *job_state, answer, rows);
                let outcome = storing.map(|outcome| match outcome {
                    Ok(stored) => stored.map_or(ActionOutcome::Fenced, ActionOutcome::Stored),
                    Err(failure) => ActionOutcome::Refused(failure),
                });
                self.pending_actions.push(outcome.boxed());
            }
            CoordinatorAction::Finish { commit, partial_results } => {
                if commit.complete {
                    let notice = sleep(FILE_CHECK_NOTICE_AFTER).map(|()| ActionOutcome::ExactAnswerIsLate);
                    self.pending_actions.push(notice.boxed());
                }
                let check = if commit.complete { &self.exact_check } else { &self.file_check };
                let finishing = runner.clone().finish(job.clone(), commit, partial_results, check.clone());
                self.pending_actions.push(finishing.map(|outcome| ActionOutcome::Finished(Box::new(outcome))).boxed());
            }
            CoordinatorAction::EmitWindows { commit, partial_results, first_seq } => {
                let (seq, epoch) = (commit.seq, self.coordinator.job_state().epoch);
                let emitting =
                    self.window_driver.clone().map(|it| it.emit_windows(commit, partial_results, first_seq, epoch));
                self.pending_actions.extend(
                    emitting.map(|it| it.map(move |outcome| ActionOutcome::WindowsEmitted(seq, outcome)).boxed()),
                );
            }
            CoordinatorAction::FindFrontier { from, rest } => {
                let searching =
                    self.window_driver.clone().map(|it| it.find_frontier(from, rest, self.claim.is_followed()));
                self.pending_actions.extend(searching.map(|it| it.map(ActionOutcome::FrontierFound).boxed()));
            }
            CoordinatorAction::Show => {
                // Followers are told only how many windows are published, and read them from the shared store.
                if let Some(window_progress) = &self.coordinator.job_state().window_progress {
                    let (seq, provisional) = self.provisional.clone();
                    self.claim.publish(JobUpdate::Windows {
                        published: window_progress.published.clone(),
                        seq,
                        provisional,
                    });
                }
                let warnings = self.file_warnings().unwrap_or_default();
                if let Some(answer) = &mut self.answer {
                    answer.stats =
                        self.profile.on_estimate(answer.usable == Some(true), self.coordinator.job_state().stats());
                    runner.metrics.estimates.inc();
                    self.claim.publish(JobUpdate::Estimate {
                        seq: answer.seq,
                        event: EncodedEvent::new(Event::Estimate(ArrowAnswer {
                            reason: None,
                            warnings,
                            ..answer.clone()
                        })),
                    });
                    self.expect_answer_within(REFRESH_MAX);
                }
            }
            CoordinatorAction::Queued(place) => self.claim.publish(JobUpdate::Status(events::queue_event(place))),
            CoordinatorAction::Recovering(recovering) => {
                runner.metrics.recoveries.inc_by(recovering.into());
                self.late_notice_at.take_if(|_| recovering);
                self.claim.publish(JobUpdate::Status(events::recovery_event(recovering)))
            }
            CoordinatorAction::Record(NodeVerdict { node, reason, remedy, seq }) => {
                let (node, meaning) = (runner.membership.members().name_of(node), reason.meaning());
                let (reason, remedy) = (reason.name(), remedy.name());
                tracing::info!(job = %job.id, node, reason, remedy, seq, "took work from a node: {meaning}");
                runner.metrics.verdicts.get_or_create(&[("reason", reason)]).inc();
            }
            CoordinatorAction::Retire => {
                let job_state = self.coordinator.job_state();
                // The job was handed over. Notify the new coordinator now, rather than wait for it to notice.
                if job_state.ending.is_none() {
                    runner.exchange.send(job_state.coordinator, encode(&Message::HandOver(job.id)));
                }
                self.last_event.take().into_iter().for_each(|event| self.claim.publish(JobUpdate::Ending(event)));
                return false;
            }
        }
        true
    }
}
