//! The words of a statement that would mean something else to the engine than they do to PostgreSQL.

use std::collections::HashSet;

use sqlparser::tokenizer::Token;

use super::command::{is_word, word_of};
use super::parameters::{digits_of, literal};
use super::types::{Scalar, Type, WireFormat};

/// The least size of a `numeric` of any precision. A product of two still has 14 digits before the point.
const NUMERIC_DIGITS: usize = 38;
const NUMERIC_SCALE: usize = 12;

/// The engine's spelling of a word.
pub(super) enum Respelling {
    Fixed(String),
    /// A `numeric`, whose digits follow from the value of the parameter with this index.
    NumericFor(usize),
    /// A `numeric` whose operand is not a constant.
    AnyNumeric,
    /// The `ANY` or `ALL` before the parameter with this index.
    Quantifier(usize),
}

/// The engine's name for the type at `index`, if the same name would be narrower in the engine than in PostgreSQL: a
/// bare `float` would have single precision, and a bare `numeric` three decimal places.
///
/// This must be called for each word in turn. `brackets` records, for each open parenthesis, whether it is a `CAST`'s.
pub(super) fn type_name(words: &[&Token], index: usize, brackets: &mut Vec<bool>) -> Option<Respelling> {
    let earlier = match &words[..index] {
        [earlier @ .., schema, Token::Period] if is_word(schema, "pg_catalog") => earlier,
        earlier => earlier,
    };
    let (before, after) = (earlier.last().copied(), words.get(index + 1));
    let follows = |wanted| before.is_some_and(|before| is_word(before, wanted));
    match words[index] {
        Token::LParen => brackets.push(follows("cast") || follows("try_cast")),
        Token::RParen => drop(brackets.pop()),
        _ => {}
    }
    let is_type = before == Some(&Token::DoubleColon)
        || (follows("as") && brackets.last() == Some(&true))
        || matches!(after, Some(Token::SingleQuotedString(_)));
    if !is_type || after == Some(&&Token::LParen) {
        return None;
    }
    if is_word(words[index], "float") {
        return Some(Respelling::Fixed("FLOAT8".to_owned()));
    }
    ["numeric", "decimal", "dec"].iter().find(|name| is_word(words[index], name))?;
    // Only a single token can be sized here. The engine sizes any other operand by its type.
    let operand = match (earlier, after) {
        (_, Some(text @ Token::SingleQuotedString(_))) => Some(text),
        (_, Some(Token::LBracket)) => None,
        ([.., operand, Token::DoubleColon] | [.., Token::LParen, operand, _], _) => Some(operand),
        _ => None,
    };
    Some(match operand {
        Some(Token::Placeholder(name)) if let Ok(number @ 1..) = name.trim_start_matches('$').parse::<usize>() => {
            Respelling::NumericFor(number - 1)
        }
        Some(Token::Number(text, _) | Token::SingleQuotedString(text)) => Respelling::Fixed(numeric_for(text)),
        _ => Respelling::AnyNumeric,
    })
}

/// The type that the words around it give to the parameter or the string at `index`: by a cast, or as a count of rows.
pub(super) fn stated_type(words: &[&Token], index: usize) -> Option<Type> {
    let named = match (&words[..index], &words[index + 1..]) {
        (_, [Token::DoubleColon, named @ ..]) => named,
        ([.., cast, Token::LParen], [next, named @ ..]) if is_word(cast, "cast") && is_word(next, "as") => named,
        ([.., before], _) if is_word(before, "limit") || is_word(before, "offset") => return Type::named("bigint"),
        _ => return None,
    };
    let mut rest = if let [_schema, Token::Period, named @ ..] = named { named } else { named };
    // The longest name wins, as in `timestamp(3) with time zone`, and none has more than four words.
    let (mut name, mut found) = (Vec::new(), None);
    while let ([word @ Token::Word(_), after @ ..], ..4) = (rest, name.len()) {
        name.push(word_of(word));
        rest = match after {
            [Token::LParen, _, Token::RParen, after @ ..] | [Token::LParen, _, _, _, Token::RParen, after @ ..] => {
                after
            }
            _ => after,
        };
        let is_array = rest.first() == Some(&&Token::LBracket);
        found = Type::named(&name.join(" ")).map(|named| Type { is_array, ..named }).or(found);
    }
    found
}

/// Whether the word at `index` begins the array of an `ANY` or an `ALL`.
pub(super) fn is_quantified(words: &[&Token], index: usize) -> bool {
    matches!(words[..index], [.., before, word, Token::LParen]
        if (is_word(word, "any") || is_word(word, "all")) && !is_word(before, "select"))
}

/// The index of the parameter, if the word at `index` begins `ANY($1)` or `ALL($1)`.
pub(super) fn quantified_parameter(words: &[&Token], index: usize) -> Option<usize> {
    let [_, _, Token::Placeholder(name), Token::RParen, ..] = words[index..] else { return None };
    name.strip_prefix('$')?.parse::<usize>().ok()?.checked_sub(1).filter(|_| is_quantified(words, index + 2))
}

/// The engine's spelling of the string at `index`, if PostgreSQL reads it as an array or as bytes: `'{a,b}'`, `'\x00'`.
pub(super) fn constant(words: &[&Token], index: usize) -> Option<String> {
    let (Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text)) = words[index] else { return None };
    let pg_type = match stated_type(words, index) {
        Some(stated) if stated.is_array || stated.entry.scalar == Scalar::Bytea => stated,
        None if is_quantified(words, index) && text == "{}" => return Some("[]".to_owned()),
        None if is_quantified(words, index) => Type { is_array: true, ..Type::TEXT },
        _ => return None,
    };
    literal(Some(text.as_bytes()), pg_type, WireFormat::Text).ok().map(|sql| format!("({sql})"))
}

/// The type that stands for a `numeric` of any precision. It has all the digits of `constant`, if that is a number or
/// has one in quotes. A number with more digits than any decimal gets a type that the engine refuses.
pub(super) fn numeric_for(constant: &str) -> String {
    let (whole, scale) = digits_of(constant.split('\'').nth(1).unwrap_or(constant).trim()).unwrap_or_default();
    let scale = scale.max(NUMERIC_SCALE);
    format!("DECIMAL({},{scale})", (whole + scale).max(NUMERIC_DIGITS))
}

/// The index of the last word of each pattern of a `LIKE` or `SIMILAR TO` that has no `ESCAPE`. There a backslash
/// escapes in PostgreSQL, and drivers rely on it, but it is an ordinary character in the engine.
pub(super) fn pattern_ends(words: &[&Token]) -> HashSet<usize> {
    let is_any = |token: &Token, names: &[&str]| names.iter().any(|name| is_word(token, name));
    // `open` has the depth of brackets at which each unfinished pattern began.
    let (mut ends, mut open, mut depth) = (HashSet::new(), Vec::new(), 0_i32);
    for (index, &word) in words.iter().enumerate() {
        let follows = |name| index > 0 && is_word(words[index - 1], name);
        let is_name = follows("as") || (index > 0 && *words[index - 1] == Token::Period);
        match word {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ if is_name => {}
            _ if is_word(word, "case") => depth += 1,
            _ if is_word(word, "end") => depth -= 1,
            _ if is_any(word, &["like", "ilike"]) || (is_word(word, "to") && follows("similar")) => {
                open.push(depth);
                continue;
            }
            _ => {}
        }
        let next = words.get(index + 1).copied().unwrap_or(&Token::EOF);
        let goes_on = joins(word)
            || joins(next)
            || matches!(next, Token::LParen | Token::LBracket)
            || matches!((word, next), (Token::Word(_), Token::SingleQuotedString(_)))
            || is_any(next, &["varying", "filter"]);
        if !goes_on && open.pop_if(|began| *began == depth).is_some() && !is_word(next, "escape") {
            ends.insert(index);
        }
    }
    ends
}

/// Whether `token` joins two parts of an operand, and binds more tightly than `LIKE`.
fn joins(token: &Token) -> bool {
    use Token::*;
    matches!(token, StringConcat | DoubleColon | Period | Plus | Minus | Mul | Div | Mod) || is_word(token, "over")
}
