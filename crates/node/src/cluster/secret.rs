//! The secret with which nodes authenticate each other. The first node stores it in the metadata store, once.

use bytes::Bytes;
use firstlight_model::Failure;
use firstlight_storage::meta::MetaStore;

use crate::cluster::starting::retry_step;

const NODES_SECRET_KEY: &str = "secrets/nodes";

/// The secret of the exchange's handshake, which is created if there is none. No client has it, and no token will do in
/// its place.
///
/// Whoever can write to the metadata store can already make themselves an administrator, so the secret is as safe there
/// as anywhere.
pub(crate) async fn nodes_secret(meta: &MetaStore) -> Result<Bytes, Failure> {
    loop {
        if let Some(entry) = retry_step(meta, || meta.get(NODES_SECRET_KEY)).await? {
            return Ok(entry.value);
        }
        let secret = Bytes::from_owner(rand::random::<[u8; blake3::KEY_LEN]>());
        // Of nodes that start together, the first write wins, and each reads that one on its next turn.
        let _whoever_was_first = retry_step(meta, || meta.put_if(NODES_SECRET_KEY, None, secret.clone())).await?;
    }
}
