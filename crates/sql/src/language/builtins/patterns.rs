//! Functions that take the matches of a regular expression out of text.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, ListBuilder, StringArray, StringBuilder};
use arrow::datatypes::Int64Type;
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use firstlight_compute::budget::check_or_unwind;
use regex::{Regex, RegexBuilder};

/// Each search for a further match may read to the end of the text. In a text this long, a query can stop between them.
const LONG_BYTES: usize = 1 << 10;

/// The first match, or one of its groups. It is empty if there is none.
pub(super) fn extract(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let texts: StringArray = of_rows(arguments, false, |text, regex, group| {
        let found = if group == 0 { regex.find(text) } else { regex.captures(text).and_then(|it| it.get(group)) };
        Ok(found.map_or("", |found| found.as_str()))
    })?;
    Ok(Arc::new(texts))
}

pub(super) fn extract_all(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    lists(of_rows(arguments, false, |text, regex, group| {
        if group >= regex.captures_len() {
            return exec_err!("regexp_extract_all() cannot take group {group} of the pattern {regex}, which has fewer");
        }
        // `captures_iter` would skip an empty match that comes just after another match.
        let (mut matches, mut start) = (Vec::new(), 0);
        while start <= text.len()
            && let Some(groups) = regex.captures_at(text, start)
        {
            check_if_long(text);
            matches.push(groups.get(group).map(|found| found.as_str()));
            let whole = groups.get_match();
            let letter = text[whole.end()..].chars().next().map_or(1, char::len_utf8);
            start = whole.end() + if whole.is_empty() { letter } else { 0 };
        }
        Ok(matches)
    })?)
}

pub(super) fn full_match(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    let outcomes: BooleanArray = of_rows(arguments, true, |text, regex, _| Ok(regex.is_match(text)))?;
    Ok(Arc::new(outcomes))
}

pub(super) fn split(arguments: &[ArrayRef]) -> Result<ArrayRef> {
    lists(of_rows(arguments, false, |text, regex, _| {
        let (mut parts, mut start) = (Vec::new(), 0);
        // An empty match parts two letters, but starts no part of its own.
        for found in regex.find_iter(text).inspect(|_| check_if_long(text)) {
            if !found.is_empty() || start < found.start() && found.end() < text.len() {
                parts.push(Some(&text[start..found.start()]));
                start = found.end();
            }
        }
        parts.push(Some(&text[start..]));
        Ok(parts)
    })?)
}

fn check_if_long(text: &str) {
    if text.len() > LONG_BYTES {
        check_or_unwind();
    }
}

fn lists(rows: Vec<Option<Vec<Option<&str>>>>) -> Result<ArrayRef> {
    let mut lists = ListBuilder::new(StringBuilder::new());
    lists.extend(rows);
    Ok(Arc::new(lists.finish()))
}

/// Collects what `read` makes of each row's text, pattern and group. After the first two `arguments`, an integer is the
/// group and text is the flags. A row in which any is NULL gives NULL.
fn of_rows<'a, C: FromIterator<Option<T>>, T>(
    arguments: &'a [ArrayRef],
    is_anchored: bool,
    read: impl Fn(&'a str, &Regex, usize) -> Result<T>,
) -> Result<C> {
    let (texts, patterns) = (arguments[0].as_string::<i32>(), arguments[1].as_string::<i32>());
    let groups = arguments[2..].iter().find_map(|it| it.as_primitive_opt::<Int64Type>());
    let flags = arguments[2..].iter().find_map(|it| it.as_string_opt::<i32>());
    let mut compiled: Option<((&str, Option<&str>), Regex)> = None;
    let of_row = |row: usize| {
        if arguments.iter().any(|argument| argument.is_null(row)) {
            return Ok(None);
        }
        // No flags are not `""`, whose address is not mapped: `memcmp` then takes far longer.
        let source = (patterns.value(row), flags.map(|flags| flags.value(row)));
        let (_, regex) = match &mut compiled {
            Some(known) if known.0 == source => known,
            stale => stale.insert((source, compile(source.0, source.1.unwrap_or_default(), is_anchored)?)),
        };
        let Ok(group) = usize::try_from(groups.map_or(0, |groups| groups.value(row))) else {
            return exec_err!("The number of a pattern's group cannot be negative");
        };
        read(texts.value(row), regex, group).map(Some)
    };
    (0..texts.len()).map(of_row).collect()
}

fn compile(pattern: &str, flags: &str, is_anchored: bool) -> Result<Regex> {
    let build = |pattern: &str| {
        let mut builder = RegexBuilder::new(pattern);
        for flag in flags.chars() {
            match flag {
                'c' | 'i' => builder.case_insensitive(flag == 'i'),
                's' | 'm' | 'n' | 'p' => builder.dot_matches_new_line(flag == 's'),
                _ => {
                    return exec_err!(
                        "The flag {flag} is not supported here. Write i to ignore case, or s to match newlines"
                    );
                }
            };
        }
        builder.build().map_err(|why| exec_datafusion_err!("{why}"))
    };
    // The pattern is checked alone, since `a)(b` would be valid in brackets.
    build(pattern).and_then(|regex| if is_anchored { build(&format!("^(?:{pattern})$")) } else { Ok(regex) })
}
