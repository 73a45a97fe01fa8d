//! Any page survives encoding, and no damage survives decoding.

use arrow::array::{Array, BooleanArray, Int64Array, NullArray, StringArray, StructArray};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, TimeUnit};

use super::*;

/// Rows `rows` of one endless page with columns of many types.
fn varied(rows: Range<u32>) -> Page {
    let number = |row: u32| (row % 7 != 3).then_some(mix(u64::from(row), 1) as i64 >> 40);
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter(rows.clone().map(number)));
    let text = |row: u32| number(row).map(|number| format!("too long to be inlined in a view: {number}"));
    let texts: ArrayRef = Arc::new(StringArray::from_iter(rows.clone().map(text)));
    let field = |array: &ArrayRef| Arc::new(Field::new("item", array.data_type().clone(), true));
    let list = |array: ArrayRef| -> ArrayRef {
        Arc::new(ListArray::new(field(&array), OffsetBuffer::from_repeated_length(1, array.len()), array, None))
    };
    let record = |array: ArrayRef| -> ArrayRef { Arc::new(StructArray::from(vec![(field(&array), array)])) };

    let mut columns: Vec<ArrayRef> = vec![
        Arc::new(UInt32Array::from_iter_values(rows.clone().map(|row| row / 2 * 1000))),
        Arc::new(BooleanArray::from_iter(rows.clone().map(|row| number(row).map(|number| number > 0)))),
        Arc::new(NullArray::new(rows.len())),
        list(record(cast(&texts, &DataType::Utf8View).unwrap())),
        record(list(Arc::clone(&numbers))),
    ];
    let zoned = DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let from_numbers = [DataType::Float64, DataType::Decimal128(38, 2), DataType::Decimal256(70, 2), zoned];
    columns.extend(from_numbers.iter().map(|to| cast(&numbers, to).unwrap()));
    let dictionary = DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8));
    let from_texts = [DataType::Utf8, DataType::LargeBinary, DataType::Utf8View, dictionary];
    columns.extend(from_texts.iter().map(|to| cast(&texts, to).unwrap()));
    let named = columns.into_iter().enumerate().map(|(place, column)| (place.to_string(), column, place > 0));
    Page::new(RecordBatch::try_from_iter_with_nullable(named).unwrap())
}

#[test]
fn a_page_of_any_types_comes_back_as_it_was() {
    for rows in [0, 1, 9, 5000] {
        let page = varied(0..rows);
        assert_eq!(decode(encode(&page).unwrap()).unwrap(), page);
    }
}

#[test]
fn a_slice_is_encoded_as_if_it_had_no_parent() {
    let slice = Page::new(varied(0..5000).batch().slice(1003, 21));
    assert_eq!(decode(encode(&slice).unwrap()).unwrap(), slice);
    assert_eq!(encode(&slice).unwrap(), encode(&varied(1003..1024)).unwrap());
}

#[test]
fn a_page_of_any_types_is_split_and_spilled_at_about_its_own_size() {
    let (run_store, _folder) = run_store(256 * KIB, u64::MAX);
    let whole = varied(0..5000);
    let run = Run::write(&run_store, Purpose::Reducing, [Ok(whole.clone())]).unwrap();

    assert!(run.bytes() < 2 * sizing::used_bytes(&whole));
    let mut row = 0;
    for page in run.read(HashRange::ALL).map(Result::unwrap) {
        assert_eq!(*page.batch(), whole.batch().slice(row, page.rows()));
        row += page.rows();
    }
    assert_eq!(row, 5000);
}

#[test]
fn planes_restore_any_bytes_at_any_width() {
    let shapes: [fn(u64) -> u64; 6] = [
        |_| 7,
        |row| mix(row, 0),
        |row| (row * 1000).wrapping_sub(9000),
        |row| row % 50,
        |row| ((mix(row, 0) as i16) as f64 / 100.0).to_bits(),
        |row| [0.5, -0.0, 2.0_f64.powi(63)][row as usize % 3].to_bits(),
    ];
    for (shape, rows) in shapes.into_iter().flat_map(|shape| [0, 1, 8, 64, 401].map(|rows| (shape, rows))) {
        let buffer: Vec<u8> = (0..rows).flat_map(|row| shape(row).to_le_bytes()).collect();
        let widths = [&[1, 2, 4, 8, 12, 16, 32].map(planes::Values::OfWidth)[..], &[planes::Values::Doubles]].concat();
        let mut packed = Vec::new();
        widths.iter().for_each(|&width| planes::pack(&buffer, width, &mut packed));

        let mut restored = vec![0xff; buffer.len() * widths.len()];
        planes::unpack(&packed, &mut restored).unwrap();
        assert_eq!(restored, buffer.repeat(widths.len()));
    }
}

#[test]
fn a_row_costs_about_the_bytes_in_which_it_differs_from_its_neighbours() {
    // A step between hashes takes one byte, a key two, and a list of one chunk next to nothing: 3 bytes out of 20.
    let rows: ExpectedRows =
        (0..10_000).map(|row| (((row * 99 + mix(row, 1) % 99) as u32, mix(row, 2) >> 48), vec![0])).collect();
    assert!(encode(&page(&rows)).unwrap().len() < 32_000);
}

#[test]
fn every_flipped_bit_and_every_truncation_is_refused() {
    let bytes = encode(&varied(0..9)).unwrap();
    for bit in 0..bytes.len() * 8 {
        let mut damaged = bytes.to_vec();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_transient(decode(damaged.into()), "checksum");
    }
    (0..bytes.len()).for_each(|length| assert_transient(decode(bytes.slice(..length)), "checksum"));
}
