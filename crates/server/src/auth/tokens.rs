//! Who is calling: tokens, and the secret that nodes have instead of one.
//!
//! | Key in the metadata store | Holds | Written |
//! | --- | --- | --- |
//! | `tokens/ID` | a token's digest, user and role | when it is made, and once more if it is revoked |
//!
//! Invariant: no token is stored, and one that is revoked is never good again, since its record stays.
//!
//! Every node watches the tokens, so a request costs no trip to the store. A revocation arrives as any change does.

use bytes::Bytes;
use chrono::Utc;
use firstlight_model::Failure;
use firstlight_model::access::{Grant, NewToken, Role, TokenSummary};
use firstlight_node::digest_of;
use firstlight_storage::meta::{Listing, MetaStore, Put, Snapshot};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::sync::{Semaphore, watch};

const PREFIX: &str = "tokens/";
const FIRST_USER: &str = "admin";
const ID_DIGITS: usize = 16;
const USER_BYTES_MAX: usize = 128;

/// Every node holds them all, revoked or not.
const TOKENS_MAX: usize = 10_000;

/// So that guesses, each of which is looked for in the store, cannot crowd out commits.
const LOOKUPS_AT_ONCE: usize = 4;

/// A secret that cannot be guessed. So a fast, unsalted digest is all that it needs.
pub fn new_token() -> String {
    format!("fl_{:032x}", rand::random::<u128>())
}

#[derive(Serialize, Deserialize)]
struct Record {
    digest: [u8; blake3::OUT_LEN],
    summary: TokenSummary,
}

/// Someone who has shown a good token. An API handler gets one with `Extension<Caller>`.
#[derive(Clone)]
pub(crate) struct Caller {
    pub(crate) user: String,
    pub(crate) role: Role,
    key: String,
    tokens: watch::Receiver<Snapshot>,
}

/// Why a caller may not do something.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Forbidden(String);

impl Caller {
    /// `deed` is what they are about to do, such as "running a program".
    pub(crate) fn require(&self, needed: Role, deed: &str) -> Result<(), Forbidden> {
        let Caller { user, role, .. } = self;
        role.includes(needed).then_some(()).ok_or_else(|| {
            Forbidden(format!(
                "{deed} needs the {needed} role, and this token of {user}'s has the {role} role; \
                 an administrator can make another with `firstlight token create`"
            ))
        })
    }

    /// Only its owner or an administrator may stop a job.
    pub(crate) fn require_owner(&self, owner: &str) -> Result<(), Forbidden> {
        let may = self.user == owner || self.role == Role::Administrator;
        may.then_some(()).ok_or_else(|| Forbidden(format!("this job is {owner}'s; ask them, or an administrator")))
    }

    /// Returns once the token is revoked. Whatever outlasts a request, such as a stream or a session, must then end.
    pub(crate) async fn revoked(mut self) {
        let is_revoked =
            |tokens: &Snapshot| record_in(tokens, &self.key).is_some_and(|it| it.summary.revoked.is_some());
        // If the watch ends, the node is stopping.
        let _ = self.tokens.wait_for(is_revoked).await;
    }
}

pub(crate) struct Tokens {
    meta: MetaStore,
    tokens: watch::Receiver<Snapshot>,
    lookups: Semaphore,
}

impl Tokens {
    /// Makes the token with the digest `first` an administrator's, unless the cluster knows it already.
    pub(crate) async fn open(meta: MetaStore, first: Option<blake3::Hash>) -> Result<Tokens, Failure> {
        if let Some(digest) = first {
            let grant = Grant { user: FIRST_USER.to_owned(), role: Role::Administrator };
            store(&meta, digest, grant).await?;
        }
        Ok(Tokens { tokens: meta.watch(PREFIX).await?, meta, lookups: Semaphore::new(LOOKUPS_AT_ONCE) })
    }

    /// Whose token this is. `None` if it is unknown or revoked.
    pub(crate) async fn authenticate(&self, token: &[u8]) -> Result<Option<Caller>, Failure> {
        let digest = digest_of(token);
        let key = key_of(&id_of(digest));
        let watched = || record_in(&self.tokens.borrow(), &key);
        let mut record = watched();
        if record.is_none() {
            // It may have been made a moment ago, at another node.
            let _turn = self.lookups.acquire().await;
            record = match watched() {
                None => self.meta.get(&key).await?.and_then(|entry| decode(&entry.value).ok()),
                arrived => arrived,
            };
        }
        let good = record
            .filter(|record| bool::from(record.digest.ct_eq(digest.as_bytes())) && record.summary.revoked.is_none());
        Ok(good.map(|Record { summary, .. }| Caller {
            user: summary.user,
            role: summary.role,
            key,
            tokens: self.tokens.clone(),
        }))
    }

    pub(crate) async fn create(&self, grant: Grant) -> Result<NewToken, Failure> {
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "._-@".contains(letter);
        if !(1..=USER_BYTES_MAX).contains(&grant.user.len()) || !grant.user.chars().all(is_plain) {
            let rule = format!("up to {USER_BYTES_MAX} letters, digits and . _ - @");
            return Err(Failure::Permanent(format!("{:?} cannot name a user: use {rule}", grant.user)));
        }
        if self.tokens.borrow().len() >= TOKENS_MAX {
            return Err(Failure::Permanent(format!("the cluster has made all of its {TOKENS_MAX} tokens")));
        }
        let token = new_token();
        let digest = digest_of(token.as_bytes());
        store(&self.meta, digest, grant).await?;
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

    /// `None` if there is no such token. It is safe to repeat.
    pub(crate) async fn revoke(&self, id: &str) -> Result<Option<TokenSummary>, Failure> {
        if id.len() != ID_DIGITS || !id.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Ok(None);
        }
        let key = key_of(id);
        while let Some(entry) = self.meta.get(&key).await? {
            let mut record: Record = decode(&entry.value)?;
            record.summary.revoked.get_or_insert_with(Utc::now);
            if let Put::Written(_) = self.meta.put_if(&key, Some(entry.version), encode(&record)).await? {
                return Ok(Some(record.summary));
            }
        }
        Ok(None)
    }
}

/// A token that is known already stays as it is.
async fn store(meta: &MetaStore, digest: blake3::Hash, Grant { user, role }: Grant) -> Result<(), Failure> {
    let summary = TokenSummary { id: id_of(digest), user, role, created: Utc::now(), revoked: None };
    meta.put_if(&key_of(&summary.id), None, encode(&Record { digest: digest.into(), summary })).await.map(drop)
}

fn record_in(tokens: &Listing, key: &str) -> Option<Record> {
    decode(&tokens.get(key)?.value).ok()
}

fn id_of(digest: blake3::Hash) -> String {
    digest.to_hex()[..ID_DIGITS].to_owned()
}

fn key_of(id: &str) -> String {
    format!("{PREFIX}{id}")
}

fn encode(record: &Record) -> Bytes {
    postcard::to_stdvec(record).expect("plain data always serialises").into()
}

fn decode(bytes: &[u8]) -> Result<Record, Failure> {
    postcard::from_bytes(bytes).map_err(|error| {
        Failure::Transient(format!("cannot decode a token's record: {error}; check that all nodes run the same build"))
    })
}
