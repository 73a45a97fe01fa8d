//! Executes the commands that concern only the session: transactions, settings, and closing statements and cursors.

use super::Session;
use crate::postgres::command::Command;
use crate::postgres::error::{Error, Result, code};
use crate::postgres::rows::PendingRows;
use crate::postgres::settings::TransactionState;
use crate::postgres::statement::StatementKind;
use crate::postgres::types::{Field, Type};

/// The columns of a command's reply. Only `SHOW` has any.
pub(super) fn fields_of(command: &Command) -> Vec<Field> {
    let names = match command {
        Command::Show(Some(name)) => vec![name.as_str()],
        Command::Show(None) => vec!["name", "setting"],
        _ => Vec::new(),
    };
    names.into_iter().map(|name| Field::new(name, Type::TEXT)).collect()
}

impl Session<'_> {
    /// In a failed transaction, refuses every statement except those that end it or roll back to a savepoint.
    pub(super) fn check_transaction_state(&self, kind: &StatementKind) -> Result<()> {
        match (self.settings.transaction_state(), kind) {
            (
                _,
                StatementKind::Empty
                | StatementKind::Command(Command::Commit | Command::Rollback | Command::RollbackTo(_)),
            )
            | (TransactionState::Idle | TransactionState::Open, _) => Ok(()),
            (TransactionState::Failed, _) => Err(Error::new(
                code::IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block",
            )),
        }
    }

    /// Executes a command, and returns its command tag and its rows.
    pub(super) async fn run_command(&mut self, command: &Command) -> Result<(&'static str, PendingRows)> {
        let (settings, mut rows) = (&mut self.settings, PendingRows::default());
        let tag = match command {
            Command::NoOp(tag) => tag,
            Command::Fetch(..) => unreachable!("a portal fetches from its cursor itself"),
            Command::Begin(is_read_only) => {
                settings.begin();
                settings.set_read_only(*is_read_only);
                "BEGIN"
            }
            Command::SetTransaction(is_read_only) => {
                settings.set_read_only(*is_read_only);
                "SET"
            }
            Command::Commit | Command::Rollback => {
                self.portals.clear();
                if self.end_transaction(*command == Command::Commit).await? { "COMMIT" } else { "ROLLBACK" }
            }
            Command::Savepoint(name) => settings.save(name).map(|()| "SAVEPOINT")?,
            Command::Release(name) => settings.release(name).map(|()| "RELEASE")?,
            Command::RollbackTo(name) => {
                settings.roll_back_to(name)?;
                self.roll_back_edits_to(self.settings.edit_count());
                "ROLLBACK"
            }
            Command::Set { name, value, is_local } => {
                settings.set(name, value.as_deref(), *is_local)?;
                if *is_local && !self.is_in_script && settings.transaction_state() == TransactionState::Idle {
                    self.wire.report("WARNING", Error::new(code::WARNING, "SET LOCAL needs a transaction"));
                }
                if value.is_some() { "SET" } else { "RESET" }
            }
            Command::ResetAll => {
                settings.reset_all();
                "RESET"
            }
            Command::DiscardAll => {
                settings.reset_all();
                self.drop_temporary_relations();
                self.statements.clear();
                self.portals.clear();
                "DISCARD ALL"
            }
            Command::DiscardTemporary => {
                self.drop_temporary_relations();
                "DISCARD TEMP"
            }
            Command::Show(Some(name)) => {
                rows = PendingRows::of_texts([vec![settings.get(name)?.into()]]);
                "SHOW"
            }
            Command::Show(None) => {
                let (names, values) = settings.all().into_iter().unzip();
                rows = PendingRows::of_texts([names, values]);
                "SHOW"
            }
            Command::Deallocate(name) => {
                self.statements.retain(|held, _| name.as_ref().is_some_and(|name| held != name));
                if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" }
            }
            Command::Close(name) => {
                self.portals.retain(|held, _| name.as_ref().is_some_and(|name| held != name));
                "CLOSE CURSOR"
            }
        };
        Ok((tag, rows))
    }
}
