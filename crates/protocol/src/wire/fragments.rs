//! A piece of the log as datagrams. The first `count` fragments are its bytes, and the rest are Reed-Solomon parity, so
//! any `count` of them restore it.

use std::collections::BTreeMap;

use tidewatch_proof::Entry;

use crate::PIECE_ENTRIES;
use crate::wire::erasure;
use crate::wire::message::{Fragment, Span};

/// The bytes of a piece in one datagram.
pub(crate) const FRAGMENT_BYTES: usize = 1144;

// A request has a bit for each fragment, even if delta coding adds an eighth and the proof is at its longest.
const _: () = assert!(PIECE_ENTRIES as usize * Entry::BYTES_MAX * 9 / 8 + 4096 <= 128 * FRAGMENT_BYTES);

/// How many more fragments must be sent for so many to arrive, nearly always, when a fifth are lost.
pub(crate) fn parity_for(count: usize) -> usize {
    count / 3 + 3
}

/// All the fragments of a piece that takes so many. A lone one has no parity, and is sent for each copy of its request.
pub(crate) fn with_parity(count: usize) -> usize {
    if count == 1 { 1 } else { (count + parity_for(count)).min(u128::BITS as usize) }
}

/// The fragments of a piece whose bits are set.
pub(crate) fn cut(span: Span, piece: &[u8], wanted: u128) -> impl Iterator<Item = Fragment> + use<> {
    let mut parts = Vec::from_iter(piece.chunks(FRAGMENT_BYTES).map(<[u8]>::to_vec));
    let count = parts.len();
    if (count..with_parity(count)).any(|index| wanted >> index & 1 == 1) {
        let mut shards = padded(piece, count * FRAGMENT_BYTES);
        erasure::append_parity(&mut shards, count, with_parity(count) - count);
        parts.extend(shards.chunks(FRAGMENT_BYTES).skip(count).map(<[u8]>::to_vec));
    }
    let parts = (0..).zip(parts).filter(move |(index, _)| wanted >> index & 1 == 1);
    parts.map(move |(index, bytes)| Fragment { span, index, count: count as u8, bytes })
}

/// The piece of `count` fragments that these are of, if they are enough. It may end in padding.
pub(crate) fn join(count: usize, parts: &BTreeMap<usize, &[u8]>) -> Option<Vec<u8>> {
    if *parts.keys().nth(count.checked_sub(1)?)? < count {
        return Some(Vec::from_iter(parts.values().take(count).copied()).concat());
    }
    let longest = parts.values().map(|part| part.len()).max()?;
    let parts = Vec::from_iter(parts.iter().take(count).map(|(&index, part)| (index, padded(part, longest))));
    let shards = Vec::from_iter(parts.iter().map(|(index, part)| (*index, part.as_slice())));
    erasure::restore(count, with_parity(count), &shards)
}

/// The code takes shards of one even length.
fn padded(part: &[u8], bytes: usize) -> Vec<u8> {
    let mut part = part.to_vec();
    part.resize(bytes.next_multiple_of(2), 0);
    part
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_count_of_the_fragments_restore_a_piece_of_any_size_and_fewer_do_not() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for count in (1..=128).chain([1; 20]) {
            let bytes = count * FRAGMENT_BYTES - rng.random_range(0..FRAGMENT_BYTES);
            let piece = Vec::from_iter((0..bytes).map(|_| rng.random::<u8>()));
            let mut all = Vec::from_iter(cut(Span { start: 0, end: 1, size: 1 }, &piece, u128::MAX));
            all.shuffle(&mut rng);
            let some = |taken| all.iter().take(taken).map(|it| (it.index.into(), &it.bytes[..])).collect();
            assert!(join(count, &some(count)).unwrap().starts_with(&piece), "{bytes} bytes");
            assert_eq!(join(count, &some(count - 1)), None);
        }
    }

    #[test]
    fn empty_parity_restores_nothing() {
        assert_eq!(join(2, &[(1, &[][..]), (2, &[])].into()), None);
    }
}
