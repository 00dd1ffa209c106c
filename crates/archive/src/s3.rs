//! Reaching a bucket, over the same connections and TLS as all else.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use http_body_util::{BodyExt, Full, Limited};
use hyper::header::{CONTENT_LENGTH, HOST, HeaderValue, IF_NONE_MATCH};
use hyper::{Method, Response, StatusCode, Uri};
use hyper_util::rt::TokioIo;
use md5::{Digest, Md5};
use object_store::aws::{AmazonS3Builder, AwsAuthorizer, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService,
};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig, StaticCredentialProvider};
use tidewatch_net::{Dialer, Target};

use crate::segment::BYTES_MAX;
use crate::{Error, Result};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
/// Enough for a segment of the full valley at 1 Mbit/s.
const REQUEST_TIME_MAX: Duration = Duration::from_secs(180);
/// Callers try again by themselves, and should first say what is wrong.
const RETRIES_MAX: usize = 2;

type Failure = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, Clone, Default)]
pub(crate) struct Transport {
    refuses_conditions: Arc<AtomicBool>,
}

/// Carries the library's requests. It signs each anew, since it adds headers that Amazon takes only if they are signed.
#[derive(Debug, Clone)]
struct Signer {
    transport: Transport,
    keys: Arc<AwsCredential>,
    region: String,
}

impl Transport {
    /// Whether the server has said that it does not implement `If-None-Match`.
    pub(crate) fn refuses_conditions(&self) -> bool {
        self.refuses_conditions.load(Relaxed)
    }
}

/// Connects to nothing yet. `setting` gives the environment's variables.
///
/// The keys are always handed over, because a builder without any would ask the cloud's metadata address for some.
pub(crate) fn open(
    bucket: &str,
    prefix: Path,
    transport: Transport,
    setting: impl Fn(&str) -> Option<String>,
) -> Result<Arc<dyn ObjectStore>> {
    let setting = |name| setting(name).filter(|value| !value.is_empty());
    let needed = |name| {
        setting(name).ok_or_else(|| Error::Place(format!("an archive in S3 needs the variable {name}")))
    };
    let keys = || {
        Ok::<_, Error>(AwsCredential {
            key_id: needed("AWS_ACCESS_KEY_ID")?,
            secret_key: needed("AWS_SECRET_ACCESS_KEY")?,
            token: setting("AWS_SESSION_TOKEN"),
        })
    };
    let (url, region) = (setting("AWS_ENDPOINT_URL"), setting("AWS_REGION"));
    let region = region.or(url.as_ref().map(|_| "us-east-1".into())).ok_or_else(|| {
        Error::Place(
            "an archive in S3 needs the variable AWS_ENDPOINT_URL, or AWS_REGION for Amazon's".into(),
        )
    })?;
    let mut builder = AmazonS3Builder::new()
        .with_credentials(Arc::new(StaticCredentialProvider::new(keys()?)))
        .with_region(&region)
        .with_http_connector(Signer { transport, keys: keys()?.into(), region })
        .with_bucket_name(bucket)
        // Several services have no `DeleteObjects`.
        .with_disable_bulk_delete(true)
        .with_retry(RetryConfig { max_retries: RETRIES_MAX, ..RetryConfig::default() });
    if let Some(url) = url {
        let endpoint = url.parse::<Uri>().ok().filter(|it| matches!(it.scheme_str(), Some("http" | "https")));
        if endpoint.and_then(|it| it.into_parts().authority).is_none_or(|it| it.as_str().contains('@')) {
            return Err(Error::Place(
                "write AWS_ENDPOINT_URL as http[s]://host[:port], with no login".into(),
            ));
        }
        builder = builder.with_endpoint(url);
    }
    let bucket = builder.build().map_err(|error| Error::Place(error.to_string()))?;
    Ok(Arc::new(PrefixStore::new(bucket, prefix)))
}

impl HttpConnector for Signer {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Signer {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_conditional = request.headers().contains_key(IF_NONE_MATCH);
        let answer = match tokio::time::timeout(REQUEST_TIME_MAX, self.exchange(request)).await {
            Ok(answer) => answer.map_err(|error| HttpError::new_boxed(HttpErrorKind::Request, error))?,
            Err(elapsed) => return Err(HttpError::new(HttpErrorKind::Timeout, elapsed)),
        };
        self.transport
            .refuses_conditions
            .fetch_or(is_conditional && answer.status() == StatusCode::NOT_IMPLEMENTED, Relaxed);
        Ok(answer)
    }
}

impl Signer {
    async fn exchange(&self, mut request: HttpRequest) -> Result<HttpResponse, Failure> {
        let body = request.body().clone().collect().await?.to_bytes();
        if request.method() == Method::PUT {
            // Object Lock takes no write without a checksum. Some services refuse the newer kinds, which the library would send.
            request
                .headers_mut()
                .insert("content-md5", BASE64_STANDARD.encode(Md5::digest(&body)).try_into()?);
            request.headers_mut().insert(CONTENT_LENGTH, body.len().into());
        }
        *request.body_mut() = body.into();
        AwsAuthorizer::new(&self.keys, "s3", &self.region).try_authorize(&mut request, None)?;
        send(request).await
    }
}

/// Each request has a connection of its own. They are few and large, and one that is given up leaves nothing behind.
async fn send(mut request: HttpRequest) -> Result<HttpResponse, Failure> {
    let uri = request.uri().clone();
    let (authority, is_tls) =
        (uri.authority().ok_or("the URL has no host")?, uri.scheme_str() == Some("https"));
    let port = authority.port_u16().unwrap_or(if is_tls { 443 } else { 80 });
    let target =
        Target { host: authority.host().into(), port, likely_ip: None, is_tls, patience: CONNECT_TIME_MAX };
    // The signature has the host without its scheme's own port.
    let is_usual = port == if is_tls { 443 } else { 80 };
    let host = if is_usual { authority.host() } else { authority.as_str() };
    request.headers_mut().insert(HOST, HeaderValue::try_from(host.to_ascii_lowercase())?);
    let is_listing = uri.query().is_some_and(|query| query.contains("list-type="));
    *request.uri_mut() = uri.path_and_query().map_or("/", |path| path.as_str()).parse()?;

    let stream = Dialer::installed().connect(&target).await?;
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let answer = async move {
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body = Limited::new(body, BYTES_MAX).collect().await?.to_bytes();
        let body =
            Full::new(if is_listing { without_strays(&String::from_utf8_lossy(&body)).into() } else { body });
        Ok(Response::from_parts(head, HttpResponseBody::new(body.map_err(|never| match never {}))))
    };
    // A failure of the connection shows in the answer too.
    futures_util::future::join(answer, connection).await.0
}

/// A listing without the names that no archive has. The library fails a whole listing for one that it would not have written.
fn without_strays(listing: &str) -> String {
    let only_own = |listing: &str, item: &str, field: &str, suffix: &str| {
        let [open, close, open_field, close_field] =
            [format!("<{item}>"), format!("</{item}>"), format!("<{field}>"), format!("{suffix}</{field}>")];
        let name = |item: &str| {
            Some(item.split_once(&open_field)?.1.split_once(&close_field)?.0.rsplit('/').next()?.to_owned())
        };
        // Text in XML has no `<`, so each of these is a tag.
        let kept = listing.split_inclusive(&close).map(|part| match part.split_once(&open) {
            Some((before, item)) if !name(item).is_some_and(|it| is_own_name(&it)) => before,
            _ => part,
        });
        String::from_iter(kept)
    };
    only_own(&only_own(listing, "Contents", "Key", ""), "CommonPrefixes", "Prefix", "/")
}

/// Whether an archive may have an object or a folder of that name. A file that is being written has a `#` in its name.
pub(crate) fn is_own_name(name: &str) -> bool {
    let is_plain = |it: char| it.is_ascii_alphanumeric();
    name.starts_with(is_plain) && name.chars().all(|it| is_plain(it) || "-.".contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_loses_its_stray_names_and_nothing_else() {
        let object =
            |name: &&str| format!("<Contents><Key>mühl&amp;tal/{name}</Key><Size>1</Size></Contents>");
        let folder =
            |name: &&str| format!("<CommonPrefixes><Prefix>mühl&amp;tal/{name}/</Prefix></CommonPrefixes>");
        let listing = |names: &[&str]| {
            let items = String::from_iter(names.iter().map(object).chain(names.iter().map(folder)));
            format!(
                "<ListBucketResult><Prefix>a/</Prefix>{items}<IsTruncated>true</IsTruncated></ListBucketResult>"
            )
        };
        let own = ["000001", "0-9.seg"];
        for stray in ["Icon\r", "Icon&#xD;", "a&#x1;", "", ".", "..", "&lt;/Contents&gt;", "é"] {
            for names in [[stray, own[0], own[1]], [own[0], stray, own[1]], [own[0], own[1], stray]] {
                assert_eq!(without_strays(&listing(&names)), listing(&own), "{names:?}");
            }
        }
    }

    #[test]
    fn a_bucket_is_not_opened_without_keys_and_a_server() {
        let all = [
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "secret"),
            ("AWS_ENDPOINT_URL", "http://127.0.0.1:1"),
        ];
        let without = |lacking: &str| {
            let setting = |name: &str| {
                all.iter().find(|(it, _)| *it == name && name != lacking).map(|(_, value)| value.to_string())
            };
            open("bucket", Path::default(), Transport::default(), setting)
                .map(drop)
                .map_err(|error| error.to_string())
        };
        assert_eq!(without(""), Ok(()));
        for (name, _) in all {
            assert!(without(name).unwrap_err().contains(name));
        }
    }
}
