use firstlight_model::mix;

use super::*;

#[test]
fn spreading_puts_the_values_in_the_marked_rows_in_order() {
    for (rows, one_in) in [1, 63, 64, 65, 1000].into_iter().flat_map(|rows| [1, 2, 90].map(|one_in| (rows, one_in))) {
        let mask = BooleanBuffer::collect_bool(rows, |row| !mix(one_in, row as u64).is_multiple_of(one_in));
        let (mut values, mut expected) = (Vec::from_iter(1..=rows as u16), vec![0; rows]);
        mask.set_indices().zip(1..).for_each(|(row, value)| expected[row] = value);
        spread(&mut values, &mask);
        assert_eq!(values, expected);
    }
}

#[test]
fn entries_in_registers_are_found_as_those_in_memory_are() {
    for count in [1, 16, 17, 32, 33] {
        let entries = Vec::from_iter((0..count).map(|entry| mix(1, entry) as u32));
        let codes = Vec::from_iter((0..100).map(|row| (row * 7 % count) as u16));
        assert_eq!(gathered_words(&entries, &codes), gathered(&entries, &codes));
    }
}
