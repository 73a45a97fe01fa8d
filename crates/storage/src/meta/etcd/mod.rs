//! The metadata store of many machines: an etcd cluster. A version is etcd's revision of the key's last change.
//!
//! A write is sent more than once only if it cannot take effect twice. An update or a deletion cannot, since the version
//! that it expects never comes back. A creation can, since absence does come back; so it is sent just once, to a member
//! that has answered a moment before.
//!
//! Reads and writes are linearizable, so a reply never has a lower revision than one that came before its request. One
//! that does is not believed, and if the next is no better, etcd has been restored from a backup under this process.

mod follow;
mod login;
mod members;
mod wire;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use firstlight_model::Failure;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::sync::watch;
use url::Url;

use super::{Backend, Entry, LeaseId, Listing, Put, Rollback, Snapshot, Version};
pub use login::EtcdCredentials;
use members::{Members, Trouble};

pub(super) struct Etcd {
    members: Members,
    /// The endpoints, for error messages.
    place: String,
    /// What every key starts with. It ends in a slash.
    namespace: String,
    /// etcd's revision when it was last compacted from here, or zero.
    compactable: AtomicI64,
    /// The highest revision in any reply so far.
    newest: AtomicI64,
    rollback: Arc<Rollback>,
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
            Members::new(urls, credentials).map_err(|why| Failure::Permanent(format!("cannot use etcd: {why}")))?;
        Ok(Self {
            members,
            compactable: AtomicI64::new(0),
            newest: AtomicI64::new(0),
            rollback,
            place: endpoints.join(","),
            namespace: format!("{}/", namespace.trim_end_matches('/')),
        })
    }

    fn stored_key(&self, key: &str) -> String {
        wire::encode(format!("{}{key}", self.namespace).as_bytes())
    }

    fn range_below(&self, prefix: &str) -> Value {
        // No text has the byte 0xff, so every key with the prefix sorts before this.
        let end = [self.namespace.as_bytes(), prefix.as_bytes(), &[0xff]].concat();
        json!({"key": self.stored_key(prefix), "range_end": wire::encode(&end)})
    }

    fn entry_of(&self, stored: wire::KeyValue) -> (String, Entry) {
        let key = String::from_utf8_lossy(stored.key.get(self.namespace.len()..).unwrap_or_default()).into_owned();
        (key, Entry { value: stored.value.into(), version: Version(stored.mod_revision as u64) })
    }

    async fn read(&self, request: &Value) -> Result<wire::Range, Trouble> {
        self.in_order(self.members.any(wire::RANGE, request), |range: &wire::Range| range.header.revision).await
    }

    /// Sends a request, and refuses a reply that is from before what this process had already seen.
    async fn in_order<Reply>(
        &self,
        request: impl Future<Output = Result<Reply, Trouble>>,
        revision_of: fn(&Reply) -> i64,
    ) -> Result<Reply, Trouble> {
        self.rollback.check().map_err(|failure| Trouble::Unsent(failure.to_string()))?;
        let floor = self.newest.load(Relaxed);
        let reply = request.await?;
        let revision = revision_of(&reply);
        if revision >= floor {
            self.newest.fetch_max(revision, Relaxed);
            return Ok(reply);
        }
        // One stale reply, from a member that has just woken from a pause, must not stop the node.
        let second: wire::Range = self.members.any(wire::RANGE, &self.range_below("nothing/")).await?;
        let evidence = format!("etcd is at revision {revision}, and had been at revision {floor}");
        if second.header.revision < floor {
            self.rollback.report(&evidence);
        }
        Err(Trouble::Unknown(evidence))
    }

    /// A listing, and the revision at which it was true.
    async fn list_with_revision(&self, prefix: &str) -> Result<(Listing, i64), Trouble> {
        let range = self.read(&self.range_below(prefix)).await?;
        Ok((range.kvs.into_iter().map(|stored| self.entry_of(stored)).collect(), range.header.revision))
    }

    async fn write_if(&self, key: &str, expected: Option<Version>, write: Value) -> Result<Put, Failure> {
        // A key that does not exist is at revision zero.
        let revision = expected.map_or(0, |version| version.0).to_string();
        let condition =
            json!({"key": self.stored_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision});
        let request = json!({"compare": [condition], "success": [write]});
        let revision_of = |txn: &wire::Txn| txn.header.revision;
        let outcome = match expected {
            Some(_) => self.in_order(self.update(&request), revision_of).await,
            None if self.get(key).await?.is_some() => return Ok(Put::Conflict),
            None => self.in_order(self.members.once(wire::TXN, &request), revision_of).await,
        };
        let txn = outcome.map_err(self.failed("write", key))?;
        Ok(if txn.succeeded { Put::Written(Version(txn.header.revision as u64)) } else { Put::Conflict })
    }

    async fn update(&self, request: &Value) -> Result<wire::Txn, Trouble> {
        let answer = self.members.hedge(wire::TXN, request, |txn: &wire::Txn| txn.succeeded).await?;
        if answer.in_doubt {
            return Err(Trouble::Unknown("the key has changed, perhaps by this very write".to_owned()));
        }
        Ok(answer.reply)
    }

    fn failed(&self, verb: &str, key: &str) -> impl FnOnce(Trouble) -> Failure {
        move |trouble| {
            let what = format!("cannot {verb} {key:?} in etcd at {}: {trouble}", self.place);
            match trouble {
                Trouble::Invalid(_) => Failure::Permanent(what),
                _ => Failure::Transient(format!("{what}; if this lasts, check that most of its members are healthy")),
            }
        }
    }
}

#[async_trait]
impl Backend for Etcd {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Failure> {
        let request = json!({"key": self.stored_key(key)});
        let mut range = self.read(&request).await.map_err(self.failed("read", key))?;
        Ok(range.kvs.pop().map(|stored| self.entry_of(stored).1))
    }

    async fn put_if(&self, key: &str, expected: Option<Version>, value: Bytes) -> Result<Put, Failure> {
        let put = json!({"request_put": {"key": self.stored_key(key), "value": wire::encode(&value)}});
        self.write_if(key, expected, put).await
    }

    async fn delete_if(&self, key: &str, expected: Version) -> Result<bool, Failure> {
        let delete = json!({"request_delete_range": {"key": self.stored_key(key)}});
        Ok(self.write_if(key, Some(expected), delete).await? != Put::Conflict)
    }

    async fn list(&self, prefix: &str) -> Result<Listing, Failure> {
        Ok(self.list_with_revision(prefix).await.map_err(self.failed("list", prefix))?.0)
    }

    /// A period's history stays, so that a watch that was broken off can resume.
    async fn compact(&self) -> Result<(), Failure> {
        let (_, now) = self.list_with_revision("nothing/").await.map_err(self.failed("compact", "history"))?;
        let before = self.compactable.swap(now, Relaxed);
        if before == 0 {
            return Ok(());
        }
        match self.members.once::<IgnoredAny>(wire::COMPACTION, &json!({"revision": before.to_string()})).await {
            Err(trouble) if !trouble.to_string().contains("has been compacted") => {
                Err(self.failed("compact", "history")(trouble))
            }
            _ => Ok(()),
        }
    }

    fn follow(self: Arc<Self>, prefix: String, snapshots: watch::Sender<Snapshot>) -> Result<(), Failure> {
        tokio::spawn(async move { follow::follow(&self, &prefix, &snapshots).await });
        Ok(())
    }

    /// Repeats do no harm here: a spare lease holds no key, and a late put fails once its lease has gone.
    async fn lease(&self, key: &str, value: Bytes, ttl: Duration) -> Result<LeaseId, Failure> {
        let grant = json!({"TTL": ttl.as_secs_f64().ceil() as i64});
        let lease: wire::Lease =
            self.members.any(wire::LEASE_GRANT, &grant).await.map_err(self.failed("announce", key))?;
        let put = json!({"key": self.stored_key(key), "value": wire::encode(&value), "lease": lease.id.to_string()});
        self.members.any::<IgnoredAny>(wire::PUT, &put).await.map_err(self.failed("announce", key))?;
        Ok(LeaseId(lease.id as u64))
    }

    async fn renew(&self, key: &str, lease: LeaseId) -> Result<bool, Failure> {
        let request = json!({"ID": lease.0.to_string()});
        let renewal = self.members.any::<wire::Streamed<wire::Lease>>(wire::LEASE_KEEP_ALIVE, &request).await;
        Ok(renewal.map_err(self.failed("renew", key))?.result.ttl_seconds > 0)
    }

    async fn release(&self, key: &str, lease: LeaseId) -> Result<(), Failure> {
        match self.members.any(wire::LEASE_REVOKE, &json!({"ID": lease.0.to_string()})).await {
            Ok(IgnoredAny) | Err(Trouble::NoSuchLease) => Ok(()),
            Err(trouble) => Err(self.failed("withdraw", key)(trouble)),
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
