//! Accepts clients' connections, for either port, and limits how many there are.
//!
//! Invariant: clients without a token cannot lock out a client with one. A connection is unauthenticated until a
//! request on it has shown a valid token. A new connection is always accepted among those, by closing the oldest.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use firstlight_node::api::Tasks;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::quotas::{CONNECTIONS_MAX, Quotas, Slot};
use super::replies::{Stall, UnreadReplies};
use crate::refusal::Refused;

const UNAUTHENTICATED_MAX: usize = 2_048;

/// How long to back off after `accept` fails, which it goes on doing while the process is out of file descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The state that a connection's requests share with the accept loop.
#[derive(Default)]
pub(crate) struct Connection {
    /// The connection's slot in the quota of the first user whose token it showed. `None` while unauthenticated.
    slot: Mutex<Option<Slot>>,
    unread: OnceLock<Arc<UnreadReplies>>,
    closed: CancellationToken,
}

impl Connection {
    /// Records that the connection has shown `user`'s token. If that user is over quota, it stays unauthenticated.
    pub(crate) fn authenticated_as(&self, quotas: &Quotas, user: &str) -> Result<(), Refused> {
        let mut slot = self.slot.lock();
        if slot.is_none() {
            *slot = Some(quotas.admit_connection(user)?);
            self.unread.get_or_init(|| quotas.unread.clone());
        }
        Ok(())
    }

    /// Records that the client is not taking `bytes`. One that has shown no token gets only short replies.
    pub(super) fn stalled(&self, bytes: usize) -> Option<Stall> {
        let user = self.slot.lock().as_ref()?.user.clone();
        Some(self.unread.get()?.add(user, bytes, self.closed.clone()))
    }

    fn is_unauthenticated(&self) -> bool {
        self.slot.lock().is_none() && !self.closed.is_cancelled()
    }
}

/// Accepts connections until the node stops, and runs `serve` on each in a task of its own.
pub(crate) async fn accept<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    tasks: &Tasks,
    listener: TcpListener,
    serve: impl Fn(TcpStream, Arc<Connection>) -> F,
) {
    let permits = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    let mut unauthenticated = VecDeque::<Arc<Connection>>::new();
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client; check the limit on open files");
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        // The queue is cleaned lazily: only when it is full are closed and authenticated connections removed.
        if unauthenticated.len() == UNAUTHENTICATED_MAX {
            unauthenticated.retain(|connection| connection.is_unauthenticated());
        }
        if unauthenticated.len() == UNAUTHENTICATED_MAX {
            unauthenticated.pop_front().inspect(|oldest| oldest.closed.cancel());
        }
        let connection = Arc::<Connection>::default();
        unauthenticated.push_back(connection.clone());
        let serving = serve(socket, connection.clone());
        tasks.spawn(async move {
            if let Some(Err(error)) = connection.closed.run_until_cancelled(serving).await {
                tracing::debug!(%error, "a client's connection broke");
            }
            connection.closed.cancel();
            // The queue may keep the `Connection` long after it has closed, so its user's slot is freed here.
            drop((permit, connection.slot.lock().take()));
        });
    }
}
