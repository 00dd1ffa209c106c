//! Block-wise transfer (RFC 7959), for clients that cut up what would fit in one datagram, as libcoap does.
//!
//! A transfer takes memory, so each of its requests needs a proved address.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use coap_lite::{CoapOption, MessageClass, Packet, ResponseType};
use tidewatch_client::api::Reason;

use super::admission::Sender;
use super::answer::{Answer, REQUEST_BYTES_MAX};
use crate::service::client::address_of;

/// A transfer is kept for so long after its last block, which is as long as RFC 7252 has a client repeat a request.
const LIFETIME: Duration = Duration::from_secs(45);
/// Anyone may have a transfer while there are fewer than so many.
const SHARED: usize = 4096;
/// Beyond that, an address may have a few while all have fewer than so many. Past that the answer is 5.03.
const OWN: usize = 4;
const OPEN_MAX: usize = 2 * SHARED;
/// The most bytes of all kept answers.
const KEPT_BYTES_MAX: usize = 8 << 20;
/// A transfer knows so many of its last blocks again. A body has 72 at most.
const SEEN_MAX: usize = 128;
/// The option of RFC 9175 that tells one body's blocks from another's.
const REQUEST_TAG: CoapOption = CoapOption::Unknown(292);

/// The value of a Block1 or Block2 option.
#[derive(Clone, Copy)]
struct Block(u32);

/// A request's block options, and what it has in common with the others of its transfer.
pub(super) struct Blocks {
    request: Option<Block>,
    answer: Option<Block>,
    name: [u8; 32],
    id: u16,
}

#[derive(Default)]
pub(super) struct Transfers {
    open: BTreeMap<(IpAddr, Option<SocketAddr>, [u8; 32]), Transfer>,
    swept_at: Duration,
    /// Those of the answers that were kept then, and that have been since.
    kept_bytes: usize,
}

#[derive(Default)]
struct Transfer {
    body: Vec<u8>,
    /// The message IDs of its last blocks, each with a short hash of its bytes.
    seen: VecDeque<(u16, [u8; 2])>,
    answer: Option<(ResponseType, Vec<u8>)>,
    used_at: Duration,
}

impl Block {
    const FIRST_LARGEST: Self = Self(6);

    fn of(packet: &Packet, option: CoapOption) -> Option<Self> {
        let value = packet.get_first_option(option)?;
        Some(Self(value.iter().fold(0, |sum: u32, &byte| sum.saturating_mul(256) | u32::from(byte))))
    }

    fn is_sound(self) -> bool {
        self.0 < 1 << 24 && self.0 & 7 < 7
    }

    fn size(self) -> usize {
        16 << (self.0 & 7)
    }

    fn start(self) -> usize {
        (self.0 >> 4) as usize * self.size()
    }

    fn has_more(self) -> bool {
        self.0 & 8 != 0
    }

    fn value(self, has_more: bool) -> Vec<u8> {
        let value = self.0 & !8 | u32::from(has_more) << 3;
        value.to_be_bytes()[value.leading_zeros() as usize / 8..].to_vec()
    }
}

impl Blocks {
    /// `None` for a request that has neither option.
    pub(super) fn of(packet: &Packet) -> Option<Self> {
        let [request, answer] = [CoapOption::Block1, CoapOption::Block2].map(|it| Block::of(packet, it));
        request.or(answer).map(|_| Self { request, answer, name: name(packet), id: packet.header.message_id })
    }

    /// For a request whose answer is cut into blocks even if it has not asked for that.
    pub(super) fn for_long_answer(packet: &Packet) -> Self {
        let [request, answer] = [CoapOption::Block1, CoapOption::Block2].map(|it| Block::of(packet, it));
        Self {
            request,
            answer: answer.or(Some(Block::FIRST_LARGEST)),
            name: name(packet),
            id: packet.header.message_id,
        }
    }

    /// Whether the request needs no other to be understood.
    pub(super) fn is_whole(&self) -> bool {
        self.request.is_none_or(|block| block.0 < 7) && self.answer.is_none_or(|block| block.0 & !8 < 7)
    }
}

fn name(packet: &Packet) -> [u8; 32] {
    let options = [CoapOption::UriPath, REQUEST_TAG].map(|it| packet.get_option(it));
    blake3::hash(format!("{options:?}").as_bytes()).into()
}

impl Transfer {
    /// Notes a block, and returns whether it has come before.
    fn has_seen(&mut self, id: u16, payload: &[u8]) -> bool {
        let &[first, second, ..] = blake3::hash(payload).as_bytes();
        let is_copy = self.seen.contains(&(id, [first, second]));
        if !is_copy {
            self.seen.truncate(SEEN_MAX - 1);
            self.seen.push_front((id, [first, second]));
        }
        is_copy
    }
}

impl Transfers {
    /// Replaces the last block's payload with the whole body. Any other block is answered at once.
    pub(super) fn assemble(
        &mut self,
        now: Duration,
        sender: Sender,
        blocks: &Blocks,
        payload: &mut Vec<u8>,
    ) -> Result<(), Answer> {
        let error = |code, why: &str| Answer::Error(code, why.into());
        let incomplete = || error(ResponseType::RequestEntityIncomplete, "begin again with block 0");
        if blocks.is_whole() {
            return Ok(());
        } else if ![blocks.request, blocks.answer].into_iter().flatten().all(Block::is_sound) {
            return Err(error(ResponseType::BadRequest, "a block has 16 to 1,024 bytes"));
        } else if !sender.is_proved {
            return Err(Answer::Challenge { logged: None });
        }
        let transfer =
            self.find(now, sender.peer, blocks).ok_or_else(|| Answer::refused(Reason::Overloaded))?;
        if let Some(block) = blocks.answer.filter(|block| block.start() > 0) {
            let kept = transfer.answer.clone().filter(|(_, payload)| block.start() < payload.len());
            return Err(kept.map_or_else(incomplete, |(code, payload)| Answer::Payload(code, payload)));
        }
        let Some(block) = blocks.request else { return Ok(()) };
        let place = block.start()..block.start() + payload.len();
        if place.end > REQUEST_BYTES_MAX {
            return Err(error(ResponseType::RequestEntityTooLarge, "a body holds 1,152 bytes at most"));
        } else if place.start > transfer.body.len() {
            return Err(incomplete());
        }
        // A late copy of a block must not drop those after it, nor become part of a later body.
        let is_copy = transfer.has_seen(blocks.id, payload);
        if transfer.body.get(place.clone()) != Some(payload) {
            if is_copy {
                return Err(incomplete());
            }
            transfer.body.splice(place.start.., payload.drain(..));
        }
        if block.has_more() {
            return Err(Answer::Payload(ResponseType::Continue, Vec::new()));
        }
        *payload = transfer.body[..place.end].to_vec();
        Ok(())
    }

    /// Gives a successful answer its block options, and cuts it down to the block that was asked for.
    pub(super) fn cut(&mut self, now: Duration, sender: Sender, blocks: &Blocks, packet: &mut Packet) {
        let MessageClass::Response(code) = packet.header.code else { return };
        if code.is_error() {
            return;
        }
        if let Some(block) = blocks.request {
            packet.add_option(CoapOption::Block1, block.value(block.has_more()));
        }
        let is_cut = |block: &Block| sender.is_proved && packet.payload.len() > block.size();
        let Some(block) = blocks.answer.filter(is_cut) else { return };
        // With no room to keep it, the whole answer is of more use than none.
        self.kept_bytes += if block.start() == 0 { packet.payload.len() } else { 0 };
        let has_room = block.start() > 0 || self.kept_bytes <= KEPT_BYTES_MAX;
        let Some(transfer) = self.find(now, sender.peer, blocks).filter(|_| has_room) else { return };
        let (_, whole) = transfer.answer.insert((code, std::mem::take(&mut packet.payload)));
        packet.payload.extend(whole.iter().skip(block.start()).take(block.size()));
        packet.add_option(CoapOption::Block2, block.value(block.start() + block.size() < whole.len()));
        packet.add_option(CoapOption::ETag, blake3::hash(whole).as_bytes()[..4].into());
    }

    /// The transfer, which is begun if there is none and there is room.
    fn find(&mut self, now: Duration, peer: SocketAddr, blocks: &Blocks) -> Option<&mut Transfer> {
        if now >= self.swept_at + Duration::from_secs(1) {
            self.swept_at = now;
            self.open.retain(|_, transfer| now < transfer.used_at + LIFETIME);
            self.kept_bytes =
                self.open.values().flat_map(|it| &it.answer).map(|(_, bytes)| bytes.len()).sum();
        }
        let address = address_of(peer.ip());
        let key = (address, Some(peer), blocks.name);
        let mut own = self.open.range((address, None, [0; 32])..).take_while(|(key, _)| key.0 == address);
        let limit = if own.nth(OWN - 1).is_none() { OPEN_MAX } else { SHARED };
        let has_room = self.open.len() < limit || self.open.contains_key(&key);
        let transfer = has_room.then(|| self.open.entry(key).or_default())?;
        transfer.used_at = now;
        Some(transfer)
    }
}
