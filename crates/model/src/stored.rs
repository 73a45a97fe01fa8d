//! How a record that outlives a build becomes bytes: a header that names its [`FORMAT`], and then postcard.
//!
//! Invariant: a record's format alone says which fields it has. Bytes that do not decode, or that are left over, are an
//! error, and never an absent field.
//!
//! Postcard names no fields, so a change to a type that is stored, at any depth, must say when it was made:
//!
//! | Change | What to write |
//! | --- | --- |
//! | A new field | `#[serde(deserialize_with = "stored::since::<7, _, _>")]` |
//! | A field of a new type | `#[serde(deserialize_with = "stored::changed::<7, Earlier, _, _>")]`, and `From<Earlier>` |
//! | A new variant | Nothing, if it is the last |
//!
//! The number is that of a format which no release has written yet. Old records are converted as they are read, and not
//! all at once, since many are immutable or are named by their digest.

use std::any::type_name;
use std::cell::Cell;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::Failure;

/// The format that this build writes. Raise it in any release that changes what is stored, and keep a fixture of the
/// release before (`tests/faults/stopped_cluster.py`).
pub const FORMAT: u8 = 7;

/// The oldest format that this build reads, and the only one whose records have no header.
pub const OLDEST_FORMAT: u8 = 4;

/// Starts every header. Its first two bytes are a padded varint, which postcard never writes.
const MAGIC: &[u8] = b"\x80\0FLREC";

thread_local! {
    /// The format of the record that this thread is decoding, since serde cannot pass context to a field. At all other
    /// times it is the current format, which is that of requests and of messages between nodes.
    static FORMAT_BEING_READ: Cell<u8> = const { Cell::new(FORMAT) };
}

/// Encodes a record in the current format.
pub fn encode(record: &impl Serialize) -> Bytes {
    postcard::to_extend(record, [MAGIC, &[FORMAT]].concat()).expect("plain data always serialises").into()
}

/// Decodes a whole record, of any format that this build reads.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    RecordReader::open(bytes)?.take_last()
}

/// Deserializes a field that format `FIRST` added. An earlier record gets the default.
pub fn since<'de, const FIRST: u8, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    field: D,
) -> Result<T, D::Error> {
    if FORMAT_BEING_READ.get() < FIRST { Ok(T::default()) } else { T::deserialize(field) }
}

/// Deserializes a field that had the type `Earlier` before format `FIRST`.
pub fn changed<'de, const FIRST: u8, Earlier: Deserialize<'de> + Into<T>, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
) -> Result<T, D::Error> {
    if FORMAT_BEING_READ.get() < FIRST { Earlier::deserialize(field).map(Into::into) } else { T::deserialize(field) }
}

/// Reads a record value by value, for one that other data follows, or that is wanted only in part.
#[derive(Clone)]
pub struct RecordReader<'a> {
    format: u8,
    rest: &'a [u8],
}

impl<'a> RecordReader<'a> {
    /// Reads the header. Fails if a later release wrote the record.
    pub fn open(bytes: &'a [u8]) -> Result<Self, Failure> {
        match bytes.strip_prefix(MAGIC) {
            Some(&[format, ..]) if !(OLDEST_FORMAT + 1..=FORMAT).contains(&format) => Err(Failure::Permanent(format!(
                "a stored record is in format {format}, and this release writes format {FORMAT}: run the release that wrote it"
            ))),
            Some([format, rest @ ..]) => Ok(RecordReader { format: *format, rest }),
            // Postcard reads a padded varint, so the start of a header could pass for a record that has none.
            _ if !bytes.is_empty() && MAGIC.starts_with(bytes) => {
                Err(Failure::Transient("a stored record ends within its header; check the store for damage".to_owned()))
            }
            _ => Ok(RecordReader { format: OLDEST_FORMAT, rest: bytes }),
        }
    }

    /// The format in which the record was written.
    pub fn format(&self) -> u8 {
        self.format
    }

    /// Reads on in the first of format 4's two layouts, which lacks the fields that are marked `since::<4>`.
    pub fn in_first_layout(self) -> Self {
        RecordReader { format: OLDEST_FORMAT - 1, ..self }
    }

    /// Decodes the next value.
    pub fn take<T: DeserializeOwned>(&mut self) -> Result<T, Failure> {
        let outer = FORMAT_BEING_READ.replace(self.format);
        let _restore = scopeguard::guard(outer, |outer| FORMAT_BEING_READ.set(outer));
        let (value, rest) =
            postcard::take_from_bytes(self.rest).map_err(|error| self.damaged::<T>(&error.to_string()))?;
        self.rest = rest;
        Ok(value)
    }

    /// Decodes the next value, unless the record is of format 4 and has ended. That format grew at its records' ends.
    pub fn take_appended<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Failure> {
        if self.format <= OLDEST_FORMAT && self.rest.is_empty() { Ok(None) } else { self.take().map(Some) }
    }

    /// Decodes the next value, which must end the record.
    pub fn take_last<T: DeserializeOwned>(mut self) -> Result<T, Failure> {
        let value = self.take()?;
        self.finish(value)
    }

    /// Returns `record`, unless bytes are left over.
    pub fn finish<T>(self, record: T) -> Result<T, Failure> {
        if self.rest.is_empty() { Ok(record) } else { Err(self.damaged::<T>("bytes are left over")) }
    }

    /// The bytes that have not been decoded.
    pub fn rest(&self) -> &'a [u8] {
        self.rest
    }

    fn damaged<T>(&self, why: &str) -> Failure {
        let (what, format) = (type_name::<T>(), self.format.max(OLDEST_FORMAT));
        Failure::Transient(format!(
            "cannot decode a stored {what} of format {format}: {why}; check the store for damage"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Nested {
        #[serde(deserialize_with = "since::<5, _, _>")]
        added: u64,
        #[serde(deserialize_with = "changed::<5, u16, _, _>")]
        widened: i64,
    }

    #[test]
    fn an_earlier_record_is_converted_at_any_depth_and_leaves_other_decoding_alone() {
        let earlier = postcard::to_stdvec(&(vec![3_u16, 4], "end")).unwrap();
        let converted = vec![Nested { added: 0, widened: 3 }, Nested { added: 0, widened: 4 }];
        assert_eq!(decode(&earlier), Ok((converted, "end".to_owned())));

        let current = Nested { added: 7, widened: -1 };
        assert_eq!(postcard::from_bytes::<Nested>(&postcard::to_stdvec(&current).unwrap()).unwrap(), current);
        assert_eq!(decode(&encode(&current)), Ok(current));
    }

    #[test]
    fn a_record_that_is_cut_short_or_too_long_is_an_error() {
        let whole = encode(&Nested { added: u64::MAX, widened: 1 });
        (0..whole.len()).for_each(|end| assert!(decode::<Nested>(&whole[..end]).is_err(), "{end} bytes"));
        assert!(decode::<Nested>(&[&whole[..], &[0]].concat()).is_err());
    }

    #[test]
    fn only_the_end_of_a_record_of_format_4_makes_an_appended_value_absent() {
        let appended = |bytes: &[u8]| RecordReader::open(bytes)?.take_appended::<u64>();
        assert_eq!((appended(&[]), appended(&[9])), (Ok(None), Ok(Some(9))));
        assert!(appended(&[0xff]).is_err());
        assert!(appended(&encode(&())).is_err());
    }

    #[test]
    fn a_record_of_a_later_format_is_refused() {
        let refusal = decode::<u8>(&[MAGIC, &[FORMAT + 1, 0]].concat()).unwrap_err();
        assert!(refusal.to_string().contains("run the release that wrote it"), "{refusal}");
    }
}
