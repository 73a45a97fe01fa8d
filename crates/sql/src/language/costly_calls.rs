//! Names the functions of a query that might take a node's memory or one of its threads in a single call.
//!
//! Invariant: this only scans the text, in linear time, so it is safe for a statement that is suspected of crashing the
//! parser. It may find a call in a string or a comment, or take a name before a comment for one.

use std::collections::BTreeSet;

use super::catalog::FUNCTIONS;

/// Functions that most queries call, and whose time and output are in proportion to their input.
const COMMONPLACE: &str = "abs btrim ceil character_length coalesce current_date date_bin date_part date_trunc floor \
    greatest least left ln log lower ltrim now nullif nvl power right round rtrim sqrt starts_with substr upper";

/// The scalar functions that `sql` calls, but for the commonplace ones. An alias gives the function's own name.
pub fn costly_calls(sql: &str) -> BTreeSet<&'static str> {
    let is_of_a_name = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
    // A comment may stand between a name and its bracket.
    let brackets = ["(", "/*", "--"].into_iter().flat_map(|mark| sql.match_indices(mark));
    let names = brackets
        .filter_map(|(at, _)| sql[..at].trim_end().trim_end_matches(['"', '`']).rsplit(|it| !is_of_a_name(it)).next());
    let called: BTreeSet<_> =
        names.filter_map(|name| Some(FUNCTIONS.scalar.get(&name.to_ascii_lowercase())?.name())).collect();
    called.into_iter().filter(|&name| COMMONPLACE.split(' ').all(|common| common != name)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_call_gives_one_name() {
        for call in [
            "array_repeat(a, 2)",
            "LIST_REPEAT (a, 2)",
            "array_repeat/* ( */(a, 2)",
            "list_repeat -- \n(a, 2)",
            "\"array_repeat\"\n(a, 2)",
        ] {
            let sql = format!("SELECT max(length({call})), repeat FROM (SELECT 1) WHERE a IN (1) ORDER BY repeat");
            assert_eq!(Vec::from_iter(costly_calls(&sql)), ["array_repeat"]);
        }
    }
}
