//! Which node gets what. Rendezvous hashing, so that a map returns to where its blocks are cached, and a dead node's
//! share spreads over all the others.

use firstlight_model::stream::StreamId;
use firstlight_model::{JobId, Label, NodeId, Span, mix};

use crate::{JobState, MapPurpose, MapTask};

/// Which of `members` should take over a job whose coordinator is gone. Every node reaches the same answer.
pub fn successor(job: JobId, members: &[NodeId]) -> Option<NodeId> {
    members.iter().copied().max_by_key(|&node| affinity(job.0, node))
}

pub(super) fn affinity(key: u64, node: NodeId) -> u64 {
    mix(key, u64::from(node.seat))
}

/// Gives each span to the node that it is most drawn to, among those that do not yet have an even share.
pub(super) fn deal_by_affinity(label: &Label, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let mut hands = vec![Vec::new(); nodes.len()];
    let (even_share, mut extras) = (label.spans().len() / nodes.len(), label.spans().len() % nodes.len());
    for &span in label.spans() {
        let room = even_share + usize::from(extras > 0);
        let with_room = (0..nodes.len()).filter(|&at| hands[at].len() < room);
        let chosen = with_room.max_by_key(|&at| affinity(u64::from(span.map), nodes[at])).expect("the shares add up");
        hands[chosen].push(span);
        extras -= usize::from(hands[chosen].len() > even_share);
    }
    labelled(nodes, hands)
}

/// Deals all of a job's `maps`, even those that it has no chunks in. Otherwise its filter would change where they go.
pub(super) fn deal_first(label: &Label, maps: u32, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let all: Label = (0..maps).map(|map| Span { map, start: 0, end: u32::MAX }).collect();
    let hands = deal_by_affinity(&all, nodes).into_iter().map(|(node, hand)| (node, hand.intersection(label)));
    hands.filter(|(_, hand)| !hand.is_empty()).collect()
}

/// Gives each of a stream's `maps` to the node that sequences it, and so has its chunks decoded for every query.
pub(super) fn deal_to_sequencers(label: &Label, maps: u32, nodes: &[NodeId], stream: StreamId) -> Vec<(NodeId, Label)> {
    let places = stream.place(maps, nodes);
    let hand = |&node| label.spans().iter().filter(|span| places[span.map as usize] == node).copied().collect();
    labelled(nodes, nodes.iter().map(hand).collect())
}

/// Cuts `label` into equal parts wherever they fall. Only for reruns, whose parcels need not continue a prefix.
pub(super) fn deal_evenly(label: &Label, nodes: &[NodeId]) -> Vec<(NodeId, Label)> {
    let mut hands = vec![Vec::new(); nodes.len()];
    let share = label.len().div_ceil(nodes.len() as u64) as u32;
    let mut dealt = 0;
    for &(mut rest) in label.spans() {
        while rest.start < rest.end {
            let taken = (rest.end - rest.start).min(share - dealt % share);
            hands[(dealt / share) as usize].push(Span { end: rest.start + taken, ..rest });
            rest.start += taken;
            dealt += taken;
        }
    }
    labelled(nodes, hands)
}

fn labelled(nodes: &[NodeId], hands: Vec<Vec<Span>>) -> Vec<(NodeId, Label)> {
    nodes.iter().zip(hands).filter(|(_, hand)| !hand.is_empty()).map(|(&node, hand)| (node, hand.into())).collect()
}

impl JobState {
    pub(super) fn add_map_task(&mut self, node: NodeId, todo: Label, purpose: MapPurpose) {
        self.map_tasks.push(MapTask { id: self.next_map_task, node, todo, committed_parcels: 0, purpose });
        self.next_map_task += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn nodes(count: u32) -> Vec<NodeId> {
        (0..count).map(|seat| NodeId { seat, incarnation: 1 }).collect()
    }

    fn maps(count: u32) -> Label {
        (0..count).map(|map| Span { map, start: 0, end: 10 }).collect()
    }

    #[test]
    fn shares_are_even_and_mostly_survive_the_loss_of_a_node() {
        let (before, after) = (deal_by_affinity(&maps(240), &nodes(16)), deal_by_affinity(&maps(240), &nodes(15)));
        assert!(before.iter().all(|(_, hand)| hand.spans().len() == 15));
        assert!(after.iter().all(|(_, hand)| hand.spans().len() == 16));
        let stayed: usize =
            before.iter().zip(&after).map(|((_, old), (_, new))| old.intersection(new).spans().len()).sum();
        assert!(stayed > 190, "only {stayed} of 240 maps stayed");
    }

    #[test]
    fn a_rerun_of_one_map_is_spread_over_many_nodes() {
        let hands = deal_evenly(&maps(1), &nodes(4));
        assert_eq!(hands.iter().map(|(_, hand)| hand.len()).collect::<Vec<_>>(), [3, 3, 3, 1]);
        assert_eq!(hands.iter().flat_map(|(_, hand)| hand.chunks()).collect::<Label>(), maps(1));
    }
}
