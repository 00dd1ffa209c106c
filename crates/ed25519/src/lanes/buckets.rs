//! The order in which each lane takes a sum's terms: by falling size of their digits in one row.

use std::ops::Range;

/// A term for each lane to add. Terms count from 1, and 0 is the identity.
#[derive(Clone, Copy)]
pub(super) struct Turn<const LANES: usize> {
    pub(super) terms: [u32; LANES],
    /// The lanes whose digit is negative, and those whose term is the last of its size, a bit for each.
    pub(super) negative: u8,
    pub(super) ending: u8,
}

/// Sorts the weights by these bits of each lane's stretch, from the greatest size that a digit can have down to 1.
/// A size that no digit has takes one turn with the identity, so every size ends once in each lane.
#[inline]
pub(super) fn turns<const LANES: usize>(weights: &[i128], bits: &Range<usize>) -> Vec<Turn<LANES>> {
    assert!(weights.len() < 1 << 31, "no batch has so many terms");
    let digits = Vec::from_iter(weights.iter().map(|&weight| digits::<LANES>(weight, bits)));
    // For each size, first how many terms have it, and then where the next of them goes.
    let mut places = vec![[0u32; LANES]; (1 << (bits.len() - 1)) + 1];
    for digits in &digits {
        for (lane, digit) in digits.iter().enumerate() {
            places[usize::from(digit.unsigned_abs())][lane] += 1;
        }
    }
    let (idle, mut ends) = (Turn { terms: [0; LANES], negative: 0, ending: 0 }, [0; LANES]);
    let mut turns = vec![idle; weights.len() + places.len()];
    for places in places[1..].iter_mut().rev() {
        for (lane, (place, end)) in places.iter_mut().zip(&mut ends).enumerate() {
            (*place, *end) = (*end, *end + (*place).max(1));
            turns[*end as usize - 1].ending |= 1 << lane;
        }
    }
    // Digits of 0 follow their lane's last size, where they count for nothing.
    places[0] = ends;
    for (term, digits) in (1..).zip(&digits) {
        for (lane, digit) in digits.iter().enumerate() {
            let place = &mut places[usize::from(digit.unsigned_abs())][lane];
            let turn = &mut turns[*place as usize];
            turn.terms[lane] = term;
            turn.negative |= u8::from(*digit < 0) << lane;
            *place += 1;
        }
    }
    turns.truncate(ends.into_iter().max().unwrap_or(0) as usize);
    turns
}

/// Each lane's digit in a row, by Booth's recoding: a digit whose top bit is set borrows one from the next. The last has
/// none to borrow from, which is just how a sign bit counts.
#[inline]
fn digits<const LANES: usize>(weight: i128, bits: &Range<usize>) -> [i16; LANES] {
    let (shifted, top) = (weight >> bits.start, bits.len() as u32);
    let below = bits.start.checked_sub(1).map_or(weight << 1, |below| weight >> below);
    std::array::from_fn(|lane| {
        let [own, below] = [shifted, below].map(|it| (it >> (lane * 128 / LANES)) as i16);
        (own << (16 - top) >> (16 - top)) + (below & 1)
    })
}
