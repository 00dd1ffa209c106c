//! `/rosters/EPOCH/…`: the change that ended an epoch, in the few parts that firmware needs, each in one datagram.

use std::collections::HashMap;

use tidewatch_proof::{Order, Roster};

use super::answer::encode;

/// Every page of keys but the last has so many items.
const PAGE_ITEMS: usize = 11;

#[derive(Clone, Copy)]
pub(super) enum Part {
    Order,
    Closing,
    /// The keys of the holders who could end the epoch, from this place on.
    Holders(usize),
    /// The next roster's vote keys, from this place on.
    Nodes(usize),
}

/// `None` unless that epoch has ended.
pub(super) fn payload(roster: &Roster, epoch: u32, part: Part) -> Option<Vec<u8>> {
    let closing = &roster.transition(epoch)?.closing;
    let (old, new) = (roster.edition(epoch)?, roster.edition(epoch + 1)?);
    Some(match part {
        Part::Order => {
            let Order { terms, holders, signature } = Order::of(&closing.order)?;
            let digests = new.digests();
            let fields: [&[u8]; 8] = [
                &old.hash,
                &new.seated_in.to_le_bytes(),
                digests.as_flattened(),
                &terms.text.root,
                &terms.text.bytes.to_le_bytes(),
                &holders.to_le_bytes(),
                &signature.0,
                &[old.authority.map_or(0, |authority| authority.threshold)],
            ];
            fields.concat()
        }
        Part::Closing => encode(&closing.mark, false, None),
        Part::Holders(from) => {
            let holders = old.authority.iter().flat_map(|authority| &authority.holders);
            page(&[], holders.map(|holder| &holder.key).skip(from))
        }
        Part::Nodes(from) => page(old.vote_keys, new.vote_keys.iter().skip(from)),
    })
}

/// A run of keys that the gauge has in `known` takes five bytes.
fn page<'a>(known: &[[u8; 96]], keys: impl Iterator<Item = &'a [u8; 96]>) -> Vec<u8> {
    let places: HashMap<_, u16> = known.iter().zip(0..).collect();
    let keys = Vec::from_iter(keys.map(|key| (places.get(key).copied(), key)));
    let runs = keys.chunk_by(|one, next| one.0.is_some_and(|place| next.0 == Some(place + 1)));
    let items = runs.take(PAGE_ITEMS).flat_map(|run| match run[0] {
        (Some(place), _) => [&[0][..], &place.to_le_bytes(), &(run.len() as u16).to_le_bytes()].concat(),
        (None, key) => [&[1][..], key].concat(),
    });
    items.collect()
}
