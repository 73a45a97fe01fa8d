//! A batch job that has outlived its build, while nodes clean up after it, and clients poll it and perhaps cancel it.
//!
//! The order of the steps is the real one. Any node may stall or die between two of them, and a cancel's request is swept
//! away at any time, since its job has ended.

use firstlight_protocol::RestartStep;

use crate::rng::Rng;

const FAULTY_STEPS: usize = 60;

/// What a run checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestartPromise {
    /// A job that nobody cancels gets a successor that runs, even if nobody is watching.
    StartsAgain,
    /// No successor runs on once a cancel has been answered.
    CancelHolds,
}

/// A rule that a run breaks on purpose, to show that its checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' names say it all")]
pub enum RestartFlaw {
    Skips(RestartStep),
    RemovesTheHintFirst,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    CleanUp,
    Poll,
    Cancel,
}

#[derive(Default)]
struct Store {
    is_cleaned_up: bool,
    has_cancel_request: bool,
    is_cancel_answered: bool,
    successor: Successor,
}

#[derive(Default)]
struct Successor {
    /// Whether its id was taken by a plan, and not by a tombstone.
    is_planned: Option<bool>,
    has_hint: bool,
    has_begun: bool,
    is_cancelled: bool,
}

impl Store {
    fn perform(&mut self, step: RestartStep) -> bool {
        let successor = &mut self.successor;
        match step {
            RestartStep::Forbid => *successor.is_planned.get_or_insert(false),
            RestartStep::CheckHint => !self.is_cleaned_up,
            RestartStep::CheckPlan => successor.is_planned == Some(true),
            RestartStep::CheckCancel => self.has_cancel_request,
            RestartStep::Start => *successor.is_planned.get_or_insert(true),
            RestartStep::CheckBegun => successor.has_begun,
            RestartStep::Hint => std::mem::replace(&mut successor.has_hint, true),
        }
    }

    /// Takes a node's `step`, or its last act if it has no step left. Says whether it has more to do.
    fn advance(&mut self, (role, step): &mut (Role, Option<RestartStep>), flaw: Option<RestartFlaw>) -> bool {
        self.is_cleaned_up |=
            *role == Role::CleanUp && (step.is_none() || flaw == Some(RestartFlaw::RemovesTheHintFirst));
        let is_planned = self.successor.is_planned == Some(true);
        self.successor.has_begun |= is_planned && self.successor.has_hint;
        let Some(now) = *step else {
            self.successor.is_cancelled |= *role == Role::Cancel && is_planned;
            self.is_cancel_answered |= *role == Role::Cancel;
            return false;
        };
        let yes = flaw == Some(RestartFlaw::Skips(now)) || self.perform(now);
        // A start is two writes.
        *step = if now == RestartStep::Start { Some(RestartStep::Hint) } else { now.next(yes) };
        true
    }
}

/// Runs the nodes through faults, and then until each has finished. Says whether there is a successor.
pub fn run_restart(seed: u64, flaw: Option<RestartFlaw>) -> Result<bool, RestartPromise> {
    let (mut rng, mut store, mut nodes) = (Rng::new(seed), Store::default(), Vec::new());
    let may_cancel = seed.is_multiple_of(2);
    for _ in 0..rng.within(0..=FAULTY_STEPS as u32) {
        let node = rng.within(0..=2) as usize;
        if node >= nodes.len() {
            let role = rng.pick(&[Role::CleanUp, Role::Poll, if may_cancel { Role::Cancel } else { Role::CleanUp }]);
            store.has_cancel_request |= role == Role::Cancel;
            nodes.push((role, Some(if role == Role::Cancel { RestartStep::Forbid } else { RestartStep::CheckHint })));
        } else if rng.percent(15) || !store.advance(&mut nodes[node], flaw) {
            nodes.remove(node);
        }
        store.has_cancel_request &= !rng.percent(5);
    }
    nodes.push((Role::CleanUp, Some(RestartStep::CheckHint)));
    nodes.iter_mut().for_each(|node| while store.advance(node, flaw) {});
    let Successor { has_begun, is_cancelled, .. } = store.successor;
    if store.is_cancel_answered && has_begun && !is_cancelled {
        Err(RestartPromise::CancelHolds)
    } else if !may_cancel && !has_begun {
        Err(RestartPromise::StartsAgain)
    } else {
        Ok(has_begun)
    }
}
