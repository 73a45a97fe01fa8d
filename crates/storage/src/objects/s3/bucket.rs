//! Corrects a request that `object_store` has addressed to the wrong region, or to an escaped key, and signs it again.
//!
//! Invariant: a reply can change only the region in one of Amazon's own host names, and never names another host.

use std::error::Error;

use http::header::AUTHORIZATION;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpResponse};
use parking_lot::Mutex;
use url::Url;

use super::odd_keys::unescape_url;

pub struct Bucket {
    credentials: AwsCredentialProvider,
    /// The region that `object_store` was given.
    assumed_region: String,
    region: Mutex<String>,
}

impl Bucket {
    pub fn new(credentials: AwsCredentialProvider, assumed_region: String) -> Bucket {
        Bucket { credentials, region: Mutex::new(assumed_region.clone()), assumed_region }
    }

    /// Where the bucket is, as far as is known.
    pub fn region(&self) -> String {
        self.region.lock().clone()
    }

    /// Notes the region that a refusal names.
    pub fn learn_region(&self, reply: &HttpResponse) {
        let is_name = |region: &&str| region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        let named = reply.headers().get("x-amz-bucket-region").and_then(|region| region.to_str().ok());
        if let Some(region) = named.filter(is_name).filter(|_| matches!(reply.status().as_u16(), 301 | 400)) {
            region.clone_into(&mut self.region.lock());
        }
    }

    /// The request as it must be sent, if the bucket is in `region`.
    pub async fn correct(
        &self,
        mut request: HttpRequest,
        region: &str,
    ) -> Result<HttpRequest, Box<dyn Error + Send + Sync>> {
        let signed = request.uri().to_string();
        let url = unescape_url(&signed);
        if region == self.assumed_region && url == signed {
            return Ok(request);
        }
        *request.uri_mut() = in_region(Url::parse(&url)?, &self.assumed_region, region)?.as_str().parse()?;
        if request.headers_mut().remove(AUTHORIZATION).is_some() {
            let (credential, digest) = (self.credentials.get_credential().await?, digest_of_body(&request));
            let authorizer = AwsAuthorizer::new(&credential, "s3", region).with_sign_payload(digest.is_some());
            authorizer.try_authorize(&mut request, digest.as_deref())?;
        }
        Ok(request)
    }
}

fn in_region(mut url: Url, assumed: &str, region: &str) -> Result<Url, url::ParseError> {
    if let Some(service) = url.host_str().and_then(|host| host.strip_suffix(&format!(".{assumed}.amazonaws.com"))) {
        url.set_host(Some(&format!("{service}.{region}.amazonaws.com")))?;
    }
    Ok(url)
}

/// The digest that the first signature covered, if the body was signed.
fn digest_of_body(request: &HttpRequest) -> Option<Vec<u8>> {
    let pairs = request.headers().get("x-amz-content-sha256")?.as_bytes().chunks(2);
    pairs.map(|pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok()).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_the_region_in_amazons_own_host_changes() {
        let moved = |url: &str| super::in_region(url.parse().unwrap(), "us-east-1", "eu-west-1").unwrap().to_string();
        assert_eq!(moved("https://b.s3.us-east-1.amazonaws.com/k"), "https://b.s3.eu-west-1.amazonaws.com/k");
        let elsewhere = "https://store.example/s3.us-east-1.amazonaws.com";
        assert_eq!(moved(elsewhere), elsewhere);
    }
}
