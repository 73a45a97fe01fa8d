//! Finds and rewrites the parts of a JSON text without building a tree of it.
//!
//! Invariant: nothing here recurses, so a document may be nested to any depth.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// The longest path, since each step reads all that it has found so far.
const STEPS_MAX: usize = 64;

/// One step of a path.
pub(super) enum Step {
    Key(String),
    /// Counted from the end if it is negative.
    Index(i64),
    /// A step of a JSON pointer, which is a key of an object or an index of an array.
    Either(String),
}

/// The steps of a path such as `$.a[0]`, of a pointer such as `/a/0`, or of a bare key.
pub(super) fn steps_of(path: &str) -> Option<Vec<Step>> {
    let mut steps = Vec::new();
    if let Some(pointer) = path.strip_prefix('/') {
        steps.extend(pointer.split('/').map(|step| Step::Either(step.replace("~1", "/").replace("~0", "~"))));
    } else if let Some(mut rest) = path.strip_prefix('$') {
        while !rest.is_empty() {
            let (step, after) = first_step(rest)?;
            steps.push(step);
            rest = after;
        }
    } else if !path.is_empty() {
        steps.push(Step::Key(path.to_owned()));
    }
    (steps.len() <= STEPS_MAX).then_some(steps)
}

fn first_step(path: &str) -> Option<(Step, &str)> {
    if let Some(quoted) = path.strip_prefix(".\"") {
        let (key, rest) = quoted.split_once('"').filter(|(key, _)| !key.contains('\\'))?;
        return Some((Step::Key(key.to_owned()), rest));
    }
    if let Some(bare) = path.strip_prefix('.') {
        let (key, rest) = bare.split_at(bare.find(['.', '[']).unwrap_or(bare.len()));
        return (!key.is_empty() && !key.starts_with('*')).then(|| (Step::Key(key.to_owned()), rest));
    }
    let (index, rest) = path.strip_prefix('[')?.split_once(']')?;
    Some((Step::Index(index.strip_prefix('#').filter(|it| it.starts_with('-')).unwrap_or(index).parse().ok()?), rest))
}

/// The part of a document that `steps` lead to. Of two members with one key, the first counts.
pub(super) fn find<'a>(document: &'a RawValue, steps: &[Step]) -> Option<&'a RawValue> {
    steps.iter().try_fold(document, |value, step| match step {
        Step::Key(key) | Step::Either(key) if value.get().starts_with('{') => {
            members(value).into_iter().find(|(own, _)| string_of(own) == *key).map(|(_, member)| member)
        }
        Step::Key(_) => None,
        Step::Either(index) => items(value).get(index.parse::<usize>().ok()?).copied(),
        Step::Index(index) => {
            let items = items(value);
            items.get(usize::try_from(if *index < 0 { items.len() as i64 + index } else { *index }).ok()?).copied()
        }
    })
}

/// The items of an array. Any other value has none.
pub(super) fn items(value: &RawValue) -> Vec<&RawValue> {
    serde_json::from_str(value.get()).unwrap_or_default()
}

/// The keys and members of an object, in their order. Any other value has none.
pub(super) fn members(value: &RawValue) -> Vec<(&RawValue, &RawValue)> {
    struct Members;
    impl<'a> Visitor<'a> for Members {
        type Value = Vec<(&'a RawValue, &'a RawValue)>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'a>>(self, mut object: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| object.next_entry().transpose()).collect()
        }
    }
    serde_json::Deserializer::from_str(value.get()).deserialize_map(Members).unwrap_or_default()
}

/// The text of a string, without its quotes and escapes.
pub(super) fn string_of(string: &RawValue) -> Cow<'_, str> {
    unescaped(string.get())
}

fn unescaped(quoted: &str) -> Cow<'_, str> {
    let inner = &quoted[1..quoted.len() - 1];
    // Half of a surrogate pair is no character, and stays as it was written.
    inner.contains('\\').then(|| serde_json::from_str(quoted).ok()).flatten().map_or(inner.into(), Cow::Owned)
}

/// A value as DuckDB writes it: with no spaces, no needless escapes, and each number in its shortest form.
pub(super) fn minified(value: &RawValue) -> String {
    let (mut rest, mut out) = (value.get(), String::new());
    while let Some(&first) = rest.as_bytes().first() {
        let length = match first {
            b'"' => quoted_length(rest),
            b'-' | b'0'..=b'9' => rest.bytes().take_while(|it| it.is_ascii_digit() || b"+-.eE".contains(it)).count(),
            _ => 1,
        };
        let (token, after) = rest.split_at(length);
        match first {
            b'"' if token.contains('\\') => out += &serde_json::Value::from(unescaped(token)).to_string(),
            b'-' | b'0'..=b'9' => out += &shortest(token),
            _ if first.is_ascii_whitespace() => {}
            _ => out += token,
        }
        rest = after;
    }
    out
}

/// The length of the string that `text` starts with, with both its quotes.
fn quoted_length(text: &str) -> usize {
    let mut is_escaped = true;
    let is_end = |byte| {
        let was_escaped = is_escaped;
        is_escaped = !was_escaped && byte == b'\\';
        !was_escaped && byte == b'"'
    };
    text.bytes().position(is_end).map_or(text.len(), |last| last + 1)
}

fn shortest(number: &str) -> Cow<'_, str> {
    match number.parse::<f64>() {
        _ if number == "-0" => "0".into(),
        Ok(float) if number.contains(['.', 'e', 'E']) && float.is_finite() => match float.abs() {
            0.0 | 1e-6..1e21 if float.fract() == 0.0 => format!("{float}.0").into(),
            1e-6..1e21 => float.to_string().into(),
            _ => format!("{float:e}").into(),
        },
        _ => number.into(),
    }
}
