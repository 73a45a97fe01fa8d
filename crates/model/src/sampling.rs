//! What clients ask of a table's kept sample, and what they are told of it.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::stored;

/// The options of `PUT /v1/tables/NAME` that concern the table's sample.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct SampleOptions {
    /// The share of the rows to keep, such as `1/32`, or `off`. Without it, a smaller table is sampled more densely.
    #[schema(value_type = Option<String>)]
    pub sample: Option<SampleShare>,
    /// Decides which rows are kept. Without it, a table keeps the seed that it had, and a new table draws one.
    pub sample_seed: Option<u64>,
    /// A column of ids. The table's main sample then holds all the rows of an id or none. Without it, the main sample is
    /// of rows, and a large table also samples up to two ids beside that.
    // Gives intervals for an id that is not found by itself, or in a table of under 8 million rows. Off because the exact
    // answer to an ordinary query then takes about twice the processor time. Turn it on if a table is mostly asked about
    // that id (journal/83-sampling-by-a-column.md).
    pub sample_by: Option<String>,
    /// The most ids that a large table samples by itself, beside its main sample: 0, 1 or 2, which is the default.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub sample_ids: Option<u8>,
}

impl SampleOptions {
    /// The most keys that a table is sampled by, counting one that `sample_by` names.
    pub const IDS_MAX: u8 = 2;

    /// These options, with `earlier` ones for those that are not given and do not contradict them.
    pub fn or(self, earlier: SampleOptions) -> SampleOptions {
        let sample =
            self.sample.or(earlier.sample.filter(|&share| share != SampleShare::Off || self.sample_by.is_none()));
        SampleOptions {
            sample,
            sample_ids: self.sample_ids.or(earlier.sample_ids),
            sample_seed: self.sample_seed.or(earlier.sample_seed),
            sample_by: self.sample_by.or(earlier.sample_by.filter(|_| sample != Some(SampleShare::Off))),
        }
    }
}

/// The column by which a table is sampled, as its sample's design records it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SampleKey {
    /// The column's position in the table.
    pub column: usize,
    /// The column's name.
    pub name: String,
    /// The sorted fingerprints of the keys that have too many rows to be sampled whole.
    pub heavy_hitters: Vec<u64>,
    /// About how many rows the largest of the other keys has.
    pub largest_whole_rows: u64,
}

/// How much of a table its sample holds, written `1/32` or `off`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum SampleShare {
    /// The table has no sample.
    Off,
    /// One row in this many, which is at least two.
    OneIn(u32),
}

impl FromStr for SampleShare {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.strip_prefix("1/").map(str::parse) {
            Some(Ok(one_in @ 2..)) => Ok(SampleShare::OneIn(one_in)),
            None if text == "off" => Ok(SampleShare::Off),
            _ => Err(format!("{text:?} is not a sample's share: write off, or 1/N like 1/32, with N at least 2")),
        }
    }
}

impl TryFrom<String> for SampleShare {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<SampleShare> for String {
    fn from(share: SampleShare) -> String {
        match share {
            SampleShare::Off => "off".to_owned(),
            SampleShare::OneIn(one_in) => format!("1/{one_in}"),
        }
    }
}

/// A table's sample.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SampleSummary {
    /// Whether queries can use the sample.
    pub state: SampleState,
    /// The sample holds one row in this many, on average.
    pub one_in: u32,
    /// The seed that decides which rows those are.
    pub seed: u64,
    /// The column by which the table is sampled, if it is.
    pub sample_by: Option<String>,
    /// The id of the job that is building or extending the sample, or last did. It is empty if there has been none.
    pub job: String,
    /// While the sample is being built, the share of the table that has been read.
    pub progress: Option<f64>,
    /// Once the sample is ready, its rows. A tiny table may have none drawn, and needs none.
    pub rows: Option<u64>,
    /// Once the sample is ready, the size of its files.
    pub bytes: Option<u64>,
    /// Why the build failed, if it did.
    pub error: Option<String>,
    /// The ids that are sampled beside it. While any is being built, so is the whole.
    #[serde(default)]
    pub ids: Vec<IdSampleSummary>,
}

/// The sample of one of a table's ids.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct IdSampleSummary {
    /// The column's name.
    pub column: String,
    /// Whether queries can use the sample.
    pub state: SampleState,
    /// The sample holds all the rows of one id in this many.
    pub one_in: u32,
    /// Once the sample is ready, the size of its files and of its lists of blocks.
    pub bytes: Option<u64>,
    /// Why the build failed, if it did.
    pub error: Option<String>,
}

/// How far a sample has got. Its table can be queried in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SampleState {
    /// A job is building or extending the sample, or is waiting for its turn. Meanwhile, queries use what there is of it.
    Building,
    /// New queries start with the sample.
    Ready,
    /// The sample could not be built. Adding the table again starts another build.
    Failed,
}
