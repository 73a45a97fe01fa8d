//! The stored form of a job state's map tasks.
//!
//! A recompute is divided among all the nodes, and every part has the same reducers as its targets. Only the first part
//! lists them, so the job state grows with the nodes plus the reducers, and not with their product.

use std::borrow::Cow;

use firstlight_model::{Label, NodeId};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{MapPurpose, MapTask, MapTaskId, ReduceTask};

/// The fields of a [`MapTask`], in their order.
type StoredTask<'a> = (MapTaskId, NodeId, Cow<'a, Label>, u32, StoredPurpose<'a>);

#[derive(Serialize, Deserialize)]
enum StoredPurpose<'a> {
    Advance { attempt: u32, speculated: bool },
    Recompute(Cow<'a, [ReduceTask]>),
    AsTheTaskBefore,
}

pub(crate) fn serialize<S: Serializer>(tasks: &[MapTask], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(tasks.iter().enumerate().map(|(place, task)| -> StoredTask<'_> {
        let purpose = match &task.purpose {
            &MapPurpose::Advance { attempt, speculated } => StoredPurpose::Advance { attempt, speculated },
            purpose if place > 0 && tasks[place - 1].purpose == *purpose => StoredPurpose::AsTheTaskBefore,
            MapPurpose::Recompute(targets) => StoredPurpose::Recompute(targets.into()),
        };
        (task.id, task.node, Cow::Borrowed(&task.todo), task.committed_parcels, purpose)
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<MapTask>, D::Error> {
    let mut tasks: Vec<MapTask> = Vec::new();
    for (id, node, todo, committed_parcels, purpose) in Vec::<StoredTask<'_>>::deserialize(deserializer)? {
        let purpose = match purpose {
            StoredPurpose::Advance { attempt, speculated } => MapPurpose::Advance { attempt, speculated },
            StoredPurpose::Recompute(targets) => MapPurpose::Recompute(targets.into_owned()),
            StoredPurpose::AsTheTaskBefore => {
                tasks.last().ok_or_else(|| D::Error::custom("the first map task refers to another"))?.purpose.clone()
            }
        };
        tasks.push(MapTask { id, node, todo: todo.into_owned(), committed_parcels, purpose });
    }
    Ok(tasks)
}
