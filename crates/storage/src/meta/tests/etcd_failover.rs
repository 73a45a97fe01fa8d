//! etcd with dead and frozen members.

use super::*;

/// Enough clients that, whichever member fails, some are almost certain to have been using it.
const CLIENTS: usize = 16;

/// Writes a new value, whatever the key held, through any number of unknown outcomes.
async fn overwrite(store: &MetaStore, key: &str, value: &'static str) {
    while let current = until_ok(|| store.get(key)).await
        && current.as_ref().is_none_or(|entry| entry.value != value)
    {
        let _ = store.put_if(key, current.map(|entry| entry.version), value.into()).await;
    }
}

async fn leases_watches_and_writes_survive_the_leader_getting(signal: &str) {
    let cluster = EtcdCluster::start(3).await;
    let mut clients = Vec::new();
    for index in 0..CLIENTS {
        let store = cluster.store();
        let lease = store.announce(&format!("nodes/{index}"), Bytes::new(), DEFAULT_TTL).await.unwrap();
        clients.push((store.watch("news/").await.unwrap(), store, lease));
    }
    let observer = cluster.store();
    let announced = observer.list("nodes/").await.unwrap();
    assert_eq!(announced.len(), CLIENTS);

    // This lease is not renewed, so its end shows that the new leader has begun to expire leases.
    observer.backend.lease("news/abandoned", Bytes::new(), DEFAULT_TTL).await.unwrap();
    cluster.signal(cluster.leader().await, signal);
    overwrite(&observer, "news/leader", "gone").await;
    for (watch, ..) in &mut clients {
        until_seen(watch, |seen| seen.keys().eq(["news/leader"])).await;
    }
    for (_, store, _) in &clients {
        assert_eq!(store.list("nodes/").await.unwrap(), announced, "a lease was lost");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn leases_watches_and_writes_survive_a_dead_leader() {
    leases_watches_and_writes_survive_the_leader_getting("KILL").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn leases_watches_and_writes_survive_a_frozen_leader() {
    leases_watches_and_writes_survive_the_leader_getting("STOP").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn without_a_quorum_calls_fail_and_watches_keep_their_snapshots() {
    let cluster = EtcdCluster::start(3).await;
    let store = cluster.store();
    let version = written(&store, "w/k", None, "before").await;
    let mut watch = store.watch("w/").await.unwrap();

    [0, 1].into_iter().for_each(|member| cluster.signal(member, "STOP"));
    assert!(matches!(store.put_if("w/k", Some(version), "during".into()).await, Err(Failure::Transient(_))));
    assert!(matches!(store.get("w/k").await, Err(Failure::Transient(_))));
    assert_eq!(watch.borrow()["w/k"].value, "before");

    [0, 1].into_iter().for_each(|member| cluster.signal(member, "CONT"));
    overwrite(&store, "w/k", "after").await;
    until_seen(&mut watch, |seen| seen["w/k"].value == "after").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_watch_that_must_resume_from_a_compacted_revision_lists_again() {
    let cluster = EtcdCluster::start(3).await;
    let mut watches = Vec::new();
    for _ in 0..CLIENTS {
        watches.push(cluster.store().watch("w/").await.unwrap());
    }
    let (leader, store) = (cluster.leader().await, cluster.store());
    written(&store, "w/first", None, "").await;
    for watch in &mut watches {
        until_seen(watch, |seen| !seen.is_empty()).await;
    }
    written(&store, "other/1", None, "").await;
    let Version(revision) = written(&store, "other/2", None, "").await;
    cluster.post(leader, "kv/compaction", serde_json::json!({"revision": revision})).await;

    cluster.signal((leader + 1) % 3, "KILL");
    overwrite(&store, "w/second", "").await;
    for watch in &mut watches {
        until_seen(watch, |seen| seen.len() == 2).await;
    }
}

#[tokio::test]
async fn namespaces_are_apart_and_oversized_values_are_refused_for_good() {
    let cluster = EtcdCluster::start(1).await;
    written(&cluster.store(), "k", None, "").await;
    let other = MetaStore::etcd(&cluster.endpoints, "tes", Default::default()).unwrap();
    assert_eq!(other.list("").await.unwrap(), Listing::new());
    assert!(matches!(other.put_if("k", None, vec![0; 1_700_000].into()).await, Err(Failure::Permanent(_))));
}

/// The sum, over all members, of etcd's count of the requests for a gRPC `method`.
async fn started(cluster: &EtcdCluster, method: &str) -> u64 {
    let (client, mut count) = (reqwest::Client::builder().no_proxy().build().unwrap(), 0);
    for endpoint in &cluster.endpoints {
        let metrics = client.get(format!("{endpoint}/metrics")).send().await.unwrap().text().await.unwrap();
        let line =
            metrics.lines().find(|it| it.starts_with(&format!("grpc_server_started_total{{grpc_method={method:?}")));
        count += line.map_or(0, |line| line.rsplit(' ').next().unwrap().parse().unwrap());
    }
    count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_etcd_that_stalls_gets_no_new_watch_and_readers_of_a_prefix_share_one() {
    let cluster = EtcdCluster::start(1).await;
    let store = cluster.store();
    let mut watches = [store.watch("w/").await.unwrap(), store.watch("w/").await.unwrap()];
    overwrite(&store, "w/k", "before").await;
    until_seen(&mut watches[1], |seen| !seen.is_empty()).await;
    assert!(watches[0].same_channel(&watches[1]));
    let opened = started(&cluster, "Watch").await;

    cluster.signal(0, "STOP");
    while store.get("w/k").await.is_ok() {}
    cluster.signal(0, "CONT");
    overwrite(&store, "w/k", "after").await;
    until_seen(&mut watches[0], |seen| seen["w/k"].value == "after").await;
    assert_eq!(started(&cluster, "Watch").await, opened);

    drop(watches);
    let mut reopened = until_ok(|| store.watch("w/")).await;
    overwrite(&store, "w/k", "last").await;
    until_seen(&mut reopened, |seen| seen["w/k"].value == "last").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn only_in_a_large_cluster_is_a_lost_lease_replaced_by_a_longer_one() {
    let cluster = EtcdCluster::start(1).await;
    for (nodes, seconds) in [(50, "3"), (400, "24")] {
        let store = cluster.store();
        store.set_node_count(nodes);
        let guard = until_ok(|| store.announce("nodes/1", Bytes::new(), DEFAULT_TTL)).await;
        let mut watch = until_ok(|| store.watch("nodes/")).await;
        let lease = async || {
            let everything = serde_json::json!({"key": "AA==", "range_end": "AA=="});
            serde_json::json!({"ID": cluster.post(0, "kv/range", everything).await["kvs"][0]["lease"]})
        };
        let first = watch.borrow()["nodes/1"].version;
        cluster.post(0, "lease/revoke", lease().await).await;
        until_seen(&mut watch, |seen| seen.get("nodes/1").is_some_and(|entry| entry.version != first)).await;
        assert_eq!(cluster.post(0, "lease/timetolive", lease().await).await["grantedTTL"], seconds);
        guard.withdraw().await;
    }
}
