//! `regexp_replace` of long texts, with a [budget check](firstlight_compute::budget::check) between matches.
//!
//! Each search may read to the end of the text, so replacing every match can take quadratic time, and DataFusion's kernel
//! cannot be stopped meanwhile.
//!
//! Invariant: the result is the one that DataFusion's kernel would give.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::{Result, exec_datafusion_err};
use firstlight_compute::budget::check_or_unwind;
use regex::Regex;

/// In a shorter text, even a search from every letter takes well under a second.
pub(super) const LONG_BYTES: usize = 16 << 10;

static NUMBERED_GROUP: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\\{1,2}(\d+)").expect("the pattern is valid"));

/// The result for one row of `arguments`, as `result_type`. `None` unless its flags ask for every match, and none is NULL.
pub(super) fn replace_all(arguments: &[ArrayRef], result_type: &DataType) -> Result<Option<ArrayRef>> {
    let texts = arguments.iter().map(|it| cast(it, &DataType::Utf8)).collect::<Result<Vec<_>, _>>()?;
    let texts = Vec::from_iter(texts.iter().map(|it| it.is_valid(0).then(|| it.as_string::<i32>().value(0))));
    let [Some(text), Some(pattern), Some(replacement), Some(flags)] = texts[..] else { return Ok(None) };
    let pattern = match flags.replace('g', "") {
        others if others == flags => return Ok(None),
        others if others.is_empty() => pattern.to_owned(),
        others => format!("(?{others}){pattern}"),
    };
    let regex = Regex::new(&pattern).map_err(|why| exec_datafusion_err!("{why}"))?;
    let template = NUMBERED_GROUP.replace_all(replacement, "$${$1}");
    let replaced = regex.replace_all(text, |groups: &regex::Captures<'_>| {
        check_or_unwind();
        let mut expanded = String::new();
        groups.expand(&template, &mut expanded);
        expanded
    });
    let result: ArrayRef = Arc::new(StringArray::from_iter_values([replaced]));
    Ok(Some(cast(&result, result_type)?))
}
