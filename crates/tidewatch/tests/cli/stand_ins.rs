//! Servers that stand in front of honest nodes, and answer each read as a test tells them to.

use axum::http::{StatusCode, Uri};
use axum::{Json, Router};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use serde_json::Value;
use tidewatch_client::Http;
use tidewatch_proof::NodeId;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::harness::Site;

/// The node's own answer, unless it refuses. It is asked only if this is awaited.
pub(crate) type Truth = BoxFuture<'static, Option<Value>>;

/// Stands in for the first `count` nodes while the runtime is held. `answer` gets each path with its query.
/// The site's `stand-ins.toml` is its present roster, but leads to them.
pub(crate) fn stand_in<F>(
    site: &Site,
    count: u16,
    answer: impl Fn(NodeId, String, Truth) -> F + Clone + Send + Sync + 'static,
) -> Runtime
where
    F: Future<Output = Option<Value>> + Send + 'static,
{
    let (runtime, mut roster) = (Runtime::new().expect("a runtime"), site.read("roster.toml"));
    for node in (0..count).map(NodeId) {
        let (http, answer) = (Http::of(site.valley.roster.nodes()).taking_old_answers(), answer.clone());
        let handle = move |uri: Uri| {
            let path = uri.path_and_query().expect("a path").to_string();
            let asked = path.clone();
            let truth = async move { http.get(node, &asked).await.ok() }.boxed();
            answer(node, path, truth).map(|it| it.map(Json).ok_or(StatusCode::SERVICE_UNAVAILABLE))
        };
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).expect("a free port");
        let [own, near] = [site.address(node.index()), listener.local_addr().expect("it is bound")];
        roster = roster.replace(&format!("http://{own}\""), &format!("http://{near}\""));
        runtime.spawn(axum::serve(listener, Router::new().fallback(handle)).into_future());
    }
    site.write("stand-ins.toml", &roster);
    runtime
}
