//! A report as one page that needs no script and no network.

mod chart;

use maud::{DOCTYPE, Markup, PreEscaped, html};

use self::chart::{Axis, Chart, Line};
use super::summary::Wait;
use super::{NEVER_MS, Report, Second};
use crate::record::Millis;

impl Report {
    /// The verdicts and figures, then waits and costs over time under the faults that struck.
    pub fn to_html(&self) -> String {
        let verdict = if self.passed { "passed" } else { "failed" };
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (self.name) " " (verdict) " · Tidewatch " (self.kind) }
                    style { (PreEscaped(include_str!("style.css"))) }
                }
                body {
                    h1 { (self.name) " " span class=(verdict) { (verdict) } }
                    (self.setting())
                    @for violation in &self.violations { p.violation { (violation) } }
                    (self.figures())
                    h2 { "Promises" }
                    (self.verdicts())
                    h2 { "Over time" }
                    (self.charts())
                }
            }
        };
        page.into_string()
    }

    fn setting(&self) -> Markup {
        let kind = if self.kind == "sim" { "In simulated time" } else { "On real processes" };
        let faults: Vec<_> = self.faults.iter().map(|(name, count)| format!("{name} ×{count}")).collect();
        html! {
            p.quiet {
                (kind) ": " (self.nodes) " nodes, " (self.sensors) " sensors, " (self.seconds) " s, seed " (self.seed) ". "
                @if !self.overridden.is_empty() { "Changed from the file: " (self.overridden.join(", ")) ". " }
                @if !faults.is_empty() { "Faults: " (faults.join(", ")) ". " }
                @for note in &self.notes { "Note: " (note) ". " }
            }
        }
    }

    fn figures(&self) -> Markup {
        let (node, readings) = (&self.node, &self.readings);
        let wait = |ms| Wait(ms).to_string();
        let catch_up =
            self.catch_up_s_max.map_or("none".into(), |seconds| wait((seconds * 1e3).round() as Millis));
        let figures = [
            (
                "Saved, p99",
                wait(self.saved_ms.p99),
                format!("p50 {}, max {}", wait(self.saved_ms.p50), wait(self.saved_ms.max)),
            ),
            (
                "Seen, p99",
                wait(self.seen_ms.p99),
                format!("p50 {}, max {}", wait(self.seen_ms.p50), wait(self.seen_ms.max)),
            ),
            (
                "Worst 10 s or stretch, p99",
                wait(self.worst_p99_ms),
                format!("longest stall {}", wait(self.longest_stall_ms)),
            ),
            (
                "Readings saved",
                readings.saved.to_string(),
                format!("of {}, {} a second", readings.signed, readings.per_s),
            ),
            (
                "A node sends",
                format!("{:.0} kB/s", node.sent_kb_per_s),
                format!(
                    "{:.0} packets/s; busiest {:.0} kB/s",
                    node.sent_packets_per_s, node.sent_kb_per_s_max
                ),
            ),
            (
                "A node's CPU",
                format!("{} ms/s", node.cpu_ms_per_s),
                format!("busiest machine {:.0}% in use", self.host_cpu_busy * 100.0),
            ),
            (
                "A node holds at most",
                format!("{} MB", node.rss_mb_max),
                format!("and writes {:.0} kB/s", node.disk_kb_per_s),
            ),
            ("Longest catch-up", catch_up, "from a return until level".into()),
        ];
        html! { dl { @for (name, value, detail) in figures { div { dt { (name) } dd { b { (value) } (detail) } } } } }
    }

    fn verdicts(&self) -> Markup {
        let promises = &self.promises;
        let verdicts = [
            ("Certified", promises.certified, "Nothing was called saved without a quorum's seal."),
            ("Durable", promises.durable, "What was saved survived, and reached every correct node."),
            ("One order", promises.one_order, "All correct logs were prefixes of one log."),
            ("One payload", promises.one_payload, "No sensor's number stood for two payloads."),
            ("Sensor order", promises.sensor_order, "Each sensor's entries were logged in its own order."),
            ("No forgery", promises.no_forgery, "Every entry bore its sensor's signature."),
            ("Timely", promises.timely, "Every honest reading was saved, within the scenario's limits."),
        ];
        html! {
            table { @for (name, held, meaning) in verdicts {
                tr {
                    @if held { td.passed { "✓ held" } } @else { td.failed { "✗ broken" } }
                    th scope="row" { (name) }
                    td.quiet { (meaning) }
                }
            } }
        }
    }

    fn charts(&self) -> Markup {
        let axis = Axis::new(self);
        let line = |name, value: fn(&Second) -> Option<f64>| Line {
            name,
            values: self.series.iter().map(value).collect(),
        };
        let chart = |title, unit, lines| Chart { title, unit, lines, limit: None };
        let waits = vec![
            line("saved, p99", |second| wait(second, second.saved_p99_ms)),
            line("seen, p99", |second| wait(second, second.seen_p99_ms)),
            line("saved, p50", |second| wait(second, second.saved_p50_ms)),
        ];
        let readings = vec![
            line("saved", |second| Some(second.saved as f64)),
            line("signed", |second| Some(second.signed as f64)),
        ];
        let charts = [
            Chart {
                limit: self.expect_p99_ms.map(f64::from),
                ..chart("Waits, by the second of signing", "ms", waits)
            },
            chart("Readings", "a second", readings),
            chart("Sent by a node", "kB/s", vec![line("mean", |second| cost(second, second.sent_kb_per_s))]),
            chart("CPU of a node", "ms/s", vec![line("mean", |second| cost(second, second.cpu_ms_per_s))]),
            chart("Memory of a node", "MB", vec![line("most", |second| cost(second, second.rss_mb_max))]),
        ];
        html! {
            @if !self.marks.is_empty() { (axis.faults()) }
            @for chart in charts.iter().filter(|chart| chart.top() > 0.0) { (chart.draw(&axis)) }
            p.quiet { "Grey spans are excused: their readings must be saved, but may be late. Point at a chart for its values." }
        }
    }
}

/// Nothing for a second in which no reading was signed, and infinity for a wait that never ended.
fn wait(second: &Second, ms: Millis) -> Option<f64> {
    (second.signed > 0).then_some(if ms == NEVER_MS { f64::INFINITY } else { ms.into() })
}

fn cost(second: &Second, amount: f64) -> Option<f64> {
    (second.nodes_up > 0).then_some(amount)
}
