//! Evaluates an expression of several dictionary columns, such as `channel || '/' || outcome`, once for each
//! combination of their entries, and not for each row.
//!
//! Invariant: a combination that no row has cannot fail the query. If any fails, the rows are evaluated instead.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, NullArray, UInt16Array};
use arrow::datatypes::UInt16Type;
use firstlight_storage::simd;
use firstlight_storage::tables::dictionary_of;

use super::batch::{decode, may_be_dictionary};
use super::{Expression, RowBatch};

/// With fewer rows for each combination, too little is saved.
const ROWS_PER_COMBINATION_MIN: usize = 8;

/// The value of `expression` as a dictionary, if it reads several columns, and their combinations are few.
pub(super) fn evaluate(expression: &Expression, inputs: &[usize], rows: &RowBatch) -> Option<ArrayRef> {
    let dictionaries = inputs.iter().map(|&input| rows.columns[input].as_dictionary_opt::<UInt16Type>());
    let dictionaries = dictionaries.collect::<Option<Vec<_>>>().filter(|all| all.len() > 1)?;
    // Each column is one digit of a code, whose last value stands for NULL.
    let count =
        dictionaries.iter().try_fold(1_u16, |count, it| count.checked_mul((it.values().len() + 1).try_into().ok()?))?;
    if usize::from(count) > rows.count / ROWS_PER_COMBINATION_MIN {
        return None;
    }
    let mut columns = vec![Arc::new(NullArray::new(count.into())) as ArrayRef; rows.columns.len()];
    let (mut codes, mut weight) = (vec![0; rows.count], 1);
    for (&input, dictionary) in inputs.iter().zip(dictionaries) {
        let (null, mut digits) = (dictionary.values().len() as u16, dictionary.keys().values().to_vec());
        dictionary.nulls().iter().for_each(|nulls| simd::fill_where(&mut digits, nulls.inner(), false, null));
        codes = simd::zipped(&codes, &digits, move |code, digit| code + digit * weight);
        let of_code = (0..count).map(|code| Some(code / weight % (null + 1)).filter(|&digit| digit < null));
        columns[input] = Arc::new(dictionary_of(of_code.collect(), dictionary.values().clone()).ok()?);
        weight *= null + 1;
    }
    let results = decode(&expression.evaluate(&RowBatch::new(columns, count.into())).ok()?).ok()?;
    let results = Some(results).filter(|results| may_be_dictionary(results.data_type()))?;
    Some(Arc::new(dictionary_of(UInt16Array::from(codes), results).ok()?))
}
