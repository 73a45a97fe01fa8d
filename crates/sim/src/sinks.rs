//! A sink under faults: several nodes that each believe that it is theirs, and a destination that is a transactional
//! topic or a webhook.
//!
//! Any step may fail before or after its effect, and a failed one's effect may come much later. A node may stall between
//! any two steps, or crash. The topic may forget its number whenever the cursor has caught up with it.

use firstlight_protocol::SinkStep;

use crate::rng::Rng;

const NODES: usize = 3;
const WINDOWS: u64 = 40;
const FAULTY_STEPS: usize = 600;

/// What a destination got in one run.
#[derive(Debug, Default)]
pub struct Deliveries {
    /// The windows, in the order in which they were committed or posted.
    pub windows: Vec<u64>,
    /// How many there were to send.
    pub published: u64,
    /// How often a session found that the topic was ahead of the cursor.
    pub found_ahead: u32,
    /// How many transactions were refused because a later session had begun.
    pub fenced: u32,
}

#[derive(Clone, Copy, Default)]
struct Session {
    step: SinkStep,
    cursor_version: u32,
    epoch: u32,
}

#[derive(Default)]
struct Stores {
    is_transactional: bool,
    cursor: u64,
    cursor_version: u32,
    epoch: u32,
    committed: u64,
    deliveries: Deliveries,
}

impl Stores {
    /// Carries out the session's step, with `batch` windows if it sends. `None` if it is refused.
    fn perform(&mut self, session: &mut Session, batch: u64) -> Option<u64> {
        match session.step {
            SinkStep::Load => {
                session.cursor_version = self.cursor_version;
                Some(self.cursor)
            }
            SinkStep::Open { stored } => {
                self.epoch += 1;
                session.epoch = self.epoch;
                self.deliveries.found_ahead += u32::from(self.committed > stored);
                Some(self.committed)
            }
            SinkStep::Send { .. } if self.is_transactional && session.epoch != self.epoch => {
                self.deliveries.fenced += 1;
                None
            }
            SinkStep::Send { after } => {
                let last = WINDOWS.min(after + batch);
                self.deliveries.windows.extend(after + 1..=last);
                self.committed = if self.is_transactional { last } else { 0 };
                Some(last)
            }
            SinkStep::Record { delivered } => (session.cursor_version == self.cursor_version).then(|| {
                (self.cursor, self.cursor_version) = (delivered, self.cursor_version + 1);
                session.cursor_version = self.cursor_version;
                delivered
            }),
        }
    }

    fn advance(&mut self, session: &mut Session, batch: u64) {
        session.step = self.perform(session, batch).map_or(SinkStep::default(), |seq| session.step.next(seq));
    }
}

/// Runs a sink through faults, and then on one healthy node until it has nothing left to send.
pub fn run_sink(seed: u64, is_transactional: bool) -> Deliveries {
    let (mut rng, mut stores) = (Rng::new(seed), Stores { is_transactional, ..Stores::default() });
    let (mut sessions, mut delayed, mut node) = ([Session::default(); NODES], Vec::new(), 0);
    for _ in 0..FAULTY_STEPS {
        node = if rng.percent(15) { rng.within(0..=NODES as u32 - 1) as usize } else { node };
        let batch = rng.within(1..=3).into();
        if rng.percent(10) {
            // The request is lost, or goes on after its session has given it up.
            let abandoned = std::mem::take(&mut sessions[node]);
            delayed.extend(rng.percent(70).then_some(abandoned));
        } else {
            stores.advance(&mut sessions[node], batch);
        }
        if let Some(mut abandoned) = rng.percent(30).then(|| delayed.pop()).flatten() {
            stores.perform(&mut abandoned, batch);
        }
        // Forgetting takes days, in which no session stays between its first two steps.
        if stores.cursor >= stores.committed && rng.percent(2) {
            (stores.committed, sessions) = (0, [Session::default(); NODES]);
        }
    }
    let mut healthy = Session::default();
    (0..3 * WINDOWS).for_each(|_| stores.advance(&mut healthy, 1));
    Deliveries { published: WINDOWS, ..stores.deliveries }
}
