//! `REPEATABLE READ`. An earlier version of a table cannot be read, since its files may be gone, so a query that needs one fails.
//!
//! Invariant: in all the answers of such a transaction, a name means what it did at the first query, and a table has one version.

use std::collections::{HashMap, HashSet};

use firstlight_model::api::TableSummary;
use firstlight_model::{TableVersion, Work};

use super::Session;
use crate::admission::holdings::Holding;
use crate::postgres::answer::JobAnswer;
use crate::postgres::error::{Error, Result, code};
use crate::postgres::wire::{EXEMPT_BYTES, too_much_held};

/// The lasting relations, and the temporary ones.
type Listing = (Vec<TableSummary>, Vec<TableSummary>);

/// What a transaction has seen.
pub(super) struct Snapshot {
    pub(super) listing: Listing,
    /// The version of each table that it has read.
    versions: HashMap<String, TableVersion>,
    /// The listing's part of its user's quota.
    _holding: Holding,
}

impl Session<'_> {
    /// Whether a transaction is open whose queries must agree with each other.
    pub(super) fn needs_snapshot(&self) -> bool {
        self.snapshot.is_some() || self.settings.repeats_reads() && self.catalog_session().uncommitted.is_some()
    }

    /// Takes the transaction's snapshot, if it needs one and has none.
    pub(super) async fn take_snapshot(&mut self) -> Result<()> {
        if self.snapshot.is_none() && self.needs_snapshot() {
            let listing = self.list().await?;
            let bytes: usize = listing.0.iter().chain(&listing.1).map(bytes_of).sum();
            let mut holding = self.backend.runner.quotas.sessions.open(&self.caller.user);
            holding.resize(bytes.saturating_sub(EXEMPT_BYTES)).then_some(()).ok_or_else(too_much_held)?;
            self.snapshot = Some(Snapshot { listing, versions: HashMap::new(), _holding: holding });
        }
        Ok(())
    }

    /// If there is a snapshot, waits for the answer, and fails unless it is of that snapshot.
    pub(super) async fn check_snapshot(&mut self, answer: &mut JobAnswer) -> Result<()> {
        if self.snapshot.is_none() {
            return Ok(());
        }
        // A table that is replaced while the job runs does not change its answer, unless another job takes its place.
        let (first, mut listing) = (answer.plan().nonce, self.list().await?);
        self.unless_cancelled(answer.settle()).await?;
        let plan = answer.plan();
        if plan.nonce != first {
            listing = self.list().await?;
        }
        let (Some(snapshot), Work::Sql(sql)) = (&mut self.snapshot, &plan.work) else { return Ok(()) };
        // The text includes that of its views. A column that has a changed table's name causes a needless error, but no wrong row.
        let sql = sql.to_lowercase();
        let words: HashSet<_> = sql.split(|letter: char| !letter.is_alphanumeric() && letter != '_').collect();
        let (before, now) = (identities(&snapshot.listing), identities(&listing));
        let replaced = before.symmetric_difference(&now).map(|&(name, _)| name).find(|name| words.contains(name));
        let mut pins = plan.sampled.iter().chain(&plan.whole);
        let updated =
            pins.find(|pin| *snapshot.versions.entry(pin.name.to_lowercase()).or_insert(pin.version) != pin.version);
        let Some(name) = replaced.or(updated.map(|pin| &*pin.name)) else { return Ok(()) };
        let why = format!("{name} has changed during this REPEATABLE READ transaction; roll back, and try again");
        Err(Error::new(code::SERIALIZATION_FAILURE, why))
    }

    async fn list(&mut self) -> Result<Listing> {
        let (backend, caller, session) = (self.backend, self.caller, self.catalog_session());
        self.unless_cancelled(Box::pin(backend.catalog.list_in_session(&caller.user, &session))).await
    }
}

/// Each relation's name and id.
fn identities((lasting, temporary): &Listing) -> HashSet<(&str, Option<&str>)> {
    lasting.iter().chain(temporary).map(|table| (&*table.name, table.id.as_deref())).collect()
}

/// About how much memory a summary takes.
fn bytes_of(table: &TableSummary) -> usize {
    let columns = table.columns.iter().map(|column| size_of_val(column) + column.name.len() + column.sql_type.len());
    let view = table.saved.iter().flat_map(|saved| &saved.view).map(String::len);
    size_of_val(table) + columns.chain(view).sum::<usize>()
}
