//! Sends the workers' reports, so that those for one node travel in one message.
//!
//! Periodic reports are held until the node's next tick. A report that an answer may wait for leaves at once,
//! and takes along whatever is held for the same node.

use std::collections::HashMap;
use std::sync::Arc;

use firstlight_model::{JobId, NodeId};
use firstlight_protocol::Report;
use firstlight_transport::{Exchange, MAX_CONTROL_BYTES};
use parking_lot::Mutex;

use crate::cluster::health::HealthMonitor;
use crate::cluster::wire::{Message, encode};

pub(crate) struct ReportOutbox {
    exchange: Exchange,
    health: Arc<HealthMonitor>,
    held: Mutex<HashMap<NodeId, Vec<(JobId, Report)>>>,
}

impl ReportOutbox {
    pub(crate) fn new(exchange: Exchange, health: Arc<HealthMonitor>) -> ReportOutbox {
        ReportOutbox { exchange, health, held: Mutex::default() }
    }

    pub(super) fn post(&self, to: NodeId, job: JobId, report: Report, is_urgent: bool) {
        let mut held = self.held.lock();
        held.entry(to).or_default().push((job, report));
        if is_urgent && let Some(reports) = held.remove(&to) {
            drop(held);
            self.send(to, reports);
        }
    }

    /// Sends all that is held.
    pub(super) fn flush(&self) {
        let held = std::mem::take(&mut *self.held.lock());
        held.into_iter().for_each(|(to, reports)| self.send(to, reports));
    }

    fn send(&self, to: NodeId, reports: Vec<(JobId, Report)>) {
        let message = Message::Reports(reports, self.health.current().own_vitals());
        let bytes = encode(&message);
        match message {
            Message::Reports(mut reports, _) if bytes.len() > MAX_CONTROL_BYTES && reports.len() > 1 => {
                let later = reports.split_off(reports.len() / 2);
                self.send(to, reports);
                self.send(to, later);
            }
            _ => self.exchange.send(to, bytes),
        }
    }
}
