//! Parses the commands that concern only the session, which drivers often send by themselves. None starts a job.

use sqlparser::tokenizer::Token;

use super::error::{Error, Result, code};
use super::supported_settings;

/// The words that may follow `BEGIN`.
const TRANSACTION_MODE_WORDS: [&str; 14] = [
    "work",
    "transaction",
    "isolation",
    "level",
    "serializable",
    "repeatable",
    "read",
    "committed",
    "uncommitted",
    "only",
    "write",
    "not",
    "deferrable",
    ",",
];

/// A statement about the session. Names are in lower case, unless they were quoted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Command {
    /// `BEGIN`, and whether the transaction is read-only, if it says.
    Begin(Option<bool>),
    /// `SET TRANSACTION`, likewise.
    SetTransaction(Option<bool>),
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// `SET`, or `RESET` if there is no value.
    Set {
        name: String,
        value: Option<String>,
        is_local: bool,
    },
    ResetAll,
    DiscardAll,
    DiscardTemporary,
    /// `SHOW` of one setting, or of all.
    Show(Option<String>),
    /// `DEALLOCATE` of one prepared statement, or of all.
    Deallocate(Option<String>),
    /// `CLOSE` of one cursor, or of all.
    Close(Option<String>),
    /// `FETCH` of this many of a cursor's rows, or of all.
    Fetch(String, Option<u64>),
    /// A command that has no effect here, with the command tag to reply with.
    NoOp(&'static str),
}

impl Command {
    /// The command that `tokens` spell. `None` if they are not one, and so may be a query.
    pub(crate) fn parse(tokens: &[&Token]) -> Result<Option<Command>> {
        // Every command is short, so there is no need to copy all of a long query.
        let words: Vec<String> = tokens.iter().take(64).map(|token| word_of(token)).collect();
        let words: Vec<&str> = words.iter().map(String::as_str).collect();
        let one_or_all = |name: &str| (name != "all").then(|| name.to_owned());
        let mode = words.windows(2).rfind(|pair| matches!(pair, ["read", "only" | "write"]));
        let is_read_only = mode.map(|pair| pair[1] == "only");
        if let ["begin" | "start", ..] | ["set", "transaction" | "session" | "local", ..] = words[..] {
            for level in words.windows(3).filter(|it| it[..2] == ["isolation", "level"] && it[2] != "read") {
                supported_settings::check("transaction_isolation", &level[2].replace("repeatable", "repeatable read"))?;
            }
        }
        Ok(Some(match words[..] {
            ["begin", ref modes @ ..] | ["start", "transaction", ref modes @ ..]
                if let Some(stray) = modes.iter().find(|word| !TRANSACTION_MODE_WORDS.contains(word)) =>
            {
                return Err(Error::new(
                    code::SYNTAX_ERROR,
                    format!("Syntax error at {stray}: end BEGIN with a semicolon"),
                ));
            }
            ["begin", ..] | ["start", "transaction", ..] => Command::Begin(is_read_only),
            ["commit" | "end"] | ["commit" | "end", "work" | "transaction"] => Command::Commit,
            ["rollback" | "abort"] | ["rollback" | "abort", "work" | "transaction"] => Command::Rollback,
            ["rollback", .., "to", name] | ["rollback", .., "to", "savepoint", name] => {
                Command::RollbackTo(name.into())
            }
            ["savepoint", name] => Command::Savepoint(name.to_owned()),
            ["release", .., name] => Command::Release(name.to_owned()),
            ["set", "transaction", "snapshot", ..] => {
                return Err(Error::new(code::FEATURE_NOT_SUPPORTED, "snapshots are not supported"));
            }
            ["set", "transaction", ..] => Command::SetTransaction(is_read_only),
            ["set", "session", "characteristics", ..] if let Some(is_on) = is_read_only => {
                set(&["default_transaction_read_only", "=", if is_on { "on" } else { "off" }], false)?
            }
            ["set", "constraints", ..] | ["set", "session", "characteristics", ..] => Command::NoOp("SET"),
            ["set", "local", ref rest @ ..] => set(rest, true)?,
            ["set", "session", ref rest @ ..] | ["set", ref rest @ ..] => set(rest, false)?,
            ["reset", "all"] => Command::ResetAll,
            ["reset", ref name @ ..] => Command::Set { name: name_of(name), value: None, is_local: false },
            ["show", "tables" | "views" | "create" | "columns", ..] | ["show", "all", "tables"] => return Ok(None),
            ["show", ref name @ ..] => Command::Show(one_or_all(&name_of(name))),
            ["discard", "all"] => Command::DiscardAll,
            ["discard", "temp" | "temporary"] => Command::DiscardTemporary,
            ["discard", _] => Command::NoOp("DISCARD"),
            ["deallocate", .., name] => Command::Deallocate(one_or_all(name)),
            ["close", name] => Command::Close(one_or_all(name)),
            ["fetch", ref how @ .., name] => Command::Fetch(name.to_owned(), rows_to_fetch(how)?),
            ["create", "schema", "if", "not", "exists", "public"] => Command::NoOp("CREATE SCHEMA"),
            ["unlisten", _] => Command::NoOp("UNLISTEN"),
            _ => return Ok(None),
        }))
    }
}

/// A token's text: folded to lower case unless it was quoted, and without its quotes.
pub(crate) fn word_of(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_lowercase(),
        Token::Word(word) => word.value.clone(),
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => text.clone(),
        _ => token.to_string(),
    }
}

/// Whether `token` is this keyword or name, in any case.
pub(crate) fn is_word(token: &Token, wanted: &str) -> bool {
    matches!(token, Token::Word(word) if word.value.eq_ignore_ascii_case(wanted))
}

/// A setting's name, of which SQL spells a few as several words.
fn name_of(words: &[&str]) -> String {
    match words {
        ["transaction", "isolation", "level"] => "transaction_isolation".to_owned(),
        ["time", "zone"] => "timezone".to_owned(),
        ["session", "authorization"] => "session_authorization".to_owned(),
        _ => words.concat().to_lowercase(),
    }
}

fn rows_to_fetch(how: &[&str]) -> Result<Option<u64>> {
    match how.iter().filter(|word| !["forward", "next", "from", "in"].contains(word)).collect::<Vec<_>>()[..] {
        [] => Ok(Some(1)),
        [&"all"] => Ok(None),
        [count] if let Ok(count @ 1..) = count.parse() => Ok(Some(count)),
        _ => Err(Error::new(code::FEATURE_NOT_SUPPORTED, "a cursor can only go forward")),
    }
}

/// Parses what follows `SET [LOCAL | SESSION]`.
fn set(words: &[&str], is_local: bool) -> Result<Command> {
    let (name, value) = match words {
        ["time", "zone", "local"] => ("timezone".to_owned(), &["default"][..]),
        ["time", "zone", value @ ..] => ("timezone".to_owned(), value),
        ["names", value @ ..] => ("client_encoding".to_owned(), value),
        ["schema", value @ ..] => ("search_path".to_owned(), value),
        _ => match words.iter().position(|word| ["=", "to"].contains(word)) {
            Some(sign) => (name_of(&words[..sign]), &words[sign + 1..]),
            None => return Err(Error::new(code::SYNTAX_ERROR, "Syntax error: write SET name = 'value'")),
        },
    };
    let value =
        (value != ["default"]).then(|| value.iter().map(|&word| if word == "," { ", " } else { word }).collect());
    Ok(Command::Set { name, value, is_local })
}
