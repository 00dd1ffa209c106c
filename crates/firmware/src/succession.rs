//! Checking one change of the roster, a datagram at a time. `docs/coap.md` lays the parts out.
//!
//! The next roster's hash covers its nodes' keys and its authority. The present holders must have signed that hash, which
//! retired nodes cannot forge. The present nodes must have sealed it, so it is not an order that was signed and then
//! dropped. Only then is a key written to flash, and only all of them together come into force.

use bls12_381::{G2Affine, G2Projective};
use sha2::{Digest, Sha256};

use crate::chain::Hash;
use crate::receipt::Mark;
use crate::software::is_signed;
use crate::{Edition, KeyStore, Keys, Verifier};

const ROSTER_TAG: &[u8] = b"\x12tidewatch/2/roster";
const ORDER_TAG: &[u8] = b"\x11tidewatch/2/order";
/// Every page of keys but the last has so many items, so that a liar cannot draw them out.
const PAGE_ITEMS: usize = 11;

/// What is to be fetched next. Keys are fetched from a place on.
#[derive(Clone, Copy, Default)]
pub(crate) enum Part {
    #[default]
    Order,
    Closing,
    Holders(u16),
    Nodes(u16),
}

#[derive(Default)]
pub(crate) struct Succession {
    part: Part,
    order: Option<Order>,
    /// Of the keys so far.
    hasher: Sha256,
    /// The sum of those holders' keys who are said to have signed.
    signers: G2Projective,
}

#[derive(Clone, Copy)]
struct Order {
    roster: Hash,
    next: Edition,
    vote_keys: Hash,
    /// The text's root and length.
    text: [u8; 36],
    holders: u16,
    signature: [u8; 48],
}

impl Succession {
    pub(crate) fn part(&self) -> Part {
        self.part
    }

    /// Takes that part. After a change's last, the store has the next edition, and the next change begins.
    /// `None` if the part is false or the store has failed. The change must then be begun afresh.
    pub(crate) fn take(
        &mut self,
        keys: &mut impl Keys,
        verifier: &mut Verifier,
        payload: &[u8],
    ) -> Option<()> {
        match self.part {
            Part::Order => self.take_order(keys.store()?, payload),
            Part::Closing => {
                let (mark, roster) = (Mark::parse(payload.strip_prefix(&[3])?)?, self.order?.roster);
                (mark.roster() == roster).then(|| verifier.verify_mark(keys, mark))??;
                let store = keys.store()?;
                if store.edition()?.authority == Edition::NO_AUTHORITY {
                    return self.begin_nodes(store);
                }
                self.part = Part::Holders(0);
                Some(())
            }
            Part::Holders(from) => self.take_holders(keys.store()?, from, payload),
            Part::Nodes(from) => self.take_nodes(keys.store()?, from, payload),
        }
    }

    fn take_order(&mut self, store: &dyn KeyStore, payload: &[u8]) -> Option<()> {
        let (epoch, rest) = (store.edition()?.epoch.checked_add(1)?, &mut payload.get(32..)?);
        let (seated_in, vote_keys, authority, text) =
            (u32::from_le_bytes(take(rest)?), take(rest)?, take(rest)?, take(rest)?);
        let hasher = Sha256::new_with_prefix(ROSTER_TAG).chain_update(store.valley().network);
        let fields = &payload[..payload.len() - rest.len()];
        let roster = hasher.chain_update(epoch.to_le_bytes()).chain_update(fields).finalize().into();
        let (holders, signature, [threshold]) = (u16::from_le_bytes(take(rest)?), take(rest)?, take(rest)?);
        let next = Edition { epoch, seated_in, authority };
        self.order = Some(Order { roster, next, vote_keys, text, holders, signature });
        (self.part, self.hasher) = (Part::Closing, Sha256::new_with_prefix([threshold]));
        (holders.count_ones() >= threshold.into()).then_some(())
    }

    fn take_holders(&mut self, store: &mut dyn KeyStore, from: u16, mut page: &[u8]) -> Option<()> {
        let (order, edition) = (self.order?, store.edition()?);
        for place in (from..).take(PAGE_ITEMS) {
            let ([1], key) = (take(&mut page)?, take(&mut page)?) else { return None };
            self.hasher.update(key);
            let unseen = order.holders.checked_shr(place.into())?;
            if unseen & 1 == 1 {
                self.signers = self.signers.add_mixed(&decompress(&key)?);
            }
            if self.has_reached(edition.authority) {
                let message = [
                    ORDER_TAG,
                    &store.valley().network,
                    &edition.epoch.to_le_bytes(),
                    &order.roster,
                    &order.text,
                ];
                let is_ordered = unseen <= 1 && is_signed(&self.signers.into(), &message, &order.signature);
                return is_ordered.then(|| self.begin_nodes(store))?;
            }
            self.part = Part::Holders(place + 1);
        }
        Some(())
    }

    fn begin_nodes(&mut self, store: &mut dyn KeyStore) -> Option<()> {
        if self.order?.next.seated_in == store.edition()?.seated_in {
            return self.commit(store, 0);
        }
        (self.part, self.hasher) = (Part::Nodes(0), Sha256::new());
        Some(())
    }

    fn take_nodes(&mut self, store: &mut dyn KeyStore, mut count: u16, mut page: &[u8]) -> Option<()> {
        for _ in 0..PAGE_ITEMS {
            if take(&mut page)? == [1] {
                self.stage(store, &mut count, decompress(&take(&mut page)?)?)?;
            } else {
                let [first, length] =
                    [take(&mut page)?, take(&mut page)?].map(u16::from_le_bytes).map(usize::from);
                for place in first..=first + length.checked_sub(1)? {
                    let key = G2Affine::from_uncompressed_unchecked(store.valley().vote_keys.get(place)?);
                    self.stage(store, &mut count, key.into_option()?)?;
                }
            }
            if self.has_reached(self.order?.vote_keys) {
                return self.commit(store, count.into());
            }
        }
        self.part = Part::Nodes(count);
        Some(())
    }

    fn stage(&mut self, store: &mut dyn KeyStore, count: &mut u16, key: G2Affine) -> Option<()> {
        self.hasher.update(key.to_compressed());
        let place = core::mem::replace(count, count.checked_add(1)?);
        store.stage(place.into(), &key.to_uncompressed()).then_some(())
    }

    fn commit(&mut self, store: &mut dyn KeyStore, staged: usize) -> Option<()> {
        store.commit(&core::mem::take(self).order?.next, staged).then_some(())
    }

    fn has_reached(&self, hash: Hash) -> bool {
        self.hasher.clone().finalize()[..] == hash
    }
}

/// The dear check of the subgroup is left out. The nodes have made it, and a key is used only once its hash has held.
fn decompress(key: &[u8; 96]) -> Option<G2Affine> {
    G2Affine::from_compressed_unchecked(key).into_option()
}

fn take<const BYTES: usize>(rest: &mut &[u8]) -> Option<[u8; BYTES]> {
    rest.split_off(..BYTES)?.try_into().ok()
}
