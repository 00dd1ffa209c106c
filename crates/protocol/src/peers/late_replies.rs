//! Whether a stall may be the work of a full link. This is a far weaker sign than [a queue](crate::peers::bottleneck) needs,
//! so that all nodes see it, however few of their probes come back. An outage loses replies, and delays none.

use crate::Time;
use crate::tuning::{LATE_REPLIES_LEAD, SHARED_QUEUE_MIN, SURVEY_EVERY};

#[derive(Default)]
pub(crate) struct LateReplies {
    /// How many more of the recent replies from other sites were late than prompt, and since when any have been.
    lead: u8,
    since: Time,
    /// When that last showed a full link.
    shown_at: Option<Time>,
}

impl LateReplies {
    /// Notes a reply from a site whose quickest has taken `least`. Its members lie at different distances.
    pub(crate) fn note(&mut self, trip: Time, least: Time, now: Time) {
        if trip.saturating_sub(least) < SHARED_QUEUE_MIN.max(least / 3) {
            self.lead = self.lead.saturating_sub(1);
            return;
        }
        if self.lead == 0 {
            self.since = now;
        }
        self.lead = (self.lead + 1).min(LATE_REPLIES_LEAD);
        // The replies that a pause has held up all come at once.
        if self.lead == LATE_REPLIES_LEAD && now >= self.since + SURVEY_EVERY {
            self.shown_at = Some(now);
        }
    }

    pub(crate) fn have_come_since(&self, since: Time) -> bool {
        self.shown_at >= Some(since)
    }
}

#[test]
fn only_replies_that_go_on_coming_late_show_a_full_link() {
    let shows = |apart_ms: u32, trips_ms: &[u64]| {
        let mut replies = LateReplies::default();
        for (turn, &trip) in (0..).zip(trips_ms) {
            let now = Time::from_millis(1) * apart_ms * turn;
            replies.note(Time::from_millis(trip), Time::from_millis(600), now);
        }
        replies.have_come_since(Time::ZERO)
    };
    assert!(shows(300, &[900, 900, 650, 900, 900, 650, 650, 650]), "a queue that has drained");
    assert!(!shows(300, &[790; 8]), "the site's furthest members");
    assert!(!shows(300, &[900, 650, 900, 900, 650, 650, 900]), "jitter");
    assert!(!shows(1, &[4000; 8]), "a pause");
}
