//! Keeps a node from writing to any cluster but its own.
//!
//! Invariant: etcd compares the cluster's id in the same transaction as each write. A check made beforehand would not
//! do, since the node may freeze between the two, and its keys be deleted and taken by a new cluster meanwhile.

use bytes::Bytes;
use firstlight_model::Failure;
use serde_json::{Value, json};

use super::wire;
use crate::meta::Rollback;

pub(super) struct Fence {
    /// The key whose value starts with the cluster's id, as etcd stores it.
    pub stored_key: String,
    pub cluster_id: Bytes,
}

impl Fence {
    /// The transaction that makes `write` if the `conditions` hold and the cluster is ours, and else reads whose it is.
    pub fn transaction(&self, mut conditions: Vec<Value>, write: Value) -> Value {
        // etcd has no test for a prefix, but it orders values. A missing key fails either comparison.
        for (result, bound) in [("GREATER", self.cluster_id.to_vec()), ("LESS", end_of_prefix(&self.cluster_id))] {
            let value = wire::encode(&bound);
            conditions.push(json!({"key": self.stored_key, "target": "VALUE", "result": result, "value": value}));
        }
        json!({"compare": conditions, "success": [write], "failure": [{"request_range": {"key": self.stored_key}}]})
    }

    /// Fails, and reports it, if one of these transactions was refused because the cluster is no longer ours.
    pub fn check(&self, txn: &wire::Txn, rollback: &Rollback) -> Result<(), Failure> {
        let Some(read) = txn.responses.iter().find_map(|it| it.response_range.as_ref()) else { return Ok(()) };
        match read.kvs.first() {
            Some(stored) if stored.value.starts_with(&self.cluster_id) => Ok(()),
            Some(_) => Err(rollback.report_other_cluster()),
            None => Err(rollback.report("it has lost the cluster's id")),
        }
    }
}

/// The least value that is greater than all which start with `prefix`. Some byte of that must be below 0xff.
fn end_of_prefix(prefix: &[u8]) -> Vec<u8> {
    let last = prefix.iter().rposition(|&byte| byte < u8::MAX).expect("an id ends in a byte below 0x80");
    [&prefix[..last], &[prefix[last] + 1]].concat()
}
