//! The metadata store for many machines: an etcd cluster, reached through its JSON gateway. A version is etcd's
//! revision of the key's last change. `journal/72-libraries-for-retries-and-etcd.md` says why this is not
//! `etcd-client`.
//!
//! A write is sent more than once only if it cannot take effect twice. An update or a deletion cannot, since the
//! version that it expects never recurs. A creation can, since the key may be absent again; so it is sent just once, to
//! a member that replied a moment before.
//!
//! Reads and writes are linearizable, so a reply never has a lower revision than one received before its request was
//! sent. A reply that does is rejected, and if a second read agrees with it, etcd has been restored from a backup.

mod fence;
mod follow;
mod latency;
mod login;
mod members;
mod wire;

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use firstlight_gate::Priority;
use firstlight_model::{Failure, vital};
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::Instant;
use url::Url;

use super::{Entry, LeaseId, Listing, MetaBackend, Put, Rollback, Snapshot, Version};
use fence::Fence;
pub use login::EtcdCredentials;
use members::{EtcdMembers, RequestError};

/// A listing is read in pages, so that each request meets its deadline however many jobs there have been.
const PAGE_KEYS: usize = 2_048;

/// A member that answered this recently is taken to be alive. It is long enough to plan a query in.
const FRESH_ANSWER: Duration = Duration::from_millis(200);

pub(super) struct Etcd {
    members: EtcdMembers,
    home: follow::Home,
    /// The endpoints, for error messages.
    place: String,
    /// The prefix of every key. It ends in a slash.
    namespace: String,
    /// etcd's revision at the last call to `compact`, up to which the next call will compact. Zero before the first.
    compactable: AtomicI64,
    /// The highest revision in any reply so far.
    newest: AtomicI64,
    rollback: Arc<Rollback>,
    fence: OnceLock<Fence>,
}

impl Etcd {
    pub(super) fn open(
        endpoints: &[String],
        namespace: &str,
        credentials: EtcdCredentials,
        rollback: Arc<Rollback>,
    ) -> Result<Self, Failure> {
        if endpoints.is_empty() {
            return Err(Failure::Permanent("no etcd endpoint was given; give each member's host:port".to_owned()));
        }
        let urls = endpoints.iter().map(|text| parse_endpoint(text)).collect::<Result<_, _>>()?;
        let members =
            EtcdMembers::new(urls, credentials).map_err(|why| Failure::Permanent(format!("cannot use etcd: {why}")))?;
        let home = follow::Home::at(*members.preferred().borrow());
        Ok(Self {
            members,
            home,
            compactable: AtomicI64::new(0),
            newest: AtomicI64::new(0),
            rollback,
            fence: OnceLock::new(),
            place: endpoints.join(","),
            namespace: format!("{}/", namespace.trim_end_matches('/')),
        })
    }

    fn stored_key(&self, key: &str) -> String {
        wire::encode(format!("{}{key}", self.namespace).as_bytes())
    }

    fn range_below(&self, prefix: &str) -> Value {
        // UTF-8 never contains the byte 0xff, so every key with the prefix sorts before this.
        let end = [self.namespace.as_bytes(), prefix.as_bytes(), &[0xff]].concat();
        json!({"key": self.stored_key(prefix), "range_end": wire::encode(&end)})
    }

    fn entry_of(&self, stored: wire::KeyValue) -> (String, Entry) {
        let key = String::from_utf8_lossy(stored.key.get(self.namespace.len()..).unwrap_or_default()).into_owned();
        (key, Entry { value: stored.value.into(), version: Version(stored.mod_revision as u64) })
    }

    async fn read(&self, priority: Priority, request: &Value) -> Result<wire::Range, RequestError> {
        let reading = self.members.any(priority, wire::RANGE, request);
        self.in_order(reading, |range: &wire::Range| range.header.revision).await
    }

    async fn read_key(&self, priority: Priority, key: &str) -> Result<Option<Entry>, Failure> {
        let request = json!({"key": self.stored_key(key)});
        let mut range = self.read(priority, &request).await.map_err(self.failed("read", key))?;
        Ok(range.kvs.pop().map(|stored| self.entry_of(stored).1))
    }

    /// Sends a request, and rejects a reply whose revision is lower than one that this process had already seen.
    async fn in_order<Reply>(
        &self,
        request: impl Future<Output = Result<Reply, RequestError>>,
        revision_of: fn(&Reply) -> i64,
    ) -> Result<Reply, RequestError> {
        self.rollback.check().map_err(|failure| RequestError::Unsent(failure.to_string()))?;
        let floor = self.newest.load(Relaxed);
        let reply = request.await?;
        let revision = revision_of(&reply);
        if revision >= floor {
            self.newest.fetch_max(revision, Relaxed);
            return Ok(reply);
        }
        // Confirm with a second read: one stale reply, from a member that has just woken from a pause, must not stop
        // the node.
        let second: wire::Range = self.members.any(Priority::Vital, wire::RANGE, &self.range_below("nothing/")).await?;
        let evidence = format!("etcd is at revision {revision}, and had been at revision {floor}");
        if second.header.revision < floor {
            self.rollback.report(&evidence);
        }
        Err(RequestError::Unknown(evidence))
    }

    /// A listing, and the revision at which it was true.
    async fn list_with_revision(&self, prefix: &str) -> Result<(Listing, i64), RequestError> {
        let (mut request, mut listing, mut first_revision) = (self.range_below(prefix), Listing::new(), None);
        request["limit"] = PAGE_KEYS.into();
        loop {
            let page = self.read(Priority::Bulk, &request).await?;
            // Every page is read at the revision of the first.
            let revision = *first_revision.get_or_insert(page.header.revision);
            let next = page.kvs.last().filter(|_| page.more).map(|last| [&last.key[..], &[0]].concat());
            listing.extend(page.kvs.into_iter().map(|stored| self.entry_of(stored)));
            let Some(next) = next else { return Ok((listing, revision)) };
            request["key"] = wire::encode(&next).into();
            request["revision"] = revision.to_string().into();
        }
    }

    async fn write_if(
        &self,
        priority: Priority,
        key: &str,
        expected: Option<Version>,
        write: Value,
    ) -> Result<Put, Failure> {
        // A key that does not exist is at revision zero.
        let revision = expected.map_or(0, |version| version.0).to_string();
        let condition =
            json!({"key": self.stored_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision});
        let request = self.transaction(vec![condition], write);
        let revision_of = |txn: &wire::Txn| txn.header.revision;
        let outcome = match expected {
            Some(_) => self.in_order(self.update(priority, &request), revision_of).await,
            None => self.in_order(self.members.once(priority, wire::TXN, &request), revision_of).await,
        };
        let txn = outcome.map_err(self.failed("write", key))?;
        self.check_fence(&txn, key)?;
        Ok(if txn.succeeded { Put::Written(Version(txn.header.revision as u64)) } else { Put::Conflict })
    }

    fn put(&self, key: &str, value: &[u8]) -> Value {
        json!({"request_put": {"key": self.stored_key(key), "value": wire::encode(value)}})
    }

    fn transaction(&self, conditions: Vec<Value>, write: Value) -> Value {
        match self.fence.get() {
            Some(fence) => fence.transaction(conditions, write),
            None => json!({"compare": conditions, "success": [write]}),
        }
    }

    /// The failure is transient, as after any rollback: this node is about to stop, and its clients must try another.
    fn check_fence(&self, txn: &wire::Txn, key: &str) -> Result<(), Failure> {
        let checked = self.fence.get().map_or(Ok(()), |fence| fence.check(txn, &self.rollback));
        checked.map_err(|failure| Failure::Transient(format!("cannot write {key:?}: {failure}")))
    }

    /// Sends a compare-and-swap with hedging. A failed comparison is a conflict only if no other copy could have won.
    async fn update(&self, priority: Priority, request: &Value) -> Result<wire::Txn, RequestError> {
        let answer = self.members.hedge(priority, wire::TXN, request, |txn: &wire::Txn| txn.succeeded).await?;
        if answer.in_doubt {
            return Err(RequestError::Unknown("the key has changed, perhaps by this very write".to_owned()));
        }
        Ok(answer.reply)
    }

    fn failed(&self, verb: &str, key: &str) -> impl FnOnce(RequestError) -> Failure {
        move |error| {
            let what = format!("cannot {verb} {key:?} in etcd at {}: {error}", self.place);
            match error {
                RequestError::Invalid(_) => Failure::Permanent(what),
                _ => Failure::Transient(format!("{what}; if this lasts, check that most of its members are healthy")),
            }
        }
    }
}

#[async_trait]
impl MetaBackend for Etcd {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Failure> {
        self.read_key(Priority::Result, key).await
    }

    async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure> {
        // Every commit replaces a value, and a job has one at a time. A creation starts new work, which can wait.
        let priority = if expected.is_some() { Priority::Vital } else { Priority::Result };
        // This hedged read also finds a live member for the creation, which can be sent only once.
        if expected.is_none() && self.read_key(priority, key).await?.is_some() {
            return Ok(Put::Conflict);
        }
        self.write_if(priority, key, expected, self.put(key, &value)).await
    }

    async fn create_promptly(&self, key: &str, value: Bytes) -> Result<Put, Failure> {
        if self.members.since_last_answer() > FRESH_ANSWER {
            return self.put_if(key, None, value).await;
        }
        self.write_if(Priority::Result, key, None, self.put(key, &value)).await
    }

    async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure> {
        let delete = json!({"request_delete_range": {"key": self.stored_key(key)}});
        Ok(self.write_if(Priority::Bulk, key, Some(expected), delete).await? != Put::Conflict)
    }

    async fn list(&self, prefix: &str) -> Result<Listing, Failure> {
        Ok(self.list_with_revision(prefix).await.map_err(self.failed("list", prefix))?.0)
    }

    async fn list_page(&self, prefix: &str, after: Option<&str>) -> Result<(Listing, bool), Failure> {
        let mut request = self.range_below(prefix);
        request["limit"] = PAGE_KEYS.into();
        if let Some(after) = after {
            request["key"] = self.stored_key(&format!("{after}\0")).into();
        }
        let page = self.read(Priority::Bulk, &request).await.map_err(self.failed("list", prefix))?;
        Ok((page.kvs.into_iter().map(|stored| self.entry_of(stored)).collect(), page.more))
    }

    async fn count(&self, prefix: &str) -> Result<usize, Failure> {
        let mut request = self.range_below(prefix);
        request["count_only"] = true.into();
        Ok(self.read(Priority::Bulk, &request).await.map_err(self.failed("count", prefix))?.count as usize)
    }

    /// Compacts up to the revision of the previous call. One period's history stays, so that a broken watch can resume.
    async fn compact(&self) -> Result<(), Failure> {
        let (_, now) = self.list_with_revision("nothing/").await.map_err(self.failed("compact", "history"))?;
        let before = self.compactable.swap(now, Relaxed);
        if before == 0 {
            return Ok(());
        }
        let request = json!({"revision": before.to_string()});
        match self.members.once::<IgnoredAny>(Priority::Bulk, wire::COMPACTION, &request).await {
            Err(error) if !error.to_string().contains("has been compacted") => {
                Err(self.failed("compact", "history")(error))
            }
            _ => Ok(()),
        }
    }

    fn fence(&self, key: &str, cluster_id: Bytes) {
        self.fence.get_or_init(|| Fence { stored_key: self.stored_key(key), cluster_id });
    }

    fn is_remote(&self) -> bool {
        true
    }

    fn silence(&self) -> Duration {
        self.members.since_last_answer()
    }

    fn last_slow(&self) -> Option<Instant> {
        self.members.latency().slow_at
    }

    fn follow(self: Arc<Self>, prefix: String, snapshots: watch::Sender<Snapshot>) -> Result<(), Failure> {
        tokio::spawn(vital::task("a watch on etcd", async move { follow::follow(&self, &prefix, &snapshots).await }));
        Ok(())
    }

    /// Hedging is harmless here: a spare lease holds no key, and the put fails if the key has been written since the
    /// grant. So a second copy is no news to the watchers, and a late one cannot take the key from a later lease.
    async fn lease(&self, key: &str, value: Bytes, ttl: Duration) -> Result<LeaseId, Failure> {
        let grant = json!({"TTL": ttl.as_secs_f64().ceil() as i64});
        let lease: wire::Grant =
            self.members.any(Priority::Vital, wire::LEASE_GRANT, &grant).await.map_err(self.failed("announce", key))?;
        let put = json!({"key": self.stored_key(key), "value": wire::encode(&value), "lease": lease.id.to_string()});
        let after_grant = (lease.header.revision + 1).to_string();
        let is_unchanged =
            json!({"key": self.stored_key(key), "target": "MOD", "result": "LESS", "mod_revision": after_grant});
        let request = self.transaction(vec![is_unchanged], json!({"request_put": put}));
        let txn = self.members.any(Priority::Vital, wire::TXN, &request).await.map_err(self.failed("announce", key))?;
        self.check_fence(&txn, key)?;
        if !txn.succeeded {
            let stored = self.read(Priority::Vital, &json!({"key": self.stored_key(key)})).await;
            if !stored.map_err(self.failed("announce", key))?.kvs.iter().any(|stored| stored.lease == lease.id) {
                return Err(Failure::Transient(format!("cannot announce {key:?}: an earlier try has just landed")));
            }
        }
        Ok(LeaseId(lease.id as u64))
    }

    async fn renew(&self, key: &str, lease: LeaseId) -> Result<bool, Failure> {
        let request = json!({"ID": lease.0.to_string()});
        let renewal =
            self.members.any::<wire::Streamed<wire::Renewal>>(Priority::Vital, wire::LEASE_KEEP_ALIVE, &request).await;
        Ok(renewal.map_err(self.failed("renew", key))?.result.ttl_seconds > 0)
    }

    async fn release(&self, key: &str, lease: LeaseId) -> Result<(), Failure> {
        match self.members.any(Priority::Vital, wire::LEASE_REVOKE, &json!({"ID": lease.0.to_string()})).await {
            Ok(IgnoredAny) | Err(RequestError::NoSuchLease) => Ok(()),
            Err(error) => Err(self.failed("withdraw", key)(error)),
        }
    }
}

fn parse_endpoint(text: &str) -> Result<Url, Failure> {
    if text.contains('@') {
        let why =
            "an etcd endpoint may not hold a password; put USER:PASSWORD in `etcd-login`, in the --secrets folder";
        return Err(Failure::Permanent(why.to_owned()));
    }
    let (scheme, address) = text.trim().split_once("://").unwrap_or(("http", text.trim()));
    let url = Url::parse(&format!("{scheme}://{address}")).ok();
    let url = url.filter(|url| matches!(url.scheme(), "http" | "https") && url.path() == "/");
    url.ok_or_else(|| {
        Failure::Permanent(format!("{text:?} is not an etcd endpoint; write https://host:port, or http://"))
    })
}
