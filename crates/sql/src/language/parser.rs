//! From a query's text to its syntax tree, within the limits on its size.

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::dialect::Dialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::{forms, text_limits};
use crate::error::{Error, Result};

pub(crate) const ONLY_QUERIES: &str = "Only SELECT queries can be run, or saved with CREATE VIEW or CREATE TABLE ... AS: \
    tables are read-only, and files are added with `firstlight table add` or `table upload`";

/// Parses `sql`, which must be a single query with its [views](super::views), and small enough to be planned safely.
pub(crate) fn parse_query(dialect: &dyn Dialect, sql: &str) -> Result<Box<ast::Query>> {
    text_limits::check_text(sql)?;
    let mut tokens = Tokenizer::new(dialect, sql).tokenize_with_location().map_err(ParserError::from)?;
    text_limits::check_tokens(&tokens)?;
    refuse_hexadecimal_numbers(&tokens)?;
    double_equals_in_brackets(&mut tokens);
    let tokens = forms::rewrite_tokens(spell_out_isnull(tokens));
    let advice = forms::advice::on_statement(&tokens);
    let statements = Parser::new(dialect).with_tokens_with_locations(tokens).parse_statements();
    let statements = statements.map_err(|error| advice.unwrap_or_else(|| error.into()))?;
    text_limits::check_tree(&statements)?;
    let mut statements = statements.into_iter();
    match statements.next() {
        Some(ast::Statement::Query(query)) => super::views::inline(query, statements),
        Some(_) => Err(Error::refusal(ONLY_QUERIES)),
        None => Err(Error::refusal("The query is empty; write a SELECT")),
    }
}

/// The tokenizer reads the number `0x10` as the BLOB `X'10'`. Only the length of the token's text tells them apart.
fn refuse_hexadecimal_numbers(tokens: &[TokenWithSpan]) -> Result<()> {
    for TokenWithSpan { token, span } in tokens {
        if let Token::HexStringLiteral(digits) = token
            && span.end.column == span.start.column + ("0x".len() + digits.len()) as u64
        {
            let why = format!("Not supported: 0x{digits}; write a number in decimal, or a BLOB as X'{digits}'");
            return Err(Error::refusal_at(*span, why));
        }
    }
    Ok(())
}

/// Turns `=` into `==` inside brackets. The parser would take `bool_or(event = 'lost')` for a call with a named
/// argument, whereas `==` can only be a comparison.
fn double_equals_in_brackets(tokens: &mut [TokenWithSpan]) {
    let mut depth = 0;
    for TokenWithSpan { token, .. } in tokens {
        match token {
            Token::LParen => depth += 1,
            Token::RParen => depth -= 1,
            Token::Eq if depth > 0 => *token = Token::DoubleEq,
            _ => {}
        }
    }
}

/// Turns `x ISNULL` into `x IS NULL`. The parser would take the word for an alias.
fn spell_out_isnull(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    let is_word = |token: &Token, wanted: &str| matches!(token, Token::Word(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(wanted));
    let (mut spelled, mut may_end_operand) = (Vec::with_capacity(tokens.len()), false);
    for TokenWithSpan { token, span } in tokens {
        if may_end_operand && is_word(&token, "isnull") {
            spelled.extend(["IS", "NULL"].map(|word| TokenWithSpan::new(Token::make_keyword(word), span)));
            continue;
        }
        may_end_operand = match token {
            Token::Whitespace(_) => may_end_operand,
            Token::Period | Token::Comma | Token::LParen => false,
            _ => !["as", "select", "by", "where"].iter().any(|word| is_word(&token, word)),
        };
        spelled.push(TokenWithSpan::new(token, span));
    }
    spelled
}
