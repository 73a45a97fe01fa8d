//! Tells a store that refuses a request from one that is away, by the types and codes of an error's causes.

use std::error::Error;
use std::io::{self, ErrorKind};

use firstlight_model::Failure;
use hadoop_native::HadoopError;
use hdfs_native::HdfsError;
use http::StatusCode;
use object_store::RetryError;

/// Why a store that is up will go on refusing a request, until somebody mends something.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    /// The store does not accept the credentials.
    Denied,
    /// The object is in a storage class that must be restored before it is read.
    Archived,
    /// This machine forbids the call, as by a file's mode or a firewall. Another node may be allowed it.
    DeniedLocally,
    Full,
    NoSuchBucket,
    /// The request is too large, or is not one that the store takes.
    Unacceptable,
}

/// The failure for a store's `error`. Jobs wait out an outage, but retry a refusal only a few times.
pub(crate) fn refusal_or_outage(message: String, error: &(dyn Error + 'static)) -> Failure {
    let is_refusal = match causes(error).find_map(|cause| cause.downcast_ref::<Failure>()) {
        Some(classified) => !matches!(classified, Failure::Outage(_)),
        None => Refusal::behind(error).is_some(),
    };
    if is_refusal { Failure::Transient(message) } else { Failure::Outage(message) }
}

impl Refusal {
    /// The refusal that caused `error`, if one did.
    pub(super) fn behind(error: &(dyn Error + 'static)) -> Option<Refusal> {
        causes(error).find_map(|cause| {
            if let Some(error) = cause.downcast_ref::<io::Error>() {
                Refusal::of_file_system(error.kind())
            } else if let Some(reply) = cause.downcast_ref::<RetryError>() {
                Refusal::of_s3(reply.status()?, reply.body().unwrap_or_default())
            } else if let Some(HdfsError::RPCError(class, _) | HdfsError::FatalRPCError(class, _)) =
                cause.downcast_ref()
            {
                Refusal::of_hdfs(class)
            } else if let Some(HadoopError::RPCError(class, _) | HadoopError::FatalRPCError(class, _)) =
                cause.downcast_ref()
            {
                Refusal::of_hdfs(class)
            } else {
                None
            }
        })
    }

    fn of_file_system(kind: ErrorKind) -> Option<Refusal> {
        match kind {
            ErrorKind::PermissionDenied => Some(Refusal::DeniedLocally),
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Some(Refusal::Full),
            ErrorKind::FileTooLarge | ErrorKind::InvalidFilename => Some(Refusal::Unacceptable),
            _ => None,
        }
    }

    fn of_s3(status: StatusCode, body: &str) -> Option<Refusal> {
        let code = s3_code(body);
        match status {
            _ if code == "InvalidObjectState" => Some(Refusal::Archived),
            _ if matches!(code, "ExpiredToken" | "InvalidToken") => Some(Refusal::Denied),
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Some(Refusal::Denied),
            StatusCode::INSUFFICIENT_STORAGE => Some(Refusal::Full),
            // Servers other than Amazon's put their own names in front of this code.
            _ if code.ends_with("QuotaExceeded") => Some(Refusal::Full),
            _ if code == "NoSuchBucket" => Some(Refusal::NoSuchBucket),
            StatusCode::BAD_REQUEST
            | StatusCode::METHOD_NOT_ALLOWED
            | StatusCode::PAYLOAD_TOO_LARGE
            | StatusCode::NOT_IMPLEMENTED => Some(Refusal::Unacceptable),
            _ => None,
        }
    }

    /// A NameNode names the class of its Java exception.
    fn of_hdfs(class: &str) -> Option<Refusal> {
        match class.rsplit('.').next()? {
            "AccessControlException" | "SnapshotAccessControlException" => Some(Refusal::Denied),
            "QuotaExceededException"
            | "DSQuotaExceededException"
            | "NSQuotaExceededException"
            | "QuotaByStorageTypeExceededException" => Some(Refusal::Full),
            _ => None,
        }
    }
}

/// The code in the body of one of S3's errors.
pub(super) fn s3_code(body: &str) -> &str {
    body.split_once("<Code>").and_then(|(_, rest)| rest.split_once("</Code>")).map_or("", |it| it.0)
}

/// `error` and all that it wraps. An `io::Error`'s own `source` passes over the error that it holds.
fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| match error.downcast_ref::<io::Error>() {
        Some(error) => error.get_ref().map(|held| held as &dyn Error),
        None => error.source(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_outage(cause: impl Error + Send + Sync + 'static) -> bool {
        let wrapped = io::Error::other(object_store::Error::Generic { store: "any", source: Box::new(cause) });
        matches!(refusal_or_outage(wrapped.to_string(), &wrapped), Failure::Outage(_))
    }

    #[test]
    fn a_refusal_is_known_by_its_type_at_any_depth() {
        assert!(!is_outage(io::Error::from(ErrorKind::StorageFull)));
        assert!(is_outage(io::Error::from(ErrorKind::ConnectionRefused)));
        let name_node = |class: &str| HdfsError::RPCError(format!("org.apache.hadoop.{class}"), String::new());
        assert!(!is_outage(name_node("hdfs.protocol.DSQuotaExceededException")));
        assert!(is_outage(name_node("ipc.StandbyException")));
    }

    #[test]
    fn a_connection_that_one_machine_forbids_says_nothing_of_the_credentials() {
        let forbidden = HdfsError::IOError(ErrorKind::PermissionDenied.into());
        assert_eq!(Refusal::behind(&forbidden), Some(Refusal::DeniedLocally));
    }

    #[test]
    fn a_name_that_reads_like_a_refusal_is_none() {
        assert!(is_outage(io::Error::new(ErrorKind::TimedOut, "reports/Permission denied/403 Forbidden.csv")));
        let reply = "<Error><Code>SlowDown</Code><Key>NoSuchBucket</Key></Error>";
        assert_eq!(Refusal::of_s3(StatusCode::SERVICE_UNAVAILABLE, reply), None);
        let reply = "<Error><Code>NoSuchBucket</Code></Error>";
        assert_eq!(Refusal::of_s3(StatusCode::NOT_FOUND, reply), Some(Refusal::NoSuchBucket));
    }
}
