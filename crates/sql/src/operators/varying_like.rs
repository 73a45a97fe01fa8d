//! `LIKE` and `ILIKE` with a pattern for each row. Arrow would compile a regular expression whenever the pattern changes.
//!
//! Invariant: this gives the values that Arrow would, or declines.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::LikeExpr;
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::sizes::{reserve, widest};

/// Matching may go through the pattern for each character of the text, so a longer one is better compiled.
const PATTERN_BYTES_MAX: usize = 256;

const STEPS_BETWEEN_CHECKS: usize = 1 << 18;

/// The result for `arguments`, which are the texts and the patterns.
pub(super) fn evaluate(like: &LikeExpr, arguments: &[ColumnarValue]) -> Result<Option<ArrayRef>> {
    let [texts, ColumnarValue::Array(patterns)] = arguments else { return Ok(None) };
    let (texts, is_constant) = (texts.to_array(1)?, matches!(texts, ColumnarValue::Scalar(_)));
    let (Some(texts), Some(patterns)) = (texts.as_string_opt::<i32>(), patterns.as_string_opt::<i32>()) else {
        return Ok(None);
    };
    if widest(patterns) > PATTERN_BYTES_MAX {
        return Ok(None);
    }
    let texts = texts.iter().flat_map(|text| std::iter::repeat_n(text, if is_constant { usize::MAX } else { 1 }));
    let mut matcher = Matcher { ignores_case: like.case_insensitive(), steps: 0 };
    let results = texts.zip(patterns).map(|(text, pattern)| {
        text.zip(pattern).map(|(text, pattern)| Ok(matcher.matches(text, pattern)? != like.negated())).transpose()
    });
    Ok(Some(Arc::new(BooleanArray::from(results.collect::<Result<Vec<_>>>()?))))
}

struct Matcher {
    ignores_case: bool,
    steps: usize,
}

impl Matcher {
    fn matches(&mut self, text: &str, pattern: &str) -> Result<bool> {
        let (mut text, mut pattern) = (text.chars(), pattern.chars());
        // Only the latest `%` ever needs to take more of the text.
        let mut after_wildcard = None;
        loop {
            self.steps += 1;
            if self.steps.is_multiple_of(STEPS_BETWEEN_CHECKS) {
                reserve(0)?;
            }
            let agrees = match pattern.next() {
                None if text.as_str().is_empty() => return Ok(true),
                None => false,
                Some('%') if pattern.as_str().is_empty() => return Ok(true),
                Some('%') => {
                    after_wildcard = Some((text.clone(), pattern.clone()));
                    true
                }
                Some('_') => text.next().is_some(),
                Some(written) => {
                    let wanted = if written == '\\' { pattern.next().unwrap_or(written) } else { written };
                    text.next().is_some_and(|found| found == wanted || self.ignores_case && are_cases(found, wanted))
                }
            };
            if !agrees {
                let Some((later_text, later_pattern)) = &mut after_wildcard else { return Ok(false) };
                if later_text.next().is_none() {
                    return Ok(false);
                }
                (text, pattern) = (later_text.clone(), later_pattern.clone());
            }
        }
    }
}

/// Whether a regular expression that ignores case takes these for the same letter.
fn are_cases(one: char, other: char) -> bool {
    if one.is_ascii() && other.is_ascii() {
        return one.eq_ignore_ascii_case(&other);
    }
    let mut cases = ClassUnicode::new([ClassUnicodeRange::new(one, one)]);
    cases.case_fold_simple();
    cases.iter().any(|range| (range.start()..=range.end()).contains(&other))
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use arrow::compute::kernels::comparison::{ilike, like};
    use firstlight_model::mix;

    use super::*;

    #[test]
    fn random_patterns_match_as_they_do_in_arrow() {
        const LETTERS: [char; 14] = ['%', '%', '_', '\\', 'a', 'A', 'k', '\u{212a}', 'é', 'É', 'ς', 'Σ', '\n', '.'];
        let word = |seed: u64| String::from_iter((0..mix(seed, 9) % 6).map(|at| LETTERS[mix(seed, at) as usize % 14]));
        let texts = StringArray::from_iter_values((1000..3000).map(word));
        for pattern in (0..400).map(word) {
            let patterns = StringArray::from_iter_values(std::iter::repeat_n(&pattern, 2000));
            for (ignores_case, expected) in [(false, like(&texts, &patterns)), (true, ilike(&texts, &patterns))] {
                let mut matcher = Matcher { ignores_case, steps: 0 };
                for (text, expected) in texts.iter().flatten().zip(expected.unwrap().values()) {
                    assert_eq!(matcher.matches(text, &pattern).unwrap(), expected, "{text:?} LIKE {pattern:?}");
                }
            }
        }
    }
}
