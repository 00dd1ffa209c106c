//! Charts in SVG, all on one axis of time.

use std::fmt::Write;

use maud::{Markup, html};

use crate::report::Report;

const WIDTH: f64 = 960.0;
const LEFT: f64 = 72.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 8.0;
const BOTTOM: f64 = 140.0;
const FAULT_ROW: f64 = 20.0;
/// Columns that show their values when pointed at, at most.
const TOOLTIPS_MAX: usize = 240;

/// The time of a drill, with its faults and excuses.
pub(super) struct Axis<'a> {
    report: &'a Report,
    seconds: f64,
}

/// Lines that share a unit.
pub(super) struct Chart {
    pub(super) title: &'static str,
    pub(super) unit: &'static str,
    pub(super) lines: Vec<Line>,
    pub(super) limit: Option<f64>,
}

/// A value for each second. An infinite one is drawn at the chart's top.
pub(super) struct Line {
    pub(super) name: &'static str,
    pub(super) values: Vec<Option<f64>>,
}

impl<'a> Axis<'a> {
    pub(super) fn new(report: &'a Report) -> Self {
        Self { report, seconds: report.seconds.max(report.series.len() as f64) }
    }

    /// A row for each kind of fault, with a bar for each time that it struck.
    pub(super) fn faults(&self) -> Markup {
        let marks = &self.report.marks;
        let mut kinds: Vec<_> = marks.iter().map(|mark| &mark.what).collect();
        kinds.sort();
        kinds.dedup();
        let height = FAULT_ROW * kinds.len() as f64;
        html! { figure.faults {
            figcaption { "Faults" }
            svg viewBox={ "0 0 " (WIDTH) " " (height) } role="img" aria-label="Faults" {
                @for (row, kind) in kinds.into_iter().enumerate() {
                    @let y = FAULT_ROW * row as f64;
                    text.left x=(LEFT - 8.0) y=(y + 13.0) { (kind) }
                    @for mark in marks.iter().filter(|mark| mark.what == *kind) {
                        rect.fault x=(self.x(mark.at_s)) y=(y + 3.0) width=(self.width(mark.at_s, mark.until_s)) height="13" rx="2" {
                            title { (kind) " of " (mark.nodes) ", from " (mark.at_s) " s to " (mark.until_s) " s" }
                        }
                    }
                }
            }
        } }
    }

    /// What lies behind every chart.
    fn backdrop(&self) -> Markup {
        html! {
            @for &[from, to] in &self.report.excuse {
                rect.excused x=(self.x(from)) y=(TOP) width=(self.width(from, to)) height=(BOTTOM - TOP) {}
            }
            @for mark in &self.report.marks {
                line.strike x1=(self.x(mark.at_s)) x2=(self.x(mark.at_s)) y1=(TOP) y2=(BOTTOM) {}
            }
            @for second in ticks(self.seconds, 12.0).filter(|&second| second <= self.seconds) {
                text.middle x=(self.x(second)) y=(BOTTOM + 16.0) { (second) " s" }
            }
        }
    }

    fn x(&self, second: f64) -> f64 {
        tenths(LEFT + (RIGHT - LEFT) * second.min(self.seconds) / self.seconds)
    }

    fn width(&self, from: f64, to: f64) -> f64 {
        tenths(self.x(to) - self.x(from)).max(2.0)
    }
}

impl Chart {
    /// The highest finite value, or the limit if that is higher.
    pub(super) fn top(&self) -> f64 {
        let values = self.lines.iter().flat_map(|line| line.values.iter().copied().flatten());
        values.chain(self.limit).filter(|value| value.is_finite()).fold(0.0, f64::max)
    }

    pub(super) fn draw(&self, axis: &Axis) -> Markup {
        let levels: Vec<_> = ticks(self.top(), 4.0).collect();
        let top = levels.last().copied().unwrap_or(1.0);
        let y = |value: f64| tenths(BOTTOM - (BOTTOM - TOP) * value.min(top) / top);
        let seconds = axis.report.series.len();
        let stride = seconds.div_ceil(TOOLTIPS_MAX).max(1);
        html! { figure {
            figcaption {
                (self.title) " " span.quiet { (self.unit) }
                @for (place, line) in self.lines.iter().enumerate() { span class={ "key line" (place) } { (line.name) } }
                @if self.limit.is_some() { span.key.limit { "limit on p99" } }
            }
            svg viewBox={ "0 0 " (WIDTH) " " (BOTTOM + 22.0) } role="img" aria-label=(self.title) {
                (axis.backdrop())
                @for &level in &levels {
                    line.grid x1=(LEFT) x2=(RIGHT) y1=(y(level)) y2=(y(level)) {}
                    text.left x=(LEFT - 8.0) y=(y(level) + 4.0) { (level) }
                }
                @if let Some(limit) = self.limit { line.limit x1=(LEFT) x2=(RIGHT) y1=(y(limit)) y2=(y(limit)) {} }
                @for (place, line) in self.lines.iter().enumerate().rev() { path class={ "line" (place) } d=(line.path(axis, y)) {} }
                @for second in (0..seconds).step_by(stride) {
                    @let (from, to) = (second as f64, (second + stride) as f64);
                    rect.column x=(axis.x(from)) y=(TOP) width=(axis.width(from, to)) height=(BOTTOM - TOP) {
                        title { (second) " s" @for line in &self.lines {
                            @if let Some(value) = line.values[second] { "\n" (line.name) ": " (value) " " (self.unit) }
                        } }
                    }
                }
            }
        } }
    }
}

impl Line {
    /// Broken wherever a second has no value.
    fn path(&self, axis: &Axis, y: impl Fn(f64) -> f64) -> String {
        let (mut path, mut verb) = (String::new(), 'M');
        for (second, value) in self.values.iter().enumerate() {
            if let Some(value) = value {
                // The empty step shows a lone point as a dot.
                write!(path, "{verb}{} {}h0", axis.x(second as f64 + 0.5), y(*value)).ok();
            }
            verb = if value.is_some() { 'L' } else { 'M' };
        }
        path
    }
}

/// About `count` round numbers from zero, the last of them at or past `top`.
fn ticks(top: f64, count: f64) -> impl Iterator<Item = f64> {
    let rough = (top / count).max(1.0);
    let magnitude = 10f64.powi(rough.log10().floor() as i32);
    let step = magnitude * [1.0, 2.0, 5.0].into_iter().find(|step| step * magnitude >= rough).unwrap_or(10.0);
    (0..=(top / step).ceil() as u32).map(move |tick| f64::from(tick) * step)
}

fn tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}
