//! Moves a job whose coordinator is heard and holds its lease, but alone cannot store what it has decided.
//!
//! Such a coordinator cannot hand its job over, since that takes a write too. So it asks a peer, which takes the job if its
//! own requests succeed while the stored job state stands still.
//!
//! Invariant: this affects only speed. The stuck write and the peer's first are conditional on one version, so only one lands.

use std::time::Duration;

use firstlight_model::{Failure, JobId};
use firstlight_storage::meta::Version;
use firstlight_storage::objects::unanswering_stores;
use firstlight_transport::Exchange;
use rand::seq::IteratorRandom;
use tokio::time::{sleep, timeout};

use crate::cluster::membership::Membership;
use crate::cluster::records::JobRecords;
use crate::cluster::wire::{Message, encode};

/// How long a write lasts before each request. This outlasts a leader election in etcd.
const REQUEST_PERIOD: Duration = Duration::from_secs(5);

/// The metadata store serves a peer well if it takes no longer than this for a read and a write.
const SERVICE_TIME_MAX: Duration = Duration::from_secs(1);

/// The peer then waits this long, since the store may just have come back for every node.
const GRACE: Duration = Duration::from_secs(3);

/// What a coordinator's write waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Awaited {
    ObjectStore,
    MetadataStore,
}

/// One write of a job state, which replaces the version `previous`.
pub(super) struct PendingWrite<'a> {
    pub(super) membership: &'a Membership,
    pub(super) exchange: &'a Exchange,
    pub(super) job: JobId,
    pub(super) previous: Option<Version>,
}

impl PendingWrite<'_> {
    /// Runs one `step` of the write, and asks for relief while that is stuck.
    pub(super) async fn run<T>(&self, awaited: Awaited, step: impl Future<Output = T>) -> T {
        let mut step = std::pin::pin!(step);
        loop {
            if let Ok(outcome) = timeout(REQUEST_PERIOD, &mut step).await {
                return outcome;
            }
            // A large result may take any time to save.
            if awaited == Awaited::MetadataStore || self.membership.is_leaving() && !unanswering_stores().is_empty() {
                self.ask_a_peer();
            }
        }
    }

    fn ask_a_peer(&self) {
        let members = self.membership.members();
        let staying = members.iter().filter(|member| member.id != self.membership.id() && !member.is_leaving);
        if let Some(peer) = staying.choose(&mut rand::rng()) {
            self.exchange.send(peer.id, encode(&Message::Relieve(self.job, self.previous)));
        }
    }
}

/// Whether the metadata store takes this node's writes. If so, this returns once the coordinator has had its [`GRACE`].
pub(super) async fn can_do_better(records: &JobRecords, membership: &Membership, job: JobId) -> bool {
    // The hint is written again as it is, only to try a write.
    let try_the_store = async {
        let Some(hint) = records.hint_of(job).await? else { return Ok::<_, Failure>(false) };
        records.hint(job, Some(hint.version), hint.value.coordinator).await.map(|()| true)
    };
    if membership.is_store_overloaded() || !matches!(timeout(SERVICE_TIME_MAX, try_the_store).await, Ok(Ok(true))) {
        return false;
    }
    sleep(GRACE).await;
    true
}
