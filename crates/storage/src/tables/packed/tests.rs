//! Whatever is done to a packed column must give what Arrow's kernels give on the array that was packed.

use arrow::array::{BooleanArray, Float64Array, Int64Array};
use arrow::compute::{cast, filter, nullif};
use arrow::datatypes::{Int64Type, TimeUnit};
use firstlight_model::mix;

use super::*;
use crate::simd::at_every_width;

fn mask(rows: usize, one_in: u64) -> BooleanBuffer {
    BooleanBuffer::collect_bool(rows, |row| mix(one_in, row as u64).is_multiple_of(one_in))
}

/// Integers of every kind of range, with no NULLs, some and all. Each is a slice, with a length on or off a tile's edge.
fn integers() -> Vec<ArrayRef> {
    let shapes: [fn(i64, u64) -> i64; 6] = [
        |_, _| 7,
        |_, random| (random % 5) as i64 - 2,
        |row, random| 1_700_000_000_000_000 + (row + (random % 9) as i64) * 1_000_000,
        |row, random| (row << 33) + (random % 2) as i64,
        |_, random| [i64::MIN, i64::MAX][random as usize % 2],
        |_, random| random as i64,
    ];
    let mut arrays = Vec::new();
    for (shape, rows) in shapes.into_iter().flat_map(|shape| [1, 1024, 2500].map(|rows| (shape, rows))) {
        let all = Int64Array::from_iter_values((0..rows + 3).map(|row| shape(row as i64, mix(9, row as u64))));
        for one_in in [u64::MAX, 3, 1] {
            arrays.push(nullif(&all, &mask(rows + 3, one_in).into()).unwrap().slice(3, rows));
        }
    }
    arrays
}

/// The array, and the same in a dictionary, each packed and then also read back from its file.
fn forms(array: &ArrayRef) -> Vec<(ArrayRef, Arc<PackedColumn>)> {
    let encoded = cast(array, &DataType::Dictionary(DataType::UInt16.into(), array.data_type().clone().into()));
    let encoded = encoded.ok().filter(|it| it.as_any_dictionary().values().null_count() == 0);
    let both = |form: ArrayRef| {
        let packed = Arc::new(PackedColumn::pack(&form));
        let read = PackedColumn::from_bytes(packed.to_bytes().unwrap().into(), array.data_type()).unwrap();
        [(form.clone(), packed), (form, read)]
    };
    [array.clone()].into_iter().chain(encoded).flat_map(both).collect()
}

#[test]
fn any_rows_of_any_type_come_back_bit_for_bit() {
    use DataType::*;
    let time = Timestamp(TimeUnit::Microsecond, None);
    let types = [Int8, Int32, Int64, UInt32, UInt64, Float32, Float64, Decimal128(38, 2), time, Utf8, Boolean];
    let mut arrays = Vec::from_iter(integers().iter().flat_map(|it| types.iter().map(|to| cast(it, to).unwrap())));
    for odd in [0.07, -1.005, -0.0, f64::NAN, f64::INFINITY, 1e300, 0.1 + 0.2, 5e-324] {
        arrays.push(Arc::new(Float64Array::from(vec![Some(1.25), None, Some(odd), Some(0.0)])));
    }
    for (array, packed) in arrays.iter().flat_map(forms) {
        assert_eq!(&packed.unpack(None).unwrap(), &array);
        let rows = array.len();
        for (first_row, count) in [(0, 1024), (1024, 1024), (1024, 1476)].into_iter().filter(|_| rows == 2500) {
            let part = packed.with_unpacked_entries().unwrap().slice(first_row, count);
            assert_eq!(&part.unpack(None).unwrap(), &array.slice(first_row, count));
        }
        let last_tiles = BooleanBuffer::collect_bool(rows, |row| row >= 1024);
        for mask in
            [1, 2, 700, u64::MAX].map(|one_in| mask(rows + 5, one_in).slice(5, rows)).into_iter().chain([last_tiles])
        {
            let selection = Selection::new(&mask);
            let expected = filter(&array, &BooleanArray::from(mask)).unwrap();
            at_every_width(|| assert_eq!(&packed.unpack(Some(&selection)).unwrap(), &expected));
            let plain = |array: &ArrayRef| cast(array, &packed.data_type).unwrap();
            assert_eq!(&plain(&packed.unpack_encoded(Some(&selection)).unwrap()), &plain(&expected));
            if let Some(dictionary) = expected.as_any_dictionary_opt() {
                assert_eq!(&expand(dictionary).unwrap(), &plain(&expected));
            }
            assert_eq!(&selection.filter(&array).unwrap(), &expected);
        }
    }
}

#[test]
fn a_range_marks_just_the_rows_in_it() {
    for array in integers() {
        let values = array.as_primitive::<Int64Type>();
        let middle = values.values()[values.len() / 2];
        let ends = [i64::MIN, middle.saturating_sub(1), middle, middle.saturating_add(1), 0, i64::MAX];
        for (_, packed) in forms(&array).into_iter().filter(|_| array.null_count() < array.len()) {
            for range in ends.into_iter().flat_map(|low| ends.map(|high| low..=high)) {
                let expected = values.iter().map(|value| value.is_some_and(|value| range.contains(&value)));
                assert_eq!(packed.rows_within(range.clone()), Some(expected.collect()), "{range:?}");
            }
        }
    }
}

#[test]
fn a_limit_divides_doubles_as_sql_orders_them() {
    for odd in [0.07, -0.0, f64::NAN, -f64::NAN, f64::NEG_INFINITY, 0.1 + 0.2] {
        let doubles = Float64Array::from_iter((0..2500).map(|row| [Some(1.25), None, Some(odd), Some(-3.5)][row % 4]));
        let packed = PackedColumn::pack(&(Arc::new(doubles.clone()) as ArrayRef));
        for (limit, is_below) in
            [-3.5, 0.0, 0.07, 0.07_f64.next_up(), 9.0].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let expected = doubles.iter().map(|value| value.is_some_and(|value| (value < limit) == is_below));
            assert_eq!(packed.rows_beside(limit, is_below), Some(expected.collect()), "{odd} and {limit}");
        }
    }
}

#[test]
fn any_set_of_entries_marks_just_its_rows() {
    for entries in [1, 5, 32, 33, 900] {
        let codes = Vec::from_iter((0..2500).map(|row| (mix(3, row.max(1100)) % entries as u64) as u16));
        let runs =
            [0..0, 0..1, 2..4, 1..entries].map(|run| BooleanBuffer::collect_bool(entries, |it| run.contains(&it)));
        for chosen in runs.into_iter().chain([mask(entries, 2)]).flat_map(|chosen| [!&chosen, chosen]) {
            let expected = BooleanBuffer::from_iter(codes.iter().map(|&code| chosen.value(code.into())));
            assert_eq!(gather_bits(&chosen, &codes), expected);
            assert_eq!(Tiles::pack(&codes).chosen_by(&chosen), expected);
        }
    }
}

#[test]
fn times_in_whole_seconds_and_prices_take_few_bits() {
    let times = Int64Array::from_iter((0..1 << 16).map(|row| (row % 9 > 0).then_some((1 << 50) + row * 1_000_000)));
    let prices = Float64Array::from_iter_values((0..1 << 16).map(|row| (mix(1, row) % 1000) as f64 / 100.0));
    for array in [Arc::new(times) as ArrayRef, Arc::new(prices)] {
        assert!(PackedColumn::pack(&array).bytes() * 8 < 12 << 16);
    }
}

#[test]
fn tiles_of_every_width_come_back() {
    fn check<L: tiles::Lane>(narrow: fn(u64) -> L) {
        for width in 1..=L::T {
            let values = Vec::from_iter((0..1500).map(|row| narrow(mix(width as u64, row) >> (64 - width))));
            let (tiles, middle) = (Tiles::pack(&values), values[7]);
            at_every_width(|| {
                assert_eq!(tiles.unpack(None), values, "{width} of {} bits", L::T);
                let expected = BooleanBuffer::from_iter(values.iter().map(|&value| value < middle));
                assert_eq!(tiles.test(|_, _| None, move |value| value < middle), expected);
            });
        }
    }
    check(|value| value as u16);
    check(|value| value as u32);
    check(|value| value);
}
