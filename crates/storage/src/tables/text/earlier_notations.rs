//! The notations in which a table's files were read until now. They count as evidence, so that a new file can put the meaning of
//! an old value in doubt, but never give it another, and so that they outlast the files that showed them.

use std::collections::{HashMap, HashSet};

use super::evidence::Evidence;
use crate::tables::column_names::folded;
use crate::tables::dialect::{Conventions, Dialect, Notation};
use crate::tables::inspection::TableFiles;

/// The notation of each column, by its folded name.
///
/// A file that has only its path and size left may have been restored, or else rewritten. Such files count unless any value
/// contradicts how they were read.
pub fn earlier_notations(listing: &TableFiles, columns: &[(String, Evidence)]) -> HashMap<String, Notation> {
    let Some(former) = listing.former else { return HashMap::new() };
    let listed: HashMap<_, _> = listing.files.iter().map(|file| ((&file.path, file.size_bytes), file)).collect();
    let (mut unchanged, mut touched) = (HashSet::new(), HashSet::new());
    for (entry, file) in former.files.iter().zip(0..) {
        if let Some(&now) = listed.get(&(&entry.path, entry.size_bytes)) {
            if now == entry { &mut unchanged } else { &mut touched }.insert(former.dialects.of(file));
        }
    }
    let (mut notations, touched) = (notations_of(unchanged), notations_of(touched));
    let touched = columns.iter().filter_map(|(name, evidence)| Some((name, evidence, *touched.get(&folded(name))?)));
    let kept = touched.map(|(name, evidence, earlier)| {
        let shown = evidence.shown_notation();
        let numbers = match unless_contradicted(earlier.numbers, shown.numbers)? {
            // A point may only have been assumed, of a `1.250` that has now become `1,250`.
            Conventions::DECIMAL_POINT if evidence.sole_mark() == Some(Conventions::DECIMAL_COMMA) => Conventions::ANY,
            numbers => numbers,
        };
        Some((folded(name), Notation { dates: unless_contradicted(earlier.dates, shown.dates)?, numbers }))
    });
    for (name, notation) in kept.collect::<Option<Vec<_>>>().unwrap_or_default() {
        *notations.entry(name).or_default() &= notation;
    }
    notations
}

fn unless_contradicted(earlier: Conventions, mut shown: Conventions) -> Option<Conventions> {
    if [Conventions::ANY, Conventions::MIXED].contains(&earlier) {
        return Some(Conventions::ANY);
    }
    shown &= earlier;
    (shown != Conventions::MIXED).then_some(earlier)
}

fn notations_of(dialects: HashSet<&Dialect>) -> HashMap<String, Notation> {
    let mut notations = HashMap::<_, Notation>::new();
    for dialect in dialects {
        for (name, notation) in dialect.columns.iter().zip(dialect.style.iter().flat_map(|style| &style.notations)) {
            *notations.entry(folded(name)).or_default() &= *notation;
        }
    }
    notations
}
