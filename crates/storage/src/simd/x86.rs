//! The kernels that need particular instructions of x86-64. Call each only if [`extensions`] shows that it can run.

use std::arch::x86_64::*;
use std::sync::LazyLock;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Extensions {
    None,
    Avx2,
    /// With VBMI2. The earlier processors that lack it also slow their clocks for wide vectors.
    Avx512,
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
    *FOUND
}

#[target_feature(enable = "avx2,fma,bmi1,bmi2,lzcnt,popcnt")]
pub fn with_avx2<T>(kernel: impl FnOnce() -> T) -> T {
    kernel()
}

#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,lzcnt,popcnt")]
pub fn with_avx512<T>(kernel: impl FnOnce() -> T) -> T {
    kernel()
}

/// # Safety
///
/// A `T` must be 2, 4 or 8 bytes of plain data.
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
pub unsafe fn compress<T>(values: &mut [[T; 64]], mask: &[u64]) -> usize {
    let lanes = size_of::<__m512i>() / size_of::<T>();
    let (words, first, mut kept) = (values.len(), values.as_mut_ptr().cast::<T>(), 0);
    for (number, &word) in mask[..words].iter().enumerate() {
        for part in 0..64 / lanes {
            let bits = word >> (part * lanes) & u64::MAX >> (64 - lanes);
            // SAFETY: the load is within `values`, and the store starts no later than the load did.
            unsafe {
                let vector = _mm512_loadu_si512(first.add(64 * number + part * lanes).cast());
                let vector = match size_of::<T>() {
                    2 => _mm512_mask_compress_epi16(vector, bits as u32, vector),
                    4 => _mm512_mask_compress_epi32(vector, bits as u16, vector),
                    _ => _mm512_mask_compress_epi64(vector, bits as u8, vector),
                };
                _mm512_storeu_si512(first.add(kept).cast(), vector);
            }
            kept += bits.count_ones() as usize;
        }
    }
    kept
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
pub fn compress_bits(bits: impl Iterator<Item = u64>, mask: &[u64], count: usize) -> Vec<u64> {
    let (mut compressed, mut kept, mut open) = (vec![0; count / 64 + 1], 0, 0);
    for (word, &marked) in bits.zip(mask) {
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
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi2,popcnt")]
pub fn spread_word(values: &mut [u16], (source, first): (usize, usize), word: u64) {
    for half in [1, 0] {
        let source = source + half * (word as u32).count_ones() as usize;
        // SAFETY: each slice has the 64 bytes that are read or written.
        unsafe {
            let dense = _mm512_loadu_si512(values[source..][..32].as_ptr().cast());
            let spread = _mm512_maskz_expand_epi16((word >> (32 * half)) as u32, dense);
            _mm512_storeu_si512(values[first + 32 * half..][..32].as_mut_ptr().cast(), spread);
        }
    }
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

/// Appends the entry of each of `codes`, by its lowest five bits.
#[target_feature(enable = "avx512f")]
pub fn look_up(entries: [u32; 32], codes: &[[u16; 16]], found: &mut Vec<u32>) {
    // SAFETY: these are plain data of one size.
    let [low, high] = unsafe { std::mem::transmute::<[u32; 32], [__m512i; 2]>(entries) };
    for &codes in codes {
        // SAFETY: likewise.
        let values: [u32; 16] = unsafe {
            let codes = _mm512_cvtepu16_epi32(std::mem::transmute::<[u16; 16], __m256i>(codes));
            std::mem::transmute(_mm512_permutex2var_epi32(low, codes, high))
        };
        found.extend_from_slice(&values);
    }
}
