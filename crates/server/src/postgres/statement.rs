//! A client's text: its statements, and the SQL that the engine is given for each.
//!
//! Invariant: the engine sees strings and comments begin and end where PostgreSQL would. Comments are dropped and
//! strings written anew, since the two dialects differ there, and a parameter must never land inside either.
//!
//! The text is edited, not parsed and printed, so that an error's position can be traced back to it.

use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, Tokenizer, Whitespace};

use super::catalog;
use super::command::{Command, word_of};
use super::error::{Error, Result, code};
use super::parameters::quoted;
use super::types::Type;

/// With its parameters, as over HTTP.
const SQL_BYTES_MAX: usize = 2 << 20;

/// Stands for a `numeric` of any precision. A product of two still has 14 digits before the point.
const NUMERIC: &str = "DECIMAL(38,12)";

/// What a statement asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// Nothing: it has no words.
    Empty,
    /// A job.
    Query,
    /// How a job would run.
    Explain,
    /// Something about the tables, or the session.
    Catalog,
    /// A cursor of this name, for a statement of this kind.
    Declare(String, Box<Kind>),
    /// A change to the session, or one of its settings.
    Command(Command),
}

/// One statement, with its parameters still open.
#[derive(Debug)]
pub(crate) struct Statement {
    /// What it asks for.
    pub(crate) kind: Kind,
    /// Each with where it starts in the client's text, in characters.
    pieces: Vec<(usize, Piece)>,
}

#[derive(Debug)]
enum Piece {
    Sql(String),
    Parameter { index: usize, is_list: bool },
}

/// A statement's SQL, with values in place.
#[derive(Clone)]
pub(crate) struct Bound {
    /// For the engine.
    pub(crate) sql: String,
    /// For each piece, the characters that it has in `sql`, and where it came from.
    origins: Vec<(Range<usize>, usize)>,
}

/// A token, where it starts, and how it was written.
struct Lexeme<'a> {
    token: Token,
    start: usize,
    text: &'a str,
}

impl Statement {
    /// The statements in a text. There is always one at least.
    pub(crate) fn split(text: &str) -> Result<Vec<Statement>> {
        let lexemes = lex(text)?;
        let parts = lexemes.split(|lexeme| lexeme.token == Token::SemiColon).map(Statement::of);
        let statements: Vec<_> = parts.collect::<Result<_>>()?;
        let (mut real, mut empty): (Vec<_>, Vec<_>) = statements.into_iter().partition(|it| it.kind != Kind::Empty);
        real.extend(empty.pop().filter(|_| real.is_empty()));
        Ok(real)
    }

    fn of(lexemes: &[Lexeme]) -> Result<Statement> {
        let places: Vec<usize> =
            (0..lexemes.len()).filter(|&place| !matches!(lexemes[place].token, Token::Whitespace(_))).collect();
        let words: Vec<&Token> = places.iter().map(|&place| &lexemes[place].token).collect();
        let query = if catalog::is_asked(&words) { Kind::Catalog } else { Kind::Query };
        // The words before a query are not the engine's.
        let (kind, mut next) = match (Command::parse(&words)?, &words[..]) {
            (Some(command), _) => (Kind::Command(command), words.len()),
            (None, []) => (Kind::Empty, 0),
            (None, [first, ..]) if is_word(first, "explain") => (Kind::Explain, 1),
            (None, [first, name, ..]) if is_word(first, "declare") => {
                let before = words.iter().take_while(|word| !is_word(word, "for")).count();
                (Kind::Declare(word_of(name), Box::new(query)), before + 1)
            }
            (None, _) => (query, 0),
        };

        let (mut pieces, mut copied_to, mut brackets) = (Vec::new(), None, Vec::new());
        while let Some(&place) = places.get(next) {
            // There is one database, with one schema of tables and one of functions.
            let is_implied = |schema| matches!(words[next..], [name, Token::Period, ..] if is_word(name, schema));
            let is_database = is_implied("firstlight") && words.get(next + 3) == Some(&&Token::Period);
            let is_member = matches!(pieces.last(), Some((_, Piece::Sql(text))) if text.ends_with('.'));
            if !is_member && (is_database || is_implied("public") || is_implied("pg_catalog")) {
                next += 2;
                continue;
            }
            let is_list = next >= 2 && ["any", "all"].iter().any(|word| is_word(words[next - 2], word));
            let mut our_type = respelled_type(&words, next, &mut brackets);
            next += 1;
            for lexeme in &lexemes[place..places.get(next).copied().unwrap_or(place + 1)] {
                let piece = match our_type.take() {
                    Some(name) => Piece::Sql(name.to_owned()),
                    None => piece_for(lexeme, is_list)?,
                };
                let is_copy = matches!(&piece, Piece::Sql(text) if text == lexeme.text);
                match pieces.last_mut() {
                    Some((_, Piece::Sql(text))) if is_copy && copied_to == Some(lexeme.start) => *text += lexeme.text,
                    _ => pieces.push((lexeme.start, piece)),
                }
                copied_to = is_copy.then(|| lexeme.start + lexeme.text.chars().count());
            }
        }
        Ok(Statement { kind, pieces })
    }

    /// For each parameter, what to take it for if neither the client nor the query's plan says.
    pub(crate) fn default_types(&self) -> Vec<Type> {
        let mut types = Vec::new();
        for (_, piece) in &self.pieces {
            if let Piece::Parameter { index, is_list } = *piece {
                types.resize(types.len().max(index + 1), Type::TEXT);
                types[index].is_array = is_list;
            }
        }
        types
    }

    /// Puts the [literals](super::parameters::literal) in place. A parameter that has none stays, for the planner to see.
    pub(crate) fn bind(&self, literals: &[String]) -> Result<Bound> {
        let (mut bound, mut length) = (Bound { sql: String::new(), origins: Vec::new() }, 0);
        for (origin, piece) in &self.pieces {
            let text = match piece {
                Piece::Sql(text) => text,
                Piece::Parameter { index, .. } => &match literals.get(*index) {
                    Some(literal) => format!(" {literal} "),
                    None => format!("${}", index + 1),
                },
            };
            if bound.sql.len() + text.len() > SQL_BYTES_MAX {
                let why = "the query is over 2 MiB with its parameters; put long lists in a table, and join it";
                return Err(Error::new(code::CONFIGURATION_LIMIT_EXCEEDED, why));
            }
            bound.sql.push_str(text);
            let start = length;
            length += text.chars().count();
            bound.origins.push((start..length, *origin));
        }
        Ok(bound)
    }
}

impl Bound {
    /// Turns the line that an engine's error quotes into a position, from which clients make their own quotation.
    pub(crate) fn locate(&self, error: Error) -> Error {
        let located = || {
            let (cause, quotation) = error.message.split_once("\n\nLINE ")?;
            let mut lines = quotation.splitn(3, '\n');
            let line = lines.next()?.split_once(':')?.0;
            let column = lines.next()?.find('^')?.checked_sub("LINE : ".len() + line.len())?;
            let before = self.sql.split('\n').take(line.parse::<usize>().ok()?.checked_sub(1)?);
            let place = before.map(|line| line.chars().count() + 1).sum::<usize>() + column;
            let (piece, origin) = self.origins.iter().rfind(|(piece, _)| piece.start <= place)?;
            let cause = cause.rsplit_once(" at Line: ").map_or(cause, |(cause, _)| cause);
            let message = [cause].into_iter().chain(lines).collect::<Vec<_>>().join("\n");
            Some(Error { code: error.code, message, position: Some(origin + (place - piece.start) + 1) })
        };
        located().unwrap_or(error)
    }
}

pub(crate) fn is_word(token: &Token, wanted: &str) -> bool {
    matches!(token, Token::Word(word) if word.value.eq_ignore_ascii_case(wanted))
}

/// The engine's name for the type at `place`, if that is one which means more in PostgreSQL than it does there: a bare
/// `float` would have single precision, and a bare `numeric` three decimal places.
///
/// Must see each word in turn. `brackets` says of each that is open whether it belongs to a `CAST`.
fn respelled_type(words: &[&Token], place: usize, brackets: &mut Vec<bool>) -> Option<&'static str> {
    let (before, after) = (place.checked_sub(1).map(|before| words[before]), words.get(place + 1));
    let follows = |wanted| before.is_some_and(|before| is_word(before, wanted));
    match words[place] {
        Token::LParen => brackets.push(follows("cast") || follows("try_cast")),
        Token::RParen => drop(brackets.pop()),
        _ => {}
    }
    let is_type = before == Some(&Token::DoubleColon)
        || (follows("as") && brackets.last() == Some(&true))
        || matches!(after, Some(Token::SingleQuotedString(_)));
    let has_precision = after == Some(&&Token::LParen);
    let respellings = [("float", "FLOAT8"), ("numeric", NUMERIC), ("decimal", NUMERIC), ("dec", NUMERIC)];
    let found = respellings.into_iter().find(|(theirs, _)| is_type && !has_precision && is_word(words[place], theirs));
    found.map(|(_, ours)| ours)
}

fn piece_for(lexeme: &Lexeme, is_list: bool) -> Result<Piece> {
    Ok(match &lexeme.token {
        Token::Placeholder(name) if let Some(number) = name.strip_prefix('$') => match number.parse::<u16>() {
            Ok(number @ 1..) => Piece::Parameter { index: usize::from(number - 1), is_list },
            _ => {
                let error = Error::new(code::UNDEFINED_PARAMETER, format!("there is no parameter {name}"));
                return Err(Error { position: Some(lexeme.start + 1), ..error });
            }
        },
        Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) => Piece::Sql(quoted(text)),
        Token::DollarQuotedString(text) => Piece::Sql(quoted(&text.value)),
        Token::Whitespace(Whitespace::SingleLineComment { .. }) => Piece::Sql("\n".to_owned()),
        Token::Whitespace(Whitespace::MultiLineComment(_)) => Piece::Sql(" ".to_owned()),
        _ => Piece::Sql(lexeme.text.to_owned()),
    })
}

fn lex(text: &str) -> Result<Vec<Lexeme<'_>>> {
    // The tokenizer counts in lines and columns, and only ever forward.
    let (mut here, mut characters, mut rest) = (Location::new(1, 1), 0, text.chars());
    let mut advance = |to: Location| {
        while here < to
            && let Some(letter) = rest.next()
        {
            here = if letter == '\n' {
                Location::new(here.line + 1, 1)
            } else {
                Location::new(here.line, here.column + 1)
            };
            characters += 1;
        }
        (characters, text.len() - rest.as_str().len())
    };
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize_with_location().map_err(|error| Error {
        position: Some(advance(error.location).0 + 1),
        ..Error::new(code::SYNTAX_ERROR, format!("Syntax error: {}", error.message))
    })?;
    let lexemes = tokens.into_iter().map(|token| {
        let ((start, from), (_, to)) = (advance(token.span.start), advance(token.span.end));
        Lexeme { token: token.token, start, text: &text[from..to] }
    });
    Ok(lexemes.collect())
}
