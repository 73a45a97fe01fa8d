//! Byte-stream splitting with delta encoding: rearranges a buffer of fixed-width values so that it compresses well.
//!
//! Invariant: [`unpack`] undoes [`pack`] for any bytes and any width. A wrong width costs only size.
//!
//! State is kept in integers wide enough for the worst case, so most of their bytes are the same in every row. A
//! *plane* is the n-th byte of every value. Planes that never vary are left out, and the rest are written one after
//! another. Values that mostly rise, such as hashes, offsets and sorted lists, are first replaced by their differences.
//! Doubles that are all short decimals are first replaced by their digits.
//!
//! ```text
//! width: u8 | length: u64 | if the width is 1, the bytes; or else
//!     differenced: u8 | the first value | the second | the bits in which later ones differ from it | varying planes
//! DECIMALS: u8 | length: u64 | the power of ten: f64 | the digits, as for a width of 8
//! ```

use std::array;

use firstlight_storage::simd;
use firstlight_storage::tables::as_decimals;

/// No buffer is more than this many times as long as it is once packed.
pub(super) const MAX_RATIO: usize = 32;

/// Shorter buffers are not worth a header.
const MIN_VALUES: usize = 16;

/// How many values are looked at to decide whether they rise.
const SAMPLED_VALUES: usize = 128;

/// Stands in place of a width, for doubles that are packed as their digits.
const DECIMALS: u8 = 0;

/// What a buffer holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Values {
    OfWidth(usize),
    Doubles,
}

/// Appends `buffer` to `packed`.
pub(super) fn pack(buffer: &[u8], values: Values, packed: &mut Vec<u8>) {
    let width = if let Values::OfWidth(width) = values { width } else { size_of::<f64>() };
    let is_worthwhile = matches!(width, 4 | 8 | 16 | 32) && buffer.len() >= MIN_VALUES * width;
    let width = if is_worthwhile && buffer.len().is_multiple_of(width) { width } else { 1 };
    let doubles =
        (values == Values::Doubles && width > 1).then(|| simd::mapped(buffer.as_chunks().0, f64::from_le_bytes));
    let decimals = doubles.and_then(|doubles| as_decimals(&doubles));
    packed.push(if decimals.is_some() { DECIMALS } else { width as u8 });
    packed.extend((buffer.len() as u64).to_le_bytes());
    if let Some((digits, scale)) = decimals {
        packed.extend(scale.to_le_bytes());
        return pack_values(&simd::mapped(&digits, i64::to_le_bytes), packed);
    }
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
            DECIMALS => {
                let (scale, values) = (f64::from_le_bytes(take(&mut packed)?), buffer.as_chunks_mut().0);
                unpack_values(&mut packed, values)?;
                values.iter_mut().for_each(|value| *value = (i64::from_le_bytes(*value) as f64 / scale).to_le_bytes());
            }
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
        // Shifting a word can be vectorised, and indexing its bytes cannot.
        let byte = move |value: [u8; WIDTH]| if WIDTH <= 8 { (word(value) >> (8 * plane)) as u8 } else { value[plane] };
        simd::extend_mapped(packed, values, byte);
    }
}

fn unpack_planes<const WIDTH: usize>(packed: &mut &[u8], values: &mut [[u8; WIDTH]]) -> Option<()> {
    let (reference, varying): ([u8; WIDTH], [u8; WIDTH]) = (take(packed)?, take(packed)?);
    values.fill(array::from_fn(|plane| if varying[plane] == 0 { reference[plane] } else { 0 }));
    for plane in (0..WIDTH).filter(|&plane| varying[plane] != 0) {
        let (bytes, values) = (packed.split_off(..values.len())?, &mut *values);
        simd::vectorised(
            #[inline(always)]
            move || {
                for row in 0..values.len().min(bytes.len()) {
                    match WIDTH {
                        ..=8 => values[row] = value(word(values[row]) | u64::from(bytes[row]) << (8 * plane)),
                        _ => values[row][plane] = bytes[row],
                    }
                }
            },
        );
    }
    Some(())
}

/// A value's first eight bytes, as a number.
#[inline(always)]
fn word<const WIDTH: usize>(value: [u8; WIDTH]) -> u64 {
    u64::from_le_bytes(resized(value))
}

#[inline(always)]
fn value<const WIDTH: usize>(word: u64) -> [u8; WIDTH] {
    resized(word.to_le_bytes())
}

#[inline(always)]
fn resized<const FROM: usize, const TO: usize>(bytes: [u8; FROM]) -> [u8; TO] {
    let mut resized = [0; TO];
    resized[..FROM.min(TO)].copy_from_slice(&bytes[..FROM.min(TO)]);
    resized
}

fn take<const BYTES: usize>(packed: &mut &[u8]) -> Option<[u8; BYTES]> {
    packed.split_off(..BYTES)?.try_into().ok()
}
