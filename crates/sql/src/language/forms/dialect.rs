//! The dialect in which queries are parsed: the parser's DuckDB, but that `->` and `->>` are JSON's operators.
//!
//! The parser would take `attrs -> 'a'` for a lambda, and `attrs ->> 'a' = 'b'` for `attrs ->> ('a' = 'b')`.

use std::any::TypeId;

use datafusion::sql::sqlparser::dialect::{Dialect, DuckDbDialect, Precedence};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::Token;

#[derive(Debug)]
pub(in crate::language) struct QueryDialect;

macro_rules! as_in_duckdb {
    ($($feature:ident)+) => {
        $(fn $feature(&self) -> bool {
            DuckDbDialect.$feature()
        })+
    };
}

impl Dialect for QueryDialect {
    fn dialect(&self) -> TypeId {
        DuckDbDialect.dialect()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        DuckDbDialect.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        DuckDbDialect.is_identifier_part(letter)
    }

    fn identifier_quote_style(&self, identifier: &str) -> Option<char> {
        DuckDbDialect.identifier_quote_style(identifier)
    }

    /// The arrows bind as `||` does.
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        let is_arrow = matches!(parser.peek_token_ref().token, Token::Arrow | Token::LongArrow);
        is_arrow.then(|| Ok(self.prec_value(Precedence::MulDivModOp)))
    }

    /// As in `lag(x IGNORE NULLS)`.
    fn supports_window_function_null_treatment_arg(&self) -> bool {
        true
    }

    as_in_duckdb! {
        allow_extract_single_quotes support_map_literal_syntax supports_array_typedef_with_brackets
        supports_bitwise_shift_operators supports_comma_separated_trim supports_detach supports_dictionary_syntax
        supports_explain_with_utility_options supports_filter_during_aggregation supports_from_first_select
        supports_group_by_expr supports_install supports_load_extension
        supports_named_fn_args_with_assignment_operator supports_named_fn_args_with_eq_operator
        supports_notnull_operator supports_numeric_literal_underscores supports_order_by_all
        supports_select_wildcard_exclude supports_select_wildcard_replace supports_trailing_commas
    }
}
