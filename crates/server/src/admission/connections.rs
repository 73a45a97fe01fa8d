//! Clients' connections: how many, and for how long.
//!
//! Invariant: strangers cannot keep out anyone who has a token. A connection is a stranger's until a request on it has
//! shown a good one, and there is always room for another stranger, because the oldest makes way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use firstlight_node::api::Tasks;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::quotas::{CONNECTIONS_MAX, Place, Quotas};
use crate::refusal::Refused;

const STRANGERS_MAX: usize = 2_048;

const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A connection, as its requests see it.
#[derive(Default)]
pub(crate) struct Connection {
    /// Its part of the share of the first user whose token it showed.
    place: Mutex<Option<Place>>,
    closed: CancellationToken,
}

impl Connection {
    /// Notes that it has shown a good token. If that user has too many connections, it stays a stranger's.
    pub(crate) fn recognise(&self, quotas: &Quotas, user: &str) -> Result<(), Refused> {
        let mut place = self.place.lock();
        if place.is_none() {
            *place = Some(quotas.connect(user)?);
        }
        Ok(())
    }

    fn is_stranger(&self) -> bool {
        self.place.lock().is_none() && !self.closed.is_cancelled()
    }
}

/// Has `serve` attend to each connection, in whatever protocol.
pub(crate) async fn accept<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    tasks: &Tasks,
    listener: TcpListener,
    serve: impl Fn(TcpStream, Arc<Connection>) -> F,
) {
    let room = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    let mut strangers = VecDeque::<Arc<Connection>>::new();
    while let Ok(place) = room.clone().acquire_owned().await {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client; check the limit on open files");
                sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        if strangers.len() == STRANGERS_MAX {
            strangers.retain(|connection| connection.is_stranger());
        }
        if strangers.len() == STRANGERS_MAX {
            strangers.pop_front().inspect(|oldest| oldest.closed.cancel());
        }
        let connection = Arc::<Connection>::default();
        strangers.push_back(connection.clone());
        let serving = serve(socket, connection.clone());
        tasks.spawn(async move {
            if let Some(Err(error)) = connection.closed.run_until_cancelled(serving).await {
                tracing::debug!(%error, "a client's connection broke");
            }
            connection.closed.cancel();
            // The queue of strangers may hold on to the connection for long after it has closed.
            drop((place, connection.place.lock().take()));
        });
    }
}
