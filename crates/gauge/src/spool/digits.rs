//! A row is known by the logger's own time and digits, though the spool has only the values that they were converted to.
//!
//! So the spool keeps each conversion that it has had. A value that differs from the stored one for its time is turned back
//! into the logger's digits, and is a repeat if an earlier conversion makes the stored value of them.
//!
//! Spools before version 4 noted no conversions. Their rows are known again if a change of what is declared explains three
//! that follow each other: with no `offset`, a shift is the logger's correction. A correction stands out among rows that
//! agree, and fewer than three may be either. Rows that have come again and agreed were stored under a noted conversion, so
//! whatever changes them later is a correction.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewatch_proof::{Kind, Measurement};

use super::Spool;
use super::rows::Span;
use crate::decode::Conversion;

/// The most conversions that are kept. The one that was used longest ago is forgotten first.
const CONVERSIONS_MAX: usize = 16;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Digits {
    /// The present one is last.
    conversions: Vec<Conversion>,
    /// The times of the rows that were stored before the first of them.
    unnoted: Option<Span>,
    /// Of each kind, the times among those whose values have come again and agreed.
    agreed: BTreeMap<Kind, Span>,
}

/// A value that comes for a time which has a stored one of its kind.
pub(super) struct Overlap {
    pub(super) time_ms: u64,
    pub(super) value: Measurement,
    pub(super) stored: f64,
}

/// By time and kind, the values that differ from those of an unnoted conversion, and are not shown to be corrections.
#[derive(Default)]
pub(super) struct Unnoted {
    pub(super) repeats: BTreeSet<(u64, Kind)>,
    pub(super) unsure: BTreeSet<(u64, Kind)>,
    /// These do not differ, and nor do two beside them.
    agreed: BTreeSet<(u64, Kind)>,
}

impl Spool {
    /// Takes the conversion of the rows that come from here on. It is committed with the first of them.
    pub(crate) fn convert_by(&mut self, conversion: Conversion) {
        let Digits { conversions, unnoted, .. } = &mut self.state.hot.digits;
        if conversions.is_empty() {
            *unnoted = self.state.hot.dated;
        }
        conversions.retain(|it| *it != conversion);
        conversions.push(conversion);
        conversions.drain(..conversions.len().saturating_sub(CONVERSIONS_MAX));
    }
}

impl Digits {
    /// Whether the digits of this value have given the `stored` one under an earlier conversion.
    pub(super) fn gave(&self, value: &Measurement, stored: f64) -> bool {
        let Some((present, earlier)) = self.conversions.split_last() else { return false };
        earlier.iter().any(|it| present.gave(value, it, stored))
    }

    /// Judges all the overlaps of the rows that are being stored, in their order.
    pub(super) fn judge_unnoted(&self, overlaps: impl Iterator<Item = Overlap>) -> Unnoted {
        let (mut judged, mut kinds) = (Unnoted::default(), BTreeMap::<Kind, Vec<(u64, (f64, f64))>>::new());
        let Some(span) = self.unnoted else { return judged };
        // No scale changes a 0, so dry rows say nothing of the wet ones among them.
        for it in overlaps.filter(|it| span.contains(it.time_ms) && (it.stored, it.value.value) != (0.0, 0)) {
            kinds.entry(it.value.kind).or_default().push((it.time_ms, (it.stored, it.value.to_f64())));
        }
        for (kind, rows) in kinds {
            let differ = |rows: &[(u64, (f64, f64))]| rows.iter().all(|(_, (old, new))| old != new);
            let keys = |rows: &[(u64, (f64, f64))]| Vec::from_iter(rows.iter().map(|it| (it.0, kind)));
            let each = self.conversions.iter().map(|it| it.shifts_and_scales(kind));
            let changes = each.fold((false, false), |all, it| (all.0 || it.0, all.1 || it.1));
            if rows.len() < 3 && differ(&rows) && changes != (false, false) {
                judged.unsure.extend(keys(&rows));
            }
            let is_converted =
                |it: &&[_]| differ(it) && Conversion::explains([0, 1, 2].map(|at| it[at].1), changes);
            judged.repeats.extend(rows.windows(3).filter(is_converted).flat_map(keys));
            let agree = |rows: &&[(u64, (f64, f64))]| rows.iter().all(|(_, (old, new))| old == new);
            judged.agreed.extend(rows.windows(3).filter(agree).flat_map(keys));
        }
        for times in [&mut judged.repeats, &mut judged.unsure] {
            times.retain(|(time_ms, kind)| self.agreed.get(kind).is_none_or(|span| !span.contains(*time_ms)));
        }
        judged
    }

    /// Keeps the times of the values that have agreed.
    pub(super) fn learn(&mut self, judged: &Unnoted) {
        for &(time_ms, kind) in &judged.agreed {
            self.agreed.extend(Span::widen(self.agreed.get(&kind).copied(), [time_ms]).map(|it| (kind, it)));
        }
    }
}
