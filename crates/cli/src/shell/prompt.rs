//! The line editor's SQL support: detecting the end of a statement, and tab completion.

use std::collections::BTreeSet;

use firstlight_model::api::TableSummary;
use rustyline::completion::Completer;
use rustyline::highlight::Highlighter;
use rustyline::hint::Hinter;
use rustyline::validate::{ValidationContext, ValidationResult, Validator};
use rustyline::{Context, Helper, Result};
use sqlparser::dialect::DuckDbDialect;
use sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};

const KEYWORDS: &str = "AND AS ASC AVG BETWEEN BY CASE CAST COUNT CROSS DATE_TRUNC DESC DISTINCT ELSE END EXCEPT \
    EXISTS EXPLAIN FILTER FROM FULL GROUP HAVING HOP ILIKE IN INNER INTERSECT INTERVAL IS JOIN LEFT LIKE LIMIT MAX \
    MEDIAN MIN NOT NULL OFFSET ON OR ORDER OVER PARTITION QUALIFY RIGHT ROUND SELECT SUM THEN TIMESTAMP TUMBLE UNION \
    USING WHEN WHERE WITH";

pub(super) struct Prompt {
    pub tables: Vec<TableSummary>,
}

/// Splits an entry into statements, and says whether the last is terminated. Semicolons in strings and comments do not
/// count.
pub(super) fn statements(entry: &str) -> (Vec<String>, bool) {
    let Ok(tokens) = Tokenizer::new(&DuckDbDialect, entry).with_unescape(false).tokenize_with_location() else {
        return (vec![entry.to_owned()], false);
    };
    // The text is cut rather than rebuilt from its tokens, which do not all print as they were written.
    let (mut statements, mut start, mut has_words) = (Vec::new(), 0, false);
    for TokenWithSpan { token, span } in tokens {
        if token == Token::SemiColon {
            let end = offset_of(span.start, entry);
            statements.extend(has_words.then(|| entry[start..end].trim().to_owned()));
            (start, has_words) = (end + 1, false);
        } else {
            has_words |= !matches!(token, Token::Whitespace(_));
        }
    }
    statements.extend(has_words.then(|| entry[start..].trim().to_owned()));
    (statements, !has_words)
}

/// The byte offset of a location, whose lines and characters count from one.
fn offset_of(Location { line, column }: Location, text: &str) -> usize {
    let line_start: usize = text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
    line_start + text[line_start..].chars().take(column as usize - 1).map(char::len_utf8).sum::<usize>()
}

/// Whether an entry is ready to run. A backslash command ends with its line, and a query with a semicolon.
pub(super) fn is_complete(entry: &str) -> bool {
    entry.trim_start().starts_with('\\') || statements(entry).1
}

fn is_in_name(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

impl Prompt {
    /// The names that may follow `before`: tables after FROM, JOIN or `\d`, and otherwise columns. Columns come from
    /// the tables that the entry mentions, or from all tables if it mentions none.
    fn names(&self, entry: &str, before: &str) -> Vec<String> {
        let tables = self.tables.iter().map(|table| table.name.clone());
        let previous = before.split_whitespace().next_back().unwrap_or_default().to_lowercase();
        if ["from", "join", r"\d"].contains(&&*previous) {
            return tables.collect();
        }
        let is_named =
            |table: &TableSummary| entry.split(|it| !is_in_name(it)).any(|it| it.eq_ignore_ascii_case(&table.name));
        let any_is_named = self.tables.iter().any(is_named);
        let columns =
            self.tables.iter().filter(|table| is_named(table) || !any_is_named).flat_map(|table| &table.columns);
        let columns = columns.map(|column| match column.name.chars().all(is_in_name) {
            true => column.name.clone(),
            false => format!("\"{}\"", column.name.replace('"', "\"\"")),
        });
        columns.collect()
    }
}

impl Completer for Prompt {
    type Candidate = String;

    fn complete(&self, entry: &str, cursor: usize, _: &Context<'_>) -> Result<(usize, Vec<String>)> {
        let before = entry[..cursor].trim_end_matches(is_in_name);
        let typed = &entry[before.len()..cursor];
        let fits = |name: &String| name.trim_start_matches('"').to_lowercase().starts_with(&typed.to_lowercase());
        let mut found: BTreeSet<String> = self.names(entry, before).into_iter().filter(fits).collect();
        // Keywords follow the case that was typed. In lower case they are offered only if no name matches.
        let is_upper = typed.chars().any(char::is_uppercase);
        if found.is_empty() || is_upper {
            let keywords =
                KEYWORDS.split_whitespace().map(|it| if is_upper { it.to_owned() } else { it.to_lowercase() });
            let keywords: BTreeSet<String> = keywords.filter(fits).collect();
            found = if keywords.is_empty() { found } else { keywords };
        }
        Ok((before.len(), found.into_iter().collect()))
    }
}

impl Validator for Prompt {
    fn validate(&self, context: &mut ValidationContext) -> Result<ValidationResult> {
        Ok(if is_complete(context.input()) { ValidationResult::Valid(None) } else { ValidationResult::Incomplete })
    }
}

impl Hinter for Prompt {
    type Hint = String;
}

impl Highlighter for Prompt {}

impl Helper for Prompt {}
