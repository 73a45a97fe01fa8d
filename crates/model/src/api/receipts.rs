//! Receipts, which say exactly which input an estimate was made from.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What an outsider needs, with the plan, to recompute an estimate.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Receipt<Rows> {
    /// For each map, how many of its chunks are in the answer.
    pub cut: Vec<u32>,
    /// The query's plain result over just those chunks.
    pub rows: Rows,
}

/// Every block of the sampled table, and the chunk that reads it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PlanReceipt {
    /// The sampled table.
    pub table: String,
    /// The full paths of the files of the kept sample that the job starts with. A block of the table then stands for its
    /// rows less those that these files name.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sample: Vec<String>,
    /// Blocks that the query provably does not need.
    pub skipped: Vec<BlockReceipt>,
    /// By map, then by chunk, the blocks.
    pub maps: Vec<Vec<Vec<BlockReceipt>>>,
    /// The further branches of a `UNION ALL` that are sampled, from left to right. `table` is the first. Each chunk has
    /// blocks of one branch, and is empty in the others' `maps`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub branches: Vec<BranchReceipt>,
    /// Whether the query also reads the sampled table whole somewhere else.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub also_whole: bool,
    /// The needed rows (bytes, if `table` is text) of those branches of a `UNION ALL` that are read whole before the
    /// first estimate. Coverage counts them both as covered and as input.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub whole_rows: Option<u64>,
}

/// Every block of the table of one branch of a `UNION ALL`, and the chunk that reads it for that branch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BranchReceipt {
    /// The branch's table, which other branches may have too.
    pub table: String,
    /// Blocks that the branch provably does not need.
    pub skipped: Vec<BlockReceipt>,
    /// By map, then by chunk, the blocks.
    pub maps: Vec<Vec<Vec<BlockReceipt>>>,
    /// Whether the query also reads this table whole somewhere else.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub also_whole: bool,
}

/// Where a block is. `file` is a path below the table's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
#[allow(missing_docs, reason = "the fields' names say it all")]
pub enum BlockReceipt {
    /// Rows of a Parquet file.
    Rows { file: String, first_row: u64, rows: u64 },
    /// Bytes of a text file.
    Bytes { file: String, start: u64, end: u64 },
    /// Rows of one of the sample's files, which `sample` gives by its place in the plan's list.
    Sampled { sample: u32, first_row: u64, rows: u64 },
}
