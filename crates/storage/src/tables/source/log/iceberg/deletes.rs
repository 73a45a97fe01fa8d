//! Finds the delete files that apply to each data file, by the rules of Iceberg's scan planning, and the rows that they
//! delete.

use std::collections::HashMap;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use firstlight_model::Failure;
use iceberg::spec::{DataContentType, NestedField, PrimitiveType};
use roaring::RoaringBitmap;

use super::equality::DeletedKeys;
use super::manifests::{DELETED_FILE_ID, Entry, Files, Partition};
use crate::tables::inspection::in_parallel;
use crate::tables::source::log::{Deletes, deletion_vector, digest, refusal};

/// The field id of the column in which a position delete has its row's number.
const DELETED_ROW_ID: i32 = 2_147_483_545;

/// A snapshot's files.
pub(super) struct DeleteFiles {
    files: Files,
    pub data: Vec<Entry>,
    /// In the order of their commits.
    deletes: Vec<Entry>,
    digests: Vec<u128>,
    /// Positions in `deletes`, in order.
    by_scope: HashMap<Scope, Vec<usize>>,
}

/// The data files that a delete file may apply to.
#[derive(PartialEq, Eq, Hash)]
enum Scope {
    File(String),
    Partition(Partition),
    Table,
}

/// The delete files that apply to one data file. They are not listed, since in a table of upserts those are all the later ones.
pub(super) struct Applying<'a> {
    deletes: &'a [Entry],
    data: &'a Entry,
    /// For each of its scopes, the delete files that are not older than it, in order.
    near: Vec<&'a [usize]>,
    has_vector: bool,
}

impl Applying<'_> {
    pub fn all(&self) -> impl Iterator<Item = usize> {
        self.near().filter(|&delete| self.applies(delete))
    }

    pub fn contains(&self, delete: usize) -> bool {
        self.near.iter().any(|near| near.binary_search(&delete).is_ok()) && self.applies(delete)
    }

    fn near(&self) -> impl Iterator<Item = usize> {
        self.near.iter().copied().flatten().copied()
    }

    /// Whether one of those that are near applies.
    fn applies(&self, delete: usize) -> bool {
        let delete = &self.deletes[delete];
        match delete.content {
            // A commit may delete a key and insert it again.
            DataContentType::EqualityDeletes => {
                delete.sequence > self.data.sequence && may_share_keys(delete, self.data)
            }
            // A vector has all the positions that were deleted before it.
            _ => delete.vector.is_some() || !self.has_vector,
        }
    }
}

impl DeleteFiles {
    pub fn new(files: Files, data: Vec<Entry>, mut deletes: Vec<Entry>) -> DeleteFiles {
        deletes.sort_by_key(|delete| delete.sequence);
        let mut by_scope = HashMap::<_, Vec<_>>::new();
        for (place, delete) in deletes.iter().enumerate() {
            let partition = || delete.partition.clone().map_or(Scope::Table, Scope::Partition);
            by_scope.entry(delete.referenced_uri.clone().map_or_else(partition, Scope::File)).or_default().push(place);
        }
        let digests = deletes.iter().map(|delete| digest(&(&delete.uri, delete.vector))).collect();
        DeleteFiles { files, data, deletes, digests, by_scope }
    }

    /// A digest of the delete files that apply to a data file, in any order. Zero if none does.
    pub fn origin_of(&self, data: &Entry) -> u128 {
        self.applying_to(data).all().map(|delete| self.digests[delete]).fold(0, u128::wrapping_add)
    }

    fn applying_to<'a>(&'a self, data: &'a Entry) -> Applying<'a> {
        let partition = data.partition.clone().map(Scope::Partition);
        let scopes = [Scope::File(data.uri.clone()), Scope::Table].into_iter().chain(partition);
        let not_earlier =
            |near: &'a Vec<usize>| &near[near.partition_point(|&it| self.deletes[it].sequence < data.sequence)..];
        let near = Vec::from_iter(scopes.filter_map(|scope| self.by_scope.get(&scope)).map(not_earlier));
        let has_vector = near.iter().copied().flatten().any(|&delete| self.deletes[delete].vector.is_some());
        Applying { deletes: &self.deletes, data, near, has_vector }
    }

    /// The rows that a deletion vector or a file of position deletes names, by their data file.
    fn positions_in(&self, delete: &Entry) -> Result<HashMap<String, RoaringBitmap>, Failure> {
        let root = &self.files.metadata.root;
        let malformed = || refusal(root, format!("{} does not say which rows it deletes", delete.uri));
        if let Some((offset, bytes)) = delete.vector {
            let rows = deletion_vector::read(root, &delete.path, offset, bytes, delete.rows)?;
            return Ok([(delete.referenced_uri.clone().ok_or_else(malformed)?, rows)].into());
        }
        let fields =
            [(DELETED_FILE_ID, "file_path", PrimitiveType::String), (DELETED_ROW_ID, "pos", PrimitiveType::Long)];
        let fields = fields.map(|(id, name, of_type)| NestedField::required(id, name, of_type.into()).into());
        let (table, mut by_file) = (self.files.open(delete, &fields)?, HashMap::<String, RoaringBitmap>::new());
        for block in 0..table.block_count() {
            for batch in table.read(block, &[0, 1])?.batches {
                let uris = cast(batch.column(0), &DataType::Utf8).map_err(|_| malformed())?;
                let pairs = uris.as_string::<i32>().iter().zip(batch.column(1).as_primitive::<Int64Type>());
                let pairs = pairs.map(|(uri, row)| uri.zip(row)).collect::<Option<Vec<_>>>().ok_or_else(malformed)?;
                for run in pairs.chunk_by(|a, b| a.0 == b.0) {
                    let rows = deletion_vector::narrowed(root, run.iter().map(|&(_, row)| row))?;
                    *by_file.entry(run[0].0.to_owned()).or_default() |= rows;
                }
            }
        }
        Ok(by_file)
    }
}

impl Deletes for DeleteFiles {
    fn rows_of(&self, files: &[usize]) -> Result<Vec<RoaringBitmap>, Failure> {
        let mut is_needed = vec![false; self.deletes.len()];
        for applying in files.iter().map(|&file| self.applying_to(&self.data[file])) {
            applying.near().for_each(|delete| is_needed[delete] = is_needed[delete] || applying.applies(delete));
        }
        let needed = self.deletes.iter().enumerate().filter(|&(place, _)| is_needed[place]);
        let (by_key, by_position): (Vec<_>, Vec<_>) =
            needed.partition(|(_, delete)| delete.content == DataContentType::EqualityDeletes);
        let keys = DeletedKeys::read(&self.files, &by_key)?;
        let positions = in_parallel(&by_position, |&(place, delete)| Ok((place, self.positions_in(delete)?)))?;
        let mut by_file = HashMap::<_, Vec<_>>::new();
        for (delete, positions) in positions {
            positions.into_iter().for_each(|(uri, rows)| by_file.entry(uri).or_default().push((delete, rows)));
        }
        in_parallel(files, |&file| {
            let (data, applying) = (&self.data[file], self.applying_to(&self.data[file]));
            let named = by_file.get(&data.uri).into_iter().flatten().filter(|(delete, _)| applying.contains(*delete));
            let named = named.fold(RoaringBitmap::new(), |all, (_, rows)| all | rows);
            keys.iter().try_fold(named, |all, keys| Ok(all | keys.rows_in(&self.files, data, &applying)?))
        })
    }
}

/// False only if the bounds of some compared column prove that no row of `data` has a key of `delete`.
fn may_share_keys(delete: &Entry, data: &Entry) -> bool {
    let mut bounded =
        delete.equality_ids.iter().filter_map(|id| delete.key_bounds.get(id).zip(data.key_bounds.get(id)));
    bounded.all(|([low, high], [data_low, data_high])| low <= data_high && data_low <= high)
}
