//! Finds the delete files that apply to each data file, by the rules of Iceberg's scan planning, and the rows that they
//! delete.

use std::collections::{BTreeSet, HashMap};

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
    deletes: Vec<Entry>,
    /// Positions in `deletes`.
    by_scope: HashMap<Scope, Vec<usize>>,
}

/// The data files that a delete file may apply to.
#[derive(PartialEq, Eq, Hash)]
enum Scope {
    File(String),
    Partition(Partition),
    Table,
}

impl DeleteFiles {
    pub fn new(files: Files, data: Vec<Entry>, deletes: Vec<Entry>) -> DeleteFiles {
        let mut by_scope = HashMap::<_, Vec<_>>::new();
        for (place, delete) in deletes.iter().enumerate() {
            let partition = || delete.partition.clone().map_or(Scope::Table, Scope::Partition);
            by_scope.entry(delete.referenced_uri.clone().map_or_else(partition, Scope::File)).or_default().push(place);
        }
        DeleteFiles { files, data, deletes, by_scope }
    }

    /// A digest of the delete files that apply to a data file, in any order. Zero if none does.
    pub fn origin_of(&self, data: &Entry) -> u128 {
        let applying = self.applying_to(data).into_iter().map(|delete| &self.deletes[delete]);
        applying.map(|delete| digest(&(&delete.uri, delete.vector))).fold(0, u128::wrapping_add)
    }

    fn applying_to(&self, data: &Entry) -> BTreeSet<usize> {
        let partition = data.partition.clone().map(Scope::Partition);
        let scopes = [Scope::File(data.uri.clone()), Scope::Table].into_iter().chain(partition);
        let near = Vec::from_iter(scopes.filter_map(|scope| self.by_scope.get(&scope)).flatten().copied());
        let is_its_vector = |delete: &Entry| delete.vector.is_some() && delete.sequence >= data.sequence;
        let has_vector = near.iter().any(|&delete| is_its_vector(&self.deletes[delete]));
        let applies = |delete: &Entry| match delete.content {
            // A commit may delete a key and insert it again.
            DataContentType::EqualityDeletes => delete.sequence > data.sequence && may_share_keys(delete, data),
            // A vector has all the positions that were deleted before it.
            _ if has_vector => is_its_vector(delete),
            _ => delete.sequence >= data.sequence,
        };
        near.into_iter().filter(|&delete| applies(&self.deletes[delete])).collect()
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
        let mut needed = BTreeSet::new();
        files.iter().for_each(|&file| needed.extend(self.applying_to(&self.data[file])));
        let needed = needed.into_iter().map(|place| (place, &self.deletes[place]));
        let (by_key, by_position): (Vec<_>, Vec<_>) =
            needed.partition(|(_, delete)| delete.content == DataContentType::EqualityDeletes);
        let keys = DeletedKeys::read(&self.files, &by_key)?;
        let positions = in_parallel(&by_position, |&(place, delete)| Ok((place, self.positions_in(delete)?)))?;
        let positions = HashMap::<_, _>::from_iter(positions);
        in_parallel(files, |&file| {
            let (data, applying) = (&self.data[file], self.applying_to(&self.data[file]));
            let named = applying.iter().filter_map(|delete| positions.get(delete)?.get(&data.uri));
            let named = named.fold(RoaringBitmap::new(), |all, rows| all | rows);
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
