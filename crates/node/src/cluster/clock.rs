//! The cluster's time, by which records arrive and silence moves watermarks.
//!
//! It is the median of this node's clock and a few others', carried forward by the monotonic clock. So a wrong clock,
//! even this node's own, closes no window early and holds none open. Another's reading is taken as of when it got
//! here, so a delay can only make the time too early, which is safe.

use std::time::Duration;

use chrono::Utc;
use firstlight_model::stream::{Micros, micros};
use firstlight_model::{Failure, JobId, NodeId};
use firstlight_transport::Call;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::cluster::wire::{Request, decode, encode};
use crate::node::Context;

const WITNESSES: usize = 4;
const REFRESH_PERIOD: Duration = Duration::from_secs(10);
const PATIENCE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Clock {
    /// The cluster's time when this node started.
    origin: Mutex<Option<Micros>>,
    /// When the others were last asked. It is held while they are.
    asked: tokio::sync::Mutex<Option<Duration>>,
}

impl Context {
    /// It fails only if this node has never heard the time from any other, and there are others.
    pub(crate) async fn cluster_time(&self) -> Result<Micros, Failure> {
        let known = *self.clock.origin.lock();
        let asking =
            if known.is_some() { self.clock.asked.try_lock().ok() } else { Some(self.clock.asked.lock().await) };
        if let Some(mut asked) = asking
            && (self.clock.origin.lock().is_none() || asked.is_none_or(|asked| self.now() > asked + REFRESH_PERIOD))
        {
            *asked = Some(self.now());
            self.compare_clocks().await;
        }
        let origin = self.clock.origin.lock().ok_or_else(|| {
            Failure::Transient(format!("{} cannot check its clock, since no other node answers", self.name))
        })?;
        Ok(origin + micros(self.now()))
    }

    async fn compare_clocks(&self) {
        // The nodes that follow this one, so that every node is asked as often as any other.
        let mut others = self.membership.members().ids();
        others.retain(|&other| other != self.id);
        others.sort_by_key(|other| other.seat.wrapping_sub(self.id.seat));
        let asks = others.iter().take(WITNESSES).map(|&other| timeout(PATIENCE, self.origin_by(other)));
        let mut origins: Vec<Micros> = join_all(asks).await.into_iter().flatten().flatten().collect();
        if origins.is_empty() && !others.is_empty() {
            return;
        }
        origins.push(Utc::now().timestamp_micros() - micros(self.now()));
        let mut known = self.clock.origin.lock();
        *known = Some(median(origins, *known));
    }

    async fn origin_by(&self, other: NodeId) -> Option<Micros> {
        let reply = self.exchange.call(other, JobId(0), encode(&Request::Time)).recv().await.ok()??;
        Some(decode::<Micros>(&reply).ok()? - micros(self.now()))
    }
}

pub(crate) async fn tell_time(mut call: Call) {
    if call.send(encode(&Utc::now().timestamp_micros())).await.is_ok() {
        call.finish();
    }
}

/// Of two in the middle, it takes the one nearer to what was believed before, or else the earlier.
fn median(mut readings: Vec<Micros>, before: Option<Micros>) -> Micros {
    readings.sort_unstable();
    let (earlier, later) = (readings[(readings.len() - 1) / 2], readings[readings.len() / 2]);
    if before.is_some_and(|before| later.abs_diff(before) < earlier.abs_diff(before)) { later } else { earlier }
}
