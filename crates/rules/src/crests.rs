//! The further figures of a flood. An edit of its rule may rule out the first, by a higher threshold, and the highest, by `valid`.

use crate::{Rule, Take, Vote};

/// The most that are kept of one gauge.
const FIGURES_MAX: usize = 8;

/// Adds one to those that are kept, lowest first. The lowest and the highest stay, and between them those that lie furthest
/// below the next, as a true crest does below a failure code. A sum keeps only its highest, since `valid` does not bound it.
pub(crate) fn add(kept: &mut Vec<Vote>, rule: &Rule, vote: Vote) {
    let Err(place) = kept.binary_search_by_key(&vote.figure, |it| it.figure) else { return };
    kept.insert(place, vote);
    if rule.take == Take::Sum {
        kept.drain(..kept.len() - 1);
    } else if kept.len() > FIGURES_MAX
        && let Some(place) =
            (1..FIGURES_MAX).min_by_key(|it| kept[it + 1].figure.0.abs_diff(kept[*it].figure.0))
    {
        kept.remove(place);
    }
}
