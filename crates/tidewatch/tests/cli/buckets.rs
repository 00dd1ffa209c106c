//! Archives on a service that has only the plainest calls of S3, and among files that are not theirs.

use std::collections::{BTreeMap, HashMap};
use std::process::Command;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::runtime::Runtime;

use crate::harness::{Program, Site, eventually};

type Objects = Arc<Mutex<BTreeMap<String, Bytes>>>;

struct Bucket {
    objects: Objects,
    /// The keys that have been read, in turn.
    reads: Arc<Mutex<Vec<String>>>,
    url: String,
    _runtime: Runtime,
}

impl Bucket {
    fn start() -> Self {
        let (objects, runtime) = (Objects::default(), Runtime::new().expect("a runtime"));
        let put =
            async |State(all): State<Objects>, Path(key): Path<String>, headers: HeaderMap, bytes: Bytes| {
                // As under Object Lock, and as at a service with no conditional writes.
                if !headers.contains_key("content-md5") {
                    return Err(StatusCode::BAD_REQUEST);
                } else if !is_signed_as_amazon_demands(&headers) {
                    return Err(StatusCode::FORBIDDEN);
                } else if headers.contains_key("if-none-match") {
                    return Err(StatusCode::NOT_IMPLEMENTED);
                }
                all.lock().expect("no panic").insert(key, bytes);
                Ok([("etag", "1")])
            };
        let reads = Arc::<Mutex<Vec<_>>>::default();
        let noted = reads.clone();
        let read = move |all, Path(key): Path<String>, headers| {
            noted.lock().expect("no panic").push(key.clone());
            read(all, key, headers)
        };
        let delete = async |State(all): State<Objects>, Path(key): Path<String>| {
            drop(all.lock().expect("no panic").remove(&key))
        };
        let routes = Router::new()
            .route("/valley", get(list))
            .route("/valley/{*key}", get(read).put(put).delete(delete));
        let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).expect("a free port");
        let url = format!("http://{}", listener.local_addr().expect("an address"));
        runtime.spawn(axum::serve(listener, routes.with_state(objects.clone())).into_future());
        Self { objects, reads, url, _runtime: runtime }
    }

    /// Saves a reading, and copies the log.
    fn copy(&self, site: &Site, prefix: &str) {
        site.submit(1, "level=1");
        let output = self
            .command(site, &format!("archive copy --once s3://valley/{prefix}"))
            .output()
            .expect("it starts");
        assert!(output.status.success(), "{output:?}");
    }

    fn command(&self, site: &Site, words: &str) -> Command {
        let mut command = site.command(words);
        command.envs([
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "none"),
            ("AWS_SESSION_TOKEN", ""),
        ]);
        command.env("AWS_ENDPOINT_URL", &self.url);
        command
    }

    fn keys_with(&self, part: &str) -> Vec<String> {
        self.objects.lock().expect("no panic").keys().filter(|key| key.contains(part)).cloned().collect()
    }
}

/// Whether the signature covers each header that it must, and the body.
fn is_signed_as_amazon_demands(headers: &HeaderMap) -> bool {
    let text = |name| headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let signed = text("authorization").split(", ").find_map(|it| it.strip_prefix("SignedHeaders="));
    let must_be =
        |name: &&str| ["host", "content-md5", "content-type", "x-amz-"].iter().any(|it| name.starts_with(it));
    let mut names = headers.keys().map(|it| it.as_str()).filter(must_be);
    names.all(|name| signed.unwrap_or_default().split(';').any(|it| it == name))
        && text("x-amz-content-sha256").len() == 64
}

async fn list(State(all): State<Objects>, Query(query): Query<HashMap<String, String>>) -> String {
    let item = |key| {
        format!(
            "<Contents><Key>{key}</Key><Size>1</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
        )
    };
    let items = String::from_iter(
        all.lock().expect("no panic").keys().filter(|key| key.starts_with(&query["prefix"])).map(item),
    );
    format!("<ListBucketResult>{items}</ListBucketResult>")
}

/// The objects are so small that every range covers them.
async fn read(State(all): State<Objects>, key: String, headers: HeaderMap) -> Response {
    let Some(bytes) = all.lock().expect("no panic").get(&key).cloned() else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let status = if headers.contains_key("range") { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    (status, [("content-range", format!("bytes 0-{}/{}", bytes.len() - 1, bytes.len()))], bytes)
        .into_response()
}

#[test]
fn a_prefix_is_kept_as_it_is_written_unless_an_earlier_release_has_escaped_it() {
    let (site, bucket) = (Site::start(), Bucket::start());
    bucket.copy(&site, "mühltal");
    assert_eq!(bucket.keys_with("archive.json"), ["mühltal/archive.json"]);

    let objects = std::mem::take(&mut *bucket.objects.lock().expect("no panic"));
    bucket
        .objects
        .lock()
        .unwrap()
        .extend(objects.into_iter().map(|(key, it)| (key.replace('ü', "%C3%BC"), it)));
    bucket.copy(&site, "mühltal");
    assert_eq!(bucket.keys_with("archive.json"), ["m%C3%BChltal/archive.json"]);
}

#[test]
fn covered_segments_are_removed_one_by_one() {
    let (site, bucket) = (Site::start(), Bucket::start());
    (0..3).for_each(|_| bucket.copy(&site, "north"));
    assert_eq!(bucket.keys_with("recent").len(), 1);
}

#[test]
fn a_strangers_object_in_a_bucket_fails_no_audit_and_is_left_alone() {
    let (site, bucket) = (Site::start(), Bucket::start());
    bucket.copy(&site, "north");
    let strays = ["recent/Icon\r", "recent/..", "segments/Icon\r", "segments/notes.txt"];
    bucket.objects.lock().unwrap().extend(strays.map(|it| (format!("north/{it}"), Bytes::from("x"))));
    bucket.copy(&site, "north");
    for words in ["archive show", "audit"] {
        let output = bucket.command(&site, &format!("{words} s3://valley/north")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
    assert!(strays.iter().all(|it| bucket.keys_with(it).len() == 1));
}

#[test]
fn a_service_with_no_conditional_writes_has_no_object_written_over() {
    let (site, bucket) = (Site::start(), Bucket::start());
    bucket.copy(&site, "north");
    let roster = || bucket.objects.lock().unwrap()["north/first-roster.toml"].clone();
    let first = roster();
    site.write("roster.toml", &site.read("roster.toml").replace("gauge-1", "weir"));
    bucket.copy(&site, "north");
    assert_eq!(roster(), first);
}

#[test]
fn a_copier_does_not_download_a_resting_valleys_bucket_again_and_again() {
    let (site, bucket) = (Site::start(), Bucket::start());
    bucket.copy(&site, "north");
    let mut copier =
        Program::spawn(&mut bucket.command(&site, "archive copy --every 20ms s3://valley/north"));
    copier.wait_for("level");
    bucket.reads.lock().unwrap().clear();
    eventually(|| "fifty looks".into(), || (bucket.reads.lock().unwrap().len() >= 50).then_some(()));
    let reads = bucket.reads.lock().unwrap();
    assert!(reads.iter().all(|key| key == "north/archive.json"), "{reads:?}");
}

#[test]
fn a_strangers_file_in_a_folder_fails_no_audit() {
    let site = Site::start();
    site.submit(1, "level=1");
    site.run("archive copy --once north", "");
    site.shell("mkdir north/segments");
    ["segments/Icon\r", "segments/notes.txt", "recent/Icon\r"]
        .iter()
        .for_each(|it| site.write(&format!("north/{it}"), ""));
    site.run("audit north", "");
}
