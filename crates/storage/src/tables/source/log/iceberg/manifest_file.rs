//! Decodes one manifest, which is a file of Avro.
//!
//! Invariant: a partition's values are found by field id, and a manifest that lacks one is an error. Their names cannot be
//! used, since writers respell those that Avro forbids.

use std::collections::{HashMap, HashSet};
use std::error::Error;
use std::io::Read;

use apache_avro::types::Value;
use apache_avro::{Reader, Schema, from_avro_datum, to_avro_datum};
use iceberg::spec::{PartitionField, Transform};
use serde_json::Value as Json;

/// Why a manifest cannot be decoded.
pub(super) type Malformed = Box<dyn Error>;

const MAGIC: &[u8] = b"Obj\x01";
const SCHEMA_KEY: &str = "avro.schema";

pub(super) struct Manifest<'a> {
    /// The fields of its partition spec that are not void, each with its position in a file's partition tuple.
    pub partition_fields: Vec<(PartitionField, usize)>,
    /// The file's header, with a schema that describes the same bytes in a way that the Avro library accepts.
    header: Vec<u8>,
    blocks: &'a [u8],
}

/// An entry of a manifest, or a record inside one.
#[derive(Clone, Copy)]
pub(super) struct Record<'a>(&'a [(String, Value)]);

impl<'a> Manifest<'a> {
    pub fn open(bytes: &'a [u8]) -> Result<Manifest<'a>, Malformed> {
        let mut blocks = bytes.strip_prefix(MAGIC).ok_or("it is not Avro")?;
        let header_schema = Schema::map(Schema::Bytes);
        let Value::Map(mut header) = from_avro_datum(&header_schema, &mut blocks, None)? else {
            return Err("it has no header".into());
        };
        let property = |key: &str| match header.get(key) {
            Some(Value::Bytes(bytes)) => Ok(bytes),
            _ => Err(format!("its header has no {key}")),
        };
        let spec: Vec<PartitionField> = serde_json::from_slice(property("partition-spec")?)?;
        let mut schema: Json = serde_json::from_slice(property(SCHEMA_KEY)?)?;
        let tuple = type_of_field(&mut schema, "data_file").and_then(|file| type_of_field(file, "partition"));
        let tuple = tuple.and_then(fields_of).unwrap_or_default();

        let mut partition_fields = Vec::new();
        for field in spec.into_iter().filter(|field| field.transform != Transform::Void) {
            let position = tuple.iter().position(|stored| match stored["field-id"].as_i64() {
                Some(id) => id == i64::from(field.field_id),
                None => stored["name"] == field.name.as_str(),
            });
            let position = position.ok_or_else(|| format!("it lacks the partition field {}", field.name))?;
            partition_fields.push((field, position));
        }
        let mut type_names = HashSet::new();
        for (position, stored) in tuple.iter_mut().enumerate() {
            *stored = serde_json::json!({ "name": format!("_{position}"), "type": stored["type"] });
            rename_repeated_types(&mut stored["type"], position, &mut type_names);
        }
        drop_logical_types(&mut schema);
        header.insert(SCHEMA_KEY.to_owned(), Value::Bytes(serde_json::to_vec(&schema)?));
        Ok(Manifest { partition_fields, header: to_avro_datum(&header_schema, Value::Map(header))?, blocks })
    }

    pub fn entries(&self) -> Result<impl Iterator<Item = Result<Value, Malformed>>, Malformed> {
        Ok(Reader::new(MAGIC.chain(&self.header[..]).chain(self.blocks))?.map(|entry| Ok(entry?)))
    }
}

fn fields_of(record: &mut Json) -> Option<&mut [Json]> {
    record.get_mut("fields")?.as_array_mut().map(Vec::as_mut_slice)
}

fn type_of_field<'a>(record: &'a mut Json, name: &str) -> Option<&'a mut Json> {
    fields_of(record)?.iter_mut().find(|field| field["name"] == name)?.get_mut("type")
}

/// pyiceberg defines a named type, such as a decimal's, again for each field that has it. Avro forbids that.
fn rename_repeated_types(of_field: &mut Json, position: usize, seen: &mut HashSet<String>) {
    if let Json::Array(branches) = of_field {
        branches.iter_mut().for_each(|branch| rename_repeated_types(branch, position, seen));
    } else if let Some(Json::String(name)) = of_field.get_mut("name")
        && !seen.insert(name.clone())
    {
        *name = format!("_{position}");
    }
}

/// The table's schema says what a value means. The Avro library would take the 16 bytes of a UUID for a string.
fn drop_logical_types(schema: &mut Json) {
    match schema {
        Json::Array(items) => items.iter_mut().for_each(drop_logical_types),
        Json::Object(members) => {
            members.remove("logicalType");
            members.values_mut().for_each(drop_logical_types);
        }
        _ => {}
    }
}

impl<'a> Record<'a> {
    pub fn of(value: &'a Value) -> Option<Record<'a>> {
        if let Value::Record(fields) = value { Some(Record(fields)) } else { None }
    }

    /// The value at this position, which may be a null.
    pub fn at(self, position: usize) -> Option<&'a Value> {
        match &self.0.get(position)?.1 {
            Value::Union(_, inner) => Some(inner),
            plain => Some(plain),
        }
    }

    /// `None` if the field is absent or null.
    pub fn get(self, name: &str) -> Option<&'a Value> {
        self.at(self.0.iter().position(|(its_name, _)| its_name == name)?).filter(|value| **value != Value::Null)
    }

    pub fn record(self, name: &str) -> Option<Record<'a>> {
        Record::of(self.get(name)?)
    }

    pub fn integer<T: TryFrom<i64>>(self, name: &str) -> Option<T> {
        integer_of(self.get(name)?)
    }

    pub fn text(self, name: &str) -> Option<&'a str> {
        if let Value::String(text) = self.get(name)? { Some(text) } else { None }
    }

    pub fn items(self, name: &str) -> &'a [Value] {
        if let Some(Value::Array(items)) = self.get(name) { items } else { &[] }
    }

    /// A map whose keys are columns' ids. Avro holds it as a list of pairs.
    pub fn by_column(self, name: &str) -> HashMap<i32, &'a Value> {
        let pairs = self.items(name).iter().filter_map(Record::of);
        pairs.filter_map(|pair| pair.integer("key").zip(pair.get("value"))).collect()
    }
}

pub(super) fn integer_of<T: TryFrom<i64>>(value: &Value) -> Option<T> {
    match *value {
        Value::Int(integer) => T::try_from(integer.into()).ok(),
        Value::Long(integer) => T::try_from(integer).ok(),
        _ => None,
    }
}
