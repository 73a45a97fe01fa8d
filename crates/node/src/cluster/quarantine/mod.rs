//! Keeps a query that brings one node down (a "query of death") from going on to the others.
//!
//! Recovery gives a dead node's work to the next node, and a client sends its statement to the next. So when a thread
//! faults or takes far too much memory, it raises an [`Alarm`] and is held while the node stores a [`Halt`] for the job
//! and for the statement. The job then fails with that reason, and every node refuses the statement for a while.
//!
//! A statement is easily spelled another way. So if the node does not survive, its user may not call the statement's
//! [costly functions](costly_calls) for that while either, and after [`STRIKES_MAX`] such statements may call none.
//! A query that calls none is never refused for another's fault, since a token may be shared, or the administrator's.
//!
//! Invariant: only an alarm or a [runaway] thread leads to a halt.
//! Deaths are never counted, so no number of kills or power cuts fails a job.

mod runaway;
mod signals;

use std::sync::Arc;
use std::time::Duration;

use firstlight_compute::budget::{Account, Alarm, Budget, Cause, Owner};
use firstlight_model::{Failure, JobId};
use firstlight_sql::costly_calls;
use firstlight_storage::retry::retry_transient;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::cluster::lifecycle::Lifecycle;
use crate::cluster::records::{Halt, JobRecords, QUARANTINE};
use crate::scheduler::Pool;

/// Alarms are polled for, because they are raised in a signal handler or the allocator, which cannot wake a task.
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// How long the thread is held after its halt is stored. It is longer than a watch lags, so by the time that anyone
/// learns of this node's death, every node knows the reason, and no submit has to ask the store whether its statement
/// is safe.
const PROPAGATION_TIME: Duration = Duration::from_millis(600);

/// After this many of a user's statements have each cost a node its process, that user may call no costly function.
const STRIKES_MAX: usize = 3;

/// One user's statement. It is the same whichever node, port and options it is sent with.
pub(crate) struct Statement {
    user: Arc<str>,
    text: Arc<str>,
    digest: u128,
}

impl Statement {
    pub(crate) fn new(user: &str, text: &str) -> Statement {
        Statement { user: user.into(), text: text.into(), digest: digest(user, text) }
    }

    /// A new memory account, whose alarms are blamed on this statement and on its `job`, if it has one yet.
    pub(crate) fn account(&self, pool: &Pool, job: Option<JobId>) -> Account {
        pool.account().owned_by(Owner { job, user: self.user.clone(), text: self.text.clone() })
    }

    /// Runs `work`, unless or until the statement is known to bring nodes down, or is like one that is.
    pub(crate) async fn unless_quarantined<T>(
        &self,
        records: &JobRecords,
        work: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        tokio::select! {
            biased;
            why = records.halted(|| self.refusal(records)) => Err(Failure::Permanent(why)),
            outcome = work => outcome,
        }
    }

    fn refusal(&self, records: &JobRecords) -> Option<String> {
        let period = humantime::format_duration(QUARANTINE);
        if let Some(reason) = records.halt_reason(Halt::Statement(self.digest)) {
            return Some(format!("{reason}. The same statement is refused for up to {period}"));
        }
        if records.strikes(digest(&self.user, "")) == 0 {
            return None;
        }
        self.refusal_for_strikes(records).or_else(|| {
            let (name, _) = self.functions().find(|&(_, halt)| records.halt_reason(halt).is_some())?;
            Some(format!(
                "An earlier query of {}'s that called {name} brought a node down, so theirs may not call it for up to \
                 {period}. Do without it, or wait",
                self.user
            ))
        })
    }

    /// Why the statement may not start, if it calls a costly function and too many of its user's have brought nodes down.
    pub(crate) fn refusal_for_strikes(&self, records: &JobRecords) -> Option<String> {
        let (user, period) = (&self.user, humantime::format_duration(QUARANTINE));
        let strikes = Some(records.strikes(digest(user, ""))).filter(|&strikes| strikes >= STRIKES_MAX)?;
        let (name, _) = self.functions().next()?;
        Some(format!(
            "{strikes} of {user}'s queries have each brought a node down, so for up to {period} theirs may call only \
             commonplace functions. Do without {name}, or wait"
        ))
    }

    fn functions(&self) -> impl Iterator<Item = (&str, Halt)> {
        costly_calls(&self.text).into_iter().map(|name| (name, Halt::Function(digest(&self.user, name))))
    }

    /// The halts for a statement that costs a node its process.
    fn fatal_halts(&self) -> Vec<Halt> {
        let strike = Halt::Strike { user: digest(&self.user, ""), statement: self.digest };
        self.functions().map(|(_, halt)| halt).chain([Halt::Statement(self.digest), strike]).collect()
    }
}

fn digest(user: &str, text: &str) -> u128 {
    let mut digest = [0; size_of::<u128>()];
    let mut hasher = blake3::Hasher::new();
    hasher.update(user.as_bytes()).update(b"\0").update(text.as_bytes()).finalize_xof().fill(&mut digest);
    u128::from_le_bytes(digest)
}

/// Turns the alarms that this node's threads raise into stored halts.
#[derive(Clone)]
pub(crate) struct AlarmRecorder {
    pub(crate) records: Arc<JobRecords>,
    pub(crate) budget: Budget,
    pub(crate) node_name: String,
}

impl AlarmRecorder {
    /// Installs the fault handler, and then records each alarm in a task of its own.
    pub(crate) async fn run(self, lifecycle: Lifecycle) {
        signals::catch_faults();
        lifecycle.spawn(self.clone().watch_for_runaways());
        loop {
            for alarm in self.budget.take_alarms() {
                lifecycle.spawn(self.clone().record(alarm));
            }
            sleep(POLL_PERIOD).await;
        }
    }

    async fn record(self, alarm: Alarm) {
        let AlarmRecorder { records, budget, node_name: name } = self;
        let (job, statement) = (alarm.owner.job, Statement::new(&alarm.owner.user, &alarm.owner.text));
        let cause = alarm.cause;
        let reason = match cause {
            Cause::Fault => format!(
                "This query crashed node {name}, and was stopped before it could crash others; this is a bug, please \
                 report it with that node's log"
            ),
            Cause::Memory | Cause::Runaway => format!(
                "This query ran out of memory: it took node {name} far past its budget, and was stopped before it \
                 could do so to others. Make it smaller, or give the nodes more --memory"
            ),
        };
        tracing::error!(job = job.map(|job| job.to_string()), reason, "a query is bringing this node down");
        alarm.fail_tasks(Failure::Permanent(reason.clone()));

        let own_halt = Halt::Statement(statement.digest);
        let mut halts = if cause == Cause::Memory { vec![own_halt] } else { statement.fatal_halts() };
        halts.extend(job.map(Halt::Fatal));
        let store = || try_join_all(halts.iter().map(|&halt| records.store_halt(halt, &reason)));
        if let Err(failure) = retry_transient(store).await {
            tracing::error!(%failure, "cannot record which query is bringing this node down");
        }
        sleep(PROPAGATION_TIME).await;
        // This releases the thread. After a fault, the process dies here.
        drop(alarm);

        // If the node lives to see its memory come back, the statement was only too large, and may be tried again.
        if cause == Cause::Memory {
            while !budget.has_room() {
                sleep(POLL_PERIOD).await;
            }
            if let Err(failure) = retry_transient(|| records.lift_halt(own_halt)).await {
                tracing::warn!(%failure, "cannot end a statement's quarantine early");
            }
        }
    }
}
