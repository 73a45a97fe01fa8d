//! Messages and calls between nodes.
//!
//! The model is weaker than the real transport: anything may be lost, repeated or reordered, and a call that fails may
//! have been served, or be served later. The only guarantee is that every call ends exactly once.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use firstlight_model::NodeId;

use crate::Mark;
use crate::rng::millis;
use crate::world::World;

/// A call fails once the other end has been silent for this long.
pub(crate) const CALL_SILENCE: Duration = millis(2000);

/// The longest that a hazard holds a message up.
const DELAY_MAX: Duration = millis(3000);

type OnEnd<T> = Box<dyn FnOnce(&mut World, Option<T>)>;

/// A call that has been made, and that [`World::reply`] ends.
pub(crate) struct PendingCall<T> {
    caller: NodeId,
    server: NodeId,
    on_end: RefCell<Option<OnEnd<T>>>,
}

impl<T> PendingCall<T> {
    fn end(&self, world: &mut World, reply: Option<T>) {
        if let Some(on_end) = self.on_end.take() {
            on_end(world, reply);
        }
    }
}

impl World {
    /// Has `to` run `receive`: once, or twice, or never. Says whether it is on its way.
    pub(crate) fn send(
        &mut self,
        from: NodeId,
        to: NodeId,
        receive: impl FnOnce(&mut World) + Clone + 'static,
    ) -> bool {
        if self.hazard(self.scenario.hazards.repeat_percent) && self.transmit(from, to, receive.clone()) {
            self.mark(Mark::MessageRepeated);
        }
        self.transmit(from, to, receive)
    }

    /// Has `server` run `serve`, and then `caller` run `on_end` with the reply, or with none if the call failed.
    pub(crate) fn call<T: 'static>(
        &mut self,
        caller: NodeId,
        server: NodeId,
        serve: impl FnOnce(&mut World, Rc<PendingCall<T>>) + Clone + 'static,
        on_end: impl FnOnce(&mut World, Option<T>) + 'static,
    ) {
        let call = Rc::new(PendingCall { caller, server, on_end: RefCell::new(Some(Box::new(on_end))) });
        let served = call.clone();
        if self.is_alive(server) && self.send(caller, server, move |world| serve(world, served)) {
            self.watch(call);
        } else {
            self.dial(caller, server);
            self.break_off(call);
        }
    }

    pub(crate) fn reply<T: 'static>(&mut self, call: Rc<PendingCall<T>>, reply: Option<T>) {
        let ended = call.clone();
        if !self.transmit(call.server, call.caller, move |world| ended.end(world, reply)) {
            self.break_off(call);
        }
    }

    fn transmit(&mut self, from: NodeId, to: NodeId, receive: impl FnOnce(&mut World) + 'static) -> bool {
        self.dial(from, to);
        if !self.is_heard(from, to) || self.hazard(self.scenario.hazards.loss_percent) {
            return false;
        }
        let mut delay = self.rng.about(self.scenario.latency);
        if self.hazard(self.scenario.hazards.delay_percent) {
            delay += self.rng.up_to(DELAY_MAX);
        }
        self.on(to, delay, receive);
        true
    }

    /// Tells the sender's detector if nothing listens at `to`.
    fn dial(&mut self, from: NodeId, to: NodeId) {
        if self.is_refused(from, to) && self.is_alive(from) {
            self.process(from).detector.on_refused(to);
        }
    }

    /// Whether a connection between the two carries its heartbeats.
    pub(crate) fn is_linked(&self, one: NodeId, other: NodeId) -> bool {
        let speaks = |from, to| self.is_alive(from) && !self.is_frozen(from) && self.is_heard(from, to);
        speaks(one, other) && speaks(other, one)
    }

    pub(crate) fn is_heard(&self, from: NodeId, to: NodeId) -> bool {
        self.is_upgraded(from) == self.is_upgraded(to)
            && self.node(from).active_faults.unheard_by.get(&to.seat).is_none_or(|&until| until <= self.now)
    }

    /// A connection may be reset at once, or found dead only by its silence.
    fn break_off<T: 'static>(&mut self, call: Rc<PendingCall<T>>) {
        let delay = self.rng.pick(&[millis(1), millis(400), CALL_SILENCE]);
        self.on(call.caller, delay, move |world| call.end(world, None));
    }

    fn watch<T: 'static>(&mut self, call: Rc<PendingCall<T>>) {
        self.on(call.caller, CALL_SILENCE, move |world| {
            let PendingCall { caller, server, .. } = *call;
            if !world.is_alive(server) || world.is_frozen(server) || !world.is_heard(server, caller) {
                call.end(world, None);
            } else if call.on_end.borrow().is_some() {
                world.watch(call);
            }
        });
    }
}
