//! Runs this node's [`Waitlist`]: gives it its coordinators' tickets and the time, and carries its messages.

use std::sync::Arc;

use firstlight_model::{JobId, NodeId};
use firstlight_protocol::{ClusterView, Need, TICK, Ticket, Waitlist, WaitlistAction, WaitlistMessage};
use firstlight_transport::Exchange;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::registry::{CoordinatorInput, CoordinatorRegistry};
use crate::cluster::clock::MonotonicClock;
use crate::cluster::health::HealthMonitor;
use crate::cluster::membership::Membership;
use crate::cluster::wire::{Message, encode};
use crate::jobs::job::Job;

/// This node's part in deciding which jobs finish now.
pub(crate) struct WaitlistDriver {
    pub(crate) waitlist: Mutex<Waitlist>,
    pub(crate) coordinators: Arc<CoordinatorRegistry>,
    pub(crate) membership: Membership,
    pub(crate) health: Arc<HealthMonitor>,
    pub(crate) exchange: Exchange,
    pub(crate) clock: MonotonicClock,
}

/// One coordinator's ticket, which is withdrawn when this is dropped.
pub(super) struct TicketHolder {
    driver: Arc<WaitlistDriver>,
    job: Arc<Job>,
    need: Option<Need>,
}

impl WaitlistDriver {
    /// Polls the waitlist for as long as the node runs.
    pub(crate) async fn run(self: Arc<Self>) {
        loop {
            sleep(TICK).await;
            self.poll(&mut self.waitlist.lock());
        }
    }

    pub(crate) fn on_message(&self, from: NodeId, message: WaitlistMessage) {
        let mut waitlist = self.waitlist.lock();
        waitlist.on_message(self.clock.now(), from, message);
        self.poll(&mut waitlist);
    }

    fn set_ticket(&self, job: JobId, ticket: Option<Ticket>) {
        let mut waitlist = self.waitlist.lock();
        if waitlist.set_ticket(self.clock.now(), job, ticket) {
            self.poll(&mut waitlist);
        }
    }

    /// Acts under the lock, so that an older message never overtakes a newer one.
    fn poll(&self, waitlist: &mut Waitlist) {
        let (members, health) = (self.membership.members(), self.health.current());
        let cluster =
            ClusterView { members: members.sorted_ids(), health: &health, state_bytes: members.state_bytes() };
        for action in waitlist.poll(self.clock.now(), cluster) {
            match action {
                WaitlistAction::Send(to, message) => self.exchange.send(to, encode(&Message::Waitlist(message))),
                WaitlistAction::Place(job, place) => _ = self.coordinators.tell(job, CoordinatorInput::Place(place)),
            }
        }
    }
}

impl TicketHolder {
    pub(super) fn new(driver: Arc<WaitlistDriver>, job: Arc<Job>) -> TicketHolder {
        TicketHolder { driver, job, need: None }
    }

    pub(super) fn set_need(&mut self, need: Option<Need>) {
        if std::mem::replace(&mut self.need, need) != need {
            let plan = &self.job.plan;
            let ticket = |need| Ticket { user: plan.user.clone(), submitted: plan.submitted.timestamp_micros(), need };
            self.driver.set_ticket(self.job.id, need.map(ticket));
        }
    }
}

impl Drop for TicketHolder {
    fn drop(&mut self) {
        self.set_need(None);
    }
}
