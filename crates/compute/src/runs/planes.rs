//! Byte-stream splitting with delta encoding: rearranges a buffer of fixed-width values so that it compresses well.
//!
//! Invariant: [`unpack`] undoes [`pack`] for any bytes and any width. A wrong width costs only size.
//!
//! State is kept in integers wide enough for the worst case, so most of their bytes are the same in every row. A
//! *plane* is the n-th byte of every value. Planes that never vary are left out, and the rest are written one after
//! another. Values that mostly rise, such as hashes, offsets and sorted lists, are first replaced by their differences.
//!
//! ```text
//! width: u8 | length: u64 | if the width is 1, the bytes; or else
//!     differenced: u8 | the first value | the second | the bits in which later ones differ from it | varying planes
//! ```

use std::array;

/// No buffer is more than this many times as long as it is once packed.
pub(super) const MAX_RATIO: usize = 32;

/// Shorter buffers are not worth a header.
const MIN_VALUES: usize = 16;

/// How many values are looked at to decide whether they rise.
const SAMPLED_VALUES: usize = 128;

/// Appends `buffer`, whose values are `width` bytes each, to `packed`.
pub(super) fn pack(buffer: &[u8], width: usize, packed: &mut Vec<u8>) {
    let is_worthwhile = matches!(width, 4 | 8 | 16 | 32) && buffer.len() >= MIN_VALUES * width;
    let width = if is_worthwhile && buffer.len().is_multiple_of(width) { width } else { 1 };
    packed.push(width as u8);
    packed.extend((buffer.len() as u64).to_le_bytes());
    match width {
        4 => pack_values::<4>(buffer.as_chunks().0, packed),
        8 => pack_values::<8>(buffer.as_chunks().0, packed),
        16 => pack_values::<16>(buffer.as_chunks().0, packed),
        32 => pack_values::<32>(buffer.as_chunks().0, packed),
        _ => packed.extend_from_slice(buffer),
    }
}

/// Fills `output` with the buffers that were packed, end to end. `None` if they do not fill it exactly.
pub(super) fn unpack(mut packed: &[u8], mut output: &mut [u8]) -> Option<()> {
    while let Some([width]) = take(&mut packed) {
        let length = usize::try_from(u64::from_le_bytes(take(&mut packed)?)).ok()?;
        let buffer = output.split_off_mut(..length)?;
        match width {
            4 => unpack_values::<4>(&mut packed, buffer.as_chunks_mut().0)?,
            8 => unpack_values::<8>(&mut packed, buffer.as_chunks_mut().0)?,
            16 => unpack_values::<16>(&mut packed, buffer.as_chunks_mut().0)?,
            32 => unpack_values::<32>(&mut packed, buffer.as_chunks_mut().0)?,
            _ => buffer.copy_from_slice(packed.split_off(..length)?),
        }
    }
    output.is_empty().then_some(())
}

fn pack_values<const WIDTH: usize>(values: &[[u8; WIDTH]], packed: &mut Vec<u8>) {
    let sample = &values[..values.len().min(SAMPLED_VALUES)];
    let rises = sample.windows(2).filter(|pair| word(pair[0]) < word(pair[1])).count();
    // Delta-encode if at least three quarters of the sampled values rise.
    let differenced = WIDTH <= 8 && rises >= sample.len() * 3 / 4;
    packed.push(u8::from(differenced));
    packed.extend(values[0]);
    if differenced {
        let steps = values[1..].iter().zip(values).map(|(&next, &last)| value(word(next).wrapping_sub(word(last))));
        pack_planes::<WIDTH>(&steps.collect::<Vec<_>>(), packed);
    } else {
        pack_planes(&values[1..], packed);
    }
}

fn unpack_values<const WIDTH: usize>(packed: &mut &[u8], values: &mut [[u8; WIDTH]]) -> Option<()> {
    let [differenced] = take(packed)?;
    let (first, rest) = values.split_first_mut()?;
    *first = take(packed)?;
    unpack_planes(packed, rest)?;
    if differenced != 0 {
        let mut sum = word(*first);
        for step in rest {
            sum = sum.wrapping_add(word(*step));
            *step = value(sum);
        }
    }
    Some(())
}

fn pack_planes<const WIDTH: usize>(values: &[[u8; WIDTH]], packed: &mut Vec<u8>) {
    let reference = values[0];
    let mut varying = [0; WIDTH];
    for value in values {
        varying = array::from_fn(|plane| varying[plane] | (value[plane] ^ reference[plane]));
    }
    // One plane is always written, for LZ4 to remove, so that a few bytes cannot stand for gigabytes.
    varying[0] |= u8::from(varying == [0; WIDTH]);
    packed.extend(reference);
    packed.extend(varying);
    for plane in (0..WIDTH).filter(|&plane| varying[plane] != 0) {
        packed.extend(values.iter().map(|value| value[plane]));
    }
}

fn unpack_planes<const WIDTH: usize>(packed: &mut &[u8], values: &mut [[u8; WIDTH]]) -> Option<()> {
    values.fill(take(packed)?);
    let varying: [u8; WIDTH] = take(packed)?;
    for plane in (0..WIDTH).filter(|&plane| varying[plane] != 0) {
        let bytes = packed.split_off(..values.len())?;
        values.iter_mut().zip(bytes).for_each(|(value, &byte)| value[plane] = byte);
    }
    Some(())
}

/// A value's first eight bytes, as a number.
fn word<const WIDTH: usize>(value: [u8; WIDTH]) -> u64 {
    u64::from_le_bytes(array::from_fn(|place| value.get(place).copied().unwrap_or(0)))
}

fn value<const WIDTH: usize>(word: u64) -> [u8; WIDTH] {
    array::from_fn(|place| word.to_le_bytes().get(place).copied().unwrap_or(0))
}

fn take<const BYTES: usize>(packed: &mut &[u8]) -> Option<[u8; BYTES]> {
    packed.split_off(..BYTES)?.try_into().ok()
}
