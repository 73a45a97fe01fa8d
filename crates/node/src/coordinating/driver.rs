//! Drives one [`Coordinator`]: stores its ledgers, sends its orders, and makes and shows its answers.

use std::sync::Arc;

use bytes::Bytes;
use firstlight_compute::Precision;
use firstlight_model::Failure;
use firstlight_model::api::Event;
use firstlight_protocol::{Commit, Coordinator, CoordinatorAction, Ending, Ledger, Verdict};
use firstlight_storage::meta::Version;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use super::events::{self, Answer};
use super::{Claim, Input};
use crate::job::{Job, reach_of};
use crate::node::Context;
use crate::pool::Lane;
use crate::records::{Stored, persistently};
use crate::wire::{Message, News, encode};

struct Driver {
    context: Arc<Context>,
    claim: Claim,
    job: Arc<Job>,
    coordinator: Coordinator,
    /// The version of the last ledger that this coordinator read or wrote.
    version: Option<Version>,
    /// The answer that was made last. It is not yet shown, if the coordinator has not said to.
    answer: Option<Answer>,
    /// False if the latest cut had no answer, so that `answer` has been shown before.
    answer_is_new: bool,
    /// The job's last event, once the ledger that ends it is stored.
    last_line: Option<Bytes>,
    replies: FuturesUnordered<BoxFuture<'static, Reply>>,
}

enum Reply {
    Stored { version: Version, last_line: Option<Bytes> },
    Deposed,
    Finished(Box<Result<(Option<Answer>, Verdict), Failure>>),
}

pub(super) async fn drive(claim: Claim, job: Arc<Job>, stored: Option<Stored<Ledger>>) {
    let context = claim.context.clone();
    let mut members = context.membership.changes();
    let (version, ledger) = stored.map(|stored| (stored.version, stored.value)).unzip();
    let coordinator =
        Coordinator::new(context.now(), context.id, job.terms.clone(), ledger, &members.borrow_and_update().ids());
    let replies = FuturesUnordered::new();
    let mut driver = Driver {
        context: context.clone(),
        claim,
        job,
        coordinator,
        version,
        answer: None,
        answer_is_new: false,
        last_line: None,
        replies,
    };

    loop {
        for action in driver.coordinator.poll(context.now()) {
            if !driver.perform(action) {
                return;
            }
        }
        let now = context.now();
        tokio::select! {
            Some(reply) = driver.replies.next() => if !driver.on_reply(reply) { return },
            Some(input) = driver.claim.inputs.recv() => driver.on_input(input),
            Ok(()) = members.changed() => driver.coordinator.on_members(context.now(), &members.borrow_and_update().ids()),
            () = sleep(driver.coordinator.next_wake(now) - now) => {}
        }
        while let Ok(input) = driver.claim.inputs.try_recv() {
            driver.on_input(input);
        }
    }
}

impl Driver {
    fn on_input(&mut self, input: Input) {
        match input {
            Input::Report(from, report) => self.coordinator.on_report(self.context.now(), from, *report),
            Input::Yield(home, seq, bytes) => self.coordinator.on_yield(self.context.now(), home, seq, bytes),
            Input::Cancel => self.coordinator.cancel(),
        }
    }

    /// Says whether to go on.
    fn on_reply(&mut self, reply: Reply) -> bool {
        match reply {
            Reply::Deposed => {
                tracing::info!(job = %self.job.id, "another node has taken the job over");
                return false;
            }
            Reply::Stored { version, last_line } => {
                (self.version, self.last_line) = (Some(version), last_line);
                self.coordinator.on_stored();
            }
            Reply::Finished(outcome) => {
                let verdict = outcome.map(|(answer, verdict)| {
                    self.answer_is_new = answer.is_some();
                    self.answer = answer.or(self.answer.take());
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
            CoordinatorAction::Order { to, orders, introduce } => {
                let plan = introduce.then(|| job.plan.clone());
                context.exchange.send(to, encode(&Message::Orders(job.id, Box::new(orders), plan)));
            }
            CoordinatorAction::Collect { to, shift } => {
                context.exchange.send(to, encode(&Message::Collect(job.id, shift)))
            }
            CoordinatorAction::Store(ledger) => {
                let answer = if ledger.ending.is_some() { self.answer.take() } else { None };
                self.replies.push(store(context.clone(), job.clone(), self.version, *ledger, answer).boxed());
            }
            CoordinatorAction::Finish { commit, yields } => {
                let finishing = finish(context.clone(), job.clone(), commit, yields);
                self.replies.push(finishing.map(|outcome| Reply::Finished(Box::new(outcome))).boxed());
            }
            CoordinatorAction::Show => {
                if let Some(answer) = self.answer.as_mut().filter(|_| self.answer_is_new) {
                    answer.stats = self.coordinator.ledger().stats();
                    context.metrics.estimates.inc();
                    self.claim.publish(News::Estimate {
                        seq: answer.seq,
                        line: events::line(&Event::Estimate(answer.clone())),
                    });
                }
            }
            CoordinatorAction::Recovering(recovering) => {
                self.claim.publish(News::Status(events::recovery_line(recovering)))
            }
            CoordinatorAction::Retire => {
                self.last_line.take().into_iter().for_each(|line| self.claim.publish(News::Ending(line)));
                return false;
            }
        }
        true
    }
}

/// Stores a ledger. If it ends the job, the result is saved first, and this write is what commits it.
async fn store(
    context: Arc<Context>,
    job: Arc<Job>,
    previous: Option<Version>,
    mut ledger: Ledger,
    answer: Option<Answer>,
) -> Reply {
    tracing::debug!(job = %job.id, ledger.revision, ledger.commit.seq, shifts = ledger.shifts.len(), "storing a ledger");
    let mut last_line = events::last_line(&job, &ledger, answer);
    if let (Some(Ending::Finished | Ending::Stopped), Some(line)) = (&ledger.ending, &last_line)
        && let Err(failure) = persistently(|| context.records.save_result(job.id, ledger.epoch, line.clone())).await
    {
        last_line = Some(events::error_line(&failure));
        ledger.ending = Some(Ending::Failed(failure.to_string()));
    }
    context.metrics.ledger_writes.inc();
    match context.records.replace_ledger(job.id, previous, &ledger).await {
        Some(version) => Reply::Stored { version, last_line },
        None => Reply::Deposed,
    }
}

async fn finish(
    context: Arc<Context>,
    job: Arc<Job>,
    commit: Commit,
    yields: Vec<Bytes>,
) -> Result<(Option<Answer>, Verdict), Failure> {
    if !job.answers_at(&commit) {
        return Ok((None, Verdict::Settled));
    }
    let (program, reach) = (persistently(|| job.program(&context)).await?, reach_of(&commit));
    let finished = match context.pool.run(Lane::Quick, async move { program.finish(&yields, &reach) }).await {
        Err(Failure::Permanent(why)) if !commit.complete => {
            tracing::info!(job = %job.id, why, "this cut has no answer");
            return Ok((None, Verdict::Settled));
        }
        outcome => outcome?,
    };
    let verdict = match finished.precision {
        Precision::Rough => Verdict::Rough,
        Precision::Settled => Verdict::Settled,
        Precision::Sufficient => Verdict::Sufficient,
    };
    Ok((Some(events::answer(&job, &commit, finished)), verdict))
}
