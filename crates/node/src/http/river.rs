//! The requests for what the [river](crate::river) does.

use std::sync::Arc;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use tidewatch_client::api::{Gauges, GaugesQuery, Problem, Readings, path};
use tokio::time::timeout;

use super::metrics::OPEN_METRICS;
use super::read::Otherwise;
use crate::failure::{Failure, NoQuery};
use crate::river::surveyor::{Form, View};
use crate::service::Api;
use crate::service::recency::Recency;

/// Every sensor's newest entry
#[utoipa::path(get, path = path::LATEST, tag = "read", responses(
    (status = 200, description = "For each sensor that has logged anything, its last entry if that is a gap, or else its newest reading. Backfilled rows do not replace a newer reading", body = Readings), Otherwise,
))]
pub(super) async fn latest(
    State(api): State<Arc<Api>>,
    _: NoQuery,
    recency: Recency,
) -> Result<Response, Failure> {
    api.end(recency).await?;
    api.survey(Form::Readings).await
}

/// How each gauge is reporting
///
/// Each is judged by its own period. The answer has no proof.
#[utoipa::path(get, path = path::GAUGES, tag = "read", params(GaugesQuery), responses(
    (status = 200, description = "The gauges", body = Gauges),
    (status = 400, description = "A parameter is wrong", body = Problem),
    (status = 503, description = "The node's log may be old, or it is too busy", body = Problem),
))]
pub(super) async fn list_gauges(
    State(api): State<Arc<Api>>,
    query: Result<Query<GaugesQuery>, QueryRejection>,
    recency: Recency,
) -> Result<Response, Failure> {
    let Query(GaugesQuery { overdue }) = query?;
    api.end(recency).await?;
    api.survey(Form::Survey(View::List { overdue })).await
}

/// Metrics of each gauge and each rule
///
/// Every node has the same, so scrape two or three. While a node's log may be old, none of its rules is `clear`.
#[utoipa::path(get, path = "/metrics/river", tag = "operate", responses(
    (status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text"),
    (status = 400, description = "It takes no parameters", body = Problem),
    (status = 503, description = "The node is not serving, or is too busy", body = Problem),
))]
pub(super) async fn river_metrics(State(api): State<Arc<Api>>, _: NoQuery) -> Result<Response, Failure> {
    api.seal()?;
    let is_current = api.end(Recency::Current).await.is_ok();
    api.survey(Form::Survey(View::Metrics { is_current })).await
}

/// One of the page's documents.
pub(super) fn for_the_page(view: View) -> MethodRouter<Arc<Api>> {
    get(async move |State(api): State<Arc<Api>>, recency: Recency| {
        api.end(recency).await?;
        api.survey(Form::Survey(view)).await
    })
}

impl Api {
    async fn survey(&self, form: Form) -> Result<Response, Failure> {
        let asking = timeout(self.disk_wait(), self.surveyor.ask(form));
        let body = asking.await.map_err(|_| Failure::slow_disk())?.ok_or_else(Failure::busy)??;
        let media_type = match form {
            Form::Survey(View::Metrics { .. }) => OPEN_METRICS,
            Form::Survey(View::Shift { as_csv: true }) => "text/csv; charset=utf-8",
            _ => "application/json",
        };
        // The answer is copied, so that its memory is charged to the client.
        Ok(([(CONTENT_TYPE, media_type)], body.to_string()).into_response())
    }
}
