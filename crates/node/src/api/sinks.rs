//! Sinks, as a server sees them: creating, listing and dropping them, and saying where they may send.

use std::sync::Arc;

use firstlight_model::sink::{Destination, SinkDefinition, SinkStatus};
use firstlight_model::{Failure, Plan};
use firstlight_storage::sinks::{Cursor, Sink, normalized, without_secrets};

use crate::cluster::catalog::is_plain;
use crate::sinks::{Line, Sinks, last_published};

/// Every node watches them all, and one that writes to Kafka has threads of its own.
const SINKS_MAX: usize = 1000;
const SINKS_OF_A_USER_MAX: usize = 200;

/// The cluster's sinks.
#[derive(Clone)]
pub struct SinksApi(pub(crate) Arc<Sinks>);

/// Why a sink was not created.
pub enum SinkError {
    /// No administrator has allowed its destination.
    NotAllowed,
    /// Another sink has the name.
    NameTaken,
    /// Anything else.
    Failed(Failure),
}

impl From<Failure> for SinkError {
    fn from(failure: Failure) -> SinkError {
        SinkError::Failed(failure)
    }
}

impl SinksApi {
    /// Creates a sink for the job that has this `plan`, unless the user has one of this name and definition already.
    pub async fn create(
        &self,
        name: &str,
        (user, reads_programs): (&str, bool),
        definition: SinkDefinition,
        plan: &Plan,
    ) -> Result<Sink, SinkError> {
        let Sinks { records, followers, .. } = &*self.0;
        let refusal = |why: String| Err(Failure::Permanent(why).into());
        let to = normalized(&definition.to, false)?;
        let definition = SinkDefinition { query: definition.query.to_lowercase(), to, ..definition };
        let SinkDefinition { query, after, .. } = &definition;
        let Some(continuous) = &plan.continuous else {
            return refusal(format!("job {query} has no windows; a sink is for a continuous query"));
        };
        if !is_plain(name) {
            return refusal(format!("{name:?} cannot name a sink: use letters, digits and underscores"));
        }
        if !records.is_allowed(&definition.to).await? {
            return Err(SinkError::NotAllowed);
        }
        let topic_offset = match (&definition.to, followers.loader.streams.log_store()) {
            (Destination::Topic(topic), Some(logs)) => logs.end_of_topic(topic).await?,
            (Destination::Topic(_), None) => {
                return refusal("this cluster has no Kafka; start its nodes with --kafka".to_owned());
            }
            (Destination::Webhook(_), _) => 0,
        };
        let (before, last) = (continuous.windows_before, last_published(&followers.records, query).await?.unwrap_or(0));
        if *after != 0 && !(before..=last).contains(after) {
            return refusal(format!(
                "a sink of {query} can start after any window from {before} to {last}, but not {after}"
            ));
        }
        let (name, delivered) = (name.to_lowercase(), before.max(*after));
        let others = Vec::from_iter(records.list().await?.into_iter().filter(|sink| sink.name != name));
        if others.len() >= SINKS_MAX || others.iter().filter(|sink| sink.user == user).count() >= SINKS_OF_A_USER_MAX {
            return refusal(format!(
                "a cluster has at most {SINKS_MAX} sinks, and a user {SINKS_OF_A_USER_MAX}; drop some"
            ));
        }
        let (id, user, author) = (rand::random(), user.to_owned(), plan.user.clone());
        let wanted = Sink { name, id, user, definition, author, reads_programs };
        let stored = records.create(wanted.clone(), Cursor { delivered, topic_offset, ..Cursor::default() }).await?;
        let is_same = (&stored.user, &stored.definition) == (&wanted.user, &wanted.definition);
        if is_same { Ok(stored) } else { Err(SinkError::NameTaken) }
    }

    /// The sink of this name.
    pub async fn find(&self, name: &str) -> Result<Option<Sink>, Failure> {
        if is_plain(name) { self.0.records.get(&name.to_lowercase()).await } else { Ok(None) }
    }

    /// Every sink, by name.
    pub async fn list(&self) -> Result<Vec<Sink>, Failure> {
        self.0.records.list().await
    }

    /// How far a sink has got. Its URL is given in full only to a caller who `may_see_secrets`.
    pub async fn status(&self, sink: Sink, may_see_secrets: bool) -> Result<SinkStatus, Failure> {
        let Sinks { records, followers, .. } = &*self.0;
        let (cursor, members) = (
            records.cursor(&sink).await?.map(|(cursor, _)| cursor).unwrap_or_default(),
            followers.membership.members(),
        );
        let node = members.name_of(Line::of(&sink, &members).sender(&cursor));
        let Cursor { delivered, error, .. } = cursor;
        let published = last_published(&followers.records, &sink.definition.query).await?.unwrap_or(delivered);
        let Sink { name, id, user, definition: SinkDefinition { query, to, only_with_rows, .. }, .. } = sink;
        Ok(SinkStatus {
            name,
            id: format!("{id:016x}"),
            user,
            query,
            to: if may_see_secrets { to } else { without_secrets(&to) },
            only_with_rows,
            node,
            delivered,
            published,
            error: error.filter(|_| delivered < published),
        })
    }

    /// Drops a sink. A window that is on its way may still arrive.
    pub async fn remove(&self, sink: &Sink) -> Result<(), Failure> {
        self.0.records.remove(sink).await
    }

    /// Where sinks may send.
    pub async fn destinations(&self) -> Result<Vec<Destination>, Failure> {
        self.0.records.destinations().await.map(Vec::from_iter)
    }

    /// Adds an entry to those, or takes it away, and returns them all.
    pub async fn set_allowed(&self, entry: &Destination, is_allowed: bool) -> Result<Vec<Destination>, Failure> {
        self.0.records.set_allowed(entry, is_allowed).await.map(Vec::from_iter)
    }
}
