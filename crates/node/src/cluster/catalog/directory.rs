//! The names and owners of all saved views and tables. It is one record, so that several edits are one write.
//!
//! Invariant: an id is in the directory once at most, as a draft or under a name. Once it has left, it never returns.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use bytesize::ByteSize;
use chrono::{DateTime, Utc};
use firstlight_model::saved::{Edit, Found, IfTaken, RelationKind, SavedId, Session};
use firstlight_model::{JobId, stored};
use serde::{Deserialize, Serialize};

/// An entry takes 150 bytes at most, and the metadata store's values must stay below 1 MiB.
const RELATIONS_MAX: usize = 5_000;
const USER_RELATIONS_MAX: usize = 1_000;

/// A repeat of an upload that is older than so many is not recognised, but is still refused if it names what it replaces.
const UPLOADS_KEPT: usize = 512;

/// The outcome of a change: nothing, or why it was refused.
pub(crate) type Verdict = Result<(), String>;

/// A saved view or table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) id: SavedId,
    pub(crate) kind: RelationKind,
    pub(crate) owner: String,
    pub(crate) bytes: u64,
}

/// Who makes an edit.
#[derive(Clone, Copy)]
pub(crate) struct Editor<'a> {
    pub(crate) user: &'a str,
    pub(crate) is_administrator: bool,
}

/// What became of one job's change.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub(crate) job: JobId,
    /// That of the job's plan.
    pub(crate) nonce: u64,
    pub(crate) verdict: Verdict,
    /// Whether it was an `IF NOT EXISTS` that found its name taken.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(crate) has_yielded: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub(crate) named: BTreeMap<String, Saved>,
    /// The relations of open transactions, and sessions' temporary ones, each with the time at which it was made.
    pub(crate) drafts: BTreeMap<SavedId, (Saved, DateTime<Utc>)>,
    /// The latest jobs' changes, the oldest first. One stays at least until the end of its job is recorded, so that no
    /// node makes it again.
    pub(crate) outcomes: VecDeque<Outcome>,
    /// The digests of the latest uploads that had idempotency keys, each with the table that it made.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    uploads: VecDeque<(u64, SavedId)>,
    /// Rises whenever `named` changes.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(super) serial: u64,
    /// The folders of the clusters whose relations have been inherited.
    #[serde(deserialize_with = "stored::since::<6, _, _>")]
    pub(super) predecessors: BTreeSet<String>,
}

impl Directory {
    /// The directory as a session's open transaction has left it. Fails if others' changes have since ruled that out.
    pub(crate) fn seen_by(mut self, user: &str, session: &Session) -> Result<Directory, String> {
        let editor = Editor { user, is_administrator: session.is_administrator };
        let edited = session.uncommitted.iter().flatten().try_for_each(|edit| self.edit(editor, edit));
        edited.map(|()| self).map_err(|why| format!("This transaction cannot be committed, so roll it back. {why}"))
    }

    /// The relation that is a session's temporary one of this name, if it has one.
    pub(crate) fn temporary(&self, session: &Session, name: &str) -> Result<Option<&Saved>, String> {
        let found = session.temporary(name).map(|id| self.drafts.get(&id).map(|(saved, _)| saved));
        found.map(|saved| saved.ok_or_else(|| format!("The temporary {name} has expired; create it again"))).transpose()
    }

    /// What has this name.
    pub(crate) fn found(&self, name: &str) -> Found {
        self.named.get(name).map_or(Found::Nothing, |saved| Found::Relation(saved.id))
    }

    /// The table that an earlier attempt at the upload with this digest has made.
    pub(crate) fn uploaded_by(&self, request: u64) -> Option<SavedId> {
        self.uploads.iter().find(|(digest, _)| *digest == request).map(|&(_, id)| id)
    }

    pub(crate) fn note_upload(&mut self, request: u64, id: SavedId) {
        self.uploads.push_front((request, id));
        self.uploads.truncate(UPLOADS_KEPT);
    }

    /// Adds a draft, if any, and makes the edits, or else changes nothing. Only a new draft is held to the quota.
    pub(crate) fn change(&mut self, editor: Editor, draft: Option<Saved>, edits: &[Edit], quota: u64) -> Verdict {
        let (mut changed, grows) = (self.clone(), draft.is_some());
        changed.drafts.extend(draft.map(|saved| (saved.id, (saved, Utc::now()))));
        edits.iter().try_for_each(|edit| changed.edit(editor, edit))?;
        if grows {
            changed.check_quota(editor.user, quota)?;
        }
        changed.serial += u64::from(edits.iter().any(|edit| !matches!(edit, Edit::Discard(_))));
        *self = changed;
        Ok(())
    }

    /// Every relation, whether it has a name or not.
    pub(crate) fn relations(&self) -> impl Iterator<Item = &Saved> {
        self.named.values().chain(self.drafts.values().map(|(saved, _)| saved))
    }

    /// Those of `relations` that the directory does not have.
    pub(crate) fn lacking(&self, mut relations: Vec<Saved>) -> Vec<Saved> {
        let kept = HashSet::<_>::from_iter(self.relations().map(|saved| saved.id));
        relations.retain(|saved| !kept.contains(&saved.id));
        relations
    }

    pub(crate) fn bytes_of(&self, user: &str) -> u64 {
        self.relations().filter(|saved| saved.owner == user).map(|saved| saved.bytes).sum()
    }

    fn edit(&mut self, editor: Editor, edit: &Edit) -> Verdict {
        match edit {
            Edit::Name { name, id, if_taken, found } => {
                let expired = || format!("The new {name} has expired, since its transaction was open for too long");
                let (draft, _) = self.drafts.remove(id).ok_or_else(expired)?;
                match (self.named.get(name), if_taken) {
                    (Some(_), IfTaken::Keep) => return Ok(()),
                    (Some(former), IfTaken::Refuse) => return Err(already_exists(name, former)),
                    (former, IfTaken::Replace) => {
                        former.map_or(Ok(()), |former| former.check_change(editor, name, Some(draft.kind)))?;
                        self.check_unchanged(name, *found)?;
                    }
                    (None, _) => {}
                }
                self.named.insert(name.clone(), draft);
            }
            Edit::Drop { name, kind, may_be_missing, found } => {
                // If another statement has only dropped it first, this one fares as if it had come later.
                if self.named.contains_key(name) || self.relations().any(|it| Found::Relation(it.id) == *found) {
                    self.check_unchanged(name, *found)?;
                }
                match self.named.remove(name) {
                    Some(former) => former.check_change(editor, name, Some(*kind))?,
                    None if *may_be_missing => {}
                    None => return Err(missing(name)),
                }
            }
            Edit::Rename { name, new_name, found } => {
                self.check_unchanged(name, *found)?;
                let saved = self.named.remove(name).ok_or_else(|| missing(name))?;
                saved.check_change(editor, name, None)?;
                if let Some(former) = self.named.insert(new_name.clone(), saved) {
                    return Err(already_exists(new_name, &former));
                }
            }
            Edit::Discard(id) => drop(self.drafts.remove(id)),
        }
        Ok(())
    }

    fn check_unchanged(&self, name: &str, found: Found) -> Verdict {
        if found.admits(self.found(name)) {
            return Ok(());
        }
        Err(format!(
            "Another session has changed {name} meanwhile, so nothing was changed; try again if you still mean to"
        ))
    }

    fn check_quota(&self, user: &str, quota: u64) -> Verdict {
        if self.bytes_of(user) > quota {
            Err(over_quota(user, quota))
        } else if self.relations().filter(|saved| saved.owner == user).count() > USER_RELATIONS_MAX {
            Err(format!("There is no room to save this: one user may have {USER_RELATIONS_MAX} views and tables"))
        } else if self.relations().count() > RELATIONS_MAX {
            Err(format!("There is no room to save this: a cluster may have {RELATIONS_MAX} saved views and tables"))
        } else {
            Ok(())
        }
    }
}

impl Saved {
    /// Fails unless the editor may replace, rename or drop this relation, which the statement took for a `kind`.
    pub(crate) fn check_change(&self, editor: Editor, name: &str, kind: Option<RelationKind>) -> Verdict {
        if self.owner != editor.user && !editor.is_administrator {
            return Err(format!("Permission denied: only {} or an administrator may change {name}", self.owner));
        }
        match kind {
            Some(kind) if kind != self.kind => Err(format!("{name} is a {}, and not a {kind}", self.kind)),
            _ => Ok(()),
        }
    }
}

pub(crate) fn already_exists(name: &str, former: &Saved) -> String {
    format!("{}'s {} {name} already exists: choose another name, or replace it", former.owner, former.kind)
}

pub(crate) fn missing(name: &str) -> String {
    format!("There is no table named {name}, and no view; SHOW TABLES lists them")
}

pub(crate) fn over_quota(user: &str, quota: u64) -> String {
    format!(
        "There is no room to save this: {user}'s tables may take {} in all. Drop some, save a view instead, or give the \
         nodes more --saved-tables",
        ByteSize(quota)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANA: Editor = Editor { user: "ana", is_administrator: false };

    fn create(directory: &mut Directory, name: &str, id: u64, bytes: u64, if_taken: IfTaken) -> Verdict {
        let draft = Saved { id: SavedId(id), kind: RelationKind::Table, owner: ANA.user.to_owned(), bytes };
        directory.change(
            ANA,
            Some(draft),
            &[Edit::Name { name: name.to_owned(), id: SavedId(id), if_taken, found: directory.found(name) }],
            100,
        )
    }

    #[test]
    fn a_replacement_is_charged_in_place_of_what_it_replaces_and_a_refusal_changes_nothing() {
        let mut directory = Directory::default();
        assert_eq!(create(&mut directory, "a", 1, 60, IfTaken::Refuse), Ok(()));
        assert_eq!(create(&mut directory, "b", 2, 60, IfTaken::Refuse), Err(over_quota("ana", 100)));
        assert_eq!(create(&mut directory, "a", 3, 90, IfTaken::Replace), Ok(()));

        let drop = |name: &str| Edit::Drop {
            name: name.to_owned(),
            kind: RelationKind::Table,
            may_be_missing: false,
            found: Found::Unknown,
        };
        assert_eq!(directory.change(ANA, None, &[drop("a"), drop("b")], 100), Err(missing("b")));
        assert_eq!(Vec::from_iter(directory.relations().map(|saved| saved.id)), [SavedId(3)]);
    }

    #[test]
    fn a_user_has_only_so_many_relations() {
        let mut directory = Directory::default();
        let mut verdicts = (0..).map(|id| create(&mut directory, &format!("t{id}"), id, 0, IfTaken::Refuse));
        assert_eq!(verdicts.position(|verdict| verdict.is_err()), Some(USER_RELATIONS_MAX));
    }
}
