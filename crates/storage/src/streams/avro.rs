//! Turns a topic's Avro messages into JSON, so that their values become columns by the same rules as any other record's.
//!
//! Invariant: a replay gives each message the same fate. A registry never changes the schema that has an id, and a
//! chunk's decision lists the ids that it did not know. While the registry cannot be asked, the chunk waits.

use std::collections::HashMap;
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayData, AsArray, RecordBatch, StructArray, UnionArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float32Type, Float64Type, Int64Type};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow_avro::reader::{Decoder, DecoderMode, ReaderBuilder};
use arrow_avro::schema::{AvroSchema, Fingerprint, FingerprintAlgorithm, SchemaStore};
use firstlight_model::Failure;
use firstlight_model::stream::{Decision, Decoding, MessageFormat, StreamDefinition};
use serde_json::{Value, json};

use super::Stream;
use super::log::SchemaRegistry;

/// Messages are decoded together, up to this many or this much.
const BATCH_MESSAGES: usize = 1024;
const BATCH_BYTES: usize = 256 << 10;

/// A chunk ends once it has met this many schemas, since a message that is no Avro may name any.
const SCHEMAS_MAX: usize = 64;

/// The decoder takes only records, so a union is read as a record with just this field. Their bytes are the same.
const UNION_FIELD: &str = "_firstlight_union";

/// A schema's id in the registry, or `None` for the stream's own schema.
type SchemaId = Option<u32>;

/// The schema id in the five bytes that a registry's clients put before a message, and the rest of that message.
pub(super) fn without_header(payload: &[u8]) -> Option<(u32, &[u8])> {
    let (&[0, a, b, c, d], rest) = payload.split_first_chunk()? else { return None };
    Some((u32::from_be_bytes([a, b, c, d]), rest))
}

/// Fails if a stream in Avro would have no schema for its messages.
pub(super) async fn check_usable(
    definition: &StreamDefinition,
    registry: Option<&SchemaRegistry>,
) -> Result<(), Failure> {
    match (definition.format, &definition.avro_schema, registry) {
        (MessageFormat::Json, ..) => Ok(()),
        (_, Some(schema), _) => decoder_of(schema, Decoding::CURRENT)
            .map(drop)
            .map_err(|why| Failure::Permanent(format!("--avro-schema: {why}"))),
        (_, None, Some(registry)) => registry.check().await,
        (_, None, None) => Err(Failure::Permanent(no_registry())),
    }
}

fn no_registry() -> String {
    "Avro needs --avro-schema, or schema.registry.url in the nodes' --kafka-properties".to_owned()
}

/// One chunk's messages that wait to be decoded. Each has a `Tag` of the caller's.
pub(super) struct AvroMessages<'a, Tag> {
    stream: &'a Stream,
    /// The schemas that have been met, or `None` for one that the registry does not know.
    schemas: HashMap<SchemaId, Option<WriterSchema>>,
    is_replay: bool,
    decoding: Decoding,
    waiting: Vec<(Tag, Vec<u8>)>,
    waiting_bytes: usize,
}

struct WriterSchema {
    text: Arc<str>,
    decoder: Result<Decoder, String>,
}

impl<'a, Tag> AvroMessages<'a, Tag> {
    pub(super) fn new(stream: &'a Stream) -> Self {
        AvroMessages {
            stream,
            schemas: HashMap::new(),
            is_replay: false,
            decoding: Decoding::CURRENT,
            waiting: Vec::new(),
            waiting_bytes: 0,
        }
    }

    /// Decodes as `decision` did: by its rules, and with just its schemas unknown, whatever the registry says now.
    pub(super) fn replay(&mut self, decision: &Decision) {
        self.schemas.extend(decision.unknown_schemas.iter().map(|&id| (Some(id), None)));
        (self.is_replay, self.decoding) = (true, decision.decoding);
    }

    pub(super) fn unknown_schemas(&self) -> Vec<u32> {
        self.schemas.iter().filter(|(_, schema)| schema.is_none()).filter_map(|(&id, _)| id).collect()
    }

    /// Whether the chunk should end here.
    pub(super) fn is_full(&self) -> bool {
        self.schemas.len() >= SCHEMAS_MAX
    }

    /// Whether it is time to [decode](Self::decode).
    pub(super) fn has_batch(&self) -> bool {
        self.waiting.len() >= BATCH_MESSAGES || self.waiting_bytes >= BATCH_BYTES
    }

    /// Adds a message. It blocks if the message's schema must be fetched.
    pub(super) fn push(&mut self, tag: Tag, payload: &[u8]) -> Result<(), Failure> {
        if let Some((id, _)) = self.split(payload).filter(|(id, _)| !self.schemas.contains_key(id)) {
            let schema = self.fetch(id)?.map(|text| WriterSchema { decoder: decoder_of(&text, self.decoding), text });
            self.schemas.insert(id, schema);
        }
        self.waiting_bytes += payload.len();
        self.waiting.push((tag, payload.to_owned()));
        Ok(())
    }

    /// The waiting messages in order, each with its JSON or why it has none.
    pub(super) fn decode(&mut self) -> Vec<Decoded<Tag>> {
        let (waiting, mut by_schema) =
            (std::mem::take(&mut self.waiting), HashMap::<SchemaId, (Vec<usize>, Vec<&[u8]>)>::new());
        self.waiting_bytes = 0;
        for (place, (id, datum)) in waiting.iter().enumerate().filter_map(|(at, it)| Some((at, self.split(&it.1)?))) {
            let (places, datums) = by_schema.entry(id).or_default();
            places.push(place);
            datums.push(datum);
        }
        let mut results = Vec::from_iter(waiting.iter().map(|_| None));
        for (id, (places, datums)) in by_schema {
            let decoded = match self.schemas.get_mut(&id).and_then(Option::as_mut) {
                Some(schema) => schema.decode(&datums, self.decoding),
                None => vec![Err(format!("the schema registry has no Avro schema {}", id.unwrap_or(0))); datums.len()],
            };
            places.into_iter().zip(decoded).for_each(|(place, result)| results[place] = Some(result));
        }
        let headless = || Err("it does not start with a schema registry's five bytes".to_owned());
        waiting
            .into_iter()
            .zip(results)
            .map(|((tag, payload), json)| (tag, payload, json.unwrap_or_else(headless)))
            .collect()
    }

    fn split<'m>(&self, payload: &'m [u8]) -> Option<(SchemaId, &'m [u8])> {
        match self.stream.definition().avro_schema {
            Some(_) => Some((None, payload)),
            None => without_header(payload).map(|(id, datum)| (Some(id), datum)),
        }
    }

    fn fetch(&self, id: SchemaId) -> Result<Option<Arc<str>>, Failure> {
        let Some(id) = id else { return Ok(self.stream.definition().avro_schema.as_deref().map(Arc::from)) };
        let registry = self.stream.log_store.backend().registry().ok_or_else(|| Failure::Transient(no_registry()))?;
        match registry.avro_schema(id)? {
            None if self.is_replay => {
                Err(Failure::Transient(format!("the schema registry has lost the schema {id}: restore it")))
            }
            found => Ok(found),
        }
    }
}

/// A message's tag, its bytes, and its JSON or why it has none.
pub(super) type Decoded<Tag> = (Tag, Vec<u8>, Result<Vec<u8>, String>);

impl WriterSchema {
    /// A decoder cannot take back a bad record's values. So it is replaced, and each half of its batch is tried again.
    fn decode(&mut self, datums: &[&[u8]], decoding: Decoding) -> Vec<Result<Vec<u8>, String>> {
        let decoder = match &mut self.decoder {
            Ok(decoder) => decoder,
            Err(why) => return vec![Err(why.clone()); datums.len()],
        };
        let decoded = catch_unwind(AssertUnwindSafe(|| to_json(decoder, datums, decoding)));
        let why = match decoded {
            Ok(Ok(records)) => return records.into_iter().map(Ok).collect(),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "a value is out of range".to_owned(),
        };
        self.decoder = decoder_of(&self.text, decoding);
        match datums.split_at(datums.len() / 2) {
            ([], _) => vec![Err(format!("it is no Avro record of its schema ({why})"))],
            (first, second) => [self.decode(first, decoding), self.decode(second, decoding)].concat(),
        }
    }
}

fn decoder_of(schema: &str, decoding: Decoding) -> Result<Decoder, String> {
    let unusable = |error: &dyn Display| format!("its Avro schema cannot be used ({error})");
    let mut schema = serde_json::from_str(schema).map_err(|error| unusable(&error))?;
    keep_uuids_as_text(&mut schema);
    if schema.is_array() && decoding != Decoding::ByBatch {
        schema = json!({"type": "record", "name": UNION_FIELD, "fields": [{"name": UNION_FIELD, "type": schema}]});
    }
    let build = || {
        let mut store = SchemaStore::new_with_type(FingerprintAlgorithm::Id);
        store.set(Fingerprint::Id(0), AvroSchema::new(schema.to_string()))?;
        let builder =
            ReaderBuilder::new().with_batch_size(BATCH_MESSAGES).with_decoder_mode(DecoderMode::UnframedDatum);
        builder.with_writer_schema_store(store).build_decoder()
    };
    build().map_err(|error| unusable(&error))
}

/// Arrow would make bytes of a UUID, which would then lose its hyphens.
fn keep_uuids_as_text(schema: &mut Value) {
    match schema {
        Value::Array(items) => items.iter_mut().for_each(keep_uuids_as_text),
        Value::Object(members) => {
            members.retain(|key, value| !(key == "logicalType" && value == "uuid"));
            members.values_mut().for_each(keep_uuids_as_text);
        }
        _ => {}
    }
}

fn to_json(decoder: &mut Decoder, datums: &[&[u8]], decoding: Decoding) -> Result<Vec<Vec<u8>>, ArrowError> {
    let invalid = |why: &str| ArrowError::ParseError(why.to_owned());
    for datum in datums {
        if decoder.decode(datum)? < datum.len() {
            return Err(invalid("bytes are left over"));
        }
    }
    let batch = decoder.flush()?.filter(|batch: &RecordBatch| batch.num_rows() == datums.len());
    let records = StructArray::from(batch.ok_or_else(|| invalid("it is empty"))?);
    // Five bytes can be a list of two billion nulls.
    let items_max = datums.iter().map(|datum| datum.len() + 1);
    let is_too_long = match decoding {
        Decoding::ByBatch => longest(&records.to_data()) > items_max.sum(),
        // A batch passes only if each of its messages would pass alone.
        Decoding::ByMessage => zero_width_items(&records.to_data()) > items_max.min().unwrap_or(0),
    };
    if is_too_long {
        return Err(invalid("a list has more items than the message has bytes"));
    }
    let records: &dyn Array = records.column_by_name(UNION_FIELD).map_or(&records, |union| union.as_ref());
    if records.logical_null_count() > 0 {
        return Err(invalid("it is null"));
    }
    let field = Arc::new(Field::new("record", records.data_type().clone(), false));
    let options = AvroValues(decoding).options();
    let mut encoder = make_encoder(&field, records, &options)?;
    let encode = |row| {
        let mut json = Vec::new();
        encoder.encode(row, &mut json);
        json
    };
    Ok((0..records.len()).map(encode).collect())
}

fn longest(array: &ArrayData) -> usize {
    array.child_data().iter().map(longest).fold(array.len(), usize::max)
}

/// The most items in any one column of lists whose items take no bytes in Avro. A message's size bounds all other lists.
fn zero_width_items(array: &ArrayData) -> usize {
    let own = match array.data_type() {
        DataType::List(item) if is_zero_width(item.data_type()) => array.child_data()[0].len(),
        _ => 0,
    };
    array.child_data().iter().map(zero_width_items).fold(own, usize::max)
}

fn is_zero_width(data_type: &DataType) -> bool {
    match data_type {
        DataType::Struct(fields) => fields.iter().all(|field| is_zero_width(field.data_type())),
        other => matches!(other, DataType::Null | DataType::FixedSizeBinary(0)),
    }
}

/// Writes what Arrow's JSON lacks: a union as the value that it holds, and as text a float that is not finite or a time that
/// is out of range.
#[derive(Debug)]
struct AvroValues(Decoding);

impl AvroValues {
    fn options(self) -> EncoderOptions {
        EncoderOptions::default().with_encoder_factory(Arc::new(self))
    }
}

/// One for each [`Decoding`].
static WITH_NULLS: LazyLock<[EncoderOptions; 2]> = LazyLock::new(|| {
    [Decoding::ByBatch, Decoding::ByMessage].map(|it| AvroValues(it).options().with_explicit_nulls(true))
});

static PLAIN: LazyLock<EncoderOptions> = LazyLock::new(EncoderOptions::default);

struct EncodeWith<Encode>(Encode);

impl<Encode: FnMut(usize, &mut Vec<u8>)> Encoder for EncodeWith<Encode> {
    fn encode(&mut self, row: usize, json: &mut Vec<u8>) {
        (self.0)(row, json);
    }
}

impl EncoderFactory for AvroValues {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        let float = |value: f64, json: &mut Vec<u8>| match serde_json::Number::from_f64(value) {
            Some(number) => json.extend(number.to_string().bytes()),
            None => json.extend(format!("\"{value}\"").bytes()),
        };
        let keeps_times = self.0 != Decoding::ByBatch;
        let encoder: Box<dyn Encoder> = match array.data_type() {
            DataType::Float32 if array.as_primitive::<Float32Type>().values().iter().any(|it| !it.is_finite()) => {
                let values = array.as_primitive::<Float32Type>();
                // By way of its text, a float gains no digits.
                Box::new(EncodeWith(move |row, json: &mut _| {
                    float(values.value(row).to_string().parse().unwrap_or(f64::NAN), json)
                }))
            }
            DataType::Float64 if array.as_primitive::<Float64Type>().values().iter().any(|it| !it.is_finite()) => {
                let values = array.as_primitive::<Float64Type>();
                Box::new(EncodeWith(move |row, json: &mut _| float(values.value(row), json)))
            }
            DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit) if keeps_times => {
                time_encoder(field, array, unit.to_string())?
            }
            DataType::Date32 if keeps_times => time_encoder(field, array, "days".to_owned())?,
            // A record's null is as good as no field, but a map's key is data.
            DataType::Map(..) if !options.explicit_nulls() => {
                return make_encoder(field, array, &WITH_NULLS[self.0 as usize]).map(Some);
            }
            DataType::Union(fields, _) => {
                let union: &UnionArray = array.as_union();
                let branch = |(id, field)| Ok((id, make_encoder(field, union.child(id), options)?));
                let mut branches = fields.iter().map(branch).collect::<Result<HashMap<_, _>, ArrowError>>()?;
                Box::new(EncodeWith(move |row, json: &mut _| {
                    let branch = branches.get_mut(&union.type_id(row));
                    branch.into_iter().for_each(|branch| branch.encode(union.value_offset(row), json));
                }))
            }
            _ => return Ok(None),
        };
        Ok(Some(NullableEncoder::new(encoder, array.logical_nulls())))
    }
}

/// Arrow's encoder cannot fail, so it writes its error in place of a time that is out of range. This writes the number, with
/// its `unit` so that `--epoch` cannot give it another.
fn time_encoder<'a>(
    field: &'a FieldRef,
    array: &'a dyn Array,
    unit: String,
) -> Result<Box<dyn Encoder + 'a>, ArrowError> {
    let (mut plain, numbers) = (make_encoder(field, array, &PLAIN)?, cast(array, &DataType::Int64)?);
    Ok(Box::new(EncodeWith(move |row, json: &mut Vec<u8>| {
        let start = json.len();
        plain.encode(row, json);
        if json[start..].starts_with(b"\"ERROR") {
            json.truncate(start);
            json.extend(format!("\"{} {unit}\"", numbers.as_primitive::<Int64Type>().value(row)).bytes());
        }
    })))
}
