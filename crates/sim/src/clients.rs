//! Simulated clients, and the event streams by which nodes serve them.
//!
//! A client here has no defences of its own: it believes all that it is sent, and may forget what it last saw when it
//! attaches again. So promise 3 rests on the nodes' [`Floor`]s alone.
//!
//! A stream's [`Failover`] is the real one. Its surroundings differ only for the worse: a crash is found by its
//! silence, and a deposed coordinator on the stream's own node is heard too.

use std::rc::Rc;
use std::time::Duration;

use firstlight_model::NodeId;
use firstlight_protocol::{Commit, Ending, Failover, Floor, JobState, Published, Time};

use crate::Mark;
use crate::checks::Answer;
use crate::network::CALL_SILENCE;
use crate::rng::millis;
use crate::world::{World, trace};

/// How often a client looks at its stream.
const LOOK: Duration = millis(500);

/// A client leaves a node that has sent nothing, not even a space, for this long.
const CLIENT_TIMEOUT: Duration = millis(1500);

/// How often a stream looks at its feed.
const RECONNECT_PAUSE: Duration = millis(100);

/// A cancel that has had no effect for this long is refused, and the client asks the next node.
const CANCEL_WAIT: Duration = millis(10_000);

/// A node gives the store this much longer than a request takes to fail here.
const STORE_GRACE: Duration = millis(1000);

pub(crate) struct SimClient {
    stream: EventStream,
    /// The stream's floor, once its node has read the job state.
    floor: Option<Floor>,
    feed: Option<Feed>,
    failover: Option<Failover>,
    served_at: Time,
    /// The cut of the last answer that it was given, and that answer's weight.
    pub(crate) seen: (u64, u64),
    /// How many windows this stream has given it. Each stream gives them all again.
    windows: u64,
    pub(crate) has_ending: bool,
}

/// One attachment of one client.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EventStream {
    client: usize,
    number: u32,
    node: NodeId,
}

/// A stream's call for one coordinator's updates.
#[derive(Clone, Copy)]
struct Feed {
    epoch: u32,
    owner: NodeId,
    /// The node that passes the updates on, which is the stream's own if the call is direct.
    via: NodeId,
    /// When the route to the coordinator last worked.
    connected_at: Time,
    /// When the coordinator was last asked. Asking may be lost here, so it is repeated.
    asked_at: Time,
    /// Whether an update has come. Repeated asking repeats the latest, which a real feed gives only once.
    has_update: bool,
}

impl SimClient {
    fn new(stream: EventStream, now: Time, seen: (u64, u64)) -> SimClient {
        SimClient {
            stream,
            floor: None,
            feed: None,
            failover: None,
            served_at: now,
            seen,
            windows: 0,
            has_ending: false,
        }
    }
}

impl World {
    pub(crate) fn start_clients(&mut self) {
        for client in 0..self.scenario.clients as usize {
            let stream = EventStream { client, number: 0, node: self.nodes[0].id };
            self.clients.push(SimClient::new(stream, self.now, (0, 0)));
            // The first is the one that submitted the job, and so follows it from its birth.
            if client == 0 {
                self.clients[client].floor = Some(Floor::new(0, 0));
                self.open_feed(stream, 1, stream.node, stream.node);
                self.serve_stream(stream);
            } else {
                self.attach_elsewhere(client);
            }
            self.look(client);
        }
    }

    /// Sends an estimate from the coordinator's node to a stream's.
    pub(crate) fn pass_on(&mut self, from: NodeId, via: NodeId, stream: EventStream, answer: Rc<Answer>) {
        self.send(from, via, move |world| {
            if via != stream.node {
                return world.pass_on(via, stream.node, stream, answer);
            }
            let now = world.clock(stream.node);
            world.catch_up(stream, &answer.published);
            let Some(SimClient { floor: Some(floor), feed, failover, seen, .. }) = world.client_of(stream) else {
                return;
            };
            let is_first = feed.as_mut().is_some_and(|feed| !std::mem::replace(&mut feed.has_update, true));
            let is_admitted = floor.admit(answer.commit.seq);
            if let Some(failover) = failover.as_mut().filter(|_| is_first || is_admitted) {
                failover.on_update(now);
            }
            if is_admitted {
                world.give_answer(stream.client, &answer.commit);
            } else if answer.commit.seq < seen.0 {
                world.mark(Mark::StaleAnswerRefused);
            }
        });
    }

    /// The coordinators that the streams on a node follow.
    pub(crate) fn followed_from(&self, id: NodeId) -> impl Iterator<Item = NodeId> {
        let served = self.clients.iter().filter(move |client| client.stream.node == id && !client.has_ending);
        served.filter_map(|client| Some(client.failover?.coordinator()))
    }

    fn catch_up(&mut self, stream: EventStream, published: &Published) {
        let Some(&mut SimClient { windows, .. }) = self.client_of(stream) else { return };
        self.clients[stream.client].windows = self.give_windows(published, windows);
    }

    /// The stream's client, while that still listens to it.
    fn client_of(&mut self, stream: EventStream) -> Option<&mut SimClient> {
        Some(&mut self.clients[stream.client]).filter(|client| client.stream == stream && !client.has_ending)
    }

    fn look(&mut self, client: usize) {
        let SimClient { served_at, has_ending, .. } = self.clients[client];
        if has_ending {
            return;
        }
        if self.now - served_at > CLIENT_TIMEOUT || self.hazard(self.scenario.hazards.reattach_percent) {
            self.mark(Mark::ClientReattached);
            self.attach_elsewhere(client);
        }
        if let Some(waited) = self.scenario.cancel_at.and_then(|at| self.now.checked_sub(at)) {
            let seat = self.clients[client].stream.node.seat + waited.div_duration_f32(CANCEL_WAIT) as u32;
            let node = self.nodes[(seat % self.scenario.nodes) as usize].id;
            self.on(node, Duration::ZERO, move |world| world.cancel(node));
        }
        self.after(LOOK, move |world| world.look(client));
    }

    fn cancel(&mut self, node: NodeId) {
        let read = |world: &mut World| world.store.job_state().map(|job_state| job_state.coordinator);
        self.ask_store(node, read, move |world, owner| {
            let Some(owner) = owner.flatten() else { return };
            world.checker.may_stop = true;
            world.send(node, owner, move |world| _ = world.tell_coordinator(owner, |it, _| it.cancel()));
        });
    }

    fn attach_elsewhere(&mut self, client: usize) {
        let SimClient { stream: last, seen, .. } = self.clients[client];
        let living: Vec<NodeId> = self.nodes.iter().filter(|node| node.process.is_some()).map(|node| node.id).collect();
        let Some(node) = self.pick_other(&living, &[last.node]).or(living.first().copied()) else { return };
        let stream = EventStream { client, number: last.number + 1, node };
        trace!(self, "client {client} attaches to {node}");
        self.clients[client] = SimClient::new(stream, self.now, seen);
        // Half of the clients forget what they have seen, so that only the stored cut protects them.
        let after = if self.rng.percent(50) { seen.0 } else { 0 };
        self.on(node, Duration::ZERO, move |world| {
            world.serve_stream(stream);
            world.read_job_state(stream, move |world, job_state, _| {
                world.clients[client].floor = Some(Floor::new(after, job_state.commit.seq));
                let (now, health, members) =
                    (world.clock(node), world.health(node), world.process(node).members.clone());
                let (failover, relay) = Failover::attach(now, job_state, after > 0, node, &members, &health);
                world.clients[client].failover = Some(failover);
                world.open_feed(stream, job_state.epoch, job_state.coordinator, relay.unwrap_or(node));
            });
        });
    }

    fn pick_other(&mut self, nodes: &[NodeId], except: &[NodeId]) -> Option<NodeId> {
        let others: Vec<NodeId> = nodes.iter().copied().filter(|node| !except.contains(node)).collect();
        (!others.is_empty()).then(|| self.rng.pick(&others))
    }

    /// Ends the stream if the store is away or the job is over. Or else `then` gets the job state, and whether its
    /// coordinator holds a lease.
    fn read_job_state(&mut self, stream: EventStream, then: impl FnOnce(&mut World, &JobState, bool) + 'static) {
        let read = |world: &mut World| {
            let job_state = world.store.job_state()?;
            Some((job_state.clone(), world.store.holds_lease(world.now, job_state.coordinator)))
        };
        self.ask_store(stream.node, read, move |world, found| {
            if let Some(window_progress) =
                found.iter().flatten().find_map(|(job_state, _)| job_state.window_progress.as_ref())
            {
                world.catch_up(stream, &window_progress.published);
            }
            let Some(client) = world.client_of(stream) else { return };
            let Some((job_state, holds_lease)) = found.flatten() else {
                return world.on(stream.node, STORE_GRACE, move |world| world.end_stream(stream));
            };
            client.has_ending = job_state.ending.is_some();
            match job_state.ending {
                None => then(world, &job_state, holds_lease),
                Some(Ending::Failed(_)) => {}
                Some(_) if job_state.window_progress.is_some() => {}
                Some(_) => match world.store.results[&job_state.epoch].clone() {
                    Some(answer) => world.give_answer(stream.client, &answer.commit),
                    // If the stored cut has no answer, the job stops with its coverage, and no rows.
                    None if world.cannot_answer(&job_state.commit) => {
                        world.give_answer(stream.client, &job_state.commit)
                    }
                    None => world.check_coverage(stream.client, world.clients[stream.client].seen.1, 0),
                },
            }
        });
    }

    /// A process that exits closes its sockets, so its clients need not wait to find that it is gone.
    pub(crate) fn exit(&mut self, id: NodeId) {
        self.crash(id);
        let streams = self.clients.iter().map(|client| client.stream).filter(|stream| stream.node == id);
        streams.collect::<Vec<_>>().into_iter().for_each(|stream| self.end_stream(stream));
    }

    fn end_stream(&mut self, stream: EventStream) {
        if self.client_of(stream).is_some() {
            self.mark(Mark::ClientReattached);
            self.attach_elsewhere(stream.client);
        }
    }

    fn open_feed(&mut self, stream: EventStream, epoch: u32, owner: NodeId, via: NodeId) {
        let now = self.now;
        let feed = Feed { epoch, owner, via, connected_at: now, asked_at: now, has_update: false };
        let failover = Failover::new(self.clock(stream.node), epoch, owner);
        self.clients[stream.client].failover.get_or_insert(failover);
        self.clients[stream.client].feed = Some(feed);
        self.follow(stream, feed);
    }

    /// The node's loop for one stream: it watches the feed, and rereads the job state when the feed is lost or quiet.
    fn serve_stream(&mut self, stream: EventStream) {
        let now = self.now;
        let Some(client) = self.client_of(stream) else { return };
        client.served_at = now;
        let feed = client.feed.take();
        self.on(stream.node, RECONNECT_PAUSE, move |world| world.serve_stream(stream));
        let Some(mut feed) = feed else { return };

        let is_connected = self.is_linked(stream.node, feed.via) && self.is_linked(feed.via, feed.owner);
        let is_refused = is_connected && self.process(feed.owner).coordinator_driver.is_none();
        if is_refused || now - feed.connected_at >= CALL_SILENCE {
            return self.on_feed_lost(stream);
        }
        if is_connected {
            feed.connected_at = now;
        }
        if now - feed.asked_at >= LOOK {
            feed.asked_at = now;
            self.follow(stream, feed);
        }
        let (clock, health) = (self.clock(stream.node), self.health(stream.node));
        if self.clients[stream.client].failover.as_mut().is_some_and(|failover| failover.take_recheck(clock, &health)) {
            self.read_job_state(stream, move |world, job_state, _| {
                let (clock, health) = (world.clock(stream.node), world.health(stream.node));
                let SimClient { feed: open, failover, .. } = &mut world.clients[stream.client];
                if failover.as_mut().is_some_and(|failover| failover.is_left_behind(clock, job_state, &health)) {
                    return world.end_stream(stream);
                }
                let is_superseded = failover.is_some_and(|failover| failover.is_superseded(job_state));
                if open.take_if(|open| open.epoch == feed.epoch && is_superseded).is_some() {
                    world.on_feed_lost(stream);
                }
            });
        }
        self.clients[stream.client].feed = Some(feed);
    }

    fn on_feed_lost(&mut self, stream: EventStream) {
        self.read_job_state(stream, move |world, job_state, holds_lease| {
            let (me, now, health) = (stream.node, world.clock(stream.node), world.health(stream.node));
            let members = world.process(me).members.clone();
            let Some(failover) = &mut world.clients[stream.client].failover else { return };
            let reconnect = failover.on_feed_lost(now, job_state, me, &members, &health);
            if reconnect.ends_if_leased && holds_lease {
                return world.end_stream(stream);
            }
            world.open_feed(stream, job_state.epoch, job_state.coordinator, reconnect.relay.unwrap_or(me));
        });
    }

    fn follow(&mut self, stream: EventStream, Feed { epoch, owner, via, .. }: Feed) {
        self.send(stream.node, via, move |world| {
            world.send(via, owner, move |world| world.subscribe(stream, owner, via));
        });
        if self.process(stream.node).coordinator_driver.as_ref().is_some_and(|own| own.epoch() < epoch) {
            self.subscribe(stream, stream.node, stream.node);
        }
    }

    fn subscribe(&mut self, stream: EventStream, owner: NodeId, via: NodeId) {
        let Some(coordinator_driver) = &mut self.process(owner).coordinator_driver else { return };
        coordinator_driver.followers.insert(stream, via);
        if let Some(answer) = coordinator_driver.shown.clone() {
            self.pass_on(owner, via, stream, answer);
        }
    }

    fn cannot_answer(&self, commit: &Commit) -> bool {
        let fails_in_a_stage = self.spec.runs_stages_at(commit) && self.culprit_at_cut(commit.seq).is_some();
        self.has_no_answer(commit) || fails_in_a_stage && !commit.complete
    }

    fn give_answer(&mut self, client: usize, commit: &Commit) {
        let given = (commit.seq, commit.totals.weight);
        let before = std::mem::replace(&mut self.clients[client].seen, given);
        self.check_coverage(client, before.1, given.1);
        if client == 0 && given.1 > before.1 {
            self.outcome.refreshed_at.push(self.now);
        }
    }
}
