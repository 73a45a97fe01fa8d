//! Parses the statements that are about the catalog: `CREATE`, `DROP`, `ALTER`, `SHOW`, `DESCRIBE` and `EXPLAIN`.
//!
//! Only a statement's first words are parsed here. A query within it stays text, and is planned like any other.

use datafusion::sql::sqlparser::dialect::DuckDbDialect;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer};
use firstlight_model::Failure;
use firstlight_model::saved::{IfTaken, RelationKind};

use crate::error::{Error, Result};
use crate::language::{ONE_STATEMENT, ONLY_QUERIES, check_text};

const FIRST_WORDS: [&str; 7] = ["alter", "create", "desc", "describe", "drop", "explain", "show"];
const QUERY_WORDS: [&str; 6] = ["select", "with", "from", "values", "pivot", "unpivot"];
const DROPPED_NAMES_MAX: usize = 100;

/// A statement that is not a query. Names are in lower case.
#[derive(Debug, PartialEq)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub enum CatalogStatement {
    /// `CREATE VIEW` or `CREATE TABLE ... AS`.
    Create { kind: RelationKind, name: String, if_taken: IfTaken, is_temporary: bool, query: InnerQuery },
    /// `DROP VIEW` or `DROP TABLE`.
    Drop { kind: RelationKind, names: Vec<String>, may_be_missing: bool },
    /// `ALTER TABLE` or `ALTER VIEW`, with `RENAME TO`. Either renames both kinds.
    Rename { name: String, new_name: String, may_be_missing: bool },
    /// `SHOW TABLES`, or `SHOW VIEWS`.
    ShowTables { only_views: bool },
    /// `SHOW CREATE VIEW`.
    ShowView(String),
    /// `DESCRIBE`, of this query.
    Describe(String),
    /// `EXPLAIN`, of this query.
    Explain(String),
    /// `EXPLAIN ANALYZE`, of this query.
    Analyze(String),
}

/// The query of a `CREATE`.
#[derive(Debug, PartialEq)]
pub struct InnerQuery {
    /// The query at its own line and column, so that an error points at the right place in the statement.
    pub in_place: String,
    /// The query alone, with the names that the statement gives its columns.
    pub sql: String,
}

impl CatalogStatement {
    /// Whether `sql` begins as one of these does. It is cheap, whatever the text.
    pub fn may_be(sql: &str) -> bool {
        let text = after_comments(sql);
        let word = text.split(|letter: char| !letter.is_ascii_alphabetic()).next().unwrap_or_default();
        FIRST_WORDS.iter().any(|first| word.eq_ignore_ascii_case(first))
    }

    /// Parses a text that [`CatalogStatement::may_be`] one.
    pub fn parse(sql: &str) -> Result<CatalogStatement, Failure> {
        Words::of(sql).and_then(|mut words| words.statement()).map_err(|error| error.pointing_into(sql))
    }
}

/// The query of a `CREATE` or an `EXPLAIN`. Any other text is returned as it is.
pub fn query_within(sql: String) -> String {
    match CatalogStatement::may_be(&sql).then(|| CatalogStatement::parse(&sql)) {
        Some(Ok(CatalogStatement::Create { query, .. })) => query.in_place,
        Some(Ok(CatalogStatement::Explain(query) | CatalogStatement::Analyze(query))) => query,
        _ => sql,
    }
}

/// Fails if `sql` has a second statement.
pub(crate) fn refuse_several(sql: &str) -> Result<()> {
    if sql.trim_end().trim_end_matches(';').contains(';') { Words::of(sql).map(drop) } else { Ok(()) }
}

/// Skips white space, and comments, which may nest.
fn after_comments(mut text: &str) -> &str {
    let mut depth = 0_usize;
    loop {
        text = text.trim_start();
        if let Some(rest) = text.strip_prefix("/*") {
            (text, depth) = (rest, depth + 1);
        } else if let Some(rest) = text.strip_prefix("*/").filter(|_| depth > 0) {
            (text, depth) = (rest, depth - 1);
        } else if let Some(first) = text.chars().next().filter(|_| depth > 0) {
            text = &text[first.len_utf8()..];
        } else if text.starts_with("--") {
            text = text.split_once('\n').map_or("", |(_, rest)| rest);
        } else {
            return text;
        }
    }
}

/// A cursor over the tokens of one statement.
struct Words<'a> {
    sql: &'a str,
    tokens: Vec<TokenWithSpan>,
    next: usize,
}

impl<'a> Words<'a> {
    fn of(sql: &'a str) -> Result<Words<'a>> {
        check_text(sql)?;
        let mut tokens = Tokenizer::new(&DuckDbDialect, sql).tokenize_with_location().map_err(ParserError::from)?;
        tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
        let mut statements = tokens.split(|it| it.token == Token::SemiColon).filter(|words| !words.is_empty());
        match (statements.next(), statements.next()) {
            (_, Some(second)) => Err(Error::refusal_at(second[0].span, ONE_STATEMENT)),
            (first, None) => Ok(Words { sql, tokens: first.unwrap_or_default().to_vec(), next: 0 }),
        }
    }

    fn statement(&mut self) -> Result<CatalogStatement> {
        let statement = if self.take("create") {
            self.create()?
        } else if self.take("drop") {
            self.drop()?
        } else if self.take("alter") {
            self.rename()?
        } else if self.take("explain analyze") || self.take("explain analyse") {
            CatalogStatement::Analyze(self.query()?.in_place)
        } else if self.take("explain") {
            CatalogStatement::Explain(self.query()?.in_place)
        } else if ["describe", "desc", "show columns from", "show columns in"].iter().any(|words| self.take(words)) {
            self.describe()?
        } else if self.take("show tables") || self.take("show all tables") {
            CatalogStatement::ShowTables { only_views: false }
        } else if self.take("show views") {
            CatalogStatement::ShowTables { only_views: true }
        } else if self.take("show create view") {
            CatalogStatement::ShowView(self.name()?)
        } else {
            return Err(Error::refusal("Not supported: write SHOW TABLES, SHOW VIEWS, SHOW CREATE VIEW or DESCRIBE"));
        };
        if self.next < self.tokens.len() { Err(self.expected("the end of the statement")) } else { Ok(statement) }
    }

    fn create(&mut self) -> Result<CatalogStatement> {
        let replaces = self.take("or replace");
        let is_temporary = self.take("temporary") || self.take("temp");
        self.take("unlogged");
        if self.take("schema") {
            return Err(Error::refusal("Not supported: CREATE SCHEMA; every table and view is in the schema public"));
        }
        let kind = self.kind()?;
        let if_taken = match replaces {
            true => IfTaken::Replace,
            false if self.take("if not exists") => IfTaken::Keep,
            false => IfTaken::Refuse,
        };
        let (name, columns) = (self.name()?, self.column_names()?);
        if !self.take("as") {
            return Err(self.expected("AS and a query"));
        }
        let mut query = self.query()?;
        if !columns.is_empty() {
            query.sql = format!("SELECT * FROM (\n{}\n) AS named({})", query.sql, columns.join(", "));
        }
        Ok(CatalogStatement::Create { kind, name, if_taken, is_temporary, query })
    }

    fn drop(&mut self) -> Result<CatalogStatement> {
        let (kind, may_be_missing, mut names) = (self.kind()?, self.take("if exists"), vec![self.name()?]);
        while names.len() < DROPPED_NAMES_MAX && self.take_token(&Token::Comma) {
            names.push(self.name()?);
        }
        // A view finds its tables by name whenever it is read, so nothing depends on what is dropped.
        _ = self.take("cascade") || self.take("restrict");
        Ok(CatalogStatement::Drop { kind, names, may_be_missing })
    }

    fn rename(&mut self) -> Result<CatalogStatement> {
        self.kind()?;
        let (may_be_missing, name) = (self.take("if exists"), self.name()?);
        if !self.take("rename to") {
            return Err(Error::refusal(ONLY_QUERIES));
        }
        Ok(CatalogStatement::Rename { name, new_name: self.name()?, may_be_missing })
    }

    fn describe(&mut self) -> Result<CatalogStatement> {
        self.take("table");
        if self.is_at_query() {
            return Ok(CatalogStatement::Describe(self.query()?.in_place));
        }
        Ok(CatalogStatement::Describe(format!("SELECT * FROM \"{}\"", self.name()?.replace('"', "\"\""))))
    }

    fn kind(&mut self) -> Result<RelationKind> {
        let kinds = [("table", RelationKind::Table), ("view", RelationKind::View)];
        let found = kinds.into_iter().find(|(word, _)| self.take(word));
        found.map(|(_, kind)| kind).ok_or_else(|| Error::refusal(ONLY_QUERIES))
    }

    fn name(&mut self) -> Result<String> {
        let mut name = self.word()?.0;
        if name.eq_ignore_ascii_case("public") && self.take_token(&Token::Period) {
            name = self.word()?.0;
        }
        if self.peek() == Some(&Token::Period) {
            return Err(Error::refusal_at(
                self.place(),
                "Tables and views have plain names, with no schema but public",
            ));
        }
        Ok(name.to_lowercase())
    }

    /// The names in brackets, if there are any, as they are written.
    fn column_names(&mut self) -> Result<Vec<&'a str>> {
        let mut names = Vec::new();
        while self.take_token(if names.is_empty() { &Token::LParen } else { &Token::Comma }) {
            let span = self.word()?.1;
            names.push(span);
        }
        if !names.is_empty() && !self.take_token(&Token::RParen) {
            return Err(Error::refusal_at(self.place(), ONLY_QUERIES));
        }
        let (mut cursor, sql) = (Cursor::new(self.sql), self.sql);
        Ok(names.into_iter().map(|span| &sql[cursor.offset_of(span.start)..cursor.offset_of(span.end)]).collect())
    }

    /// All the remaining tokens.
    fn query(&mut self) -> Result<InnerQuery> {
        let Some(last) = self.tokens.last().filter(|_| self.is_at_query()) else {
            return Err(self.expected("a query"));
        };
        let (mut cursor, place) = (Cursor::new(self.sql), self.place().start);
        let sql = &self.sql[cursor.offset_of(place)..cursor.offset_of(last.span.end)];
        let margin = "\n".repeat(place.line as usize - 1) + &" ".repeat(place.column as usize - 1);
        self.next = self.tokens.len();
        Ok(InnerQuery { in_place: margin + sql, sql: sql.to_owned() })
    }

    fn is_at_query(&self) -> bool {
        self.peek() == Some(&Token::LParen) || QUERY_WORDS.iter().any(|word| self.is_at(self.next, word))
    }

    fn word(&mut self) -> Result<(String, Span)> {
        let Some(Token::Word(word)) = self.peek() else { return Err(self.expected("a name")) };
        let found = (word.value.clone(), self.place());
        self.next += 1;
        Ok(found)
    }

    /// Passes over these keywords, if they are all next.
    fn take(&mut self, keywords: &str) -> bool {
        let is_next = (self.next..).zip(keywords.split(' ')).all(|(index, keyword)| self.is_at(index, keyword));
        self.next += if is_next { keywords.split(' ').count() } else { 0 };
        is_next
    }

    fn take_token(&mut self, token: &Token) -> bool {
        let is_next = self.peek() == Some(token);
        self.next += usize::from(is_next);
        is_next
    }

    fn is_at(&self, index: usize, keyword: &str) -> bool {
        let token = self.tokens.get(index).map(|it| &it.token);
        matches!(token, Some(Token::Word(word)) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(keyword))
    }

    fn peek(&self) -> Option<&Token> {
        self.tokens.get(self.next).map(|it| &it.token)
    }

    /// Where the next token is, or else the last.
    fn place(&self) -> Span {
        self.tokens.get(self.next).or(self.tokens.last()).map_or(Span::empty(), |it| it.span)
    }

    fn expected(&self, what: &str) -> Error {
        Error::refusal_at(self.place(), format!("Syntax error: expected {what}"))
    }
}

/// Turns the tokenizer's lines and columns into offsets in bytes. They must be asked for in order.
struct Cursor<'a> {
    rest: std::str::CharIndices<'a>,
    here: Location,
}

impl<'a> Cursor<'a> {
    fn new(text: &'a str) -> Cursor<'a> {
        Cursor { rest: text.char_indices(), here: Location::new(1, 1) }
    }

    fn offset_of(&mut self, place: Location) -> usize {
        while self.here < place
            && let Some((_, letter)) = self.rest.next()
        {
            let Location { line, column } = self.here;
            self.here = if letter == '\n' { Location::new(line + 1, 1) } else { Location::new(line, column + 1) };
        }
        self.rest.offset()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_statement_is_known_by_its_first_word_after_any_comments() {
        let statements = ["drop view v", "-- a\n /* b /* c */ é */ SHOW\nTABLES", "EXPLAIN(SELECT 1)"];
        assert!(statements.into_iter().all(CatalogStatement::may_be));
        let others = ["SELECT 1", "-- drop", "/* /* */ drop", "dropped", ""];
        assert!(!others.into_iter().any(CatalogStatement::may_be));
    }

    #[test]
    fn a_query_keeps_its_text_and_its_place() {
        let parsed = CatalogStatement::parse("CREATE VIEW public.\"V\" (a, \"é b\") AS\n  SELECT ';', 2 -- end\n;");
        let Ok(CatalogStatement::Create { name, query, .. }) = parsed else { panic!("{parsed:?}") };
        assert_eq!((&*name, &*query.in_place), ("v", "\n  SELECT ';', 2"));
        assert_eq!(query.sql, "SELECT * FROM (\nSELECT ';', 2\n) AS named(a, \"é b\")");
    }
}
