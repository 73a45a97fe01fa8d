//! The requests for sinks, and for the destinations that they may send to.

use std::future::ready;

use firstlight_model::sink::{Destination, SinkDefinition, SinkStatus};
use reqwest::Method;

use crate::nodes::{ApiRequest, Timeouts};
use crate::{Client, Error};

impl Client {
    /// Creates a sink, unless this user has one of this name and definition already.
    pub async fn create_sink(&self, name: &str, definition: &SinkDefinition) -> Result<SinkStatus, Error> {
        self.fetch(ApiRequest::new(Method::PUT, &["sinks", name]).json(definition)?, Timeouts::UNHEDGED).await
    }

    /// The sinks, and how far each has got.
    pub async fn sinks(&self) -> Result<Vec<SinkStatus>, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["sinks"]), Timeouts::PLANNING).await
    }

    /// Drops a sink. Its query goes on.
    pub async fn drop_sink(&self, name: &str) -> Result<(), Error> {
        // Naming the id keeps a delayed retry from dropping a new sink of the same name.
        let SinkStatus { id, .. } = self.fetch(ApiRequest::new(Method::GET, &["sinks", name]), Timeouts::BRIEF).await?;
        let request = ApiRequest::new(Method::DELETE, &["sinks", name]).query(format!("id={id}"));
        self.nodes.send(&request, Timeouts::PLANNING, |_| ready(Ok(()))).await.map(drop)
    }

    /// Where sinks may send.
    pub async fn destinations(&self) -> Result<Vec<Destination>, Error> {
        self.fetch(ApiRequest::new(Method::GET, &["destinations"]), Timeouts::BRIEF).await
    }

    /// Adds an entry to those, or takes it away, and returns them all.
    pub async fn set_allowed(&self, entry: &Destination, is_allowed: bool) -> Result<Vec<Destination>, Error> {
        let method = if is_allowed { Method::POST } else { Method::DELETE };
        self.fetch(ApiRequest::new(method, &["destinations"]).json(entry)?, Timeouts::UNHEDGED).await
    }
}
