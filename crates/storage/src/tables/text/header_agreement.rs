//! A declared schema may rename a CSV file's columns, which are then matched by position. This checks that the headers
//! of the table's other files do not contradict such a match.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::Schema;
use firstlight_model::Failure;

use crate::tables::column_names::folded;

/// One file's header, and the column that each of its names was matched to.
pub struct Header<'a> {
    pub path: &'a str,
    pub names: &'a [String],
    pub columns: &'a [String],
}

/// A name without its case, spaces and punctuation.
pub fn letters(name: &str) -> String {
    folded(name).replace(|letter: char| !letter.is_alphanumeric(), "")
}

/// Fails if one name would fill different columns in two files, or if a header that uses the schema's names has another
/// name in the place of a column that some file does have.
pub fn check_agreement(headers: &[Header], declared: &Schema) -> Result<(), Failure> {
    let declared: HashSet<&String> = declared.fields().iter().map(|field| field.name()).collect();
    let mut seen = HashSet::new();
    let mut matches = Vec::new();
    for header in headers.iter().filter(|header| seen.insert((header.names, header.columns))) {
        let mut names = HashSet::new();
        let pairs = header.names.iter().zip(header.columns);
        let pairs =
            pairs.filter(|(name, column)| !name.is_empty() && declared.contains(column) && names.insert(folded(name)));
        matches.push((header.path, Vec::from_iter(pairs)));
    }
    let is_own_name = |(name, column): &(&String, &String)| letters(name) == letters(column);
    let mut holders = HashMap::new();
    for (path, pairs) in &matches {
        pairs
            .iter()
            .filter(|pair| is_own_name(pair))
            .for_each(|(_, column)| _ = holders.entry(*column).or_insert(*path));
    }
    let mut filled = HashMap::new();
    for (path, pairs) in &matches {
        let uses_declared_names = pairs.iter().any(is_own_name);
        for pair @ &(name, column) in pairs {
            let (first_path, first_column) = *filled.entry(folded(name)).or_insert((*path, column));
            let why = match holders.get(column) {
                _ if first_column != column => format!("in {first_path} that name is in the place of {first_column}"),
                Some(holder) if uses_declared_names && !is_own_name(pair) => format!("{holder} has {column} itself"),
                _ => continue,
            };
            return Err(Failure::Permanent(format!(
                "cannot tell whether {name} in {path} is the column {column}: it is in its place, but {why}. \
                 In --schema, call the columns what the headers call them"
            )));
        }
    }
    Ok(())
}

/// Makes a header's names distinct, and generates those that are empty.
pub fn distinct_names(header: &[String]) -> Vec<String> {
    let mut taken = HashSet::new();
    let distinct = |(position, name): (usize, &String)| {
        let name = if name.is_empty() { format!("column{position}") } else { name.clone() };
        // The second suffix tried is the position, so that many equal names take linear time.
        let suffixes = [1].into_iter().chain(position.max(2)..);
        let mut candidates = [name.clone()].into_iter().chain(suffixes.map(|suffix| format!("{name}_{suffix}")));
        candidates.find(|candidate| taken.insert(candidate.clone())).unwrap_or_default()
    };
    header.iter().enumerate().map(distinct).collect()
}
