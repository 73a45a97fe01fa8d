//! When a coordinator gives its job to another node: because it seems to be cut off, or its node is draining or starved.
//!
//! It names its successor in the job state, and retires once that is stored.

use firstlight_model::NodeId;

use super::placement::affinity;
use super::writer::StateWriter;
use crate::health::peers::Peers;
use crate::{JobState, Liveness, Reason, Remedy, Time};

/// If this many coordinators in a row could not reach a majority, nobody can, and the job goes on with whoever is left.
const HANDOVERS_MAX: usize = 2;

/// Whether the coordinator keeps its job.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Handover {
    Stay,
    /// The coordinator hears from so few nodes that it is probably the one cut off, so it must not take their tasks
    /// away.
    Undecided,
    Done,
}

/// The coordinator that last gave the job up for a fault of its own, and which fault.
pub(super) fn last_resignation(state: &JobState) -> Option<(NodeId, Reason)> {
    let node = *state.resigned.last()?;
    let verdict =
        state.verdicts.latest().filter(|it| it.node == node && it.remedy == Remedy::CoordinatorReplaced).last();
    Some((node, verdict.map_or(Reason::CutOff, |it| it.reason)))
}

/// `is_starved` says that this node holds the job's answers up for lack of processor time.
pub(super) fn hand_over_if_needed(now: Time, writer: &mut StateWriter, peers: &Peers, is_starved: bool) -> Handover {
    let revision = writer.state().revision;
    // The doubt starts with suspicion, because nodes that fell silent together do not time out together.
    if writer.state().resigned.len() < HANDOVERS_MAX
        && peers.silent_majority(now, |it| it >= Liveness::Suspected).is_some()
    {
        // If the silent nodes are in fact dead, the job is taken over again when the successor's lease lapses.
        let silent = peers.silent_majority(now, |it| matches!(it, Liveness::Dead(_))).unwrap_or_default();
        let Some(successor) = silent.into_iter().max_by_key(|&node| affinity(revision, node)) else {
            return Handover::Undecided;
        };
        let state = writer.edit();
        state.coordinator = successor;
        state.resigned.push(peers.me());
        writer.record_verdict(peers.me(), Reason::CutOff, Remedy::CoordinatorReplaced);
        return Handover::Done;
    }
    let (me, health) = (peers.me(), peers.health());
    let is_holding_up = is_starved && writer.state().resigned.len() < HANDOVERS_MAX;
    let reason = match peers.is_leaving(me) {
        true => Reason::Draining,
        false if is_holding_up => Reason::Starved,
        false => return Handover::Stay,
    };
    let is_fit = |node: NodeId| reason == Reason::Draining || !health.is_starved(node);
    let staying = peers
        .trusted(now)
        .into_iter()
        .filter(|&node| !peers.is_leaving(node) && !peers.is_overdue(now, node) && is_fit(node));
    let Some(successor) = staying.max_by_key(|&node| affinity(revision, node)) else { return Handover::Stay };
    let state = writer.edit();
    state.coordinator = successor;
    if reason == Reason::Starved {
        state.resigned.push(me);
    }
    writer.record_verdict(me, reason, Remedy::CoordinatorReplaced);
    Handover::Done
}
