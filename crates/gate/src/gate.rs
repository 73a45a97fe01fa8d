//! Carries out a [`Policy`]'s decisions.
//!
//! Invariant: a request's attempts run inside the future that asked for it. So dropping that future, as the end of a job
//! does, takes the request out of the queue or breaks its connections.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::{Decision, Outcome, Policy, Request, RequestId, Settings, Statistics, Time};

/// A handle on one service's gate. Clones share it.
#[derive(Clone)]
pub struct Gate(Arc<Mutex<State>>);

struct State {
    policy: Policy,
    started: Instant,
    callers: BTreeMap<RequestId, UnboundedSender<Decision>>,
    /// The task that polls the policy as time passes. It runs only while there are requests.
    ticker: Option<JoinHandle<()>>,
}

/// Cancels a request when it is dropped.
struct Ticket<'a> {
    gate: &'a Gate,
    id: RequestId,
}

impl Gate {
    /// A gate with no requests.
    pub fn new(settings: Settings) -> Gate {
        let policy = Policy::new(settings);
        Gate(Arc::new(Mutex::new(State { policy, started: Instant::now(), callers: BTreeMap::new(), ticker: None })))
    }

    /// Makes a request. `attempt` sends it to the server with the given number, and is called as often as the policy
    /// decides. Returns the first answer, or else the last error, if any attempt ended.
    pub async fn run<T, E, Attempt: Future<Output = Outcome<T, E>>>(
        &self,
        request: Request,
        attempt: impl Fn(usize) -> Attempt,
    ) -> Result<T, Option<E>> {
        let (caller, mut decisions) = unbounded_channel();
        let ticket = self.submit(request, caller);
        let mut slots = [None, None];
        let mut last_error = None;
        loop {
            // Decisions come first, so that an outcome is never reported for an attempt that has been replaced.
            let (slot, outcome) = tokio::select! {
                biased;
                decision = decisions.recv() => {
                    let Some(Decision::Send { slot, server }) = decision else { return Err(last_error) };
                    slots[slot] = Some(Box::pin(attempt(server)));
                    continue;
                }
                ended = first_to_end(&mut slots) => ended,
            };
            let report = |outcome| self.step(|state, now| state.policy.on_outcome(now, ticket.id, slot, outcome));
            last_error = Some(match outcome {
                Outcome::Answered(answer) => {
                    report(Outcome::Answered(()));
                    return Ok(answer);
                }
                Outcome::Failed(error) => {
                    report(Outcome::Failed(()));
                    error
                }
                Outcome::Unreachable(error) => {
                    report(Outcome::Unreachable(()));
                    error
                }
            });
        }
    }

    /// See [`Policy::may_repeat`].
    pub fn may_repeat(&self) -> bool {
        self.step(|state, now| state.policy.may_repeat(now))
    }

    /// See [`Policy::is_away`].
    pub fn is_away(&self) -> bool {
        self.step(|state, now| state.policy.is_away(now))
    }

    /// Whether there are no requests.
    pub fn is_idle(&self) -> bool {
        self.0.lock().policy.is_idle()
    }

    /// The counters and levels, as they are now.
    pub fn statistics(&self) -> Statistics {
        self.0.lock().policy.statistics()
    }

    fn submit(&self, request: Request, caller: UnboundedSender<Decision>) -> Ticket<'_> {
        let id = self.step(|state, now| {
            let id = state.policy.submit(now, request);
            state.callers.insert(id, caller);
            // A ticker is finished without having been cleared if its runtime has shut down.
            if state.ticker.as_ref().is_none_or(JoinHandle::is_finished) {
                state.ticker = Some(tokio::spawn(self.clone().tick()));
            }
            id
        });
        Ticket { gate: self, id }
    }

    async fn tick(self) {
        loop {
            sleep(Policy::TICK).await;
            if self.step(|state, _| state.ticker.take_if(|_| state.policy.is_idle()).is_some()) {
                return;
            }
        }
    }

    /// Gives the policy an event, and passes the decisions that follow to their requests' callers.
    fn step<T>(&self, event: impl FnOnce(&mut State, Time) -> T) -> T {
        let state = &mut *self.0.lock();
        // The clock is read under the lock, so that the policy never sees time go back.
        let now = state.started.elapsed();
        let outcome = event(state, now);
        for (id, decision) in state.policy.poll(now) {
            if let Some(caller) = state.callers.get(&id) {
                let _a_caller_that_has_gone_cancels_next = caller.send(decision);
            }
        }
        outcome
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.gate.step(|state, now| {
            state.callers.remove(&self.id);
            state.policy.cancel(now, self.id);
        });
    }
}

/// Waits for any of the attempts to end, and empties its slot.
async fn first_to_end<Attempt: Future>(slots: &mut [Option<Pin<Box<Attempt>>>]) -> (usize, Attempt::Output) {
    poll_fn(|context| {
        for (number, slot) in slots.iter_mut().enumerate() {
            if let Some(Poll::Ready(outcome)) = slot.as_mut().map(|attempt| attempt.as_mut().poll(context)) {
                *slot = None;
                return Poll::Ready((number, outcome));
            }
        }
        Poll::Pending
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
    use std::time::Duration;

    use super::*;
    use crate::{Repeat, Urgency};

    const READ: Request = Request {
        urgency: Urgency { priority: crate::Priority::Bulk, job: 0, rank: 0 },
        bytes: 0,
        repeat: Repeat::Hedge(Duration::ZERO),
    };

    fn gate() -> Gate {
        Gate::new(Settings {
            servers: 1,
            target_delay: Duration::from_millis(200),
            initial_limit: 1.0,
            spare_repeats_per_second: 0.0,
            patience: Duration::from_secs(60),
        })
    }

    #[tokio::test]
    async fn a_stalled_request_is_overtaken_and_a_failed_one_is_made_again() {
        let attempts = AtomicU32::new(0);
        let attempt = |_| async {
            match attempts.fetch_add(1, Relaxed) {
                0 => std::future::pending().await,
                1 => Outcome::Failed("busy"),
                number => Outcome::Answered(number),
            }
        };
        assert_eq!(gate().run(READ, attempt).await, Ok(2));
    }

    #[tokio::test]
    async fn a_request_that_is_dropped_leaves_nothing_behind() {
        let gate = gate();
        let stalled = || gate.run(READ, |_| std::future::pending::<Outcome>());
        let both = async { tokio::join!(stalled(), stalled()) };
        assert!(tokio::time::timeout(Policy::TICK, both).await.is_err());
        let state = gate.0.lock();
        assert!(state.policy.is_idle() && state.callers.is_empty());
    }
}
