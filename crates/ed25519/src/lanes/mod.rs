//! A batch's sum with vector instructions, one point in each lane.
//!
//! `curve25519-dalek` spreads one point over four lanes and decodes points one by one. Here each lane
//! hashes a message and decodes a point of its own, and then runs Pippenger's bucket method for one stretch of the weights.
//! No secret ever comes this way, and a batch that fails here is checked again by the libraries, so a
//! slip here cannot refuse a sound batch.
//!
//! [`ifma`] and [`fma`] hold the vector operations of two kinds of CPU. All the rest is common to both. It is
//! written in macros, because only a function that names its CPU's features can use them without `unsafe`.

mod field;
mod fma;
mod ifma;
mod point;
mod sha512;
mod sum;

pub(crate) use self::sum::Addend;
use super::Backend;

/// Those that this CPU can run, quickest first.
pub(super) fn available() -> impl Iterator<Item = Backend> {
    let ifma = Backend {
        name: "AVX-512 IFMA",
        hashes: ifma::sha512::hashes,
        has_small_order: ifma::has_small_order,
    };
    let fma =
        Backend { name: "AVX2 and FMA", hashes: fma::sha512::hashes, has_small_order: fma::has_small_order };
    [ifma::is_available().then_some(ifma), fma::is_available().then_some(fma)]
        .into_iter()
        .flatten()
        .filter(|_| !cfg!(portable))
}
