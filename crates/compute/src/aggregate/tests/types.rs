//! Every ordinary type, as a key and as something to compare.

use arrow::array::*;
use arrow::compute::{cast, concat, sort_to_indices, take};
use arrow::datatypes::{DataType, Int32Type, IntervalMonthDayNano, TimeUnit};

use super::{apply, array, page};
use crate::aggregate::column::Column;
use crate::aggregate::encoding::Encoding;
use crate::aggregate::{Aggregation, Function};

/// For each type, a NULL and then two values in rising order.
fn samples() -> Vec<ArrayRef> {
    use DataType::*;
    let signed = array(Int32Array::from(vec![None, Some(-7), Some(3)]));
    let unsigned = array(Int32Array::from(vec![None, Some(0), Some(200)]));
    let text = array(StringArray::from(vec![None, Some("ab"), Some("é")]));
    let zoned = Timestamp(TimeUnit::Millisecond, Some("+01:00".into()));
    let decimals = [Decimal32(5, 1), Decimal64(12, 2), Decimal128(18, 2), Decimal128(38, 2), Decimal256(60, 2)];
    let families = [
        (&signed, vec![Int8, Int16, Int32, Int64, Float16, Float32, Float64]),
        (&signed, vec![Date32, Date64, Duration(TimeUnit::Second), zoned]),
        (&signed, decimals.to_vec()),
        (&unsigned, vec![Boolean, UInt8, UInt16, UInt32, Time32(TimeUnit::Second)]),
        (&text, vec![Utf8, LargeUtf8, Utf8View, Binary, LargeBinary, BinaryView]),
    ];
    let casts = families.into_iter().flat_map(|(base, types)| types.into_iter().map(|to| cast(base, &to).unwrap()));
    let interval = |days| Some(IntervalMonthDayNano::new(1, days, 0));
    let lists = [None, Some(vec![Some(1)]), Some(vec![Some(1), Some(0)])];
    let others = [
        cast(&cast(&text, &Binary).unwrap(), &FixedSizeBinary(2)).unwrap(),
        array(UInt64Array::from(vec![None, Some(1), Some(u64::MAX)])),
        array(IntervalMonthDayNanoArray::from(vec![None, interval(-1), interval(1)])),
        array(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
    ];
    casts.chain(others).collect()
}

#[test]
fn every_type_comes_back_as_it_went_in() {
    for sample in samples() {
        let data_type = sample.data_type();
        let twice = concat(&[&sample, &sample]).unwrap();
        let distinct = Aggregation::new(std::slice::from_ref(data_type), &[]).unwrap();
        let pages = [page(&distinct, &[twice.slice(1, 4)], &[]), page(&distinct, &[twice.slice(0, 2)], &[])];
        let keys = distinct.evaluate(&distinct.combine(&pages).unwrap()).unwrap().0.remove(0);
        assert_eq!(&take(&keys, &sort_to_indices(&keys, None, None).unwrap(), None).unwrap(), &sample);

        assert_eq!(&apply(Function::Min, twice.clone(), data_type).unwrap(), &sample.slice(1, 1));
        assert_eq!(&apply(Function::Max, twice, data_type).unwrap(), &sample.slice(2, 1));
        assert_eq!(&apply(Function::Max, sample.slice(0, 1), data_type).unwrap(), &sample.slice(0, 1));
    }
}

#[test]
fn floats_have_one_zero_and_one_nan() {
    let distinct = Aggregation::new(&[DataType::Float64], &[]).unwrap();
    let keys = |values: &[f64]| page(&distinct, &[array(Float64Array::from(values.to_vec()))], &[]);
    assert_eq!(keys(&[-0.0, 0.0, -f64::NAN, f64::from_bits(u64::MAX >> 1)]), keys(&[0.0, f64::NAN]));
}

#[test]
fn a_dictionary_may_hold_nulls_repeats_or_nothing() {
    let distinct = Aggregation::new(&[DataType::Utf8], &[]).unwrap();
    let dictionary_encoded = |codes: Vec<Option<i8>>, values: Vec<Option<&str>>| {
        page(&distinct, &[array(DictionaryArray::new(Int8Array::from(codes), array(StringArray::from(values))))], &[])
    };
    let plain = |values: Vec<Option<&str>>| page(&distinct, &[array(StringArray::from(values))], &[]);
    let values = vec![Some("unused"), Some(""), None, Some("")];
    assert_eq!(dictionary_encoded(vec![Some(1), Some(2), None, Some(3)], values), plain(vec![None, Some("")]));
    assert_eq!(dictionary_encoded(vec![None, None], vec![]), plain(vec![None]));
}

/// Nodes of different versions must send a key to the same reducer. This also guards against changes to Arrow's rows.
#[test]
fn hashes_never_change() {
    let hash = |keys: &[ArrayRef]| {
        let types: Vec<_> = keys.iter().map(|key| key.data_type().clone()).collect();
        page(&Aggregation::new(&types, &[]).unwrap(), keys, &[]).hashes()[0]
    };
    let samples = samples();
    let of_row = |row| hash(&samples.iter().map(|sample| sample.slice(row, 1)).collect::<Vec<_>>());
    assert_eq!([0, 1, 2].map(of_row), [1_098_717_484, 4_037_558_313, 553_694_753]);
}

#[test]
fn a_chunk_of_few_rows_does_not_read_all_of_a_large_dictionary() {
    let entries = StringArray::from_iter_values((0..100).map(|entry| entry.to_string()));
    let batch = DictionaryArray::new(Int8Array::from(vec![Some(70), None, Some(7), Some(70)]), array(entries));
    let column = Column::new(&Encoding::of(&DataType::Utf8).unwrap(), &[array(batch)]).unwrap();
    assert_eq!(column.bounds(), (0, 1));
    let expected = arrow::array::BinaryArray::from_iter([Some("70"), None, Some("7"), Some("70")]);
    assert_eq!(&column.take(&Vec::from_iter(0..expected.len() as u32)).unwrap(), &array(expected));
}

#[test]
fn a_long_entry_of_a_large_dictionary_is_not_copied_for_each_row() {
    // The copies would pass the 2 GiB that Arrow's strings can address.
    let long = "x".repeat(1 << 20);
    let entries = array(StringArray::from_iter_values((0..5000).map(|entry| if entry == 7 { &long } else { "" })));
    let batch = |codes: Vec<Option<i8>>| array(DictionaryArray::new(Int8Array::from(codes), entries.clone()));
    let batches = [batch(vec![None]), batch(vec![Some(7); 3000]), batch(vec![Some(8), Some(7)])];
    let column = Column::new(&Encoding::of(&DataType::Utf8).unwrap(), &batches).unwrap();
    let expected = arrow::array::BinaryArray::from_iter([None, Some(&long[..]), Some(""), Some(&long[..])]);
    assert!(column.take(&[0, 1, 3001, 3002]).unwrap() == array(expected));
}
