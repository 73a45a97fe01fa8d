//! Reads the file that `--kafka-properties` names. No error shows a value from it, since that may be a password.

use firstlight_model::Failure;
use rdkafka::ClientConfig;
use rdkafka::error::KafkaError;
use reqwest::{Certificate, Client};

use super::SchemaRegistry;
use super::kafka_login::{Login, take_property};

pub(super) struct KafkaSettings {
    /// What librdkafka is given.
    pub(super) config: ClientConfig,
    pub(super) login: Login,
    pub(super) registry: Option<SchemaRegistry>,
}

impl KafkaSettings {
    pub(super) fn parse(brokers: &str, properties: &str) -> Result<KafkaSettings, Failure> {
        let mut config = ClientConfig::new();
        config.set("client.id", "firstlight").set("reconnect.backoff.max.ms", "1000");
        config.set("socket.timeout.ms", "6000").set("socket.connection.setup.timeout.ms", "3000");
        // A frozen leader gives no error, so only a periodic refresh shows that it has been replaced.
        config.set("topic.metadata.refresh.interval.ms", "2000").set("metadata.max.age.ms", "900000");
        // Otherwise each client of each node asks the brokers whether they want its telemetry.
        config.set("enable.metrics.push", "false");
        for (line, number) in properties.lines().map(str::trim).zip(1..) {
            match line.split_once('=') {
                _ if line.is_empty() || line.starts_with('#') => {}
                Some((name, value)) => _ = config.set(name.trim(), value.trim()),
                None => {
                    return Err(Failure::Permanent(format!("line {number} of Kafka's properties is not name=value")));
                }
            }
        }
        config.set("bootstrap.servers", brokers).set("allow.auto.create.topics", "false");
        let login = Login::take_from(&mut config, http_client)?;
        let mut take = |name: &str| take_property(&mut config, &format!("schema.registry.{name}"));
        let (urls, user, authority) = (take("url"), take("basic.auth.user.info"), take("ssl.ca.location"));
        let registry =
            urls.map(|urls| SchemaRegistry::new(&urls, user.as_deref(), http_client(authority)?)).transpose()?;
        config.create_native_config().map_err(|error| {
            // The library's own message would show the value, which may be a password.
            let why = if let KafkaError::ClientConfig(_, why, ..) = error { why } else { error.to_string() };
            Failure::Permanent(format!("cannot use the properties for Kafka: {why}"))
        })?;
        Ok(KafkaSettings { config, login, registry })
    }
}

/// A client that trusts the system's authorities, and also those in the file `authorities`.
fn http_client(authorities: Option<String>) -> Result<Client, Failure> {
    let build = || {
        let pem = authorities.map(std::fs::read).transpose()?.unwrap_or_default();
        let builder = Client::builder().tls_certs_merge(Certificate::from_pem_bundle(&pem)?);
        // Nodes call from several runtimes, and too seldom for a connection to be worth keeping.
        Ok(builder.pool_max_idle_per_host(0).build()?)
    };
    let unusable =
        |error: Box<dyn std::error::Error>| format!("cannot use the authorities in Kafka's properties: {error}");
    build().map_err(|error| Failure::Permanent(unusable(error)))
}
