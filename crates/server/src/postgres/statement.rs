//! Splits a client's text into statements, and makes of each the SQL that the engine is given.
//!
//! Invariant: the engine sees strings and comments begin and end where PostgreSQL would. The two dialects differ
//! there, and a parameter must never land inside either, so comments are dropped and strings are quoted anew.
//!
//! The text is edited rather than parsed and printed, so that an error's position can be traced back to it.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::tokenizer::{Location, Token, Tokenizer, Whitespace};

use super::catalog;
use super::command::{Command, is_word, word_of};
use super::copy::{self, CopyFormat, CopySource};
use super::error::{Error, Result, code};
use super::parameters::quoted;
use super::respelling::{self, Respelling};
use super::types::Type;

/// The largest query, with its parameters in place: the same limit as over HTTP.
const SQL_BYTES_MAX: usize = 2 << 20;

/// What a statement asks for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum StatementKind {
    /// A statement of only whitespace and comments.
    Empty,
    /// A query, which runs as a job.
    Query,
    /// `EXPLAIN` of a query.
    Explain,
    /// A query of `pg_catalog` or `information_schema`.
    Catalog,
    /// `DECLARE` of a cursor with this name, for a statement of this kind, and whether it says `WITH HOLD`.
    Declare(String, Box<StatementKind>, bool),
    /// A `CREATE`, a `DROP` or an `ALTER`, which runs as a job too, with its command tag.
    Change(String),
    /// A command that concerns only the session.
    Command(Command),
}

/// One statement, whose parameters are not yet bound.
#[derive(Debug)]
pub(crate) struct Statement {
    pub(crate) kind: StatementKind,
    /// How its rows are written, if it is inside a `COPY`.
    pub(crate) copy: Option<CopyFormat>,
    /// The statement's text, each fragment with its offset in the client's text, in characters.
    fragments: Vec<(usize, Fragment)>,
    public_names: Vec<String>,
}

#[derive(Debug)]
enum Fragment {
    Sql(String),
    Parameter {
        index: usize,
        /// The type that the words around it give it.
        stated: Option<Type>,
    },
    /// The type `numeric`, in a cast of the parameter with this index.
    NumericFor(usize),
    /// The `ANY` or `ALL` before the parameter with this index.
    Quantifier(String, usize),
}

/// A statement with its parameters bound.
#[derive(Clone)]
pub(crate) struct Bound {
    /// The SQL that the engine is given.
    pub(crate) sql: String,
    /// For each fragment, its range of characters in `sql`, and its offset in the client's text.
    origins: Vec<(Range<usize>, usize)>,
    pub(crate) values: BoundValues,
    /// The relations that the client's text looks up as `public.NAME`, a qualifier that `sql` may lack.
    pub(crate) public_names: Vec<String>,
}

/// How the values of a statement's parameters begin, by which they are recognised in the names of computed columns.
#[derive(Clone, Default)]
pub(crate) struct BoundValues(BTreeSet<Option<String>>);

impl BoundValues {
    /// The start of each piece of `sql` that follows a quote.
    fn after_quotes(sql: &str) -> impl DoubleEndedIterator<Item = String> {
        let pieces = sql.split_once('\'').into_iter().flat_map(|(_, rest)| rest.split('\''));
        pieces.map(|piece| piece[..piece.floor_char_boundary(32)].to_lowercase())
    }

    /// Whether these values may be why a column that was described as `old` is now named `new`.
    pub(crate) fn may_rename(&self, old: &str, new: &str) -> bool {
        // NULL and the empty list have no quotes, and a long name may have lost them.
        let hides_a_value = |name: &str| {
            ["cast(null ", "cast([] ", " bytes left out "].iter().any(|it| name.to_lowercase().contains(it))
        };
        let shows_a_value = || Self::after_quotes(new).rev().skip(1).any(|start| self.0.contains(&Some(start)));
        !self.0.is_empty() && (hides_a_value(old) || hides_a_value(new) || shows_a_value())
    }
}

/// A token, where it starts, and how it was written.
#[derive(Clone)]
struct Lexeme<'a> {
    token: Token,
    start: usize,
    text: &'a str,
}

impl Statement {
    /// The statements in `text`. Empty ones are dropped, unless there is no other: the protocol has a reply for that.
    pub(crate) fn split(text: &str) -> Result<Vec<Statement>> {
        let lexemes = lex(text)?;
        let parts = lexemes.split(|lexeme| lexeme.token == Token::SemiColon).map(Statement::perhaps_copied);
        let statements: Vec<_> = parts.collect::<Result<_>>()?;
        let (mut real, mut empty): (Vec<_>, Vec<_>) =
            statements.into_iter().partition(|it| it.kind != StatementKind::Empty);
        real.extend(empty.pop().filter(|_| real.is_empty()));
        Ok(real)
    }

    /// One statement. For a `COPY`, it is the query that is copied.
    fn perhaps_copied(lexemes: &[Lexeme]) -> Result<Statement> {
        let (indexes, words) = words_of(lexemes);
        if !words.first().is_some_and(|first| is_word(first, "copy")) {
            return Statement::of(lexemes);
        }
        let (source, format) = copy::parse(&words)?;
        let part = |words: Range<usize>| lexemes[indexes[words.start]..=indexes[words.end - 1]].to_vec();
        let query = Statement::of(&match source {
            CopySource::Query(query) => part(query),
            CopySource::Table { name, columns } => {
                [lex("SELECT ")?, columns.map_or(lex("*")?, part), lex(" FROM ")?, part(name)].concat()
            }
        })?;
        match query.kind {
            StatementKind::Query | StatementKind::Catalog => Ok(Statement { copy: Some(format), ..query }),
            _ => Err(Error::new(code::SYNTAX_ERROR, "Syntax error: COPY takes a table or a SELECT")),
        }
    }

    fn of(lexemes: &[Lexeme]) -> Result<Statement> {
        let (indexes, words) = words_of(lexemes);
        let query = if catalog::is_catalog_query(&words) { StatementKind::Catalog } else { StatementKind::Query };
        let is_change = |verb: &Token| ["create", "drop", "alter"].iter().any(|it| is_word(verb, it));
        let is_analyze = |word: &Token| is_word(word, "analyze") || is_word(word, "analyse");
        // `next` skips the words that the engine must not see, such as `EXPLAIN` or `DECLARE name CURSOR FOR`.
        let (kind, mut next) = match (Command::parse(&words)?, &words[..]) {
            (Some(command), _) => (StatementKind::Command(command), words.len()),
            (None, []) => (StatementKind::Empty, 0),
            (None, [first, second, ..]) if is_word(first, "explain") && is_analyze(second) => (query, 0),
            (None, [first, ..]) if is_word(first, "explain") => (StatementKind::Explain, 1),
            (None, [first, name, ..]) if is_word(first, "declare") => {
                let before = words.iter().take_while(|word| !is_word(word, "for")).count();
                if words.get(before + 1).is_some_and(|verb| is_change(verb)) {
                    return Err(Error::new(code::SYNTAX_ERROR, "Syntax error: a cursor is for a query"));
                }
                let says = |option| words.iter().take(before).skip(2).any(|word| is_word(word, option));
                if says("binary") {
                    let why = "Not supported: a BINARY cursor; ask the driver for binary results of each FETCH";
                    return Err(Error::new(code::FEATURE_NOT_SUPPORTED, why));
                }
                (StatementKind::Declare(word_of(name), Box::new(query), says("with")), before + 1)
            }
            (None, [verb, rest @ ..]) if is_change(verb) => {
                let object = rest.iter().find(|word| is_word(word, "view") || is_word(word, "table"));
                let tag = format!("{} {}", word_of(verb), object.map(|word| word_of(word)).unwrap_or_default());
                (StatementKind::Change(tag.to_uppercase()), 0)
            }
            (None, _) => (query, 0),
        };

        // Without its qualifier, the next word could make this another kind of statement.
        if words.get(next + 1) == Some(&&Token::Period)
            && ["public", "pg_catalog", "firstlight"].iter().any(|it| is_word(words[next], it))
        {
            return Err(Error::new(code::SYNTAX_ERROR, "Syntax error: a statement cannot start with a qualified name"));
        }

        let mut fragments = Vec::new();
        let mut copied_to = None;
        let mut brackets = Vec::new();
        // The catalog's own rewriting sees to its patterns.
        let is_catalog = catalog::is_catalog_query(&words);
        let pattern_ends = if is_catalog { Default::default() } else { respelling::pattern_ends(&words) };
        let with_names = if is_catalog { HashSet::new() } else { possible_with_names(&words) };
        let has_own_public = !is_catalog
            && (0..words.len()).any(|at| is_word(words[at], "public") && words.get(at + 1) != Some(&&Token::Period));
        while let Some(&index) = indexes.get(next) {
            // There is one database, with one schema of tables and one of functions, so those qualifiers are dropped.
            let is_implied = |schema| matches!(words[next..], [name, Token::Period, ..] if is_word(name, schema));
            let is_database = is_implied("firstlight") && words.get(next + 3) == Some(&&Token::Period);
            let is_member = matches!(fragments.last(), Some((_, Fragment::Sql(text))) if text.ends_with('.'));
            // Without its qualifier, this name could be that of a WITH query, or of another table's column.
            let is_shadowed = is_implied("public")
                && words
                    .get(next + 2)
                    .is_some_and(|name| has_own_public || with_names.contains(&word_of(name).to_lowercase()))
                && !matches!(words.get(next + 3), Some(Token::Period | Token::LParen));
            if !is_member && is_shadowed {
                fragments.push((lexemes[index].start, Fragment::Sql("public.".to_owned())));
                (next, copied_to) = (next + 2, None);
                continue;
            }
            if !is_member && (is_database || is_implied("public") || is_implied("pg_catalog")) {
                next += 2;
                continue;
            }
            let stated = respelling::stated_type(&words, next)
                .or_else(|| respelling::is_quantified(&words, next).then_some(Type { is_array: true, ..Type::TEXT }));
            let mut respelled = respelling::type_name(&words, next, &mut brackets)
                .or_else(|| respelling::constant(&words, next).map(Respelling::Fixed))
                .or_else(|| respelling::quantified_parameter(&words, next).map(Respelling::Quantifier));
            next += 1;
            for lexeme in &lexemes[index..indexes.get(next).copied().unwrap_or(index + 1)] {
                let fragment = match respelled.take() {
                    Some(Respelling::Fixed(name)) => Fragment::Sql(name),
                    Some(Respelling::Quantifier(parameter)) => Fragment::Quantifier(lexeme.text.to_owned(), parameter),
                    Some(Respelling::NumericFor(parameter)) => Fragment::NumericFor(parameter),
                    Some(Respelling::AnyNumeric) if is_catalog => Fragment::Sql(respelling::numeric_for("")),
                    Some(Respelling::AnyNumeric) => Fragment::Sql("BIGNUMERIC".to_owned()),
                    None => fragment_for(lexeme, stated)?,
                };
                // Adjacent text that is copied unchanged joins one fragment, within which offsets map one to one.
                let is_copy = matches!(&fragment, Fragment::Sql(text) if text == lexeme.text);
                match fragments.last_mut() {
                    Some((_, Fragment::Sql(text))) if is_copy && copied_to == Some(lexeme.start) => {
                        *text += lexeme.text
                    }
                    _ => fragments.push((lexeme.start, fragment)),
                }
                copied_to = is_copy.then(|| lexeme.start + lexeme.text.chars().count());
            }
            if pattern_ends.contains(&(next - 1)) {
                fragments.push((lexemes[index].start, Fragment::Sql(r" ESCAPE '\' ".to_owned())));
                copied_to = None;
            }
        }
        Ok(Statement { kind, copy: None, fragments, public_names: public_names(&words) })
    }

    /// The type of each parameter, for when neither the client nor the planner gives one.
    pub(crate) fn default_types(&self) -> Vec<Type> {
        let mut types: Vec<Option<Type>> = Vec::new();
        for (_, fragment) in &self.fragments {
            if let Fragment::Parameter { index, stated } = *fragment {
                types.resize(types.len().max(index + 1), None);
                types[index] = match (types[index], stated) {
                    // Each place reads a text in its own way.
                    (Some(one), Some(other)) if one != other => Some(Type { is_array: one.is_array, ..Type::TEXT }),
                    (earlier, _) => earlier.or(stated),
                };
            }
        }
        types.into_iter().map(|stated| stated.unwrap_or(Type::TEXT)).collect()
    }

    /// Puts the [literals](super::parameters::literal) in place of the parameters. A parameter that has none stays as
    /// `$N`, for the planner to infer its type.
    pub(crate) fn bind(&self, literals: &[String]) -> Result<Bound> {
        let (mut bound, mut length) = (
            Bound {
                sql: String::new(),
                origins: Vec::new(),
                values: BoundValues::default(),
                public_names: self.public_names.clone(),
            },
            0,
        );
        for (origin, fragment) in &self.fragments {
            let text = match fragment {
                Fragment::Sql(text) => text,
                // The planner infers nothing from `x = ANY($1)`, but from `x = ($1)` it infers the type of the items.
                Fragment::Quantifier(_, index) if literals.get(*index).is_some_and(|it| it.starts_with('$')) => {
                    continue;
                }
                Fragment::Quantifier(word, _) => word,
                Fragment::NumericFor(index) => {
                    &respelling::numeric_for(literals.get(*index).map_or("", String::as_str))
                }
                Fragment::Parameter { index, .. } => &match literals.get(*index) {
                    Some(literal) => {
                        bound.values.0.insert(BoundValues::after_quotes(literal).next());
                        format!(" {literal} ")
                    }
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
    /// Replaces the line that an engine's error quotes with a position in the client's text, which clients use to quote
    /// it themselves. An error that quotes nothing is returned as it is.
    pub(crate) fn locate(&self, error: Error) -> Error {
        let located = || {
            let (cause, quotation) = error.message.split_once("\n\nLINE ")?;
            let mut lines = quotation.splitn(3, '\n');
            let line = lines.next()?.split_once(':')?.0;
            let column = lines.next()?.find('^')?.checked_sub("LINE : ".len() + line.len())?;
            let before = self.sql.split('\n').take(line.parse::<usize>().ok()?.checked_sub(1)?);
            let index = before.map(|line| line.chars().count() + 1).sum::<usize>() + column;
            let (fragment, origin) = self.origins.iter().rfind(|(fragment, _)| fragment.start <= index)?;
            let cause = cause.rsplit_once(" at Line: ").map_or(cause, |(cause, _)| cause);
            let message = [cause].into_iter().chain(lines).collect::<Vec<_>>().join("\n");
            Some(Error { code: error.code, message, position: Some(origin + (index - fragment.start) + 1) })
        };
        located().unwrap_or(error)
    }
}

/// The tokens other than whitespace and comments, and the index of each among the lexemes.
fn words_of<'a>(lexemes: &'a [Lexeme]) -> (Vec<usize>, Vec<&'a Token>) {
    let tokens = lexemes.iter().map(|lexeme| &lexeme.token).enumerate();
    tokens.filter(|(_, token)| !matches!(token, Token::Whitespace(_))).unzip()
}

/// The names that follow `public.`, in lower case, other than a function's or the one that a `CREATE` gives.
fn public_names(words: &[&Token]) -> Vec<String> {
    let is_create = words.first().is_some_and(|verb| is_word(verb, "create"));
    let start = if is_create { words.iter().take_while(|word| !is_word(word, "as")).count() } else { 0 };
    let names = (start..words.len()).filter_map(|at| match words[at..] {
        [_, _, _, Token::LParen, ..] => None,
        [schema, Token::Period, name, ..] if is_word(schema, "public") => Some(word_of(name).to_lowercase()),
        _ => None,
    });
    BTreeSet::from_iter(names).into_iter().collect()
}

/// The names of a statement's `WITH` queries, in lower case, and perhaps some others.
fn possible_with_names(words: &[&Token]) -> HashSet<String> {
    let may_precede = |word: &Token| *word == Token::Comma || is_word(word, "with") || is_word(word, "recursive");
    let named = words.windows(3).filter(|it| may_precede(it[0]) && (is_word(it[2], "as") || *it[2] == Token::LParen));
    named.map(|it| word_of(it[1]).to_lowercase()).collect()
}

fn fragment_for(lexeme: &Lexeme, stated: Option<Type>) -> Result<Fragment> {
    Ok(match &lexeme.token {
        Token::Placeholder(name) if let Some(number) = name.strip_prefix('$') => match number.parse::<u16>() {
            Ok(number @ 1..) => Fragment::Parameter { index: usize::from(number - 1), stated },
            _ => {
                let error = Error::new(code::UNDEFINED_PARAMETER, format!("there is no parameter {name}"));
                return Err(Error { position: Some(lexeme.start + 1), ..error });
            }
        },
        Token::EscapedStringLiteral(text) | Token::UnicodeStringLiteral(text) => Fragment::Sql(quoted(text)),
        Token::DollarQuotedString(text) => Fragment::Sql(quoted(&text.value)),
        Token::Whitespace(Whitespace::SingleLineComment { .. }) => Fragment::Sql("\n".to_owned()),
        Token::Whitespace(Whitespace::MultiLineComment(_)) => Fragment::Sql(" ".to_owned()),
        _ => Fragment::Sql(lexeme.text.to_owned()),
    })
}

fn lex(text: &str) -> Result<Vec<Lexeme<'_>>> {
    // The tokenizer gives positions as lines and columns, in increasing order. `advance` turns them into character and
    // byte offsets in a single pass.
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
