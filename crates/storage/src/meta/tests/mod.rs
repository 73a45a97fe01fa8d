//! One suite that runs against both stores, and tests of etcd with failing members.
//!
//! Every test that starts an etcd has `etcd` in its path, by which `make check` skips it.

mod cluster;
mod etcd_failover;
mod suite;

use super::*;
use cluster::EtcdCluster;

/// The length of a node's lease, unless its timeouts are scaled.
const DEFAULT_TTL: Duration = Duration::from_secs(3);

/// Turns a hang into a failure. No passing test comes near it.
async fn eventually<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("it never happened")
}

/// Repeats a call until it succeeds.
async fn until_ok<T, F: Future<Output = Result<T, Failure>>>(call: impl Fn() -> F) -> T {
    eventually(async {
        loop {
            match call().await {
                Ok(value) => return value,
                Err(Failure::Transient(_)) => {}
                Err(failure) => panic!("{failure}"),
            }
        }
    })
    .await
}

async fn written(store: &MetaStore, key: &str, expected: Option<Version>, value: &'static str) -> Version {
    match store.put_if(key, expected, value.into()).await.unwrap() {
        Put::Written(version) => version,
        Put::Conflict => panic!("{key} was not at {expected:?}"),
    }
}

async fn until_seen(watch: &mut watch::Receiver<Snapshot>, condition: impl Fn(&Listing) -> bool) {
    eventually(watch.wait_for(|snapshot| condition(snapshot))).await.unwrap();
}

/// Each test is given a way to open independent handles on one store.
macro_rules! on_both_stores {
    ($($test:ident),* $(,)?) => {
        mod on_embedded {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn $test() {
                let dir = tempfile::tempdir().unwrap();
                super::suite::$test(|| super::MetaStore::embedded(dir.path()).unwrap()).await;
            })*
        }
        mod on_etcd {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
            async fn $test() {
                let cluster = super::EtcdCluster::start(1).await;
                super::suite::$test(|| cluster.store()).await;
            })*
        }
    };
}

on_both_stores!(
    writes_happen_only_at_the_expected_version,
    a_prompt_creation_replaces_nothing,
    a_version_never_comes_back,
    a_listing_has_exactly_the_keys_with_the_prefix,
    contending_updates_lose_nothing,
    a_key_has_one_creator_at_a_time,
    watchers_see_every_kind_of_change,
    an_announced_key_outlives_its_ttl_until_withdrawn,
    a_frozen_announcer_vanishes_and_comes_back,
);
