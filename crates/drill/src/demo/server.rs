//! The demo's own web server. It shows any node's page with the controls added, and outlives every node.
//! The controls' code and their one endpoint exist only here.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use axum::extract::{Path, RawQuery, State};
use axum::http::header::{CONTENT_TYPE, HOST};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use tidewatch_client::{Http, HttpError};
use tidewatch_node::page;
use tidewatch_proof::NodeId;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use super::mischief::{Order, Outcome};

const CONTROLS: &str = r#"<link rel="stylesheet" href="/controls.css"><script type="module" src="/controls.js"></script></head>"#;

type Orders = mpsc::Sender<(Order, oneshot::Sender<Outcome>)>;

/// Serves on loopback, and returns the address.
pub(super) async fn spawn(port: u16, http: Http, orders: Orders) -> io::Result<SocketAddr> {
    let listener = match TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await {
        Ok(listener) => listener,
        Err(_) => TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?,
    };
    let router = Router::new()
        .route("/", get(async || Redirect::temporary("/nodes/0/")))
        .route("/controls.css", get(async || page::file("controls.css", include_str!("controls.css"))))
        .route("/controls.js", get(async || page::file("controls.js", include_str!("controls.js"))))
        .route("/orders", post(order).with_state(orders))
        .route("/nodes/{node}/", get(index))
        .route("/nodes/{node}/{*path}", get(ask_node).with_state(http))
        .nest("/nodes/{node}", page::files());
    let address = listener.local_addr()?;
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(address)
}

async fn index() -> Response {
    page::file("index.html", page::INDEX.replace("</head>", CONTROLS))
}

async fn ask_node(
    State(http): State<Http>,
    Path((node, path)): Path<(NodeId, String)>,
    RawQuery(query): RawQuery,
) -> Response {
    match http.get_bytes(node, &format!("/{path}?{}", query.unwrap_or_default())).await {
        Ok(body) => {
            let is_json = path.starts_with("v1/") || path.ends_with(".json");
            let media_type = if is_json { "application/json" } else { "text/plain; charset=utf-8" };
            ([(CONTENT_TYPE, media_type)], body).into_response()
        }
        Err(HttpError::Status { status, message }) => {
            (StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY), message).into_response()
        }
        Err(error) => (StatusCode::BAD_GATEWAY, error.to_string()).into_response(),
    }
}

/// Another site open in the same browser cannot give orders: it may not send JSON here, and if it has
/// pointed its own name at loopback, that name gives it away.
async fn order(
    State(orders): State<Orders>,
    headers: HeaderMap,
    Json(order): Json<Order>,
) -> Result<Json<Outcome>, StatusCode> {
    let host = headers.get(HOST).and_then(|host| host.to_str().ok()?.split(':').next());
    if !matches!(host, Some("127.0.0.1" | "localhost")) {
        return Err(StatusCode::FORBIDDEN);
    }
    let (reply, outcome) = oneshot::channel();
    orders.send((order, reply)).await.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    outcome.await.map(Json).map_err(|_| StatusCode::SERVICE_UNAVAILABLE)
}
