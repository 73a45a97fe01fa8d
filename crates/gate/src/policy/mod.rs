//! The gate's decisions: when each request is sent, to which server, and whether it is sent again.
//!
//! A request waits in the [queue](queue) until the [limit](limit) admits it. If it fails, it backs off, takes a token
//! from the [budget](repeats), and joins the queue again. If it is slow, it is hedged, but only once a later request has
//! overtaken it: in a server's queue all requests are slow and none overtakes, so an overload causes no hedges. When
//! nothing at all is answered, one probe is sent, at doubling intervals. Moving a request from a [server](servers) that
//! is down to one that is up adds no load, and so takes no token.

mod limit;
mod queue;
mod repeats;
mod servers;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use self::limit::Limit;
use self::queue::Queue;
use self::repeats::{RepeatBudget, UsualDelay};
use self::servers::Servers;
use crate::{Outcome, Priority, Repeat, Request, Settings, Statistics, Time};

/// The slowest transfer, in bytes a second, that is not a sign of congestion.
const TRANSFER_RATE: f64 = (16 << 20) as f64;
/// Bounds the memory that replies take. The last request to be admitted may pass it.
const IN_FLIGHT_BYTES_MAX: u64 = 64 << 20;

/// This many results may be in flight whatever else is. A slow service has a low limit, which a few large uploads would
/// otherwise hold for many seconds.
const PLACES_FOR_RESULTS: usize = 2;

/// Each request that is less urgent than first blocks earns a *pass*, up to this many. With one, a more urgent request need not
/// wait for a limit that those have pushed down. So passes at most double the load, and add none if all requests are urgent.
const PASSES_MAX: u32 = 32;
/// No pass is used while this many requests are in flight.
const PLACES_WITH_PASSES: usize = 6;

const BACKOFF_MIN: Duration = Duration::from_millis(20);
const BACKOFF_MAX: Duration = Duration::from_secs(2);

/// A gate that has had no request for this long starts again from its initial limit.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// A service is away once it has been silent for this much longer than is usual.
const AWAY_AFTER: Duration = Duration::from_secs(1);

/// No request is kept for longer than this. S3 refuses a signature that is a quarter of an hour old.
const LIFETIME_MAX: Duration = Duration::from_secs(10 * 60);

/// Names a request, from its submit until it is answered, given up or cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(u64);

/// What is to be done with a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Send an attempt, and report how it ends to [`Policy::on_outcome`].
    Send {
        /// A request has two slots for attempts, 0 and 1. If this one is in use, abandon the attempt that is there.
        slot: usize,
        /// The server to send it to.
        server: usize,
    },
    /// The request has failed, and is forgotten.
    GiveUp,
}

/// The state of one node's requests to one service.
pub struct Policy {
    settings: Settings,
    limit: Limit,
    budget: RepeatBudget,
    usual_delay: UsualDelay,
    servers: Servers,
    /// Every request is also in just one of `queue`, `in_flight` and `backing_off`.
    requests: BTreeMap<RequestId, Pending>,
    queue: Queue,
    in_flight: BTreeSet<RequestId>,
    backing_off: BTreeSet<(Priority, RequestId)>,
    /// The number and size of the requests in flight that count against the limit.
    admitted: usize,
    admitted_bytes: u64,
    admitted_results: usize,
    passes: u32,
    /// When the newest attempt that has been answered was sent. It has overtaken any older one that is still in flight.
    newest_answered: Time,
    silence: Option<Silence>,
    last_active: Time,
    next_check: Time,
    next_id: u64,
    statistics: Statistics,
    decisions: Vec<(RequestId, Decision)>,
}

struct Pending {
    request: Request,
    submitted: Time,
    slots: [Option<Attempt>; 2],
    /// How many attempts were sent, and the last of them.
    attempts: u32,
    latest: Option<Attempt>,
    first_failure: Option<Time>,
    retry_at: Time,
}

#[derive(Clone, Copy)]
struct Attempt {
    sent_at: Time,
    server: usize,
}

/// A time in which the service has owed an answer, and has given none.
#[derive(Clone, Copy)]
struct Silence {
    since: Time,
    probes: u32,
}

impl Policy {
    /// While there are requests, [`Policy::poll`] must be called about this often, as well as after each event.
    pub const TICK: Duration = Duration::from_millis(10);

    /// A gate that knows nothing of its service's delay yet.
    pub fn new(settings: Settings) -> Policy {
        Policy {
            settings,
            limit: Limit::new(settings),
            budget: RepeatBudget::new(settings.spare_repeats_per_second),
            usual_delay: UsualDelay::UNKNOWN,
            servers: Servers::new(settings.servers),
            requests: BTreeMap::new(),
            queue: Queue::default(),
            in_flight: BTreeSet::new(),
            backing_off: BTreeSet::new(),
            admitted: 0,
            admitted_bytes: 0,
            admitted_results: 0,
            passes: 0,
            newest_answered: Time::ZERO,
            silence: None,
            last_active: Time::ZERO,
            next_check: Time::ZERO,
            next_id: 0,
            statistics: Statistics::default(),
            decisions: Vec::new(),
        }
    }

    /// Queues a request.
    pub fn submit(&mut self, now: Time, request: Request) -> RequestId {
        if self.requests.is_empty() && now - self.last_active >= IDLE_AFTER {
            self.limit.on_restart();
        }
        let id = RequestId(self.next_id);
        self.next_id += 1;
        let pending = Pending {
            request,
            submitted: now,
            slots: [None; 2],
            attempts: 0,
            latest: None,
            first_failure: None,
            retry_at: now,
        };
        self.requests.insert(id, pending);
        self.queue.push(id, request.urgency);
        id
    }

    /// An attempt has ended. An answer ends its request too, and any other attempt is to be abandoned.
    pub fn on_outcome(&mut self, now: Time, id: RequestId, slot: usize, outcome: Outcome) {
        let attempt = self.requests.get_mut(&id).and_then(|pending| pending.slots[slot].take());
        match (outcome, attempt) {
            (_, None) => {}
            (Outcome::Answered(()), Some(attempt)) => self.on_answer(now, id, attempt),
            (Outcome::Failed(()), Some(attempt)) => self.on_failure(now, id, attempt),
            (Outcome::Unreachable(()), Some(attempt)) => {
                self.servers.exclude(now, attempt.server);
                self.on_failure(now, id, attempt);
            }
        }
    }

    /// Forgets a request that is no longer wanted.
    pub fn cancel(&mut self, now: Time, id: RequestId) {
        let Some(pending) = self.forget(now, id) else { return };
        // A caller with a timeout of its own cancels just the slowest attempts, and they must not go uncounted.
        let overdue = AWAY_AFTER + self.usual_delay.bound() + transfer_time(&pending.request);
        if let Some(attempt) = pending.slots.iter().flatten().find(|attempt| now - attempt.sent_at > overdue) {
            self.limit.on_failure(now, attempt.sent_at, pending.request.urgency.priority);
        }
        if self.requests.is_empty() && !self.is_away(now) {
            self.silence = None;
        }
    }

    /// Decides what to do now.
    pub fn poll(&mut self, now: Time) -> Vec<(RequestId, Decision)> {
        if now >= self.next_check {
            self.next_check = now + Self::TICK / 2;
            self.give_up_expired(now);
            self.requeue_failed(now);
            self.hedge_slow(now);
            self.probe_silence(now);
        }
        while let Some(priority) = self.queue.first_priority()
            && (priority == Priority::Vital
                || self.admitted_bytes < IN_FLIGHT_BYTES_MAX && self.limit.admits(now, self.admitted))
        {
            self.admit_next(now);
        }
        while self.queue.first_priority() == Some(Priority::Result)
            && self.admitted_results < PLACES_FOR_RESULTS
            && self.limit.admits(now, self.admitted_results)
            && let Some(id) = self.queue.pop_most_urgent()
        {
            self.admit(now, id);
        }
        while self.queue.first_priority().is_some_and(|priority| priority <= Priority::FirstBlocks)
            && self.passes > 0
            && self.admitted < PLACES_WITH_PASSES
            && self.admitted_bytes < IN_FLIGHT_BYTES_MAX
            && !self.limit.is_shedding()
            && !self.is_away(now)
            && let Some(id) = self.queue.pop_most_urgent()
        {
            self.passes -= 1;
            self.admit(now, id);
        }
        std::mem::take(&mut self.decisions)
    }

    /// Takes a token from the budget, for a caller that repeats its requests by rules of its own.
    pub fn may_repeat(&mut self, now: Time) -> bool {
        self.budget.spend(now)
    }

    /// Whether the service has lately answered nothing, though it was asked. This stays true until it answers.
    pub fn is_away(&self, now: Time) -> bool {
        self.silence.is_some_and(|silence| now - silence.since > AWAY_AFTER + self.usual_delay.bound())
    }

    /// Whether there are no requests.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    /// The counters and levels, as they are now.
    pub fn statistics(&self) -> Statistics {
        Statistics { waiting: self.requests.len() - self.in_flight.len(), limit: self.limit.value(), ..self.statistics }
    }

    fn on_answer(&mut self, now: Time, id: RequestId, attempt: Attempt) {
        let Some(pending) = self.forget(now, id) else { return };
        let transfer_time = transfer_time(&pending.request);
        self.limit.on_answer(now, attempt.sent_at, pending.request.urgency.priority, transfer_time);
        self.usual_delay.observe((now - attempt.sent_at).saturating_sub(transfer_time));
        self.budget.on_answer();
        self.servers.on_answer(now, attempt.server);
        if let Some(overtaken) = pending.slots.iter().flatten().find(|other| other.sent_at < attempt.sent_at) {
            self.servers.exclude_if_silent(now, overtaken.server, overtaken.sent_at);
        }
        self.newest_answered = self.newest_answered.max(attempt.sent_at);
        self.silence = (!self.in_flight.is_empty()).then_some(Silence { since: now, probes: 0 });
    }

    fn on_failure(&mut self, now: Time, id: RequestId, attempt: Attempt) {
        let Some(pending) = self.requests.get_mut(&id) else { return };
        if !self.servers.has_replacement(now, attempt.server) {
            self.limit.on_failure(now, attempt.sent_at, pending.request.urgency.priority);
        }
        if pending.slots.iter().any(Option::is_some) {
            return;
        }
        let failing_for = now - *pending.first_failure.get_or_insert(now);
        if pending.request.repeat == Repeat::Never || failing_for >= self.settings.patience {
            return self.give_up(now, id);
        }
        pending.retry_at = now + backoff(BACKOFF_MIN, pending.attempts - 1).min(BACKOFF_MAX);
        let request = pending.request;
        self.release(id, &request);
        self.backing_off.insert((request.urgency.priority, id));
    }

    fn give_up_expired(&mut self, now: Time) {
        let is_hopeless = self.silence.is_some_and(|silence| now - silence.since >= self.settings.patience);
        let lifetime = if is_hopeless { self.settings.patience } else { LIFETIME_MAX };
        while let Some((&oldest, _)) = self.requests.first_key_value().filter(|(_, it)| now - it.submitted >= lifetime)
        {
            self.give_up(now, oldest);
        }
    }

    fn requeue_failed(&mut self, now: Time) {
        self.backing_off.retain(|(_, id)| {
            let pending = &self.requests[id];
            let fails_over = pending.latest.is_some_and(|it| self.servers.has_replacement(now, it.server));
            let is_due = fails_over || now >= pending.retry_at && self.budget.spend(now);
            if is_due {
                self.queue.push(*id, pending.request.urgency);
            }
            !is_due
        });
    }

    fn hedge_slow(&mut self, now: Time) {
        for (id, latest) in self.slow_requests(now) {
            let is_overtaken = latest.sent_at < self.newest_answered;
            if self.servers.has_replacement(now, latest.server) || is_overtaken && self.budget.spend(now) {
                self.send(now, id);
            }
        }
    }

    /// If every attempt in flight is stuck, none can be overtaken, and they hold all the room. So one more is sent.
    fn probe_silence(&mut self, now: Time) {
        let Some(silence) = self.silence else { return };
        let newest = self.in_flight.iter().filter_map(|id| self.requests[id].latest).map(|it| it.sent_at).max();
        let Some(quiet_since) = newest.map(|newest| newest.max(silence.since)) else { return };
        let usual = self.usual_delay.bound();
        if now - quiet_since < backoff(usual, silence.probes).min(BACKOFF_MAX.max(usual)) {
            return;
        }
        // A request that is waiting anyway is the cheapest probe.
        if self.queue.first_priority().is_some() && self.admitted_bytes < 2 * IN_FLIGHT_BYTES_MAX {
            self.admit_next(now);
        } else if let Some(&(id, _)) = self.slow_requests(now).first()
            && self.budget.spend(now)
        {
            self.send(now, id);
        } else {
            return;
        }
        self.silence = Some(Silence { probes: silence.probes + 1, ..silence });
    }

    /// The requests that may be hedged and whose latest attempt is unusually slow, oldest first.
    fn slow_requests(&self, now: Time) -> Vec<(RequestId, Attempt)> {
        let if_slow = |&id: &RequestId| {
            let Pending { request, attempts, latest, .. } = &self.requests[&id];
            let Repeat::Hedge(least) = request.repeat else { return None };
            let usual = least.max(self.usual_delay.bound() + transfer_time(request));
            let allowed = backoff(usual, attempts - 1).min(BACKOFF_MAX.max(4 * usual));
            latest.filter(|latest| now - latest.sent_at >= allowed).map(|latest| (id, latest))
        };
        self.in_flight.iter().filter_map(if_slow).collect()
    }

    fn admit_next(&mut self, now: Time) {
        if let Some(id) = self.queue.pop() {
            self.admit(now, id);
        }
    }

    fn admit(&mut self, now: Time, id: RequestId) {
        let request = &self.requests[&id].request;
        if request.urgency.priority != Priority::Vital {
            self.admitted += 1;
            self.admitted_bytes += request.bytes;
            self.admitted_results += usize::from(request.urgency.priority == Priority::Result);
        }
        self.passes = PASSES_MAX.min(self.passes + u32::from(request.urgency.priority > Priority::FirstBlocks));
        self.in_flight.insert(id);
        self.send(now, id);
    }

    fn send(&mut self, now: Time, id: RequestId) {
        let Some(pending) = self.requests.get_mut(&id) else { return };
        // A hedge replaces the newer attempt. The older may be only slow, and is then the nearest to its answer.
        let slot = match pending.slots {
            [None, _] => 0,
            [Some(_), None] => 1,
            [Some(first), Some(second)] => usize::from(second.sent_at >= first.sent_at),
        };
        let server = self.servers.choose(now, pending.latest.map(|latest| latest.server));
        pending.latest = Some(Attempt { sent_at: now, server });
        pending.slots[slot] = pending.latest;
        self.statistics.attempts += 1;
        self.statistics.repeats += u64::from(pending.attempts > 0);
        pending.attempts += 1;
        self.silence.get_or_insert(Silence { since: now, probes: 0 });
        self.decisions.push((id, Decision::Send { slot, server }));
    }

    fn give_up(&mut self, now: Time, id: RequestId) {
        self.forget(now, id);
        self.decisions.push((id, Decision::GiveUp));
    }

    fn forget(&mut self, now: Time, id: RequestId) -> Option<Pending> {
        let pending = self.requests.remove(&id)?;
        self.queue.remove(id);
        self.backing_off.remove(&(pending.request.urgency.priority, id));
        self.release(id, &pending.request);
        self.last_active = now;
        Some(pending)
    }

    /// Frees the room that a request took, if it was in flight.
    fn release(&mut self, id: RequestId, request: &Request) {
        if self.in_flight.remove(&id) && request.urgency.priority != Priority::Vital {
            self.admitted -= 1;
            self.admitted_bytes -= request.bytes;
            self.admitted_results -= usize::from(request.urgency.priority == Priority::Result);
        }
    }
}

fn transfer_time(request: &Request) -> Duration {
    Duration::from_secs_f64(request.bytes as f64 / TRANSFER_RATE)
}

/// `first`, doubled so many times.
fn backoff(first: Duration, doublings: u32) -> Duration {
    first * (1 << doublings.min(16))
}
