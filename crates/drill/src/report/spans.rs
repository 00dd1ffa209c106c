//! Stretches of time in which a clock stands still.

use std::ops::Range;

use crate::record::{Millis, NEVER_MS};

/// Spans in order, none touching another.
#[derive(Debug, Default)]
pub(super) struct Spans(Vec<Range<Millis>>);

impl FromIterator<Range<Millis>> for Spans {
    fn from_iter<T: IntoIterator<Item = Range<Millis>>>(spans: T) -> Self {
        let mut sorted: Vec<_> = spans.into_iter().filter(|span| !span.is_empty()).collect();
        sorted.sort_by_key(|span| span.start);
        sorted.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            if touches {
                kept.end = kept.end.max(next.end);
            }
            touches
        });
        Self(sorted)
    }
}

impl Spans {
    pub(super) fn contains(&self, time: Millis) -> bool {
        self.0.iter().any(|span| span.contains(&time))
    }

    /// The time from `from` to `to` that lies outside every span. What never ended stays endless.
    pub(super) fn outside(&self, from: Millis, to: Millis) -> Millis {
        if to == NEVER_MS {
            return NEVER_MS;
        }
        let inside: Millis =
            self.0.iter().map(|span| span.end.min(to).saturating_sub(span.start.max(from))).sum();
        to.saturating_sub(from) - inside
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_spans_are_left_out_once() {
        let spans: Spans = [30..50, 10..20, 15..35, 70..80].into_iter().collect();
        assert_eq!(spans.outside(0, 100), 50);
        assert_eq!(spans.outside(12, 48), 0);
        assert_eq!(spans.outside(45, 75), 20);
        assert_eq!(spans.outside(45, NEVER_MS), NEVER_MS);
        assert!(spans.contains(10) && !spans.contains(50));
    }
}
