//! The operators' page. Its files are in `crates/node/page`, and are built into the program.
//!
//! The page asks for everything by relative paths, and only reads. Its two documents here are its own, and
//! no part of the API. Neither involves the protocol's thread.

use std::sync::{Arc, PoisonError};

use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;

use super::Api;
use super::failure::Answer;
use super::levels::Level;
use super::recency::Recency;

/// The page itself, for the path `/`.
pub const INDEX: &str = include_str!("../../page/index.html");

const FILES: [(&str, &str); 11] = [
    ("/page/attention.js", include_str!("../../page/attention.js")),
    ("/page/canvas.js", include_str!("../../page/canvas.js")),
    ("/page/chart.js", include_str!("../../page/chart.js")),
    ("/page/dag.js", include_str!("../../page/dag.js")),
    ("/page/icon.svg", include_str!("../../page/icon.svg")),
    ("/page/main.js", include_str!("../../page/main.js")),
    ("/page/nodes.js", include_str!("../../page/nodes.js")),
    ("/page/river.js", include_str!("../../page/river.js")),
    ("/page/style.css", include_str!("../../page/style.css")),
    ("/page/summary.js", include_str!("../../page/summary.js")),
    ("/page/words.js", include_str!("../../page/words.js")),
];

/// The roster, without its keys.
#[derive(Serialize)]
struct Valley<'a> {
    /// Each node's URL and kilometre.
    nodes: Vec<(&'a str, f64)>,
    /// Each sensor's name and kilometre.
    sensors: Vec<(&'a str, f64)>,
}

/// What the picture needs of the log, in a fraction of the bytes that the API's readings take.
#[derive(Serialize)]
struct Levels {
    /// For each sensor: its newest level and that reading's time, or else the time of its newest reading.
    sensors: Vec<Option<Level>>,
    /// For each sensor: the usual seconds between its readings, once that is known.
    intervals: Vec<Option<u32>>,
}

/// Routes for the page's scripts, styles and icon.
pub fn files<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES
        .into_iter()
        .fold(Router::new(), |router, (path, text)| router.route(path, get(async move || file(path, text))))
}

/// One of the page's files, with headers that keep the browser from asking any other host for anything.
pub fn file(name: &str, text: impl IntoResponse) -> Response {
    let media_type = match name.rsplit('.').next() {
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    };
    let headers = [
        (CONTENT_TYPE, media_type),
        (CONTENT_SECURITY_POLICY, "default-src 'self'"),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (CACHE_CONTROL, "no-cache"),
    ];
    (headers, text).into_response()
}

pub(super) fn routes() -> Router<Arc<Api>> {
    files()
        .route("/", get(async || file("index.html", INDEX)))
        .route("/page/valley.json", get(valley))
        .route("/page/levels.json", get(levels))
}

async fn valley(State(api): State<Arc<Api>>) -> Response {
    let roster = api.roster();
    let nodes = roster.nodes().iter().map(|node| (node.http.as_str(), node.km)).collect();
    let sensors = roster.sensors().iter().map(|sensor| (sensor.name.as_str(), sensor.km)).collect();
    Json(Valley { nodes, sensors }).into_response()
}

async fn levels(State(api): State<Arc<Api>>, recency: Recency) -> Answer<Levels> {
    api.end(recency).await?;
    api.on_disk(|api| {
        // The work is done on a copy, so that a read that hangs holds up no other request.
        let mut search = api.levels.lock().unwrap_or_else(PoisonError::into_inner).clone();
        search.grow(api.roster().sensors().len());
        let (sensors, intervals) = search.update(&api.log);
        *api.levels.lock().unwrap_or_else(PoisonError::into_inner) = search;
        Ok(Json(Levels { sensors, intervals }))
    })
    .await
}
