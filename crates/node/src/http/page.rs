//! The operators' page. Its files are in `crates/node/page`, and are built into the program.
//!
//! The page asks for everything by relative paths, and only reads. Its documents are its own, and
//! no part of the API. None involves the protocol's thread.

use std::sync::Arc;

use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;

use super::river;
use crate::river::surveyor::View;
use crate::service::Api;

/// The page itself, for the path `/`.
pub const INDEX: &str = include_str!("../../page/index.html");

const FILES: [(&str, &str); 18] = [
    ("/page/alarm.js", include_str!("../../page/alarm.js")),
    ("/page/alerts.js", include_str!("../../page/alerts.js")),
    ("/page/attention.js", include_str!("../../page/attention.js")),
    ("/page/canvas.js", include_str!("../../page/canvas.js")),
    ("/page/chart.js", include_str!("../../page/chart.js")),
    ("/page/dag.js", include_str!("../../page/dag.js")),
    ("/page/fetch.js", include_str!("../../page/fetch.js")),
    ("/page/icon.svg", include_str!("../../page/icon.svg")),
    ("/page/list.js", include_str!("../../page/list.js")),
    ("/page/main.js", include_str!("../../page/main.js")),
    ("/page/map.js", include_str!("../../page/map.js")),
    ("/page/nodes.js", include_str!("../../page/nodes.js")),
    ("/page/profile.js", include_str!("../../page/profile.js")),
    ("/page/shift.js", include_str!("../../page/shift.js")),
    ("/page/span.js", include_str!("../../page/span.js")),
    ("/page/style.css", include_str!("../../page/style.css")),
    ("/page/summary.js", include_str!("../../page/summary.js")),
    ("/page/words.js", include_str!("../../page/words.js")),
];

/// The roster, without its keys.
#[derive(Serialize)]
struct Valley<'a> {
    /// Each node's URL and kilometre, whether the first roster had it, and its name.
    nodes: Vec<(&'a str, f64, bool, Option<&'a str>)>,
    /// Each sensor's name, kilometre, latitude and longitude.
    sensors: Vec<(&'a str, f64, Option<f64>, Option<f64>)>,
    /// Those of them who are officers, and no gauges.
    officers: Vec<tidewatch_proof::SensorId>,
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
        .route("/page/river.json", river::for_the_page(View::Overview))
        .route("/page/shift.json", river::for_the_page(View::Shift { as_csv: false }))
        .route("/page/shift.csv", river::for_the_page(View::Shift { as_csv: true }))
        .route("/page/hydrograph.json", get(super::hydrograph::hydrograph))
}

async fn valley(State(api): State<Arc<Api>>) -> Response {
    let roster = api.roster();
    let founders = roster.directory().seated().iter().map(|&number| roster.directory().is_founder(number));
    let nodes = roster
        .nodes()
        .iter()
        .zip(founders)
        .map(|(it, is_founder)| (it.http.as_str(), it.km, is_founder, it.name.as_deref()))
        .collect();
    let sensors =
        roster.sensors().iter().map(|it| (it.name.as_str(), it.km, it.latitude, it.longitude)).collect();
    Json(Valley { nodes, sensors, officers: roster.officers().collect() }).into_response()
}
