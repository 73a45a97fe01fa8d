use arrow::buffer::BooleanBuffer;
use arrow::datatypes::ArrowNativeType;
use firstlight_model::mix;

use super::*;

/// Runs a `test` with the kernels of this processor, and with those of each lesser one.
pub(crate) fn at_every_width(test: impl Fn()) {
    #[cfg(target_arch = "x86_64")]
    for lesser in [x86::Extensions::None, x86::Extensions::Avx2] {
        let widest = x86::WIDEST.replace(lesser);
        test();
        x86::WIDEST.set(widest);
    }
    test();
}

fn all_but(one_in: u64, rows: usize) -> BooleanBuffer {
    BooleanBuffer::collect_bool(rows, |row| !mix(one_in, row as u64).is_multiple_of(one_in))
}

#[test]
fn selecting_appends_the_marked_values_in_order() {
    fn check<T: ArrowNativeType>(mask: &BooleanBuffer) {
        let (mut selected, values_of) =
            (vec![T::default()], |word| std::array::from_fn(|row| T::usize_as(64 * word + row)));
        extend_selected(&mut selected, &words_of(mask), values_of);
        assert_eq!(selected, Vec::from_iter([0].into_iter().chain(mask.set_indices()).map(T::usize_as)));
    }
    for mask in [1, 2, 90].map(|one_in| all_but(one_in, 1 << 15)).into_iter().flat_map(|mask| [!&mask, mask]) {
        for check in [check::<u16>, check::<u32>, check::<u64>, check::<i128>] {
            at_every_width(|| check(&mask));
        }
    }
}

#[test]
fn spreading_puts_the_values_in_the_marked_rows_in_order() {
    for (rows, one_in) in [1, 63, 64, 65, 30_000].into_iter().flat_map(|rows| [1, 2, 90].map(|one_in| (rows, one_in))) {
        let (mask, mut expected) = (all_but(one_in, rows), vec![0; rows]);
        mask.set_indices().zip(1..).for_each(|(row, value)| expected[row] = value);
        at_every_width(|| {
            let mut values = Vec::from_iter(1..=rows as u16);
            spread(&mut values, &mask);
            assert_eq!(values, expected);
        });
    }
}

#[test]
fn entries_in_registers_are_found_as_those_in_memory_are() {
    let shapes: [fn(u64) -> u32; 2] = [|entry| mix(1, entry) as u32, |entry| 9_u32.wrapping_sub(3 * entry as u32)];
    for (count, shape) in [1, 2, 8, 9, 16, 17, 32, 33].into_iter().flat_map(|count| shapes.map(|it| (count, it))) {
        let entries = Vec::from_iter((0..count).map(shape));
        let codes = Vec::from_iter((0..100).map(|row| (row * 7 % count) as u16));
        at_every_width(|| assert_eq!(Dictionary::new(&entries).expand(&codes), gathered(&entries, &codes)));
    }
}
