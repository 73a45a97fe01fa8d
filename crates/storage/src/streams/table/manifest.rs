//! A partition's manifest, which lists its parts of a stream's tables.

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_model::stored::{self, RecordReader};
use firstlight_model::stream::parts::TablePart;
use firstlight_model::stream::{Micros, Position, Revision};
use serde::{Deserialize, Serialize};

use super::StreamTable;

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with each new writer. It is in that writer's file names, so two writers never create the same file.
    pub epoch: u64,
    /// Rises with each write of the manifest. Between two writes, a writer creates at most one part for each table.
    pub serial: u64,
    /// The parts hold exactly the chunks before this position.
    pub position: Position,
    /// Each table's parts, in row order. The full ones come first.
    pub parts: [Vec<TablePart>; 2],
    /// Parts that have outlived the retention, and when. Their files are deleted after a grace period.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub expired: Vec<(StreamTable, String, Micros)>,
    /// The latest revision of the stream that a writer has had. No file has a column that it lacks.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub revision: Revision,
    /// The records before this number may not be those that the decisions describe, since the stream has had a break.
    #[serde(deserialize_with = "stored::since::<5, _, _>")]
    pub unbroken_from: u64,
    /// Parts that have been replaced, and when. They are deleted after a grace period.
    pub retired: Vec<(StreamTable, String, Micros)>,
}

impl Default for Manifest {
    fn default() -> Manifest {
        Manifest {
            epoch: 0,
            serial: 0,
            position: Position::start(0),
            parts: Default::default(),
            retired: Vec::new(),
            expired: Vec::new(),
            revision: 0,
            unbroken_from: 0,
        }
    }
}

impl Manifest {
    /// How many of the first records the table no longer holds.
    pub fn expired_records(&self) -> u64 {
        self.parts[StreamTable::Records as usize].first().filter(|part| part.is_gap()).map_or(0, |gap| gap.rows)
    }

    /// The manifest's value in the metadata store, with how many of the cluster's accepted losses it allows for.
    pub fn encode(&self, accepted_losses: u64) -> Bytes {
        stored::encode(&(accepted_losses, self))
    }

    /// The inverse of [`Manifest::encode`].
    pub fn decode(bytes: &[u8]) -> Result<(Manifest, u64), Failure> {
        let mut reader = RecordReader::open(bytes)?;
        if reader.format() == 4 {
            let decoded = (reader.take()?, reader.take_appended()?.unwrap_or(0));
            return reader.finish(decoded);
        }
        reader.take_last().map(|(accepted_losses, manifest)| (manifest, accepted_losses))
    }
}
