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
            let raw = raw.get();
            let value = match raw.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
                Some(escaped) if escaped.contains('\\') => {
                    let JsonText(text) = serde_json::from_str(raw).map_err(serde::de::Error::custom)?;
                    Some(JsonValue { text, is_string: true })
                }
                Some(plain) => Some(JsonValue { text: plain.into(), is_string: true }),
                None => (raw != "null").then(|| JsonValue { text: raw.into(), is_string: false }),
            };
            (self.0)(&key, value);
        }
        Ok(())
    }
}
