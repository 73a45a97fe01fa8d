//! The standard's spelling of a window function in `FROM`, which the parser does not read.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::templates::keywords;

const FUNCTIONS: [&str; 4] = ["TUMBLE", "HOP", "CUMULATE", "SESSION"];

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
