//! Outlasts a failure to renew a role's credentials.
//!
//! Invariant: once a process has had credentials, the lack of new ones is an outage, and never a permanent failure.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use firstlight_model::Failure;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;

/// `object_store` renews credentials five minutes before they expire, so those that it last gave are good for this long.
const GRACE: Duration = Duration::from_secs(4 * 60);

/// Within the grace, requests wait for a renewal only this often.
const RENEWAL_PAUSE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct LastingCredentials {
    source: AwsCredentialProvider,
    latest: Mutex<Option<Held>>,
}

#[derive(Clone, Debug)]
struct Held {
    credential: Arc<AwsCredential>,
    given: Instant,
    next_renewal: Instant,
}

impl LastingCredentials {
    pub fn around(source: AwsCredentialProvider) -> AwsCredentialProvider {
        Arc::new(LastingCredentials { source, latest: Mutex::default() })
    }
}

#[async_trait]
impl CredentialProvider for LastingCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let is_pausing = |held: &Held| Instant::now() < held.next_renewal.min(held.given + GRACE);
        if let Some(held) = self.latest.lock().clone().filter(is_pausing) {
            return Ok(held.credential);
        }
        let (renewed, now) = (self.source.get_credential().await, Instant::now());
        match (renewed, &mut *self.latest.lock()) {
            (Ok(credential), latest) => {
                Ok(latest.insert(Held { credential, given: now, next_renewal: now }).credential.clone())
            }
            (Err(error), None) => Err(error),
            (Err(error), Some(held)) => {
                tracing::warn!(%error, "cannot renew the credentials for S3");
                held.next_renewal = now + RENEWAL_PAUSE;
                (now < held.given + GRACE).then(|| held.credential.clone()).ok_or_else(|| {
                    let outage = Failure::Outage("its credentials cannot be renewed; the node's log says why".into());
                    object_store::Error::Generic { store: "S3", source: outage.into() }
                })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::objects::refusal_or_outage;

    #[derive(Debug)]
    struct Away;

    #[async_trait]
    impl CredentialProvider for Away {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            Err(object_store::Error::Generic { store: "S3", source: Failure::Permanent("away".into()).into() })
        }
    }

    #[tokio::test]
    async fn credentials_that_may_have_expired_give_way_to_an_outage() {
        let credential = Arc::new(AwsCredential { key_id: "id".into(), secret_key: "secret".into(), token: None });
        let held = Held { credential, given: Instant::now() - GRACE, next_renewal: Instant::now() + RENEWAL_PAUSE };
        let credentials = LastingCredentials { source: Arc::new(Away), latest: Mutex::new(Some(held)) };
        let error = credentials.get_credential().await.unwrap_err();
        assert!(matches!(refusal_or_outage(String::new(), &error), Failure::Outage(_)));
    }
}
