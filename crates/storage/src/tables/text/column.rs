//! Parses text into one column of a batch. Unlike Arrow's builders, this one can roll back the values of a bad record.

use std::mem::take;
use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Float64Array, Int64Array, ListArray, StringArray, StructArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::datatypes::{DataType, Decimal128Type, FieldRef, Fields};
use arrow::error::ArrowError;
use firstlight_model::stream::EpochUnit;

use super::json::{for_each_item, for_each_member};
use super::spelling::{Meaning, Spelling, ZONE_DOUBT, is_given_null};
use super::sql_forms::{has_zone, parse_epoch, parse_float, parse_integer, would_alter};
use super::time_forms::date_readings;
use crate::tables::column_names::find_field;

/// The most values in one list. It bounds memory, since the three bytes `{},` make a NULL for each member of a struct.
const LIST_CELLS_MAX: usize = 1 << 24;

pub struct ColumnBuilder {
    data_type: DataType,
    /// Whether the type was inferred, and so may be wrong for values that inference did not see.
    is_inferred: bool,
    /// `None` reads only SQL's own forms, since a stream's records must keep the fates that were stored for them.
    spelling: Option<Spelling>,
    /// See [`Spelling::agrees_with_sql`].
    agrees_with_sql: bool,
    /// Whether every value must have an offset, or none may. Inference cannot tell the zone of a local time among instants.
    expects_zone: Option<bool>,
    /// A value that was refused for having several meanings, and how to choose one.
    doubt: Option<(String, &'static str)>,
    /// The unit of a timestamp that is written as a number.
    epoch: Option<EpochUnit>,
    has_used_epoch: bool,
    /// If a struct's unknown keys make no record bad, the last one that it has left out.
    left_out: Option<Option<String>>,
    is_valid: Vec<bool>,
    values: Values,
}

/// Values are buffered in the widest type of their kind, and cast when the batch is finished.
enum Values {
    Integers(Vec<i64>),
    Floats(Vec<f64>),
    Decimals { values: Vec<i128>, digits: u8, scale: i8 },
    Texts { bytes: Vec<u8>, offsets: Vec<i32> },
    Lists { field: FieldRef, items: Box<ColumnBuilder>, offsets: Vec<i32> },
    Structs { fields: Fields, members: Vec<ColumnBuilder> },
}

impl ColumnBuilder {
    pub fn new(data_type: &DataType) -> ColumnBuilder {
        ColumnBuilder::spelled(data_type, false, None)
    }

    /// A builder for a stream, which keeps the keys that a struct lacks elsewhere: see [`ColumnBuilder::take_left_out`].
    pub fn of_stream(data_type: &DataType, epoch: Option<EpochUnit>) -> ColumnBuilder {
        fn adapt(builder: &mut ColumnBuilder, epoch: Option<EpochUnit>) {
            (builder.epoch, builder.left_out) = (epoch, Some(None));
            builder.inner_mut().iter_mut().for_each(|inner| adapt(inner, epoch));
        }
        let mut builder = ColumnBuilder::new(data_type);
        adapt(&mut builder, epoch);
        builder
    }

    /// The path of a key that a struct in this column has left out since the last call, such as `.dest.zip`.
    pub fn take_left_out(&mut self) -> Option<String> {
        let own = self.left_out.as_mut().and_then(Option::take).map(|key| format!(".{key}"));
        match &mut self.values {
            Values::Lists { items, .. } => items.take_left_out(),
            Values::Structs { fields, members } => fields.iter().zip(members).fold(own, |found, (field, member)| {
                found.or(member.take_left_out().map(|path| format!(".{}{path}", field.name())))
            }),
            _ => None,
        }
    }

    /// Whether it has read a number as a time, at any depth.
    pub fn has_used_epoch(&mut self) -> bool {
        self.has_used_epoch || self.inner_mut().iter_mut().any(ColumnBuilder::has_used_epoch)
    }

    /// How many values it holds, at any depth.
    pub fn cells(&mut self) -> usize {
        self.len() + self.inner_mut().iter_mut().map(ColumnBuilder::cells).sum::<usize>()
    }

    fn inner_mut(&mut self) -> &mut [ColumnBuilder] {
        match &mut self.values {
            Values::Lists { items, .. } => std::slice::from_mut(items),
            Values::Structs { members, .. } => members,
            _ => &mut [],
        }
    }

    /// If the type `is_inferred`, the builder refuses any value for which inference would have chosen another type, since
    /// it would be altered.
    pub fn spelled(data_type: &DataType, is_inferred: bool, spelling: Option<&Spelling>) -> ColumnBuilder {
        let inner = |field: &FieldRef| ColumnBuilder::spelled(field.data_type(), is_inferred, spelling);
        let values = match *data_type {
            DataType::List(ref field) => {
                Values::Lists { field: field.clone(), items: inner(field).into(), offsets: vec![0] }
            }
            DataType::Struct(ref fields) => {
                Values::Structs { fields: fields.clone(), members: fields.iter().map(inner).collect() }
            }
            DataType::Utf8 => Values::Texts { bytes: Vec::new(), offsets: vec![0] },
            DataType::Float32 | DataType::Float64 => Values::Floats(Vec::new()),
            DataType::Decimal128(digits, scale) => Values::Decimals { values: Vec::new(), digits, scale },
            DataType::UInt64 => Values::Decimals { values: Vec::new(), digits: 20, scale: 0 },
            _ => Values::Integers(Vec::new()),
        };
        let checks_zones = is_inferred && spelling.is_some_and(|it| it.is_strict && it.is_read && !it.mixes_zones);
        ColumnBuilder {
            data_type: data_type.clone(),
            is_inferred,
            spelling: spelling.cloned(),
            agrees_with_sql: spelling.is_none_or(|spelling| spelling.agrees_with_sql(data_type)),
            expects_zone: match data_type {
                DataType::Timestamp(_, zone) if checks_zones => Some(zone.is_some()),
                _ => None,
            },
            doubt: None,
            epoch: None,
            has_used_epoch: false,
            left_out: None,
            is_valid: Vec::new(),
            values,
        }
    }

    /// The `doubt` of this builder, or of one inside it.
    pub fn doubt(&self) -> Option<&(String, &'static str)> {
        match &self.values {
            Values::Lists { items, .. } => items.doubt(),
            Values::Structs { members, .. } => members.iter().find_map(ColumnBuilder::doubt),
            _ => self.doubt.as_ref(),
        }
    }

    pub fn is_of_stream(&self) -> bool {
        self.left_out.is_some()
    }

    pub fn is_text(&self) -> bool {
        matches!(self.values, Values::Texts { .. })
    }

    pub fn data_type(&self) -> &DataType {
        &self.data_type
    }

    pub fn len(&self) -> usize {
        self.is_valid.len()
    }

    pub fn is_valid(&self, row: usize) -> bool {
        self.is_valid.get(row) == Some(&true)
    }

    /// Adds a value or a null. Returns false, and adds nothing, if the text is not of the column's type.
    #[must_use]
    #[inline(always)]
    pub fn push(&mut self, text: Option<&str>) -> bool {
        let Some(text) = text else { return self.push_null() };
        let trimmed = text.trim_ascii();
        if self.spelling.as_ref().is_some_and(|spelling| is_given_null(&spelling.options, trimmed)) {
            return self.push_null();
        }
        (self.agrees_with_sql && self.push_in_sql_form(text, trimmed)) || self.push_in_other_form(trimmed)
    }

    fn push_null(&mut self) -> bool {
        self.resize(self.len() + 1);
        true
    }

    #[inline(never)]
    fn push_in_other_form(&mut self, text: &str) -> bool {
        let meaning = match &self.spelling {
            Some(spelling) => spelling.meaning(&self.data_type, text),
            // Format 4 inferred dates that start with the year.
            None if self.is_inferred && matches!(text.as_bytes().get(4), Some(b'-' | b'/')) => {
                let [.., year_first] = date_readings(text);
                year_first.map_or(Meaning::None, Meaning::Value)
            }
            None => Meaning::None,
        };
        match meaning {
            Meaning::Value(value) => self.push_in_sql_form(&value, &value),
            Meaning::Null => self.push_null(),
            Meaning::Ambiguous(doubt) => {
                self.doubt = Some((text.to_owned(), doubt));
                false
            }
            // What is left is the same in any notation, as `NaN` is, unless it has a decimal point.
            Meaning::None if self.agrees_with_sql || (self.data_type.is_numeric() && text.contains('.')) => false,
            Meaning::None => self.push_in_sql_form(text, text),
        }
    }

    #[inline(always)]
    fn push_in_sql_form(&mut self, text: &str, trimmed: &str) -> bool {
        let data_type = &self.data_type;
        if self.is_inferred && would_alter(data_type, trimmed) {
            return false;
        }
        if self.expects_zone.is_some_and(|expected| expected != has_zone(trimmed)) {
            if parse_integer(data_type, trimmed).is_some() {
                self.doubt.get_or_insert_with(|| (trimmed.to_owned(), ZONE_DOUBT));
            }
            return false;
        }
        let pushed = match &mut self.values {
            Values::Lists { items, offsets, .. } => items.push_items(trimmed).map(|end| offsets.push(end)),
            Values::Structs { fields, members } => {
                push_members(trimmed, fields, members, self.is_valid.len(), self.left_out.as_mut())
            }
            Values::Texts { bytes, offsets } => {
                bytes.extend_from_slice(text.as_bytes());
                i32::try_from(bytes.len()).ok().map(|end| offsets.push(end))
            }
            Values::Integers(values) => {
                let as_number = self.epoch.and_then(|unit| parse_epoch(data_type, unit, trimmed));
                self.has_used_epoch |= as_number.is_some();
                as_number.or_else(|| parse_integer(data_type, trimmed)).map(|value| values.push(value))
            }
            Values::Floats(values) => parse_float(data_type, trimmed).map(|value| values.push(value)),
            Values::Decimals { values, .. } if data_type == &DataType::UInt64 => {
                trimmed.parse::<u64>().ok().map(|value| values.push(value.into()))
            }
            Values::Decimals { values, digits, scale } => {
                parse_decimal::<Decimal128Type>(trimmed, *digits, *scale).ok().map(|value| values.push(value))
            }
        };
        pushed.map(|()| self.is_valid.push(true)).is_some()
    }

    /// Adds all the items of a JSON array or none, and returns the offset after them.
    #[inline(never)]
    fn push_items(&mut self, array: &str) -> Option<i32> {
        let (start, mut all_fit) = (self.len(), true);
        // A stream's batch ends long before the limit, which therefore bounds its lists together, however they are nested.
        let end_max = if self.is_of_stream() { 0 } else { start } + LIST_CELLS_MAX / cells_of(&self.data_type);
        let parsed = for_each_item(array, |item| {
            all_fit = all_fit && self.len() < end_max && self.push(item.as_ref().map(|item| item.text.as_ref()));
        });
        let end = i32::try_from(self.len()).ok().filter(|_| parsed.is_ok() && all_fit);
        if end.is_none() {
            self.resize(start);
        }
        end
    }

    /// Drops the values past `rows`, or adds nulls up to there.
    pub fn resize(&mut self, rows: usize) {
        self.is_valid.resize(rows, false);
        match &mut self.values {
            Values::Lists { items, offsets, .. } => {
                offsets.resize(rows + 1, items.len() as i32);
                items.resize(offsets[rows] as usize);
            }
            Values::Structs { members, .. } => members.iter_mut().for_each(|member| member.resize(rows)),
            Values::Integers(values) => values.resize(rows, 0),
            Values::Floats(values) => values.resize(rows, 0.0),
            Values::Decimals { values, .. } => values.resize(rows, 0),
            Values::Texts { bytes, offsets } => {
                offsets.resize(rows + 1, bytes.len() as i32);
                bytes.truncate(offsets[rows] as usize);
            }
        }
    }

    /// Returns the values as an array, and leaves the builder empty.
    pub fn finish(&mut self) -> Result<ArrayRef, ArrowError> {
        let nulls = Some(NullBuffer::from(take(&mut self.is_valid))).filter(|nulls| nulls.null_count() > 0);
        let widest: ArrayRef = match &mut self.values {
            Values::Lists { field, items, offsets } => {
                let offsets = OffsetBuffer::new(std::mem::replace(offsets, vec![0]).into());
                Arc::new(ListArray::try_new(field.clone(), offsets, items.finish()?, nulls)?)
            }
            Values::Structs { fields, members } => {
                let members = members.iter_mut().map(ColumnBuilder::finish).collect::<Result<_, _>>()?;
                Arc::new(StructArray::try_new(fields.clone(), members, nulls)?)
            }
            Values::Integers(values) => Arc::new(Int64Array::new(take(values).into(), nulls)),
            Values::Floats(values) => Arc::new(Float64Array::new(take(values).into(), nulls)),
            Values::Decimals { values, digits, scale } => {
                Arc::new(Decimal128Array::new(take(values).into(), nulls).with_precision_and_scale(*digits, *scale)?)
            }
            Values::Texts { bytes, offsets } => {
                let offsets = OffsetBuffer::new(std::mem::replace(offsets, vec![0]).into());
                Arc::new(StringArray::try_new(offsets, take(bytes).into(), nulls)?)
            }
        };
        cast(&widest, &self.data_type)
    }
}

/// Parses a JSON object into row `row` of all its `members` or of none. A key that is no member would be lost, so it
/// fails, unless it can be noted as `left_out`.
#[inline(never)]
fn push_members(
    object: &str,
    fields: &Fields,
    members: &mut [ColumnBuilder],
    row: usize,
    mut left_out: Option<&mut Option<String>>,
) -> Option<()> {
    let mut all_fit = true;
    let parsed = for_each_member(object.as_bytes(), |key, value| match (fields.find(key), left_out.as_deref_mut()) {
        (Some((position, _)), left_out) => {
            left_out.filter(|_| members[position].len() > row).into_iter().for_each(|it| *it = Some(key.to_owned()));
            // If a key is repeated, its last value wins.
            members[position].resize(row);
            all_fit &= members[position].push(value.as_ref().map(|value| value.text.as_ref()));
        }
        // As among a stream's columns, a member takes a key in another case, unless it already has a value.
        (None, Some(left_out)) => match find_field(fields, key) {
            Some((position, _)) if members[position].len() == row => {
                all_fit &= members[position].push(value.as_ref().map(|value| value.text.as_ref()));
            }
            _ => *left_out = Some(key.to_owned()),
        },
        (None, None) => all_fit &= value.is_none(),
    });
    let is_pushed = parsed.is_ok() && all_fit;
    members.iter_mut().for_each(|member| member.resize(row + usize::from(is_pushed)));
    is_pushed.then_some(())
}

/// How many values one of this type holds, if each of its lists has one item.
pub fn cells_of(data_type: &DataType) -> usize {
    match data_type {
        DataType::List(item) => cells_of(item.data_type()),
        DataType::Struct(members) => members.iter().map(|member| cells_of(member.data_type())).sum(),
        _ => 1,
    }
}
