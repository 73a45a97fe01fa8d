//! Keeps the members of a JSON record that no column takes, with each value as it was written.

use std::borrow::Cow;
use std::fmt;

use firstlight_model::stream::UnknownKeys;
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

use super::json::JsonText;
use crate::tables::column_names::position_of;

/// One JSON object of the members that went into none of `columns`, if any did. Their keys are noted in `keys`. The
/// columns at the positions `incomplete` took only part of their members, which are therefore kept whole.
pub fn unknown_members(
    record: &[u8],
    columns: &[String],
    incomplete: &[usize],
    keys: &mut UnknownKeys,
) -> serde_json::Result<Option<String>> {
    let members = serde_json::Deserializer::from_slice(record).deserialize_map(RawMembers)?;
    let mut is_taken = vec![false; columns.len()];
    let positions = Vec::from_iter(members.iter().map(|(key, _)| position_of(columns, key)));
    let placed = || members.iter().zip(&positions);
    for ((key, _), position) in placed() {
        position.iter().for_each(|&position| is_taken[position] |= columns[position] == *key);
    }
    let mut object = String::new();
    for ((key, value), position) in placed() {
        // A column takes the first key that matches it in another case, unless one matches exactly.
        let is_unknown = !position.is_some_and(|at| columns[at] == *key || !std::mem::replace(&mut is_taken[at], true));
        if is_unknown {
            keys.note(key);
        }
        if is_unknown || position.is_some_and(|at| incomplete.contains(&at)) {
            object.extend([if object.is_empty() { "{" } else { "," }, &serde_json::to_string(key)?, ":", value.get()]);
        }
    }
    Ok((!object.is_empty()).then(|| object + "}"))
}

struct RawMembers;

impl<'a> Visitor<'a> for RawMembers {
    type Value = Vec<(Cow<'a, str>, &'a RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<Map: MapAccess<'a>>(self, mut map: Map) -> Result<Self::Value, Map::Error> {
        let entries = std::iter::from_fn(|| map.next_entry().transpose());
        entries.map(|entry| entry.map(|(JsonText(key), value)| (key, value))).collect()
    }
}
