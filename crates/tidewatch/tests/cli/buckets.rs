//! Archives on a service that has only the plainest calls of S3, and among files that are not theirs.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::body::Bytes;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::runtime::Runtime;

use crate::harness::Site;

type Objects = Arc<Mutex<BTreeMap<String, Bytes>>>;

struct Bucket {
    objects: Objects,
    url: String,
    _runtime: Runtime,
}

impl Bucket {
    fn start() -> Self {
        let (objects, runtime) = (Objects::default(), Runtime::new().expect("a runtime"));
        let put = async |State(all): State<Objects>, Path(key): Path<String>, bytes: Bytes| {
            all.lock().expect("no panic").insert(key, bytes);
            [("etag", "1")]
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
        Self { objects, url, _runtime: runtime }
    }

    /// Saves a reading, and copies the log.
    fn copy(&self, site: &Site, prefix: &str) {
        site.submit(1, "level=1");
        let mut command = site.command(&format!("archive copy --once s3://valley/{prefix}"));
        command.envs([
            ("AWS_ACCESS_KEY_ID", "id"),
            ("AWS_SECRET_ACCESS_KEY", "none"),
            ("AWS_SESSION_TOKEN", ""),
        ]);
        let output = command.env("AWS_ENDPOINT_URL", &self.url).output().expect("it starts");
        assert!(output.status.success(), "{output:?}");
    }

    fn keys_with(&self, part: &str) -> Vec<String> {
        self.objects.lock().expect("no panic").keys().filter(|key| key.contains(part)).cloned().collect()
    }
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
async fn read(State(all): State<Objects>, Path(key): Path<String>, headers: HeaderMap) -> Response {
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
