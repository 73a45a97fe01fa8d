//! The kernels that need particular instructions of x86-64. Call each only if [`extensions`] shows that it can run.

use std::arch::x86_64::*;
use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extensions {
    None,
    Avx2,
    /// With VBMI2. The earlier processors that lack it also slow their clocks for wide vectors.
    Avx512,
}

#[cfg(test)]
thread_local! {
    /// Lets a test run the kernels of lesser processors.
    pub static WIDEST: std::cell::Cell<Extensions> = const { std::cell::Cell::new(Extensions::Avx512) };
}

#[inline]
pub fn extensions() -> Extensions {
    macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&&* };
        }
    static FOUND: LazyLock<Extensions> =
        LazyLock::new(|| match has!("avx2", "fma", "bmi1", "bmi2", "lzcnt", "popcnt") {
            true if has!("avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi2") => Extensions::Avx512,
            true => Extensions::Avx2,
            false => Extensions::None,
        });
    let found = *FOUND;
    #[cfg(test)]
    let found = found.min(WIDEST.get());
    found
}

/// Whether `pext` and `pdep` take a few cycles. They take hundreds on AMD's processors from before Zen 3. Only AMD's have
/// SSE4a, and Zen 3 brought VAES.
pub fn has_quick_bit_moves() -> bool {
    extensions() != Extensions::None && (!is_x86_feature_detected!("sse4a") || is_x86_feature_detected!("vaes"))
}

#[target_feature(enable = "avx2,fma,bmi1,bmi2,lzcnt,popcnt")]
pub fn with_avx2<T>(kernel: impl FnOnce() -> T) -> T {
    kernel()
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,lzcnt,popcnt")]
pub fn with_avx512<T>(kernel: impl FnOnce() -> T) -> T {
    kernel()
}

/// For each mask over a vector's lanes, the shuffle that moves the marked lanes to the front, or else the one that moves
/// them back and clears the others. A vector has so many `PARTS` that are shuffled.
const fn shuffles<const MASKS: usize, const PARTS: usize>(to_front: bool) -> [[u8; PARTS]; MASKS] {
    const CLEAR: u8 = 0x80;
    let (mut shuffles, mut mask) = ([[CLEAR; PARTS]; MASKS], 0);
    while mask < MASKS {
        let (mut part, mut kept) = (0, 0);
        while part < PARTS {
            if mask >> (part * MASKS.ilog2() as usize / PARTS) & 1 == 1 {
                let (to, from) = if to_front { (kept, part) } else { (part, kept) };
                shuffles[mask][to] = from as u8;
                kept += 1;
            }
            part += 1;
        }
        mask += 1;
    }
    shuffles
}

static COMPRESS_2_BYTES: [[u8; 16]; 256] = shuffles(true);
static COMPRESS_4_BYTES: [[u8; 8]; 256] = shuffles(true);
static COMPRESS_8_BYTES: [[u8; 8]; 16] = shuffles(true);
static SPREAD_2_BYTES: [[u8; 16]; 256] = shuffles(false);

/// Appends the values that `mask` marks, so many `lanes` at a time.
///
/// # Safety
///
/// `compress` must read that many values, and write no more, starting with those that its bits mark.
#[inline(always)]
unsafe fn select<T>(
    selected: &mut Vec<T>,
    (mask, values_of): (&[u64], impl Fn(usize) -> [T; 64]),
    lanes: usize,
    compress: impl Fn(*const T, usize, *mut T),
) {
    let mut count = 0;
    for word in mask {
        count += word.count_ones() as usize;
    }
    selected.reserve(count + lanes);
    let mut end = selected.spare_capacity_mut().as_mut_ptr().cast::<T>();
    // SAFETY: `end` advances by `count` in all, over values that have been written, and there is room for a vector more.
    unsafe {
        if count == 64 * mask.len() {
            for number in 0..mask.len() {
                end.cast::<[T; 64]>().add(number).write(values_of(number));
            }
        } else {
            for (number, &word) in mask.iter().enumerate() {
                let values = values_of(number);
                for part in 0..64 / lanes {
                    let bits = word >> (part * lanes) & u64::MAX >> (64 - lanes);
                    compress(values.as_ptr().add(part * lanes), bits as usize, end);
                    end = end.add(bits.count_ones() as usize);
                }
            }
        }
        selected.set_len(selected.len() + count);
    }
}

/// # Safety
///
/// A `T` must be 2, 4 or 8 bytes of plain data.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi2,bmi1,bmi2,popcnt")]
pub unsafe fn select_with_avx512<T>(selected: &mut Vec<T>, mask: &[u64], values_of: impl Fn(usize) -> [T; 64]) {
    // SAFETY: the kernel reads one vector, and writes one.
    unsafe {
        select(selected, (mask, values_of), size_of::<__m512i>() / size_of::<T>(), |from, bits, to| {
            let vector = _mm512_loadu_si512(from.cast());
            let vector = match size_of::<T>() {
                2 => _mm512_mask_compress_epi16(vector, bits as u32, vector),
                4 => _mm512_mask_compress_epi32(vector, bits as u16, vector),
                _ => _mm512_mask_compress_epi64(vector, bits as u8, vector),
            };
            _mm512_storeu_si512(to.cast(), vector);
        });
    }
}

/// # Safety
///
/// A `T` must be 2, 4 or 8 bytes of plain data.
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub unsafe fn select_with_avx2<T>(selected: &mut Vec<T>, mask: &[u64], values_of: impl Fn(usize) -> [T; 64]) {
    // SAFETY: the kernel reads one vector of so many lanes, and writes one.
    unsafe {
        select(selected, (mask, values_of), if size_of::<T>() == 8 { 4 } else { 8 }, |from, bits, to| {
            if size_of::<T>() == 2 {
                let shuffle = _mm_loadu_si128(COMPRESS_2_BYTES[bits].as_ptr().cast());
                return _mm_storeu_si128(to.cast(), _mm_shuffle_epi8(_mm_loadu_si128(from.cast()), shuffle));
            }
            let shuffle = if size_of::<T>() == 4 { &COMPRESS_4_BYTES[bits] } else { &COMPRESS_8_BYTES[bits] };
            let shuffle = _mm256_cvtepu8_epi32(_mm_loadl_epi64(shuffle.as_ptr().cast()));
            _mm256_storeu_si256(to.cast(), _mm256_permutevar8x32_epi32(_mm256_loadu_si256(from.cast()), shuffle));
        });
    }
}

/// # Safety
///
/// A `T` must be 2 or 4 bytes of plain data.
#[target_feature(enable = "avx2")]
pub unsafe fn fill<T: Copy>(values: &mut [[T; 64]], words: &[u64], flip: u64, filling: T) {
    let (lanes, fillings) = (size_of::<__m256i>() / size_of::<T>(), [filling; 16]);
    // Both halves of a 4-byte value test the same bit.
    let bits: [u16; 16] = std::array::from_fn(|half| 1 << (2 * half / size_of::<T>()));
    // SAFETY: each array has at least the 32 bytes that are read.
    let [fillings, bits] = [fillings.as_ptr().cast(), bits.as_ptr().cast()].map(|it| unsafe { _mm256_loadu_si256(it) });
    for (values, word) in values.iter_mut().zip(words) {
        for part in 0..64 / lanes {
            let own_bits = _mm256_and_si256(_mm256_set1_epi16(((word ^ flip) >> (part * lanes)) as i16), bits);
            let (vector, is_filled) = (values[part * lanes..].as_mut_ptr().cast(), _mm256_cmpeq_epi16(own_bits, bits));
            // SAFETY: the vector's lanes lie within the 64 values.
            unsafe { _mm256_storeu_si256(vector, _mm256_blendv_epi8(_mm256_loadu_si256(vector), fillings, is_filled)) };
        }
    }
}

#[target_feature(enable = "bmi2,popcnt")]
pub fn compress_bits(bits: &[u64], mask: &[u64], count: usize) -> Vec<u64> {
    let (mut compressed, mut kept, mut open) = (vec![0; count / 64 + 1], 0, 0);
    for (&word, &marked) in bits.iter().zip(mask) {
        let shifted = u128::from(_pext_u64(word, marked)) << (kept % 64);
        // The word that is being filled stays in a register, so that no step waits for the last one's store.
        open |= shifted as u64;
        compressed[kept / 64] = open;
        let count = marked.count_ones() as usize;
        open = std::hint::select_unpredictable(kept % 64 + count >= 64, (shifted >> 64) as u64, open);
        kept += count;
    }
    compressed[kept / 64] = open;
    compressed
}

/// Fills the 64 `values` from the `first` with those from `source`, which is no later, and a zero for each row that `word` does not mark.
#[target_feature(enable = "avx2,popcnt")]
pub fn spread_word(values: &mut [u16], (source, first): (usize, usize), word: u64) {
    let (dense, mut taken) = (&values[source..][..64], 0);
    let mut spread = [[0; 8]; 8];
    for (eight, bits) in spread.iter_mut().zip(word.to_le_bytes()) {
        // SAFETY: each has the 16 bytes that are read or written, since at most 56 values have been taken.
        unsafe {
            let shuffle = _mm_loadu_si128(SPREAD_2_BYTES[usize::from(bits)].as_ptr().cast());
            let vector = _mm_loadu_si128(dense.as_ptr().add(taken).cast());
            _mm_storeu_si128(eight.as_mut_ptr().cast(), _mm_shuffle_epi8(vector, shuffle));
        }
        taken += bits.count_ones() as usize;
    }
    values[first..][..64].copy_from_slice(spread.as_flattened());
}

#[target_feature(enable = "bmi2")]
pub fn unpack_groups<const WIDTH: usize>(mut bytes: &[u8], groups: &mut [[u16; 8]]) -> usize {
    for (done, group) in groups.iter_mut().enumerate() {
        let Some(&window) = bytes.first_chunk() else { return done };
        let (bits, lanes) = (u128::from_le_bytes(window), ((1 << WIDTH) - 1) * 0x0001_0001_0001_0001);
        let halves = [_pdep_u64(bits as u64, lanes), _pdep_u64((bits >> (4 * WIDTH)) as u64, lanes)];
        *group = std::array::from_fn(|number| (halves[number / 4] >> (16 * (number % 4))) as u16);
        bytes = &bytes[WIDTH..];
    }
    groups.len()
}

/// Appends the entry of each of `codes`, from `entries` that fit in so many `VECTORS`.
///
/// # Safety
///
/// A `T` must be 4 bytes of plain data.
#[target_feature(enable = "avx2")]
pub unsafe fn look_up<T: Copy + Default, const VECTORS: usize>(entries: &[T], codes: &[[u16; 8]], found: &mut Vec<T>) {
    let mut padded = [[T::default(); 8]; VECTORS];
    padded.as_flattened_mut()[..entries.len()].copy_from_slice(entries);
    found.reserve(8 * codes.len());
    // SAFETY: each array is as long as the vector that is read from it or written to it, and every code gets a value.
    unsafe {
        for (codes, slots) in codes.iter().zip(found.spare_capacity_mut().as_chunks_mut::<8>().0) {
            let codes = _mm256_cvtepu16_epi32(_mm_loadu_si128(codes.as_ptr().cast()));
            let mut values = _mm256_setzero_si256();
            for (eight, number) in padded.iter().zip(0..) {
                let own = _mm256_permutevar8x32_epi32(_mm256_loadu_si256(eight.as_ptr().cast()), codes);
                values = _mm256_blendv_epi8(values, own, _mm256_cmpgt_epi32(codes, _mm256_set1_epi32(8 * number - 1)));
            }
            _mm256_storeu_si256(slots.as_mut_ptr().cast(), values);
        }
        found.set_len(found.len() + 8 * codes.len());
    }
}
