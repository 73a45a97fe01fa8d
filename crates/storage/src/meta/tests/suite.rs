//! What both stores promise.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::try_join_all;

use super::*;

pub(super) async fn writes_happen_only_at_the_expected_version(open: impl Fn() -> MetaStore) {
    let (store, other) = (open(), open());
    assert_eq!(store.get("a/b").await.unwrap(), None);
    let first = written(&store, "a/b", None, "one").await;
    assert_eq!(other.put_if("a/b", None, "again".into()).await.unwrap(), Put::Conflict);
    assert_eq!(other.get("a/b").await.unwrap(), Some(Entry { value: "one".into(), version: first }));

    let second = written(&other, "a/b", Some(first), "").await;
    assert_eq!(store.put_if("a/b", Some(first), "stale".into()).await.unwrap(), Put::Conflict);
    assert!(!store.delete_if("a/b", first).await.unwrap());
    assert_eq!(store.get("a/b").await.unwrap(), Some(Entry { value: Bytes::new(), version: second }));

    assert!(store.delete_if("a/b", second).await.unwrap());
    assert_eq!(other.put_if("a/b", Some(second), "stale".into()).await.unwrap(), Put::Conflict);
    assert_eq!(other.get("a/b").await.unwrap(), None);
}

pub(super) async fn a_prompt_creation_replaces_nothing(open: impl Fn() -> MetaStore) {
    let store = open();
    assert_eq!(store.get("k").await.unwrap(), None);
    let Put::Written(version) = store.create_promptly("k", "one".into()).await.unwrap() else { panic!("k was free") };
    assert_eq!(store.create_promptly("k", "two".into()).await.unwrap(), Put::Conflict);
    assert_eq!(store.get("k").await.unwrap(), Some(Entry { value: "one".into(), version }));
}

pub(super) async fn a_version_never_comes_back(open: impl Fn() -> MetaStore) {
    let store = open();
    let first = written(&store, "k", None, "same").await;
    assert!(store.delete_if("k", first).await.unwrap());
    assert_ne!(written(&store, "k", None, "same").await, first);
    assert_eq!(store.put_if("k", Some(first), "stale".into()).await.unwrap(), Put::Conflict);
}

pub(super) async fn a_listing_has_exactly_the_keys_with_the_prefix(open: impl Fn() -> MetaStore) {
    let store = open();
    let keys = ["jobs", "jobs/../é %2F", "jobs/1", "jobs/1/cut", "jobs/10", "jobsite/1", "nodes/1"];
    for key in keys {
        written(&store, key, None, key).await;
    }
    for prefix in ["", "jobs", "jobs/", "jobs/1", "jobs/1/", "tables/"] {
        let listing = store.list(prefix).await.unwrap();
        assert!(listing.keys().eq(keys.iter().filter(|key| key.starts_with(prefix))), "{prefix}: {listing:?}");
        assert!(listing.iter().all(|(key, entry)| entry.value == *key));
    }
}

/// Writers append their own marks to one value. A write that was reported must be there, and a conflict must not.
pub(super) async fn contending_updates_lose_nothing(open: impl Fn() -> MetaStore) {
    let append = |writer: u8, store: MetaStore| async move {
        let (mut reported, mut refused) = (Vec::new(), Vec::new());
        for attempt in 0..40 {
            let entry = until_ok(|| store.get("log")).await.unwrap();
            match store.put_if("log", Some(entry.version), [&entry.value[..], &[writer, attempt]].concat().into()).await
            {
                Ok(Put::Written(_)) => reported.push([writer, attempt]),
                Ok(Put::Conflict) => refused.push([writer, attempt]),
                Err(failure) => assert!(matches!(failure, Failure::Transient(_)), "{failure}"),
            }
        }
        (reported, refused)
    };
    written(&open(), "log", None, "").await;
    let outcomes = try_join_all((0..8).map(|writer| tokio::spawn(append(writer, open())))).await.unwrap();
    let log = open().get("log").await.unwrap().unwrap().value;
    let copies = |mark: &[u8; 2]| log.chunks(2).filter(|logged| logged == mark).count();
    assert!(outcomes.iter().any(|(_, refused)| !refused.is_empty()), "the writers never met");
    for (reported, refused) in outcomes {
        assert!(reported.iter().all(|mark| copies(mark) == 1));
        assert!(refused.iter().all(|mark| copies(mark) == 0));
    }
}

/// Uses a key as a lock, which races creations against deletions and against readers that complete a deletion.
pub(super) async fn a_key_has_one_creator_at_a_time(open: impl Fn() -> MetaStore) {
    let held = Arc::new(AtomicBool::new(false));
    let contend = |store: MetaStore, held: Arc<AtomicBool>| async move {
        for _ in 0..5 {
            let version = loop {
                store.get("lock").await.unwrap();
                if let Put::Written(version) = store.put_if("lock", None, Bytes::new()).await.unwrap() {
                    break version;
                }
            };
            assert!(!held.swap(true, Ordering::SeqCst), "two creators at once");
            assert_eq!(store.get("lock").await.unwrap().unwrap().version, version);
            held.store(false, Ordering::SeqCst);
            assert!(store.delete_if("lock", version).await.unwrap());
        }
    };
    eventually(try_join_all((0..6).map(|_| tokio::spawn(contend(open(), held.clone()))))).await.unwrap();
}

pub(super) async fn watchers_see_every_kind_of_change(open: impl Fn() -> MetaStore) {
    let store = open();
    let first = written(&store, "w/1", None, "one").await;
    let mut watches = [open().watch("w/").await.unwrap(), open().watch("w/").await.unwrap()];
    assert_eq!(watches[0].borrow()["w/1"].version, first);

    written(&store, "x/1", None, "elsewhere").await;
    let second = written(&store, "w/2", None, "two").await;
    for watch in &mut watches {
        until_seen(watch, |seen| seen.keys().eq(["w/1", "w/2"])).await;
    }
    written(&store, "w/1", Some(first), "changed").await;
    for watch in &mut watches {
        until_seen(watch, |seen| seen["w/1"].value == "changed").await;
    }
    assert!(store.delete_if("w/2", second).await.unwrap());
    for watch in &mut watches {
        until_seen(watch, |seen| seen.keys().eq(["w/1"])).await;
    }
}

pub(super) async fn an_announced_key_outlives_its_ttl_until_withdrawn(open: impl Fn() -> MetaStore) {
    let (store, other) = (open(), open());
    let lease = store.announce("nodes/kept", "here".into(), DEFAULT_TTL).await.unwrap();
    let announced = other.get("nodes/kept").await.unwrap().unwrap();
    assert_eq!(announced.value, "here");

    // A later lease that no one renews shows when the ttl has passed.
    store.backend.lease("nodes/abandoned", Bytes::new(), DEFAULT_TTL).await.unwrap();
    until_seen(&mut other.watch("nodes/").await.unwrap(), |seen| !seen.contains_key("nodes/abandoned")).await;
    assert_eq!(other.get("nodes/kept").await.unwrap(), Some(announced));

    lease.withdraw().await;
    assert_eq!(other.list("nodes/").await.unwrap(), Listing::new());
}

pub(super) async fn a_frozen_announcer_vanishes_and_comes_back(open: impl Fn() -> MetaStore) {
    // The announcer has a runtime of one thread to itself, so blocking that thread freezes it.
    let (announcer, runtime) = (open(), tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap());
    let (say_frozen, frozen) = tokio::sync::oneshot::channel();
    let (thaw, thawed) = std::sync::mpsc::channel::<()>();
    let (_keep_running, stop) = tokio::sync::oneshot::channel::<()>();
    std::thread::spawn(move || {
        runtime.block_on(async {
            let _lease = announcer.announce("nodes/1", "here".into(), Duration::from_secs(2)).await.unwrap();
            say_frozen.send(()).unwrap();
            let _ = thawed.recv();
            let _ = stop.await;
        });
    });
    frozen.await.unwrap();
    let mut watch = open().watch("nodes/").await.unwrap();
    until_seen(&mut watch, Listing::is_empty).await;
    drop(thaw);
    until_seen(&mut watch, |seen| seen.get("nodes/1").is_some_and(|entry| entry.value == "here")).await;
}
