//! Splits a line of JSON into its keys and values. Numbers stay as text, so that a decimal loses no digits.

use std::borrow::Cow;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

/// A value that is not null.
pub struct JsonValue<'a> {
    /// A string's contents, or anything else as it is written.
    pub text: Cow<'a, str>,
    pub is_string: bool,
}

/// Calls `visit` with each member of the record's object, or says why the record is bad.
pub fn for_each_member(record: &[u8], visit: impl FnMut(&str, Option<JsonValue>)) -> Result<(), String> {
    let mut parser = serde_json::Deserializer::from_str(str::from_utf8(record).map_err(|_| "it is not UTF-8")?);
    parser.deserialize_map(ObjectMembers(visit)).and_then(|()| parser.end()).map_err(|error| {
        let symptom = error.to_string().replace(" at line 1 column ", " at column ");
        format!("it is not one JSON object on one line ({symptom})")
    })
}

/// Calls `visit` with each item of an array.
pub fn for_each_item(array: &str, mut visit: impl FnMut(Option<JsonValue>)) -> serde_json::Result<()> {
    serde_json::from_str::<Vec<&RawValue>>(array)?.into_iter().try_for_each(|raw| value_of(raw).map(&mut visit))
}

fn value_of(raw: &RawValue) -> serde_json::Result<Option<JsonValue<'_>>> {
    let raw = raw.get();
    Ok(match raw.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(escaped) if escaped.contains('\\') => {
            let JsonText(text) = serde_json::from_str(raw)?;
            Some(JsonValue { text, is_string: true })
        }
        Some(plain) => Some(JsonValue { text: plain.into(), is_string: true }),
        None => (raw != "null").then(|| JsonValue { text: raw.into(), is_string: false }),
    })
}

/// The records of a line that is not one strict object: objects end to end, as Amazon's Firehose writes them, an array
/// of objects, or an object with Python's bare `NaN`. `None` for any other line.
pub fn records_within(line: &[u8]) -> Option<Vec<String>> {
    let strict = with_quoted_nans(str::from_utf8(line).ok()?);
    let values: Vec<&RawValue> = serde_json::from_str(&strict)
        .or_else(|_| serde_json::Deserializer::from_str(&strict).into_iter().collect())
        .ok()?;
    let is_new_record = |value: &&RawValue| value.get().starts_with('{') && value.get().as_bytes() != line.trim_ascii();
    values.iter().all(is_new_record).then(|| values.iter().map(|value| value.get().to_owned()).collect())
}

/// Puts `NaN`, `Infinity` and `-Infinity` in quotes, where they are outside strings.
fn with_quoted_nans(mut rest: &str) -> String {
    let (mut strict, mut is_in_string, mut is_escaped) = (String::new(), false, false);
    while let Some(letter) = rest.chars().next() {
        let word = ["NaN", "Infinity", "-Infinity"].into_iter().find(|word| !is_in_string && rest.starts_with(word));
        match word {
            Some(word) => strict.extend(["\"", word, "\""]),
            None => strict.push(letter),
        }
        is_in_string ^= letter == '"' && !is_escaped;
        is_escaped = letter == '\\' && !is_escaped;
        rest = &rest[word.map_or(letter.len_utf8(), str::len)..];
    }
    strict
}

/// A JSON string, borrowed from the record unless it has escapes.
#[derive(Deserialize)]
pub(super) struct JsonText<'a>(#[serde(borrow)] pub Cow<'a, str>);

struct ObjectMembers<Visit>(Visit);

impl<'a, Visit: FnMut(&str, Option<JsonValue>)> Visitor<'a> for ObjectMembers<Visit> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<Map: MapAccess<'a>>(mut self, mut map: Map) -> Result<(), Map::Error> {
        while let Some((JsonText(key), raw)) = map.next_entry::<JsonText, &RawValue>()? {
            (self.0)(&key, value_of(raw).map_err(serde::de::Error::custom)?);
        }
        Ok(())
    }
}
