//! What to write instead of the functions and statements of other databases that are not built.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::pivots::{PIVOT_USAGE, UNPIVOT_USAGE};
use super::templates::keywords;
use crate::error::Error;

/// Functions, by their names with spaces between, and the advice for them.
const FUNCTIONS: &[(&str, &str)] = &[
    ("first_value last_value", "Without OVER, write first(x ORDER BY t) or last(x ORDER BY t)"),
    ("nth_value", "Without OVER, write list(x ORDER BY t)[n]"),
    ("bit_and bit_or bit_xor", "Without OVER, take each bit with bool_and() or bool_or()"),
    ("histogram map_agg json_group_object", "Use GROUP BY and count(*), or list() of each column"),
    ("product", "Write exp(sum(ln(x)))"),
    ("every", "Write bool_and(condition)"),
    ("width_bucket", "Write floor((x - low) / width) + 1"),
    ("round_even roundbankers", "round() takes halves away from zero, and nothing takes them to the even number"),
    ("typeof pg_typeof", "DESCRIBE before a query gives the types of its columns"),
    ("skewness kurtosis mad entropy", "Compute it from avg(), stddev_pop() and median() in a subquery"),
    ("approx_top_k approx_most_frequent", "Use GROUP BY with ORDER BY count(*) DESC and LIMIT"),
    (
        "list_transform list_filter list_reduce list_apply array_transform array_filter transform filter reduce",
        "There are no lambda functions. Write FROM t, unnest(t.items) AS u(item), and collect with list()",
    ),
    ("explode explode_outer posexplode", "Write unnest(list)"),
    ("hash xxhash64 farm_fingerprint", "Databases do not agree on its values. Use md5() or sha256()"),
    ("format format_string", "Write printf('%s has %d', a, b)"),
    ("date_parse str_to_date parse_datetime parse_timestamp", "Write strptime(text, '%Y-%m-%d %H:%M:%S')"),
    ("format_datetime format_timestamp format_date", "Write strftime(time, '%Y-%m-%d %H:%M:%S')"),
    ("unix_timestamp", "Write epoch(time), or epoch(now())"),
    ("age months_between", "Subtract the times, or write date_sub('month', start, end)"),
    ("convert_timezone convert_tz from_utc_timestamp", "Write time AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo'"),
    ("from_json json_transform json_tuple json_each json_tree", "Read each member with ->> or json_extract_string()"),
    ("to_json json_object json_array json_group_array", "Select a struct or a list, which JSON output writes as JSON"),
];

/// Likewise, the functions that only a query of an earlier edition may call, since nothing shows that their values are right.
const WITHDRAWN: &[(&str, &str)] = &[
    ("arrow_metadata with_metadata", "Columns have no metadata here"),
    ("approx_percentile_cont_with_weight", "Use quantile_cont(), or a running sum of the weights"),
];

/// The refusal of a function that is not built, if it is one of these. Some of them do run with `OVER`.
pub(in crate::language) fn on_function(name: &str) -> Option<String> {
    refusal(FUNCTIONS, name)
}

pub(in crate::language) fn on_withdrawn_function(name: &str) -> Option<String> {
    refusal(WITHDRAWN, name)
}

fn refusal(functions: &[(&str, &str)], name: &str) -> Option<String> {
    let (_, advice) = functions.iter().find(|(names, _)| names.split(' ').any(|known| known == name))?;
    Some(format!("Not supported: {name}(). {advice}"))
}

/// The refusal of a form of DuckDB's that the parser lacks, if a query that cannot be parsed has one.
pub(in crate::language) fn on_statement(tokens: &[TokenWithSpan]) -> Option<Error> {
    let words = keywords(tokens);
    let is_bare = |place: usize| words.get(place + 1).is_some_and(|(_, next)| next != "(");
    words.iter().enumerate().find_map(|(place, (index, word))| {
        let starts_query = place == 0 || words[place - 1].1 == "(" || words[place - 1].1 == ")" && is_bare(place);
        let why = match word.as_str() {
            "PIVOT" if starts_query => format!("this PIVOT. {PIVOT_USAGE}"),
            "UNPIVOT" if starts_query => format!("this UNPIVOT. {UNPIVOT_USAGE}"),
            "SUMMARIZE" if place == 0 => {
                "SUMMARIZE. Select min(COLUMNS(*)), max(COLUMNS(*)) and count(COLUMNS(*))".into()
            }
            "RENAME" if place > 0 && tokens[words[place - 1].0].token == Token::Mul => {
                "* RENAME. Write * EXCLUDE (a), a AS b".into()
            }
            _ => return None,
        };
        Some(Error::refusal_at(tokens[*index].span, format!("Not supported: {why}")))
    })
}
