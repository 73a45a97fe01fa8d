//! Turns 16-bit codes into the entries that they stand for.

use arrow::datatypes::ArrowNativeTypeOp;

use super::extend_mapped;
#[cfg(target_arch = "x86_64")]
use super::x86;

/// The entry of each of `codes`. A code past the last, as one under a NULL may be, gets any value.
pub fn gathered<T: Copy + Default>(entries: &[T], codes: &[u16]) -> Vec<T> {
    let mut found = Vec::with_capacity(codes.len());
    extend_gathered(&mut found, entries, codes);
    found
}

fn extend_gathered<T: Copy + Default>(found: &mut Vec<T>, entries: &[T], codes: &[u16]) {
    match entries.len().checked_sub(1) {
        Some(last) => found.extend(codes.iter().map(move |&code| entries[usize::from(code).min(last)])),
        None => found.resize(found.len() + codes.len(), T::default()),
    }
}

/// Entries that are integers. If they are evenly spaced, as a cached column's days are, or few, vectors can find them.
pub struct Dictionary<'a, T> {
    entries: &'a [T],
    /// The distance from each entry to the next, if that is always the same.
    step: Option<T>,
}

impl<'a, T: ArrowNativeTypeOp + From<u16>> Dictionary<'a, T> {
    /// A dictionary in which each of `entries` has its position as its code.
    pub fn new(entries: &'a [T]) -> Self {
        let mut steps = entries.windows(2).map(|pair| pair[1].sub_wrapping(pair[0]));
        let step = steps.next().unwrap_or(T::ZERO);
        let can_compute = !entries.is_empty() && size_of::<T>() <= size_of::<u64>();
        Dictionary { entries, step: (can_compute && steps.all(|other| other == step)).then_some(step) }
    }

    /// Gives what [`gathered`] does.
    pub fn expand(&self, codes: &[u16]) -> Vec<T> {
        let mut found = Vec::with_capacity(codes.len());
        self.expand_onto(&mut found, codes);
        found
    }

    /// The same, onto the end of `found`.
    pub fn expand_onto(&self, found: &mut Vec<T>, codes: &[u16]) {
        if let (Some(step), &[first, ..]) = (self.step, self.entries) {
            return extend_mapped(found, codes, move |code| first.add_wrapping(step.mul_wrapping(code.into())));
        }
        #[cfg(target_arch = "x86_64")]
        if size_of::<T>() == 4 && self.entries.len() <= 32 && x86::extensions() != x86::Extensions::None {
            let (whole, rest) = codes.as_chunks();
            // SAFETY: the processor has the features, and the size is the one that the function takes.
            match self.entries.len() {
                ..=8 => unsafe { x86::look_up::<T, 1>(self.entries, whole, found) },
                _ => unsafe { x86::look_up::<T, 4>(self.entries, whole, found) },
            }
            return extend_gathered(found, self.entries, rest);
        }
        extend_gathered(found, self.entries, codes);
    }
}
