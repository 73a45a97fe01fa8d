//! `regexp_count` of a long text, with a budget check between matches.
//!
//! The search for each match may read to the end of the text, so one call can take quadratic time. Invariant: the count
//! is DataFusion's, which still checks the arguments, decides the nulls, and counts in all short texts.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};
use regex::Regex;

use crate::operators::reserve;

/// At worst, a text of this length takes a fraction of a second.
const SHORT_TEXT_BYTES: usize = 16 << 10;

/// Wraps `function` if it is `regexp_count`.
pub(super) fn interruptible(function: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    if function.name() == "regexp_count" { Arc::new(MatchCount(function).into()) } else { function }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct MatchCount(Arc<ScalarUDF>);

impl ScalarUDFImpl for MatchCount {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn invoke_with_args(&self, mut call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let is_constant = call.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_)));
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        let as_text = |place: usize| arguments.get(place).map(|values| cast(values, &DataType::Utf8)).transpose();
        let texts = cast(&arguments[0], &DataType::Utf8)?;
        let texts = texts.as_string::<i32>();
        if texts.offsets().lengths().all(|bytes| bytes <= SHORT_TEXT_BYTES) {
            return self.0.invoke_with_args(call);
        }
        call.args[0] = ColumnarValue::Scalar(ScalarValue::from("").cast_to(arguments[0].data_type())?);
        let in_nothing = self.0.invoke_with_args(call)?.into_array(texts.len())?;
        let (patterns, flags) = (as_text(1)?, as_text(3)?);
        let mut compiled: Option<Regex> = None;
        let count = |row: usize| {
            let Some(patterns) = patterns.as_ref().filter(|_| texts.is_valid(row) && in_nothing.is_valid(row)) else {
                return Ok(None);
            };
            let pattern = patterns.as_string::<i32>().value(row);
            let pattern = match flags.as_ref().filter(|it| it.is_valid(row)).map(|it| it.as_string::<i32>().value(row))
            {
                None | Some("") => pattern.to_owned(),
                Some(flags) => format!("(?{flags}){pattern}"),
            };
            let regex = match compiled.take().filter(|regex| regex.as_str() == pattern) {
                Some(regex) => regex,
                None => Regex::new(&pattern).map_err(|error| DataFusionError::Execution(error.to_string()))?,
            };
            let start = arguments.get(2).map_or(1, |starts| starts.as_primitive::<Int64Type>().value(row));
            count_from(compiled.insert(regex), texts.value(row), start).map(Some)
        };
        let counts = (0..texts.len()).map(count).collect::<Result<Int64Array>>()?;
        Ok(match is_constant {
            true => ColumnarValue::Scalar(ScalarValue::try_from_array(&counts, 0)?),
            false => ColumnarValue::Array(Arc::new(counts)),
        })
    }
}

/// Counts the matches from the character numbered `start`, the first being one.
fn count_from(regex: &Regex, text: &str, start: i64) -> Result<i64> {
    let mut starts = text.char_indices().map(|(offset, _)| offset).chain([text.len()]);
    let Some(offset) = usize::try_from(start.saturating_sub(1)).ok().and_then(|skipped| starts.nth(skipped)) else {
        return Ok(0);
    };
    regex.find_iter(&text[offset..]).try_fold(0, |count, _| Ok(reserve(0).map(|()| count + 1)?))
}
