//! `x IN (VALUES …)`, which the parser would take for a list that starts with a call of a function.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::templates::keywords;

/// Makes it `x IN (SELECT * FROM (VALUES …))`.
pub(super) fn into_subquery(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let (indexes, words): (Vec<_>, Vec<_>) = keywords(&tokens).into_iter().unzip();
    let words = Vec::from_iter(words.iter().map(String::as_str));
    let mut tokens = Vec::from_iter(tokens.into_iter().map(|token| vec![token]));
    // For each open bracket, whether it has been doubled.
    let mut open = Vec::new();
    for (place, &index) in indexes.iter().enumerate() {
        let added = match words[place..] {
            ["(", "VALUES", "(", ..] if place > 0 && words[place - 1] == "IN" => {
                open.push(true);
                vec![Token::make_keyword("SELECT"), Token::Mul, Token::make_keyword("FROM"), Token::LParen]
            }
            ["(", ..] => {
                open.push(false);
                continue;
            }
            [")", ..] if open.pop() == Some(true) => vec![Token::RParen],
            _ => continue,
        };
        let span = tokens[index][0].span;
        tokens[index].extend(added.into_iter().map(|token| TokenWithSpan::new(token, span)));
    }
    tokens.concat()
}
