//! The notations in which a table's files were read until now. They count as evidence, so that a new file can put the meaning of
//! an old value in doubt, but never give it another, and so that they outlast the files that showed them.

use std::collections::{HashMap, HashSet};

use firstlight_model::Failure;

use super::evidence::Evidence;
use super::start_digests::is_rewritten;
use crate::tables::column_names::folded;
use crate::tables::dialect::{Conventions, Dialect, Notation};
use crate::tables::inspection::{TableFiles, in_parallel};

/// The notation of each column, by its folded name.
///
/// A file that has only its path, its size and its first bytes left has probably been restored. Such files count unless any
/// value contradicts how they were read.
pub fn earlier_notations(
    listing: &TableFiles,
    columns: &[(String, Evidence)],
) -> Result<HashMap<String, Notation>, Failure> {
    let Some(former) = listing.former else { return Ok(HashMap::new()) };
    let listed: HashMap<_, _> = listing.files.iter().map(|file| ((&file.path, file.size_bytes), file)).collect();
    let (mut unchanged, mut touched) = (HashSet::new(), Vec::new());
    for (entry, file) in former.files.iter().zip(0..) {
        match listed.get(&(&entry.path, entry.size_bytes)) {
            Some(&now) if now == entry => _ = unchanged.insert(former.dialects.of(file)),
            Some(&now) => touched.push((now, former.dialects.of(file))),
            None => {}
        }
    }
    let restored = |&(now, dialect): &_| Ok((!is_rewritten(former, listing.folder, now)?).then_some(dialect));
    let touched = in_parallel(&touched, restored)?.into_iter().flatten().collect();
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
    Ok(notations)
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
