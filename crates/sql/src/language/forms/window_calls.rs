//! The spellings of a continuous query that the parser does not read: the standard's window functions, and `EMIT FINAL`.

use datafusion::sql::sqlparser::dialect::DuckDbDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::templates::keywords;
use crate::language::windows::{EMIT_FINAL, FUNCTIONS};

/// Makes the query before `EMIT FINAL [EVERY step]` a `WITH` query, which is read through a window function. A query that
/// has such a function already publishes only final rows, and just loses the two words.
pub(super) fn emit_final_into_call(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let end = tokens.iter().position(|token| token.token == Token::SemiColon).unwrap_or(tokens.len());
    let (indexes, words): (Vec<_>, Vec<_>) = keywords(&tokens[..end]).into_iter().unzip();
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let is_clause = |&place: &usize| {
        // After these, `emit final` is a table or a column with its alias.
        let is_name = ["SELECT", "FROM", "JOIN"].contains(&words[place - 1])
            || matches!(tokens[indexes[place - 1]].token, Token::Comma | Token::Period);
        matches!(words[place..], ["EMIT", "FINAL"] | ["EMIT", "FINAL", "EVERY", _, ..]) && !is_name
    };
    let Some(place) = (1..words.len()).find(is_clause) else { return tokens };
    let (clause, step) = (indexes[place], indexes.get(place + 3).map(|&step| tokens[step..end].to_vec()));
    if words.windows(2).any(|pair| FUNCTIONS.contains(&pair[0]) && pair[1] == "(") {
        tokens.drain(clause..if step.is_none() { end } else { clause });
        return tokens;
    }
    let span = tokens[clause].span;
    let spelled = |text: &str| {
        let tokens = Tokenizer::new(&DuckDbDialect, text).tokenize().unwrap_or_default();
        Vec::from_iter(tokens.into_iter().map(|token| TokenWithSpan::new(token, span)))
    };
    let call = spelled(&format!(r#") SELECT * EXCLUDE (window_start, window_end) FROM {EMIT_FINAL}("final rows""#));
    let step = step.map(|step| [spelled(","), step].concat()).unwrap_or_default();
    tokens.splice(clause..end, [call, step, spelled(")")].concat());
    [spelled(r#"WITH "final rows" AS ("#), tokens].concat()
}

/// Makes `TABLE(TUMBLE(TABLE scans, …))` into `TUMBLE(scans, …)`. Either `TABLE` may be left out.
pub(super) fn without_table_keywords(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (indexes, words): (Vec<_>, Vec<_>) = keywords(&tokens).into_iter().unzip();
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let mut tokens = Vec::from_iter(tokens.into_iter().map(Some));
    // For each open bracket, whether it has been left out.
    let mut open = Vec::new();
    for (place, &index) in indexes.iter().enumerate() {
        match words[place..] {
            ["(", function, "(", ..] if FUNCTIONS.contains(&function) && words[..place].ends_with(&["TABLE"]) => {
                (tokens[indexes[place - 1]], tokens[index]) = (None, None);
                open.push(true);
            }
            ["(", ..] => open.push(false),
            [")", ..] if open.pop() == Some(true) => tokens[index] = None,
            // A stream may be named `table`, and then a comma comes next.
            [function, "(", "TABLE", _, ..] if FUNCTIONS.contains(&function) => {
                let next = tokens[indexes[place + 3]].as_ref().map(|next| &next.token);
                if matches!(next, Some(Token::Word(_))) {
                    tokens[indexes[place + 2]] = None;
                }
            }
            _ => {}
        }
    }
    tokens.into_iter().flatten().collect()
}
