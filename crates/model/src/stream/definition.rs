//! What a user chooses of a stream, when creating it and later.

use std::str::FromStr;
use std::time::Duration;

use humantime_serde::re::humantime;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{Rules, micros};
use crate::{Since, stored};

/// The body of `PUT /v1/streams/NAME`. An [`Alteration`] changes some of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StreamDefinition {
    /// `col TYPE, ...`
    pub schema: String,
    /// The column that holds each record's event time.
    pub time: String,
    /// How far behind the greatest event time a record may be, and still be on time.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String)]
    pub lateness: Duration,
    /// How many partitions the log has. An existing topic has its own number.
    #[serde(default)]
    pub partitions: Option<u32>,
    /// An existing Kafka topic to read, with one record in each message.
    #[serde(default)]
    pub topic: Option<String>,
    /// How far ahead of its arrival a record may be dated, and not be `future`.
    #[serde(with = "humantime_serde", default = "StreamDefinition::default_ahead")]
    #[schema(value_type = String)]
    pub ahead: Duration,
    /// How long the whole stream must be silent before the watermark moves on to the present. By default, that is 5 s
    /// plus the time by which its last records came too late for the lateness.
    #[serde(default, serialize_with = "humantime_serde::serialize", deserialize_with = "deserialize_idle")]
    #[schema(value_type = Option<String>)]
    pub idle: Option<Duration>,
    /// How far back a new query can start.
    #[serde(with = "humantime_serde", default = "StreamDefinition::default_history")]
    #[schema(value_type = String)]
    pub history: Duration,
    /// How long the tables keep a record after it was stored. By default, for ever.
    #[serde(default, serialize_with = "humantime_serde::serialize", deserialize_with = "deserialize_retention")]
    #[schema(value_type = Option<String>)]
    pub retention: Option<Duration>,
    /// The unit of timestamps that are written as numbers since 1970. Without one, such a record is rejected.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub epoch: Option<EpochUnit>,
    /// Where to start in the existing topic: `earliest`, `latest`, a time, or how long ago.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    #[schema(value_type = String)]
    pub from: TopicStart,
    /// The format of the existing topic's messages.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub format: MessageFormat,
    /// The schema of Avro messages that do not name one in a schema registry.
    #[serde(default, deserialize_with = "stored::since::<5, _, _>")]
    pub avro_schema: Option<String>,
}

impl StreamDefinition {
    /// A stream with its own log, and every default.
    pub fn new(schema: String, time: String, lateness: Duration) -> StreamDefinition {
        let (ahead, history) = (Self::default_ahead(), Self::default_history());
        let (partitions, topic, idle, retention, epoch, from, format, avro_schema) = Default::default();
        StreamDefinition {
            schema,
            time,
            lateness,
            partitions,
            topic,
            ahead,
            idle,
            history,
            retention,
            epoch,
            from,
            format,
            avro_schema,
        }
    }

    /// The rules that this definition gives a stream whose lateness has never been lowered.
    pub fn rules(&self) -> Rules {
        Rules {
            lateness: micros(self.lateness),
            ahead: micros(self.ahead),
            idle: micros(self.idle.unwrap_or(LIVE_IDLE)),
            waits_for_old_records: self.idle.is_none(),
            is_external: self.topic.is_some(),
            former_lateness: None,
        }
    }

    /// Says which options do not go together, if any do not.
    pub fn check(&self) -> Result<(), &'static str> {
        if self.topic.is_none() && (self.from != TopicStart::Earliest || self.format != MessageFormat::Json) {
            Err("--from and --format are for an existing topic: give --topic too, or leave them out")
        } else if self.avro_schema.is_some() && self.format != MessageFormat::Avro {
            Err("--avro-schema needs --format avro")
        } else if self.retention.is_some_and(|retention| retention < Duration::from_secs(1)) {
            Err("a retention must be at least a second; to keep records for ever, give off")
        } else {
            Ok(())
        }
    }

    /// The default of [`StreamDefinition::ahead`].
    pub fn default_ahead() -> Duration {
        Duration::from_secs(60)
    }

    /// The default of [`StreamDefinition::history`].
    pub fn default_history() -> Duration {
        Duration::from_secs(7 * 24 * 3600)
    }
}

/// The default of [`StreamDefinition::idle`] for records that come in time.
const LIVE_IDLE: Duration = Duration::from_secs(5);

/// Format 4 stored the default as if the user had chosen [`LIVE_IDLE`].
fn deserialize_idle<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Duration>, D::Error> {
    #[derive(Deserialize)]
    struct Required(#[serde(with = "humantime_serde")] Duration);
    #[derive(Deserialize)]
    struct Optional(#[serde(with = "humantime_serde")] Option<Duration>);

    impl From<Required> for Optional {
        fn from(Required(idle): Required) -> Optional {
            Optional((idle != LIVE_IDLE).then_some(idle))
        }
    }
    stored::changed::<5, Required, _, Optional>(field).map(|idle| idle.0)
}

fn deserialize_retention<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Duration>, D::Error> {
    let text: Option<String> = stored::since::<5, _, _>(field)?;
    text.map_or(Ok(None), |text| parse_retention(&text)).map_err(serde::de::Error::custom)
}

/// Parses a span, or `off`.
pub fn parse_retention(text: &str) -> Result<Option<Duration>, String> {
    let no_span = |_| format!("{text:?} is no retention: write a span like 30days, or off");
    (text != "off").then(|| humantime::parse_duration(text)).transpose().map_err(no_span)
}

/// The body of `PATCH /v1/streams/NAME`. What is left out stays as it is, and a repeat changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Alteration {
    /// `col TYPE, ...`: more columns, which are null in earlier records.
    pub add_columns: Option<String>,
    /// The lateness of the records that arrive from now on.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = Option<String>)]
    pub lateness: Option<Duration>,
    /// See [`StreamDefinition::idle`].
    #[serde(with = "humantime_serde")]
    #[schema(value_type = Option<String>)]
    pub idle: Option<Duration>,
    /// How far back a new query can start.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = Option<String>)]
    pub history: Option<Duration>,
    /// How long the tables keep a record, or `off`.
    pub retention: Option<String>,
    /// The unit of timestamps that are numbers, in the records that are read from now on.
    pub epoch: Option<EpochUnit>,
}

impl Alteration {
    /// `definition` with all of this but the columns, which only a parser of schemas can add.
    pub fn applied_to(&self, definition: &StreamDefinition) -> Result<StreamDefinition, String> {
        Ok(StreamDefinition {
            lateness: self.lateness.unwrap_or(definition.lateness),
            idle: self.idle.or(definition.idle),
            history: self.history.unwrap_or(definition.history),
            retention: self.retention.as_deref().map_or(Ok(definition.retention), parse_retention)?,
            epoch: self.epoch.or(definition.epoch),
            ..definition.clone()
        })
    }
}

/// The unit of a time that is written as a number since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[allow(missing_docs, reason = "the variants' names say it all")]
pub enum EpochUnit {
    #[serde(rename = "s")]
    Seconds,
    #[serde(rename = "ms")]
    Milliseconds,
    #[serde(rename = "us")]
    Microseconds,
    #[serde(rename = "ns")]
    Nanoseconds,
}

impl EpochUnit {
    /// How many decimal places of this unit make whole nanoseconds.
    pub fn places_to_nanoseconds(self) -> i8 {
        9 - 3 * self as i8
    }
}

impl FromStr for EpochUnit {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// How an existing topic's messages are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum MessageFormat {
    /// One JSON object, with or without a schema registry's five bytes before it.
    #[default]
    Json,
    /// One Avro record.
    Avro,
}

impl FromStr for MessageFormat {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// Where a stream starts to read an existing topic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum TopicStart {
    /// With the first message that the topic still holds.
    #[default]
    Earliest,
    /// With the first message that is written after the stream is created.
    Latest,
    /// With each partition's first message whose Kafka timestamp is not before this.
    Since(Since),
}

impl FromStr for TopicStart {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (text, text.parse()) {
            ("earliest", _) | (_, Ok(Since::Start)) => Ok(TopicStart::Earliest),
            ("latest", _) => Ok(TopicStart::Latest),
            (_, Ok(since)) => Ok(TopicStart::Since(since)),
            _ => Err(format!(
                "{text:?} is no place in a topic: write earliest, latest, how long ago like 2h, or 2027-01-04T12:00:00Z"
            )),
        }
    }
}

impl TryFrom<String> for TopicStart {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<TopicStart> for String {
    fn from(start: TopicStart) -> String {
        match start {
            TopicStart::Earliest => "earliest".to_owned(),
            TopicStart::Latest => "latest".to_owned(),
            TopicStart::Since(since) => since.into(),
        }
    }
}
