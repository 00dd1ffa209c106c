//! A batch's sum with vector instructions, one point in each lane.
//!
//! `curve25519-dalek` spreads one point over four lanes and decodes points one by one. Here each lane
//! decodes a point of its own, and then runs Pippenger's bucket method for one digit of the weights.
//! No secret ever comes this way, and a sum that fails here is computed again by that library, so a
//! slip here cannot refuse a sound batch.
//!
//! [`ifma`] and [`fma`] hold the vector operations of two kinds of CPU. All the rest is common to both. It is
//! written in macros, because only a function that names its CPU's features can use them without `unsafe`.

mod field;
mod fma;
mod ifma;
mod point;
mod sum;

use super::Term;

/// Below this many terms, the fixed cost of the lanes is not won back.
pub(super) fn terms_min() -> usize {
    if ifma::is_available() { 9 } else { 33 }
}

/// Whether the terms add up to a point of small order, by each method that this CPU has, quickest first.
#[allow(unsafe_code)]
pub(super) fn verdicts(terms: &[Term]) -> impl Iterator<Item = bool> {
    type Method = unsafe fn(&[Term]) -> bool;
    let methods = [
        ifma::is_available().then_some(ifma::sum_has_small_order as Method),
        fma::is_available().then_some(fma::sum_has_small_order as Method),
    ];
    // SAFETY: each is safe code that needs only the features which the CPU has just been found to have.
    methods.into_iter().flatten().map(|method| unsafe { method(terms) })
}
