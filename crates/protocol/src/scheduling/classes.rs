//! The classes of work, and which of them has the next thread.
//!
//! Classes go in order of priority, except that each has a *floor*: a share of a busy node's time, kept as a token
//! bucket. Invariant: a class is charged the time that its work really took, so long work items buy it nothing.

use std::time::Duration;

/// A class saves up its floor for at most this long.
const SAVINGS_MAX: Duration = Duration::from_millis(100);

/// A class that has had more than its floor waits at most this long to pay that back. So a brief rush of new queries
/// has the node to itself.
const DEBT_MAX: Duration = Duration::from_secs(2);

/// Overdue answers may take this much beyond the refreshes' floor. It is earned back by refreshes that take less.
const OVERDUE_CREDIT: Duration = Duration::from_secs(10);

/// Openings may go before the floors of batch jobs for this long. See `journal/500-what-saturated-nodes-cost.md`.
const OPENING_BURST: Duration = Duration::from_millis(500);

/// A kind of work. The order is that of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// Planning, jobs that are opening, and the chunks that a recovery waits for.
    Opening,
    /// Continuous queries, whether or not they keep up.
    Continuous,
    /// The jobs whose turn it is to finish.
    Finishing,
    /// What an answer waits for that is about to be late, and continuous queries that are behind. Such work may also run
    /// as a refresh.
    Overdue,
    /// What any job's next answer waits for. Such work may also run in its job's own class.
    Refresh,
    /// The build of a sample that running queries have to do without.
    AwaitedSample,
    /// Other builds of samples.
    Upkeep,
    /// Jobs that nobody watches, and the tasks of those that are queued.
    Background,
    /// Chunks that no answer needs yet.
    Spare,
}

impl Class {
    /// Every class, in order.
    pub const ALL: [Class; 9] = {
        use Class::*;
        [Opening, Continuous, Finishing, Overdue, Refresh, AwaitedSample, Upkeep, Background, Spare]
    };

    /// The share of a busy node that the class gets even while earlier classes have work.
    pub const fn floor(self) -> f64 {
        match self {
            Class::AwaitedSample => 0.60,
            Class::Overdue => 0.35,
            Class::Opening => 0.30,
            Class::Continuous | Class::Finishing => 0.20,
            Class::Refresh | Class::Upkeep => 0.15,
            Class::Background => 0.03,
            Class::Spare => 0.0,
        }
    }

    /// Whether the class runs only what answers wait for, and is no job's own.
    pub fn is_for_answers(self) -> bool {
        matches!(self, Class::Overdue | Class::Refresh)
    }
}

/// The seconds by which batch jobs' answers are over the refreshes' floor. This keeps them to it in the long run.
#[derive(Default)]
pub(super) struct RefreshDebt(f64);

impl RefreshDebt {
    pub(super) fn has_credit(&self) -> bool {
        self.0 < OVERDUE_CREDIT.as_secs_f64()
    }

    pub(super) fn charge(&mut self, is_refresh: bool, time: Duration) {
        self.0 = (self.0 + (f64::from(is_refresh) - Class::Refresh.floor()) * time.as_secs_f64()).max(0.0);
    }
}

/// The seconds for which openings may still go before the floors of batch jobs. They are earned only while no opening waits,
/// so a lasting overload has none, and only by wide jobs' work, whose shuffle leaves the threads a small part of the node.
#[derive(Default)]
pub(super) struct OpeningBurst(f64);

impl OpeningBurst {
    pub(super) fn has_credit(&self) -> bool {
        self.0 > 0.0
    }

    pub(super) fn charge(&mut self, charged: Class, earns: bool, time: Duration) {
        let rate = match charged {
            Class::Opening => -1.0,
            _ if earns => Class::Opening.floor(),
            _ => 0.0,
        };
        self.0 = (self.0 + rate * time.as_secs_f64()).clamp(0.0, OPENING_BURST.as_secs_f64());
    }
}

/// The seconds that each class is owed. They are negative if it has had more than its floor.
#[derive(Default)]
pub(super) struct Floors([f64; Class::ALL.len()]);

impl Floors {
    pub(super) fn is_owed(&self, class: Class) -> bool {
        self.0[class as usize] > 0.0
    }

    /// Of the classes with work, the one that is owed most for its floor, or else the first. So floors that add up to more
    /// than the node all shrink.
    pub(super) fn choose(&self, has_work: impl Fn(Class) -> bool) -> Option<Class> {
        let lag_s = |class: Class| if self.is_owed(class) { self.0[class as usize] / class.floor() } else { 0.0 };
        Class::ALL.into_iter().filter(|&class| has_work(class)).min_by(|&a, &b| lag_s(b).total_cmp(&lag_s(a)))
    }

    pub(super) fn charge(&mut self, charged: Class, time: Duration) {
        for (class, owed_s) in Class::ALL.into_iter().zip(&mut self.0) {
            let balance_s = *owed_s + (class.floor() - f64::from(class == charged)) * time.as_secs_f64();
            let [debt_max_s, savings_max_s] = [DEBT_MAX, SAVINGS_MAX].map(|it| class.floor() * it.as_secs_f64());
            *owed_s = balance_s.clamp(-debt_max_s, savings_max_s);
        }
    }
}
