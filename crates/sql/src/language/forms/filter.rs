//! `FILTER (condition)` after an aggregate, which DuckDB takes for `FILTER (WHERE condition)`.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::templates::keywords;

pub(super) fn add_where(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    for words in keywords(&tokens).windows(4).rev() {
        if let [(_, end), (_, filter), (_, start), (index, first)] = words
            && [end, filter, start] == [")", "FILTER", "("]
            && first != "WHERE"
        {
            tokens.insert(*index, TokenWithSpan::new(Token::make_keyword("WHERE"), tokens[*index].span));
        }
    }
    tokens
}
