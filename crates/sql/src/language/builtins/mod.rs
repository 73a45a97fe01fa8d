//! DuckDB's scalar functions that DataFusion lacks. Each is one entry in a table: its names, its types and its kernel.

mod calendar;
mod json;
mod json_text;
mod patterns;
mod printf;
mod strptime;

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType::{self, Boolean, Date32, Float64, Int64, Timestamp, Utf8};
use arrow::datatypes::TimeUnit::Microsecond;
use datafusion::common::{Result, plan_datafusion_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};

use super::times::INTERVAL;
use super::zones;

/// The types to which a call's arguments are cast, and that of its result.
type Types = Option<(Vec<DataType>, DataType)>;

struct Builtin {
    /// The function's own name, and then its aliases.
    names: &'static [&'static str],
    /// What it takes, for an error.
    takes: &'static str,
    /// `None` if it does not take arguments of these types.
    types: fn(&[DataType]) -> Types,
    compute: fn(&[ArrayRef]) -> Result<ArrayRef>,
}

const LOCAL_TIME: DataType = Timestamp(Microsecond, None);
const JSON: &str = "JSON as text, and then a key, an index or a path such as '$.a[0]'";
const MATCH: &str = "text and a pattern, and perhaps a group's number and flags";
const FORMATTED: &str = "text and a format";
const EPOCH: &str = "a time, or an integer to make a time of";

const WHOLE_INTERVALS: Builtin = Builtin {
    names: &["whole intervals"],
    takes: "an integer and an interval",
    types: |it| (it.len() == 2).then(|| (vec![Int64, INTERVAL], INTERVAL)),
    compute: calendar::whole_intervals,
};

#[rustfmt::skip]
const BUILTINS: &[Builtin] = &[
    Builtin { names: &["json_extract", "json_extract_path", "json"], takes: JSON, types: |it| json_types(it, Utf8), compute: json::extract },
    Builtin { names: &["json_extract_string", "json_extract_path_text", "get_json_object"], takes: JSON, types: |it| json_types(it, Utf8), compute: json::extract_string },
    Builtin { names: &["json_extract_scalar"], takes: JSON, types: |it| json_types(it, Utf8), compute: json::extract_scalar },
    Builtin { names: &["json_value"], takes: JSON, types: |it| json_types(it, Utf8), compute: json::value },
    Builtin { names: &["json_type"], takes: JSON, types: |it| json_types(it, Utf8), compute: json::type_name },
    Builtin { names: &["json_exists"], takes: JSON, types: |it| json_types(it, Boolean), compute: json::exists },
    Builtin { names: &["json_keys"], takes: JSON, types: |it| json_types(it, texts()), compute: json::keys },
    Builtin { names: &["json_array_length"], takes: JSON, types: |it| json_types(it, Int64), compute: json::array_length },
    Builtin { names: &["json_valid"], takes: "text", types: |it| fixed(it, 1, &[Utf8], Boolean), compute: json::is_valid },
    Builtin { names: &["cast to json"], takes: "text", types: |it| fixed(it, 1, &[Utf8], Utf8), compute: json::checked },
    Builtin { names: &["try_cast to json"], takes: "text", types: |it| fixed(it, 1, &[Utf8], Utf8), compute: json::only_valid },

    Builtin { names: &["regexp_extract"], takes: MATCH, types: |it| fixed(it, 2, &[Utf8, Utf8, Int64, Utf8], Utf8), compute: patterns::extract },
    Builtin { names: &["regexp_extract_all"], takes: MATCH, types: |it| fixed(it, 2, &[Utf8, Utf8, Int64, Utf8], texts()), compute: patterns::extract_all },
    Builtin { names: &["regexp_full_match"], takes: "text, a pattern and perhaps flags", types: |it| fixed(it, 2, &[Utf8, Utf8, Utf8], Boolean), compute: patterns::full_match },
    Builtin { names: &["regexp_split_to_array", "string_split_regex"], takes: "text and a pattern", types: |it| fixed(it, 2, &[Utf8, Utf8], texts()), compute: patterns::split },
    Builtin { names: &["printf"], takes: "a format, and then single values", types: printf_types, compute: printf::printf },

    Builtin { names: &["strptime"], takes: FORMATTED, types: |it| fixed(it, 2, &[Utf8, Utf8], LOCAL_TIME), compute: strptime::parse::<false, false> },
    Builtin { names: &["try_strptime"], takes: FORMATTED, types: |it| fixed(it, 2, &[Utf8, Utf8], LOCAL_TIME), compute: strptime::parse::<true, false> },
    Builtin { names: &["strptime with offset"], takes: FORMATTED, types: |it| fixed(it, 2, &[Utf8, Utf8], instant()), compute: strptime::parse::<false, true> },
    Builtin { names: &["try_strptime with offset"], takes: FORMATTED, types: |it| fixed(it, 2, &[Utf8, Utf8], instant()), compute: strptime::parse::<true, true> },
    Builtin { names: &["epoch_ms"], takes: EPOCH, types: epoch_types, compute: calendar::epoch::<1_000> },
    Builtin { names: &["epoch_us"], takes: EPOCH, types: epoch_types, compute: calendar::epoch::<1> },
    Builtin { names: &["last_day", "last_day_of_month"], takes: "a date or a timestamp", types: |it| fixed(it, 1, &[common_time(it)], Date32), compute: calendar::last_day },
    Builtin { names: &["date_sub"], takes: "a unit and two times, or a time and an interval", types: |it| fixed(it, 3, &[Utf8, common_time(it), common_time(it)], Int64), compute: calendar::whole_units },
    WHOLE_INTERVALS,
    Builtin { names: &["time of day"], takes: "three integers", types: |it| fixed(it, 3, &[Int64, Int64, Int64], INTERVAL), compute: calendar::time_of_day },
    Builtin { names: &["at_time_zone"], takes: "a timestamp, and the name of a zone", types: zone_types, compute: zones::at_time_zones },
];

pub(super) fn functions() -> impl Iterator<Item = Arc<ScalarUDF>> {
    BUILTINS.iter().map(function)
}

/// The function that multiplies an integer by an interval.
pub(super) fn whole_intervals() -> Arc<ScalarUDF> {
    function(&WHOLE_INTERVALS)
}

fn function(builtin: &'static Builtin) -> Arc<ScalarUDF> {
    let aliases = builtin.names[1..].iter().map(|&alias| alias.to_owned()).collect();
    Arc::new(Registered { builtin, aliases, signature: Signature::user_defined(Volatility::Immutable) }.into())
}

/// Whether a function is one of these, which choose the type of each of their arguments themselves.
pub(super) fn has(name: &str) -> bool {
    BUILTINS.iter().any(|builtin| builtin.names[0] == name)
}

fn texts() -> DataType {
    DataType::new_list(Utf8, true)
}

fn instant() -> DataType {
    zones::converted_type(Microsecond, false)
}

/// The type in which the times among `types` are compared.
fn common_time(types: &[DataType]) -> DataType {
    if types.iter().any(|it| matches!(it, Timestamp(_, Some(_)))) { instant() } else { LOCAL_TIME }
}

/// For a function that takes at least the first `least` of `wanted`.
fn fixed(given: &[DataType], least: usize, wanted: &[DataType], returns: DataType) -> Types {
    let fits = |(given, wanted): (&DataType, &DataType)| match wanted {
        _ if given.is_null() => true,
        Utf8 => given.is_string(),
        Int64 => given.is_integer(),
        _ => given.is_string() || matches!(given, Date32 | Timestamp(..)),
    };
    let wanted = wanted.get(..given.len()).filter(|wanted| wanted.len() >= least)?;
    given.iter().zip(wanted).all(fits).then(|| (wanted.to_vec(), returns))
}

fn json_types(given: &[DataType], returns: DataType) -> Types {
    fixed(given, 1, &[Utf8, Utf8], returns.clone()).or_else(|| fixed(given, 1, &[Utf8, Int64], returns))
}

fn printf_types(given: &[DataType]) -> Types {
    let printed = |own: &DataType| match own {
        DataType::UInt64 | Boolean => Some(own.clone()),
        _ if own.is_integer() => Some(Int64),
        _ if own.is_numeric() => Some(Float64),
        _ => (!own.is_nested()).then_some(Utf8),
    };
    fixed(given.get(..1)?, 1, &[Utf8], Utf8)?;
    Some((given.iter().map(printed).collect::<Option<_>>()?, Utf8))
}

fn epoch_types(given: &[DataType]) -> Types {
    match given {
        [count] if count.is_integer() => Some((vec![Int64], LOCAL_TIME)),
        [DataType::Duration(_)] => Some((vec![DataType::Duration(Microsecond)], Int64)),
        [DataType::Interval(_)] => Some((vec![INTERVAL], Int64)),
        _ => fixed(given, 1, &[common_time(given)], Int64),
    }
}

fn zone_types(given: &[DataType]) -> Types {
    let (time, returns) = match given.first()? {
        own @ Timestamp(unit, zone) => (own.clone(), zones::converted_type(*unit, zone.is_some())),
        Date32 | DataType::Null => (LOCAL_TIME, instant()),
        _ => return None,
    };
    fixed(given, 2, &[time, Utf8], returns)
}

struct Registered {
    builtin: &'static Builtin,
    aliases: Vec<String>,
    signature: Signature,
}

impl Registered {
    fn types(&self, given: &[DataType]) -> Result<(Vec<DataType>, DataType)> {
        let plain =
            |own: &DataType| if let DataType::Dictionary(_, values) = own { (**values).clone() } else { own.clone() };
        let types = (self.builtin.types)(&Vec::from_iter(given.iter().map(plain)));
        types.ok_or_else(|| plan_datafusion_err!("{}() takes {}", self.name(), self.builtin.takes))
    }
}

impl ScalarUDFImpl for Registered {
    fn name(&self) -> &str {
        self.builtin.names[0]
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, given: &[DataType]) -> Result<Vec<DataType>> {
        Ok(self.types(given)?.0)
    }

    fn return_type(&self, given: &[DataType]) -> Result<DataType> {
        Ok(self.types(given)?.1)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        (self.builtin.compute)(&ColumnarValue::values_to_arrays(&call.args)?).map(ColumnarValue::Array)
    }
}

impl fmt::Debug for Registered {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl PartialEq for Registered {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl Eq for Registered {}

impl Hash for Registered {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name().hash(state);
    }
}
