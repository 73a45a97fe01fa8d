//! One client for each object store, shared by the whole process.
//!
//! Each is configured as that store's own tools are: S3 by the `AWS_*` variables or the machine's role, and HDFS by
//! `HADOOP_CONF_DIR`. So no secret ever appears in a URL, a plan or the catalog.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use hdfs_native_object_store::HdfsObjectStoreBuilder;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{BackoffConfig, Certificate, ClientOptions, ObjectStore, RetryConfig};
use parking_lot::Mutex;

use super::RUNTIME;
use super::hedging::Hedger;

/// A transfer may take any time in all, but fails if it makes no progress for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

static CLIENTS: Mutex<BTreeMap<String, Arc<StoreClient>>> = Mutex::new(BTreeMap::new());

pub(super) struct StoreClient {
    /// The scheme and the authority.
    pub url: String,
    pub store: Arc<dyn ObjectStore>,
    pub has_folders: bool,
    pub hedger: Hedger,
}

impl StoreClient {
    /// The client for a store, created on first use. No request is sent.
    pub fn of(scheme: &str, authority: &str) -> Result<Arc<StoreClient>, Box<dyn Error>> {
        let url = format!("{}://{authority}", if scheme == "s3a" { "s3" } else { scheme });
        let mut clients = CLIENTS.lock();
        if let Some(client) = clients.get(&url) {
            return Ok(client.clone());
        }
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || ".-_".contains(letter);
        let store: Arc<dyn ObjectStore> = match scheme {
            "s3" | "s3a" if !authority.is_empty() && authority.chars().all(is_plain) => {
                Arc::new(s3(authority)?.build()?)
            }
            "hdfs" => {
                let _runtime = RUNTIME.enter();
                Arc::new(
                    HdfsObjectStoreBuilder::new().with_url(&url).with_io_runtime(RUNTIME.handle().clone()).build()?,
                )
            }
            _ => return Err("give a full path, s3://BUCKET/PATH or hdfs://NAMENODE/PATH".into()),
        };
        let client =
            Arc::new(StoreClient { url: url.clone(), store, has_folders: scheme == "hdfs", hedger: Hedger::default() });
        clients.insert(url, client.clone());
        Ok(client)
    }
}

fn s3(bucket: &str) -> Result<AmazonS3Builder, Box<dyn Error>> {
    let mut options = ClientOptions::new().with_timeout_disabled().with_read_timeout(READ_TIMEOUT);
    if let Ok(path) = env::var("AWS_CA_BUNDLE") {
        let pem = fs::read(&path).map_err(|error| format!("cannot read AWS_CA_BUNDLE, {path}: {error}"))?;
        options = Certificate::from_pem_bundle(&pem)?.into_iter().fold(options, ClientOptions::with_root_certificate);
    }
    let backoff =
        BackoffConfig { init_backoff: Duration::from_millis(20), max_backoff: Duration::from_secs(2), base: 2.0 };
    let retry = RetryConfig { backoff, max_retries: 10, retry_timeout: 3 * READ_TIMEOUT };
    // This does what `from_env` does, but after our options, which would otherwise overwrite those from the
    // environment.
    let mut builder = AmazonS3Builder::new().with_client_options(options).with_retry(retry);
    for (name, value) in env::vars_os() {
        let key = name.to_str().filter(|name| name.starts_with("AWS_")).map(str::to_ascii_lowercase);
        if let (Some(Ok(key)), Some(value)) = (key.map(|key| key.parse::<AmazonS3ConfigKey>()), value.to_str()) {
            builder = builder.with_config(key, value);
        }
    }
    Ok(builder.with_bucket_name(bucket))
}
