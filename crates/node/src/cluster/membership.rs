//! Which nodes there are. A node is a member while it holds a lease in the metadata store, and for [a while
//! longer](super::lingering) if that store is overloaded.
//!
//! Membership decides only where work is offered, never what an answer holds. A node that loses its lease keeps its
//! data, which is labelled and so still true, and is a member again as soon as it can reach the store.
//!
//! Invariant: the exchange knows only the members of this node's build, so no message or data passes between two builds.
//! Only work that goes through the stores alone, such as sequencing, is spread over all of them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use firstlight_model::api::NodeSummary;
use firstlight_model::{Failure, JobId, NodeId, Placement, stored, vital};
use firstlight_protocol::successor_in_larger_build;
use firstlight_storage::meta::{Lease, Listing, MetaStore, Put};
use firstlight_transport::Exchange;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::lingering::{Lingering, REJOIN_TIME};
use crate::cluster::starting::retry_step;
use crate::cluster::wire::{decode, encode};

const PREFIX: &str = "nodes/";
const SEATS_PREFIX: &str = "seats/";
const DRAINS_PREFIX: &str = "drains/";

/// How often a node looks again at the members that linger.
const LINGER_CHECK_PERIOD: Duration = Duration::from_secs(1);

/// A node's entry in the metadata store. Other builds of the same stored format read it, so it may only gain fields at its end.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Member {
    /// The build and the name come first in the encoding, so that any other build can read them.
    pub(crate) build: String,
    pub(crate) name: String,
    pub(crate) id: NodeId,
    /// Whether the node is draining or cannot reach an object store, and so should be given no more work.
    pub(crate) is_leaving: bool,
    pub(crate) url: String,
    pub(crate) exchange_address: SocketAddr,
    pub(crate) threads: u32,
    pub(crate) memory_bytes: u64,
    /// The stored format that the node writes.
    pub(crate) format: u8,
    /// The same for nodes that share a clock: see [`machine_id`].
    pub(crate) machine: u64,
    /// The node's `--kafka`.
    pub(crate) kafka: Vec<String>,
}

impl Member {
    /// The member's line in listings.
    pub(crate) fn summary(&self) -> NodeSummary {
        let Member { id, name, url, threads, memory_bytes, is_leaving: draining, build, .. } = self.clone();
        NodeSummary { id: name, incarnation: id.incarnation, url, threads, memory_bytes, draining, build, load: None }
    }
}

/// The members at one moment. They always include this node. A method gives only those of its build, unless it says otherwise.
pub(crate) struct Members {
    by_name: BTreeMap<String, Member>,
    build: String,
    sorted_ids: Vec<NodeId>,
    of_other_builds: Vec<NodeId>,
}

impl Members {
    /// The members that these entries show, one for each name.
    fn of(entries: impl Iterator<Item = Member>, me: &Member) -> Members {
        let mut members: Vec<Member> = entries.chain([me.clone()]).collect();
        // The last entry under each name wins. A restarted node's former incarnation may still hold its lease, but is
        // known to be over; and a notice of leaving overrides the same node's ordinary entry.
        members.sort_by_key(|member| (member.id == me.id, member.id.incarnation, member.is_leaving));
        let by_name: BTreeMap<_, _> = members.into_iter().map(|member| (member.name.clone(), member)).collect();
        let ids =
            |is_own| by_name.values().filter(move |it| (it.build == me.build) == is_own).map(|it| it.id).collect();
        let (mut sorted_ids, of_other_builds): (Vec<_>, _) = (ids(true), ids(false));
        sorted_ids.sort_unstable();
        Members { by_name, build: me.build.clone(), sorted_ids, of_other_builds }
    }

    /// The members, by name.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Member> {
        self.of_all_builds().filter(|member| member.build == self.build)
    }

    /// The members of every build, by name.
    pub(crate) fn of_all_builds(&self) -> impl Iterator<Item = &Member> {
        self.by_name.values()
    }

    pub(crate) fn ids_of_all_builds(&self) -> Vec<NodeId> {
        self.of_all_builds().map(|member| member.id).collect()
    }

    /// The members of other builds. There are some only during a rolling upgrade.
    pub(crate) fn of_other_builds(&self) -> &[NodeId] {
        &self.of_other_builds
    }

    /// The node to which a continuous job should move, if another build has come to have more nodes than this one.
    pub(crate) fn successor_in_larger_build(&self, job: JobId) -> Option<NodeId> {
        let mut staying = BTreeMap::<&str, Vec<NodeId>>::new();
        for member in self.of_all_builds().filter(|member| !member.is_leaving) {
            staying.entry(&member.build).or_default().push(member.id);
        }
        let own = staying.remove(&*self.build).unwrap_or_default();
        successor_in_larger_build(job, &own, staying.values().max_by_key(|nodes| nodes.len())?)
    }

    pub(crate) fn ids(&self) -> Vec<NodeId> {
        self.iter().map(|member| member.id).collect()
    }

    pub(crate) fn sorted_ids(&self) -> &[NodeId] {
        &self.sorted_ids
    }

    /// Where tables' blocks are read. A member that is leaving has none, unless all are.
    pub(crate) fn placement(&self) -> Placement {
        let all_leave = self.iter().all(|member| member.is_leaving);
        let staying = self.iter().filter(|member| all_leave || !member.is_leaving);
        Placement::new(staying.map(|member| (member.id.seat, member.threads)))
    }

    /// The memory that the members have for jobs' state, which is about half of all that they have.
    pub(crate) fn state_bytes(&self) -> u64 {
        self.iter().map(|member| member.memory_bytes / 2).sum()
    }

    /// The members that are draining.
    pub(crate) fn leaving(&self) -> Vec<NodeId> {
        self.iter().filter(|member| member.is_leaving).map(|member| member.id).collect()
    }

    /// A node's name, or its id if it is no longer a member of any build.
    pub(crate) fn name_of(&self, id: NodeId) -> String {
        self.of_all_builds()
            .find(|member| member.id.seat == id.seat)
            .map_or_else(|| id.to_string(), |member| member.name.clone())
    }
}

/// This node's identity, and its view of the members, which a watch keeps up to date. It is cheap to clone.
#[derive(Clone)]
pub(crate) struct Membership {
    meta: MetaStore,
    me: Arc<Member>,
    members: watch::Receiver<Arc<Members>>,
    lease_time: Duration,
}

impl Membership {
    /// Takes a lease, and from then on keeps the exchange's list of peers up to date.
    pub(crate) async fn join(
        meta: &MetaStore,
        me: &Member,
        exchange: Exchange,
        lease_time: Duration,
    ) -> Result<(Self, Lease), Failure> {
        let key = key_of(me.id);
        let lease = retry_step(meta, || meta.announce(&key, encode(me), lease_time)).await?;
        let mut listings = retry_step(meta, || meta.watch(PREFIX)).await?;

        let (this_node, store, mut lingering) = (me.clone(), meta.clone(), Lingering::new());
        let publish = move |listing: &Listing, lingering: &mut Lingering<Member>| {
            let listed = Vec::from_iter(listing.values().filter_map(|entry| decode::<Member>(&entry.value).ok()));
            lingering.update(Instant::now(), listed.iter().map(|it| (it.id, it.clone())), store.last_overloaded());
            listed.iter().filter(|member| member.is_leaving).for_each(|member| lingering.forget(member.id));
            let members = Members::of(listed.into_iter().chain(lingering.lapsed().cloned()), &this_node);
            store.set_node_count(members.by_name.len());
            exchange.set_peers(members.iter().map(|member| (member.id, member.exchange_address)));
            Arc::new(members)
        };
        let (sender, members) = watch::channel(publish(&listings.borrow_and_update(), &mut lingering));
        tokio::spawn(vital::task("the watch on the members", async move {
            while !sender.is_closed() {
                tokio::select! {
                    Ok(()) = listings.changed() => {}
                    () = sleep(LINGER_CHECK_PERIOD), if lingering.lapsed().next().is_some() => {}
                    else => return,
                }
                sender.send_replace(publish(&listings.borrow_and_update(), &mut lingering));
            }
        }));
        Ok((Membership { meta: meta.clone(), me: Arc::new(me.clone()), members, lease_time }, lease))
    }

    /// Tells every node that this one is leaving. The notice has a key of its own, so that the node never has to give
    /// up its lease to change its entry. Notices with different `reason`s come and go independently.
    pub(crate) async fn announce_leaving(&self, reason: &str) -> Result<Lease, Failure> {
        let (key, me) =
            (format!("{}-{reason}", key_of(self.me.id)), Member { is_leaving: true, ..Member::clone(&self.me) });
        self.meta.announce(&key, encode(&me), self.lease_time).await
    }

    /// Asks a node of another build, which no message can reach, to drain.
    pub(crate) async fn store_drain_request(&self, node: NodeId) -> Result<(), Failure> {
        self.meta.put_if(&format!("{DRAINS_PREFIX}{node}"), None, Default::default()).await.map(drop)
    }

    /// Whether `node` has such a request. It removes its own, which acknowledges it.
    pub(crate) async fn take_drain_request(&self, node: NodeId) -> Result<bool, Failure> {
        let key = format!("{DRAINS_PREFIX}{node}");
        let Some(request) = self.meta.get(&key).await? else { return Ok(false) };
        if node == self.me.id {
            _ = self.meta.delete_if(&key, request.version).await;
        }
        Ok(true)
    }

    /// Whether this node has given notice that it wants no work.
    pub(crate) fn is_leaving(&self) -> bool {
        self.members().iter().any(|member| member.id == self.me.id && member.is_leaving)
    }

    /// Whether the metadata store has lately been too slow for a cluster of this size.
    pub(crate) fn is_store_overloaded(&self) -> bool {
        self.meta.last_overloaded().is_some_and(|at| at.elapsed() < REJOIN_TIME)
    }

    /// This node's id.
    pub(crate) fn id(&self) -> NodeId {
        self.me.id
    }

    /// This node's name, as its operator gave it.
    pub(crate) fn name(&self) -> &str {
        &self.me.name
    }

    /// Whether this node is the one to do the chores that one node does for the whole cluster. Views of the membership
    /// lag, so two nodes may both think so for a moment, and every such chore must be safe to run twice.
    pub(crate) fn is_first_member(&self) -> bool {
        self.members()
            .of_all_builds()
            .min_by_key(|member| member.is_leaving)
            .is_some_and(|first| first.id == self.me.id)
    }

    /// The members, as of a moment ago.
    pub(crate) fn members(&self) -> Arc<Members> {
        self.members.borrow().clone()
    }

    /// A receiver that wakes whenever the members change.
    pub(crate) fn changes(&self) -> watch::Receiver<Arc<Members>> {
        self.members.clone()
    }

    /// How many names the cluster's nodes have ever had.
    pub(crate) async fn seats(&self) -> Result<usize, Failure> {
        self.meta.count(SEATS_PREFIX).await
    }

    /// Whether `node` still holds its lease. This asks the store itself, for a decision that must not rest on a view
    /// that lags.
    pub(crate) async fn is_alive(&self, node: NodeId) -> Result<bool, Failure> {
        // A later incarnation proves that this one is dead, even while its lease lasts.
        let has_restarted =
            self.members().of_all_builds().any(|member| member.id.seat == node.seat && member.id > node);
        Ok(!has_restarted && self.meta.get(&key_of(node)).await?.is_some())
    }
}

/// Identifies the running kernel, whose clock all of its containers share. Outside Linux, the node's `address` stands in.
pub(crate) fn machine_id(address: SocketAddr) -> u64 {
    let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    xxhash_rust::xxh3::xxh3_64(boot.unwrap_or_else(|_| address.ip().to_string()).as_bytes())
}

/// An id that no process has had before: a hash of the node's name, and the next incarnation number under that hash. A
/// write whose outcome is unknown at worst skips a number.
pub(crate) async fn claim_id(meta: &MetaStore, name: &str) -> Result<NodeId, Failure> {
    let seat = xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32;
    let key = format!("{SEATS_PREFIX}{seat:08x}");
    loop {
        let last = retry_step(meta, || meta.get(&key)).await?;
        let incarnation = last.as_ref().map_or(Ok(0u32), |entry| stored::decode(&entry.value))? + 1;
        let expected = last.map(|entry| entry.version);
        if let Put::Written(_) = retry_step(meta, || meta.put_if(&key, expected, stored::encode(&incarnation))).await? {
            return Ok(NodeId { seat, incarnation });
        }
    }
}

/// The build and the name of some node that holds a lease, and does not say that it writes this build's stored format.
pub(crate) async fn member_of_another_format(meta: &MetaStore) -> Result<Option<(String, String)>, Failure> {
    let listing = meta.list(PREFIX).await?;
    let others = listing.values().filter(|it| !decode::<Member>(&it.value).is_ok_and(|it| it.format == stored::FORMAT));
    Ok(others.filter_map(|entry| decode::<(String, String)>(&entry.value).ok()).next())
}

fn key_of(node: NodeId) -> String {
    format!("{PREFIX}{node}")
}
