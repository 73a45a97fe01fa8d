//! Removes the `Z` that JSON gives a `TIMESTAMP`. In a query that has a time zone, it would state another instant.

use std::collections::HashMap;

use anyhow::Result;
use firstlight_model::api::TimeShape;
use serde_json::value::RawValue;

/// The JSON of a value of this `shape`, with no `Z` on its local times. All else is as it was sent.
pub(super) fn unmarked(json: &str, shape: &TimeShape) -> Result<String> {
    Ok(match shape {
        _ if json == "null" => json.to_owned(),
        TimeShape::Other => json.to_owned(),
        TimeShape::Local => json.replace('Z', ""),
        TimeShape::List(item) => {
            let items: Vec<&RawValue> = serde_json::from_str(json)?;
            format!("[{}]", items.iter().map(|it| unmarked(it.get(), item)).collect::<Result<Vec<_>>>()?.join(","))
        }
        TimeShape::Struct(members) => {
            let values: HashMap<String, &RawValue> = serde_json::from_str(json)?;
            let members = members.iter().map(|(name, shape)| {
                let value = values.get(name).map_or("null", |it| it.get());
                Ok(format!("{}:{}", serde_json::to_string(name)?, unmarked(value, shape)?))
            });
            format!("{{{}}}", members.collect::<Result<Vec<_>>>()?.join(","))
        }
        TimeShape::Map(_) => {
            let text: String = serde_json::from_str(json)?;
            let mut map = MapText { rest: &text, copied: String::new() };
            map.value(shape);
            serde_json::to_string(&(map.copied + map.rest))?
        }
    })
}

/// Copies the text of a map. A string in it is quoted if it has a bracket, or anything else that could end it.
struct MapText<'a> {
    rest: &'a str,
    copied: String,
}

impl MapText<'_> {
    fn value(&mut self, shape: &TimeShape) {
        match shape {
            TimeShape::List(item) if self.copy("[") => {
                self.value(item);
                while self.copy(", ") {
                    self.value(item);
                }
                self.copy("]");
            }
            TimeShape::Map(parts) if self.copy("{") => {
                for (part, separator) in parts.iter().zip([": ", ", "]).cycle() {
                    self.value(part);
                    if !self.copy(separator) {
                        break;
                    }
                }
                self.copy("}");
            }
            TimeShape::Struct(members) if self.copy("{") => {
                for (name, member) in members {
                    self.copy(&format!("{name}: "));
                    self.value(member);
                    self.copy(", ");
                }
                self.copy("}");
            }
            _ => {
                let scalar;
                (scalar, self.rest) = self.rest.split_at(scalar_length(self.rest));
                self.copied += if *shape == TimeShape::Local { scalar.trim_end_matches('Z') } else { scalar };
            }
        }
    }

    /// Copies `syntax`, if it comes next.
    fn copy(&mut self, syntax: &str) -> bool {
        let Some(rest) = self.rest.strip_prefix(syntax) else { return false };
        self.copied += syntax;
        self.rest = rest;
        true
    }
}

fn scalar_length(text: &str) -> usize {
    let (is_quoted, mut is_in_quotes) = (text.starts_with('\''), false);
    let end = text.char_indices().find(|&(at, letter)| {
        is_in_quotes ^= is_quoted && letter == '\'';
        !is_in_quotes && [", ", ": ", "]", "}"].iter().any(|end| text[at..].starts_with(end))
    });
    end.map_or(text.len(), |(at, _)| at)
}
