//! `FROM t WHERE …` with no `SELECT`, which means `SELECT * FROM t WHERE …`. The parser would stop after the table.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::templates::keywords;

/// How far the text inside one pair of brackets has come.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    /// A query may start here.
    Start,
    /// After `UNION` or its like, where a quantifier may come before the query.
    Operator,
    /// In a `WITH`, after which a query starts.
    With,
    /// In a query that started with the `FROM` at this index, and has had no `SELECT`.
    From(usize),
    Other,
}

pub(super) fn add_select(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    use Progress::*;
    let (mut current, mut enclosing, mut ended) = (Start, Vec::new(), Vec::new());
    let mut expects_name = false;
    for (index, word) in keywords(&tokens) {
        let is_name = std::mem::replace(&mut expects_name, word == "AS" || tokens[index].token == Token::Period);
        current = match (word.as_str(), current) {
            ("(", _) => {
                enclosing.push(if matches!(current, Start | Operator) { Other } else { current });
                Start
            }
            (")", _) => {
                ended.push(current);
                enclosing.pop().unwrap_or(Other)
            }
            ("UNION" | "INTERSECT" | "EXCEPT", _) if !is_name => {
                ended.push(current);
                Operator
            }
            ("ALL" | "DISTINCT" | "BY" | "NAME", Operator) => Operator,
            ("WITH", Start | Operator) => With,
            ("FROM", Start | Operator | With) => From(index),
            ("SELECT", _) | (_, Start | Operator) => Other,
            _ => current,
        };
    }
    let starts =
        ended.into_iter().chain([current]).filter_map(|it| if let From(index) = it { Some(index) } else { None });
    let mut starts = Vec::from_iter(starts);
    starts.sort_unstable();
    for index in starts.into_iter().rev() {
        let span = tokens[index].span;
        tokens.splice(index..index, [Token::make_keyword("SELECT"), Token::Mul].map(|it| TokenWithSpan::new(it, span)));
    }
    tokens
}
