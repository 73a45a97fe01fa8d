//! Removes the `Z` that JSON gives a `TIMESTAMP`. In a query that has a time zone, it would state another instant.

use std::collections::HashMap;

use anyhow::Result;
use serde_json::value::RawValue;

/// The JSON of a value of `sql_type`, with no `Z` on a `TIMESTAMP` at any depth of lists and structs. All else is as it was sent.
pub(super) fn unmarked(json: &str, sql_type: &str) -> Result<String> {
    Ok(match json.as_bytes().first() {
        Some(b'"') if sql_type == "TIMESTAMP" => json.replace('Z', ""),
        Some(b'[') if let Some(item_type) = sql_type.strip_suffix("[]") => {
            let items: Vec<&RawValue> = serde_json::from_str(json)?;
            let items = items.iter().map(|item| unmarked(item.get(), item_type));
            format!("[{}]", items.collect::<Result<Vec<_>>>()?.join(","))
        }
        Some(b'{') if let Some(mut rest) = sql_type.strip_prefix("STRUCT(").and_then(|it| it.strip_suffix(')')) => {
            let mut members = Vec::from_iter(serde_json::from_str::<HashMap<String, &RawValue>>(json)?);
            // Each value is a slice of `json`, so this restores their order, which is also that of the type.
            members.sort_by_key(|(_, value)| value.get().as_ptr());
            let members = members.iter().map(|(name, value)| {
                let own_type;
                (own_type, rest) = split_first_type(rest.get(name.len() + " ".len()..).unwrap_or_default());
                Ok(format!("{}:{}", serde_json::to_string(name)?, unmarked(value.get(), own_type)?))
            });
            format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(","))
        }
        _ => json.to_owned(),
    })
}

/// Splits the members of a struct's type at the first comma that is not in brackets.
fn split_first_type(members: &str) -> (&str, &str) {
    let mut depth = 0;
    let split = members.split_once(|letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        letter == ',' && depth == 0
    });
    split.map_or((members, ""), |(first, rest)| (first, rest.strip_prefix(' ').unwrap_or(rest)))
}
