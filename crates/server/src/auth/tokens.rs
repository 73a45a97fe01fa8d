//! Bearer tokens: making, checking, listing and revoking them, and what their holders may do.
//!
//! Each token has a record in the metadata store, at `tokens/ID`, with its digest, user and role. The record is
//! written when the token is made, and once more if it is revoked.
//!
//! Invariant: no token is stored, only its digest. A revoked token never becomes valid again, since its record stays.
//! A revocation is also kept among the [`Revocations`], for later clusters and for [nodes that are cut off](super::cut_off).
//!
//! Every node watches these records, so a request that only reads costs no round trip to the store. A watch can lag, so
//! a change also needs [`Caller::confirm`].

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use firstlight_model::access::{Grant, NewToken, Role, TokenSummary, Viewer};
use firstlight_model::saved::Session;
use firstlight_model::stored::{self, encode};
use firstlight_model::{Failure, Fraction};
use firstlight_node::{Revocations, digest_of};
use firstlight_storage::meta::{Listing, MetaStore, Put, SharedRead, Snapshot};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::sync::{Semaphore, watch};

use super::cut_off::MissedRevocations;

const PREFIX: &str = "tokens/";
const FIRST_USER: &str = "admin";
/// A token's public id is this many hexadecimal digits of its digest.
const ID_DIGITS: usize = 16;
const USER_BYTES_MAX: usize = 128;

/// Every node holds every token's record in memory, revoked or not, so their number is bounded.
const TOKENS_MAX: usize = 10_000;

/// Each unknown token costs a read of the metadata store. This keeps guessing from crowding out jobs' commits.
const LOOKUPS_AT_ONCE: usize = 4;

/// How long one read of a token's record confirms it, so that a busy sender does not load the metadata store. A
/// revocation is answered only after this long.
const CONFIRMATION_LEASE: Duration = Duration::from_millis(500);

/// Makes a token of 128 random bits. It cannot be guessed, so a fast, unsalted digest protects it well enough.
pub fn new_token() -> String {
    format!("fl_{:032x}", rand::random::<u128>())
}

#[derive(Serialize, Deserialize)]
struct TokenRecord {
    digest: [u8; blake3::OUT_LEN],
    summary: TokenSummary,
}

/// An authenticated user, with the role of their token. An HTTP handler gets one with `Extension<Caller>`.
#[derive(Clone)]
pub(crate) struct Caller {
    pub(crate) user: String,
    pub(crate) role: Role,
    /// What the token's PostgreSQL sessions start with: see [`Grant`].
    pub(crate) until_error: Option<Fraction>,
    pub(crate) intervals: bool,
    /// The key of the token's record, which is watched for a revocation.
    key: String,
    tokens: Arc<Tokens>,
}

/// Why a caller's token was not confirmed.
pub(crate) enum Unconfirmed {
    Revoked,
    Unreachable(Failure),
}

/// Why a caller may not do something.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Forbidden(String);

impl Caller {
    /// Fails unless the caller's role includes `needed`. `action` goes in the error, as in "running a program".
    pub(crate) fn require(&self, needed: Role, action: &str) -> Result<(), Forbidden> {
        let Caller { user, role, .. } = self;
        role.includes(needed).then_some(()).ok_or_else(|| {
            Forbidden(format!(
                "{action} needs the {needed} role, and this token of {user}'s has the {role} role; \
                 an administrator can make another with `firstlight token create`"
            ))
        })
    }

    /// The session of a statement that the caller sends by itself.
    pub(crate) fn session(&self) -> Session {
        Session { is_administrator: self.role == Role::Administrator, ..Session::default() }
    }

    pub(crate) fn viewer(&self) -> Viewer<'_> {
        Viewer { user: &self.user, is_administrator: self.role == Role::Administrator }
    }

    /// Fails unless the caller is the job's `owner`, or an administrator.
    pub(crate) fn require_owner(&self, owner: &str) -> Result<(), Forbidden> {
        let may = self.user == owner || self.role == Role::Administrator;
        may.then_some(()).ok_or_else(|| Forbidden(format!("this job is {owner}'s; ask them, or an administrator")))
    }

    /// Fails if the token's revocation was answered before this call, at any node. Every change must pass this first.
    pub(crate) async fn confirm(&self) -> Result<(), Unconfirmed> {
        let shared = self.tokens.confirmations.lock().entry(self.key.clone()).or_default().clone();
        let read = async {
            let Some(entry) = self.tokens.meta.get(&self.key).await? else { return Ok(false) };
            Ok(decode(&entry.value)?.summary.revoked.is_none())
        };
        let is_valid = shared.get(CONFIRMATION_LEASE, read).await.map_err(Unconfirmed::Unreachable)?;
        is_valid.then_some(()).ok_or(Unconfirmed::Revoked)
    }

    /// Returns once the token is revoked. Whatever outlasts a request, such as a stream or a session, must then end.
    pub(crate) async fn revoked(self) {
        let is_revoked =
            |tokens: &Snapshot| record_in(tokens, &self.key).is_some_and(|it| it.summary.revoked.is_some());
        // The watch ends only when the node is stopping, and that is no revocation.
        let mut watched = self.tokens.watched.clone();
        tokio::select! {
            true = async { watched.wait_for(is_revoked).await.is_ok() } => {}
            () = self.tokens.missed.wait_for(&self.key[PREFIX.len()..]) => {}
        }
    }

    /// Fails if this node has long been unable to hear of the token's revocation.
    pub(crate) fn check_in_touch(&self) -> Result<(), Failure> {
        self.tokens.missed.check_in_touch()
    }
}

/// This node's view of the cluster's tokens.
pub(crate) struct Tokens {
    meta: MetaStore,
    revocations: Revocations,
    watched: watch::Receiver<Snapshot>,
    missed: MissedRevocations,
    lookups: Semaphore,
    /// Whether each token was valid when it was last read, by its key. [`TOKENS_MAX`] bounds this.
    confirmations: Mutex<HashMap<String, Arc<SharedRead<bool>>>>,
}

impl Tokens {
    /// Starts watching the tokens. The token whose digest is `first` becomes an administrator's, unless the cluster
    /// already knows it, or an earlier one has revoked it. Safe to repeat.
    pub(crate) async fn open(
        meta: MetaStore,
        revocations: Revocations,
        first: Option<blake3::Hash>,
    ) -> Result<Tokens, Failure> {
        if let Some(digest) = first {
            store_first(&meta, &revocations, digest).await?;
        }
        let lookups = Semaphore::new(LOOKUPS_AT_ONCE);
        let watched = meta.watch(PREFIX).await?;
        let missed = MissedRevocations::follow(meta.clone(), revocations.clone());
        Ok(Tokens { watched, missed, meta, revocations, lookups, confirmations: Mutex::default() })
    }

    /// The holder of `token`. `None` if the token is unknown or revoked.
    pub(crate) async fn authenticate(self: &Arc<Self>, token: &[u8]) -> Result<Option<Caller>, Failure> {
        let digest = digest_of(token);
        let key = key_of(&id_of(digest));
        let watched = || record_in(&self.watched.borrow(), &key);
        let mut record = watched();
        if record.is_none() {
            // The token may have been made a moment ago at another node, and the watch may lag, so ask the store.
            let _permit = self.lookups.acquire().await;
            // The watch may have caught up during the wait for a permit.
            record = match watched() {
                None => self.meta.get(&key).await?.and_then(|entry| decode(&entry.value).ok()),
                arrived => arrived,
            };
        }
        // The id is only a prefix of the digest, so the whole is compared too, in constant time.
        let valid = record
            .filter(|record| bool::from(record.digest.ct_eq(digest.as_bytes())) && record.summary.revoked.is_none());
        let valid = valid.filter(|record| !self.missed.has(&record.summary.id));
        Ok(valid.map(|TokenRecord { summary, .. }| Caller {
            user: summary.user,
            role: summary.role,
            until_error: summary.until_error,
            intervals: summary.intervals,
            key,
            tokens: self.clone(),
        }))
    }

    /// Makes a token. The reply is the only place where it ever appears.
    pub(crate) async fn create(&self, grant: Grant) -> Result<NewToken, Failure> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "._-@".contains(letter);
        if !(1..=USER_BYTES_MAX).contains(&grant.user.len()) || !grant.user.chars().all(is_plain) {
            let rule = format!("up to {USER_BYTES_MAX} letters, digits and . _ - @");
            return Err(Failure::Permanent(format!("{:?} cannot name a user: use {rule}", grant.user)));
        }
        if self.watched.borrow().len() >= TOKENS_MAX {
            return Err(Failure::Permanent(format!("the cluster has made all of its {TOKENS_MAX} tokens")));
        }
        let token = new_token();
        let digest = digest_of(token.as_bytes());
        store(&self.meta, digest, grant, None).await?;
        Ok(NewToken { id: id_of(digest), token })
    }

    /// Every token, the oldest first.
    pub(crate) async fn list(&self) -> Result<Vec<TokenSummary>, Failure> {
        let listing = self.meta.list(PREFIX).await?;
        let summaries = listing.values().map(|entry| Ok(decode(&entry.value)?.summary));
        let mut summaries = summaries.collect::<Result<Vec<_>, Failure>>()?;
        summaries.sort_by_key(|summary| summary.created);
        Ok(summaries)
    }

    /// Revokes the token with this id, and is safe to repeat. `None` if there is no such token.
    pub(crate) async fn revoke(&self, id: &str) -> Result<Option<TokenSummary>, Failure> {
        if id.len() != ID_DIGITS || !id.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Ok(None);
        }
        let key = key_of(id);
        // Compare-and-swap, retried if another node wrote the record in between.
        while let Some(entry) = self.meta.get(&key).await? {
            let mut record: TokenRecord = decode(&entry.value)?;
            record.summary.revoked.get_or_insert_with(Utc::now);
            if let Put::Written(_) = self.meta.put_if(&key, Some(entry.version), encode(&record)).await? {
                tokio::time::sleep(CONFIRMATION_LEASE).await;
                let advice = "the token is revoked, but not at a node that is cut off from etcd, nor if etcd were lost; revoke it once more";
                let recorded = self.revocations.record(&record.summary.id).await;
                recorded.map_err(|failure| failure.reworded(|why| format!("{advice}: {why}")))?;
                return Ok(Some(record.summary));
            }
        }
        Ok(None)
    }
}

async fn store_first(meta: &MetaStore, revocations: &Revocations, digest: blake3::Hash) -> Result<(), Failure> {
    let id = id_of(digest);
    let known = meta.get(&key_of(&id)).await?;
    let is_revoked = match &known {
        Some(known) => decode(&known.value)?.summary.revoked.is_some(),
        None => revocations.has(&id).await?,
    };
    if is_revoked {
        tracing::warn!(
            "this node's first token has been revoked; if no administrator is left, start it with a new one"
        );
        // The earlier cluster's folder will be deleted, and an earlier release recorded nothing.
        match revocations.record(&id).await {
            // A store that is full must not keep a node from returning to its cluster.
            Err(failure) if known.is_some() => {
                tracing::warn!(%failure, "cannot copy the revocation to the shared store")
            }
            recorded => recorded?,
        }
    }
    let grant = Grant { user: FIRST_USER.to_owned(), role: Role::Administrator, until_error: None, intervals: false };
    store(meta, digest, grant, is_revoked.then(Utc::now)).await
}

/// Writes a token's record unless one exists, so a restart cannot bring back a revoked first token.
async fn store(
    meta: &MetaStore,
    digest: blake3::Hash,
    grant: Grant,
    revoked: Option<DateTime<Utc>>,
) -> Result<(), Failure> {
    let Grant { user, role, until_error, intervals } = grant;
    let summary = TokenSummary { id: id_of(digest), user, role, created: Utc::now(), revoked, until_error, intervals };
    meta.put_if(&key_of(&summary.id), None, encode(&TokenRecord { digest: digest.into(), summary })).await.map(drop)
}

fn record_in(tokens: &Listing, key: &str) -> Option<TokenRecord> {
    decode(&tokens.get(key)?.value).ok()
}

fn id_of(digest: blake3::Hash) -> String {
    digest.to_hex()[..ID_DIGITS].to_owned()
}

fn key_of(id: &str) -> String {
    format!("{PREFIX}{id}")
}

fn decode(bytes: &[u8]) -> Result<TokenRecord, Failure> {
    stored::decode(bytes)
}
