//! Whether S3 has stopped accepting this process's credentials, which other nodes' need not share.
//!
//! Invariant: credentials that were never accepted do not count, so a wrong setting still fails at once.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use http::StatusCode;

use crate::objects::refusal::s3_code;

static WERE_ACCEPTED: AtomicBool = AtomicBool::new(false);
static HAVE_LAPSED: AtomicBool = AtomicBool::new(false);

pub(super) fn note_reply(status: StatusCode, body: &[u8]) {
    if status.is_success() || status == StatusCode::NOT_FOUND {
        WERE_ACCEPTED.store(true, Relaxed);
        HAVE_LAPSED.store(false, Relaxed);
    } else if let "ExpiredToken" | "InvalidToken" | "InvalidAccessKeyId" | "SignatureDoesNotMatch" =
        s3_code(str::from_utf8(body).unwrap_or_default())
    {
        HAVE_LAPSED.store(WERE_ACCEPTED.load(Relaxed), Relaxed);
    }
}

pub(in crate::objects) fn have_credentials_lapsed() -> bool {
    HAVE_LAPSED.load(Relaxed)
}
