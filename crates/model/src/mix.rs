//! The hash behind every seeded choice in a plan. It is spelled out here because its values must never change.

/// Mixes two numbers into one that looks random. Each step is SplitMix64's finaliser.
#[inline]
pub fn mix(a: u64, b: u64) -> u64 {
    avalanche(avalanche(a) ^ b)
}

#[inline]
fn avalanche(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}
