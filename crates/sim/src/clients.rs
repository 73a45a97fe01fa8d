//! The people who watch the job, and the streams by which nodes serve them.
//!
//! A client here has no defences of its own: it believes all that it is sent, and may forget what it last saw when it
//! attaches again. So promise 3 rests on the nodes' [`Floor`]s alone.

use std::rc::Rc;
use std::time::Duration;

use firstlight_model::NodeId;
use firstlight_protocol::{Ending, Floor, Ledger, Time};

use crate::Mark;
use crate::checks::Answer;
use crate::dice::millis;
use crate::world::World;

/// How often a stream looks at the ledger, and a client at its stream.
const LOOK: Duration = millis(500);

/// A client goes to another node once its own has not reached the store and the coordinator for this long.
const CLIENT_PATIENCE: Duration = millis(1500);

pub(crate) struct Client {
    stream: Stream,
    /// The stream's floor, once its node has read the ledger.
    floor: Option<Floor>,
    served_at: Time,
    /// The cut of the last answer that it was given, and that answer's weight.
    pub(crate) seen: (u64, u64),
    pub(crate) has_ending: bool,
}

/// One attachment of one client.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stream {
    client: usize,
    number: u32,
    node: NodeId,
}

impl World {
    pub(crate) fn start_clients(&mut self) {
        for client in 0..self.scenario.clients as usize {
            let stream = Stream { client, number: 0, node: self.nodes[0].id };
            // The first is the one that submitted the job, and so follows it from its birth.
            let floor = (client == 0).then(|| Floor::new(0, 0));
            self.clients.push(Client { stream, floor, served_at: self.now, seen: (0, 0), has_ending: false });
            if floor.is_some() {
                self.follow(stream, stream.node);
            } else {
                self.attach_elsewhere(client);
            }
            self.look(client);
        }
    }

    /// Sends an estimate from the coordinator's node to a stream's.
    pub(crate) fn pass_on(&mut self, from: NodeId, stream: Stream, answer: Rc<Answer>) {
        self.send(from, stream.node, move |world| {
            let client = &mut world.clients[stream.client];
            let Some(floor) = client.floor.as_mut().filter(|_| client.stream == stream && !client.has_ending) else {
                return;
            };
            if floor.admit(answer.commit.seq) {
                world.give_answer(stream.client, Some(&answer));
            } else if answer.commit.seq < client.seen.0 {
                world.mark(Mark::StaleAnswerRefused);
            }
        });
    }

    fn look(&mut self, client: usize) {
        let Client { served_at, has_ending, .. } = self.clients[client];
        if has_ending {
            return;
        }
        if self.now - served_at > CLIENT_PATIENCE || self.hazard(self.scenario.hazards.reattach_percent) {
            self.mark(Mark::ClientReattached);
            self.attach_elsewhere(client);
        }
        let Client { stream, seen, .. } = self.clients[client];
        let after = if self.dice.percent(50) { seen.0 } else { 0 };
        self.on(stream.node, Duration::ZERO, move |world| {
            let read = |world: &mut World| world.store.ledger().cloned();
            world.ask_store(stream.node, read, move |world, ledger| match ledger.flatten() {
                Some(ledger) if world.clients[client].stream == stream => world.serve(stream, after, &ledger),
                _ => {}
            });
        });
        self.after(LOOK, move |world| world.look(client));
    }

    fn attach_elsewhere(&mut self, client: usize) {
        let living: Vec<NodeId> = self.nodes.iter().filter(|node| node.process.is_some()).map(|node| node.id).collect();
        let client = &mut self.clients[client];
        if !living.is_empty() {
            client.stream = Stream { number: client.stream.number + 1, node: self.dice.pick(&living), ..client.stream };
            (client.floor, client.served_at) = (None, self.now);
        }
    }

    fn serve(&mut self, stream: Stream, after: u64, ledger: &Ledger) {
        let client = &mut self.clients[stream.client];
        client.floor.get_or_insert(Floor::new(after, ledger.commit.seq));
        client.has_ending |= ledger.ending.is_some();
        match ledger.ending {
            Some(Ending::Failed(_)) => {}
            Some(_) => self.give_answer(stream.client, self.store.results[&ledger.epoch].clone().as_deref()),
            None if self.scenario.cancel_at.is_some_and(|at| at <= self.now) => {
                self.judge.may_stop = true;
                let owner = ledger.coordinator;
                self.send(stream.node, owner, move |world| _ = world.tell_coordinator(owner, |it, _| it.cancel()));
            }
            None => {
                let owner = ledger.coordinator;
                self.follow(stream, owner);
                self.follow(stream, stream.node);
                self.send(stream.node, owner, move |world| world.confirm(stream, owner));
            }
        }
    }

    /// A stream hears from any coordinator on its own node, and from all that it has ever followed, deposed or not.
    fn follow(&mut self, stream: Stream, owner: NodeId) {
        self.send(stream.node, owner, move |world| {
            let Some(coordinating) = &mut world.process(owner).coordinating else { return };
            coordinating.followers.insert(stream);
            if let Some(answer) = coordinating.shown.clone() {
                world.pass_on(owner, stream, answer);
            }
        });
    }

    fn confirm(&mut self, stream: Stream, owner: NodeId) {
        if self.process(owner).coordinating.is_some() {
            self.send(owner, stream.node, move |world| world.clients[stream.client].served_at = world.now);
        }
    }

    fn give_answer(&mut self, client: usize, answer: Option<&Answer>) {
        let given = answer.map_or((0, 0), |answer| (answer.commit.seq, answer.commit.tally.weight));
        let before = std::mem::replace(&mut self.clients[client].seen, given);
        self.check_coverage(client, before.1, given.1);
        if client == 0 && given.1 > before.1 {
            self.outcome.refreshed_at.push(self.now);
        }
    }
}
