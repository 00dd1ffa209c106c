//! The bytes of requests and answers.

use coap_lite::{
    CoapOption, ContentFormat, Header, MessageClass, MessageType, Packet, RequestType, ResponseType,
};
use tidewatch_client::api::UpdateQuery;
use tidewatch_proof::{Entry, FreshProof, Hash, NonceStep, Round, Seal, SensorId};

use super::admission::{Echo, Offer};
use super::answer::{Answer, REQUEST_BYTES_MAX, encode};
use super::blocks::Blocks;
use super::query::{Query, Subject};
use super::{seals, short};
use crate::failure::RETRY_AFTER_S;

/// The option of RFC 9175.
const ECHO: CoapOption = CoapOption::Unknown(252);
/// Our own, from the range for experiments. With it, a gauge gives the disk more time for an old receipt.
const PATIENCE: CoapOption = CoapOption::Unknown(65_000);
/// Ours too. With it, a gauge says that it has given the entries to another node.
const SPARE: CoapOption = CoapOption::Unknown(65_002);
/// Ours too. With it, a crowded node gives the key under which a gauge can tag the Echo value.
const TAG_KEY: CoapOption = CoapOption::Unknown(65_004);
/// Ours too. With it, a node that has just started names the round of its newest seal.
const SEALED: CoapOption = CoapOption::Unknown(65_006);

pub(super) enum Question {
    /// With the index of a receipt whose path the sender has kept.
    Nonce(Hash, Option<u64>),
    Update(UpdateQuery),
    Get(Query),
    Seal(Box<Seal>),
}

/// All that is needed to answer a request.
pub(super) struct Request {
    header: Header,
    token: Vec<u8>,
    echo: Option<Echo>,
    pub(super) blocks: Option<Blocks>,
    /// Whether it has an Accept option, and so is told the answer's format.
    names_format: bool,
    bytes: usize,
}

/// What a request is for.
pub(super) enum Purpose {
    Submit(Submission),
    Ask(Query),
}

pub(super) struct Submission {
    /// At least one.
    pub(super) entries: Vec<Entry>,
    pub(super) has_short_form: bool,
    pub(super) resource: Resource,
    /// What it asked for, if it may come from a stranger to a private log.
    pub(super) distrusted: Option<Resource>,
    /// The index of a receipt whose path the gauge has kept.
    pub(super) known_index: Option<u64>,
    pub(super) is_patient: bool,
    pub(super) is_spare: bool,
}

/// What a request is to be answered with.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Resource {
    /// `/e`.
    Word,
    /// `/`, for which both request and answer are as short as they can be.
    Progress,
    /// `/r`.
    Receipt,
    /// `/w`, which is `/r` with a separate response (RFC 7252, section 5.2.2) if the receipt has to be waited for.
    SeparateReceipt,
    /// `/s`, which is `/w` with the sensor's sealed state in place of the receipt.
    State,
    /// `/l`, for the receipt of the sensor's last entry in the log. A gauge whose numbers are taken goes on from there.
    Latest,
}

impl Request {
    /// `None` for a datagram that gets no answer at all. The packet is left for [`purpose`], unless it is refused already.
    pub(super) fn parse(datagram: &[u8]) -> Option<(Self, Result<Packet, Answer>)> {
        let packet = Packet::from_bytes(datagram).ok().filter(|packet| packet.header.get_version() == 1)?;
        let is_request = u8::from(packet.header.code) >> 5 == 0 && packet.header.code != MessageClass::Empty;
        let refusal = match packet.header.get_type() {
            MessageType::Confirmable if !is_request => Some(Answer::Reset),
            MessageType::NonConfirmable if !is_request || has_unknown_critical_option(&packet) => {
                return None;
            }
            MessageType::Confirmable | MessageType::NonConfirmable => refusal(&packet, datagram.len()),
            MessageType::Acknowledgement | MessageType::Reset => return None,
        };
        Some((Self::of(&packet, datagram.len()), refusal.map_or(Ok(packet), Err)))
    }

    /// A well-formed request that may have to wait for a round or the disk, and what it asks for. Later blocks of an answer are not among them.
    pub(super) fn parse_question(datagram: &[u8]) -> Option<(Self, Question)> {
        let packet = Packet::from_bytes(datagram).ok()?;
        let question = match path(&packet)[..] {
            [b"n"] => Question::Nonce(packet.payload[..].try_into().ok()?, known_index(&packet)),
            [b"seal"] => Question::Seal(seals::decode(&packet.payload)?.into()),
            [b"u"] => Question::Update(borsh::from_slice(&packet.payload).ok()?),
            ref path => {
                let subject = Subject::at(path)?;
                Question::Get(Query { subject, known_index: known_index(&packet) })
            }
        };
        let method = if let Question::Get(_) = question { RequestType::Get } else { RequestType::Post };
        let is_request = packet.header.get_version() == 1
            && packet.header.code == MessageClass::Request(method)
            && matches!(packet.header.get_type(), MessageType::Confirmable | MessageType::NonConfirmable)
            && refusal(&packet, datagram.len()).is_none()
            && Blocks::of(&packet).is_none_or(|blocks| blocks.is_whole());
        let mut request = Self::of(&packet, datagram.len());
        if let Question::Update(_) = question {
            request.blocks = Some(Blocks::for_long_answer(&packet));
        }
        is_request.then_some((request, question))
    }

    fn of(packet: &Packet, bytes: usize) -> Self {
        let echo = packet.get_first_option(ECHO).and_then(|echo| echo.as_slice().try_into().ok());
        let token = packet.get_token().to_vec();
        let (blocks, names_format) = (Blocks::of(packet), packet.get_option(CoapOption::Accept).is_some());
        Self { header: packet.header.clone(), token, echo, blocks, names_format, bytes }
    }

    pub(super) fn id(&self) -> u16 {
        self.header.message_id
    }

    pub(super) fn echo(&self) -> Option<Echo> {
        self.echo
    }

    /// An empty acknowledgement, if the request is confirmable. The answer then needs a message of its own.
    pub(super) fn acknowledge(&mut self) -> Option<Vec<u8>> {
        let is_confirmable = self.header.get_type() == MessageType::Confirmable;
        self.header.set_type(MessageType::NonConfirmable);
        self.empty(MessageType::Acknowledgement).filter(|_| is_confirmable)
    }

    /// The datagram to send back. Unless the address `is_proved`, it is no longer than the request was. `cut` makes a block of it.
    pub(super) fn answer(
        &self,
        answer: Answer,
        offer: Option<Offer>,
        sealed: Option<Round>,
        is_proved: bool,
        cut: impl FnOnce(&Blocks, &mut Packet),
    ) -> Option<Vec<u8>> {
        let mut packet = Packet::new();
        // A gauge's own message IDs do not repeat for a while, so they serve for non-confirmable answers too.
        packet.header.message_id = self.id();
        let (code, payload) = match answer {
            Answer::Taken { is_logged, lag } => {
                let [low, high] = u16::try_from(lag.as_millis()).unwrap_or(u16::MAX).to_le_bytes();
                (ResponseType::Changed, vec![is_logged.into(), low, high])
            }
            Answer::Progress { logged } => (ResponseType::Changed, progress(logged)),
            Answer::Receipt { receipt, is_as_sent, known_index } => {
                (ResponseType::Changed, encode(&receipt, is_as_sent, known_index))
            }
            Answer::Fresh { proof, known_index } => {
                (ResponseType::Changed, encode_fresh(&proof, known_index))
            }
            Answer::Challenge { logged } => {
                // An error's payload is taken for text unless it says otherwise.
                if logged.is_some() {
                    packet.set_content_format(ContentFormat::ApplicationOctetStream);
                }
                (ResponseType::Unauthorized, progress(logged))
            }
            Answer::Payload(code, payload) => (code, payload),
            Answer::NeedsFullForm => (ResponseType::PreconditionFailed, Vec::new()),
            Answer::Error(code, why) => (code, why.into_bytes()),
            Answer::Reset => return self.empty(MessageType::Reset),
        };
        let is_confirmable = self.header.get_type() == MessageType::Confirmable;
        packet.header.set_type(if is_confirmable {
            MessageType::Acknowledgement
        } else {
            MessageType::NonConfirmable
        });
        (packet.header.code, packet.payload) = (MessageClass::Response(code), payload);
        packet.set_token(self.token.clone());
        if let Some(Offer { echo, tag_key }) = offer {
            packet.add_option(ECHO, echo.into());
            tag_key.into_iter().for_each(|key| packet.add_option(TAG_KEY, key.into()));
        }
        if code == ResponseType::ServiceUnavailable {
            packet.add_option(CoapOption::MaxAge, vec![RETRY_AFTER_S as u8]);
        }
        if self.names_format && !code.is_error() && !packet.payload.is_empty() {
            packet.set_content_format(ContentFormat::ApplicationOctetStream);
        }
        if let Some(blocks) = &self.blocks {
            cut(blocks, &mut packet);
        }
        let fits = |datagram: &Vec<u8>| is_proved || datagram.len() <= self.bytes;
        let naming_round = sealed.and_then(|round| {
            let mut packet = packet.clone();
            packet.add_option(SEALED, round.to_le_bytes().into());
            packet.to_bytes().ok().filter(fits)
        });
        naming_round.or_else(|| packet.to_bytes_unlimited().ok().filter(fits)).or_else(|| {
            // Only the words of an error can be too long.
            packet.payload.clear();
            packet.to_bytes().ok().filter(fits)
        })
    }

    fn empty(&self, kind: MessageType) -> Option<Vec<u8>> {
        let mut packet = Packet::new();
        packet.header.set_type(kind);
        (packet.header.code, packet.header.message_id) = (MessageClass::Empty, self.id());
        packet.to_bytes().ok()
    }
}

impl Submission {
    /// A state's hashes let readings be guessed, so a stranger gets only the receipt of what it has sent.
    pub(super) fn distrust(&mut self) {
        self.distrusted = Some(self.resource).filter(|it| matches!(it, Resource::State | Resource::Latest));
        if self.resource == Resource::State {
            self.resource = Resource::SeparateReceipt;
        }
    }

    pub(super) fn last(&self) -> &Entry {
        self.entries.last().expect("a submission is never empty")
    }
}

impl Resource {
    pub(super) fn has_receipt(self) -> bool {
        matches!(self, Self::Receipt | Self::SeparateReceipt | Self::State | Self::Latest)
    }

    /// Whether that receipt is of what holds the last entry's number.
    pub(super) fn has_own_receipt(self) -> bool {
        matches!(self, Self::Receipt | Self::SeparateReceipt)
    }

    /// Whether a request that has to wait is acknowledged, and answered later.
    pub(super) fn may_be_separate(self) -> bool {
        matches!(self, Self::SeparateReceipt | Self::State | Self::Latest)
    }
}

/// What is wrong with a request, whatever it is for.
fn refusal(packet: &Packet, bytes: usize) -> Option<Answer> {
    let error = |code, why: &str| Some(Answer::Error(code, why.into()));
    let octets = [usize::from(ContentFormat::ApplicationOctetStream) as u8];
    let accept = packet.get_first_option(CoapOption::Accept);
    if has_unknown_critical_option(packet) {
        error(ResponseType::BadOption, "a critical option is not known")
    } else if accept.is_some_and(|format| format.iter().skip_while(|&&byte| byte == 0).ne(&octets)) {
        error(ResponseType::NotAcceptable, "answers are application/octet-stream")
    } else if bytes > REQUEST_BYTES_MAX {
        error(ResponseType::RequestEntityTooLarge, "a request holds 1,152 bytes at most")
    } else {
        None
    }
}

/// `latest` gives a sensor's latest entry in the log.
pub(super) fn purpose(
    packet: &Packet,
    latest: impl Fn(SensorId) -> Option<Entry>,
) -> Result<Purpose, Answer> {
    let error = |code, why: &str| Err(Answer::Error(code, why.into()));
    let (path, known_index) = (path(packet), known_index(packet));
    if let Some(subject) = Subject::at(&path) {
        if packet.header.code != MessageClass::Request(RequestType::Get) {
            return error(ResponseType::MethodNotAllowed, "this path takes GET");
        }
        return Ok(Purpose::Ask(Query { subject, known_index }));
    }
    let resource = match path[..] {
        [] => Resource::Progress,
        [b"e"] => Resource::Word,
        [b"r"] => Resource::Receipt,
        [b"w"] => Resource::SeparateReceipt,
        [b"s"] => Resource::State,
        [b"l"] => Resource::Latest,
        [b"n"] => return error(ResponseType::BadRequest, "post a nonce of 32 bytes"),
        [b"seal"] => return error(ResponseType::BadRequest, "post a seal, in one block"),
        [b"u"] => return error(ResponseType::BadRequest, "post the query for an update, in one block"),
        _ => return error(ResponseType::NotFound, "post entries to /e, or to /r for a receipt"),
    };
    if packet.header.code != MessageClass::Request(RequestType::Post) {
        return error(ResponseType::MethodNotAllowed, "this path takes POST");
    }
    let (mut entries, mut has_short_form, mut rest) = (Vec::new(), false, &packet.payload[..]);
    while !rest.is_empty() {
        let entry;
        (entry, rest) = if short::is_short(rest) {
            has_short_form = true;
            short::expand(rest, &latest).ok_or(Answer::NeedsFullForm)?
        } else {
            Entry::parse_first(rest)
                .map_err(|why| Answer::Error(ResponseType::BadRequest, why.to_string()))?
        };
        entries.push(entry);
    }
    if entries.is_empty() {
        return error(ResponseType::BadRequest, "there is no entry");
    }
    let is_patient = packet.get_option(PATIENCE).is_some();
    let is_spare = packet.get_option(SPARE).is_some();
    Ok(Purpose::Submit(Submission {
        entries,
        has_short_form,
        resource,
        distrusted: None,
        known_index,
        is_patient,
        is_spare,
    }))
}

fn path(packet: &Packet) -> Vec<&[u8]> {
    packet.get_option(CoapOption::UriPath).into_iter().flatten().map(Vec::as_slice).collect()
}

fn known_index(packet: &Packet) -> Option<u64> {
    packet.get_first_option(CoapOption::ETag).map(|tag| short::little_endian(tag))
}

/// Options with odd numbers are critical: a server that does not know one must not act on the request.
fn has_unknown_critical_option(packet: &Packet) -> bool {
    let known = [
        CoapOption::UriHost,
        CoapOption::UriPort,
        CoapOption::UriPath,
        CoapOption::Accept,
        CoapOption::Block1,
        CoapOption::Block2,
    ];
    packet.options().any(|(&number, _)| number % 2 == 1 && !known.contains(&number.into()))
}

fn progress(logged: Option<u64>) -> Vec<u8> {
    logged.map_or_else(Vec::new, |logged| [&[4][..], &logged.to_le_bytes()].concat())
}

/// The steps, with a bit for each whose sibling is on the left, and then the mark as any other entry with its proof.
fn encode_fresh(FreshProof { steps, mark }: &FreshProof, known_index: Option<u64>) -> Vec<u8> {
    let (mut lefts, mut siblings) = (0u64, Vec::new());
    for (bit, step) in steps.iter().enumerate() {
        let (NonceStep::Left(sibling) | NonceStep::Right(sibling)) = step;
        lefts |= u64::from(matches!(step, NonceStep::Left(_))) << bit;
        siblings.extend(sibling);
    }
    [&[6, steps.len() as u8][..], &lefts.to_le_bytes(), &siblings, &encode(mark, false, known_index)[1..]]
        .concat()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use tidewatch_firmware::{self as firmware, Verifier};
    use tidewatch_proof::Receipt;
    use tidewatch_proof::{Gap, Hash, Head, Payload, Valley, merkle};

    use super::*;

    /// The readings a second of a valley in flood.
    const RATE: u64 = 2_090;
    const DAY_S: u64 = 86_400;
    const RECEIPTS: usize = 200;

    /// Takes a seal only if the gauge has worked out this root.
    struct Root(Hash);

    impl firmware::Keys for Root {
        fn nodes(&self) -> usize {
            4
        }

        fn sign(&self, _: &[u8]) -> [u8; 64] {
            unreachable!("checking a proof signs nothing")
        }

        fn verify(&self, seal: &firmware::Seal) -> bool {
            seal.root == self.0
        }
    }

    /// A complete subtree of a log that is too large to build: `leaf` is at `indices`, and all other hashes are made up.
    fn subtree(range: Range<u64>, indices: &[u64], leaf: Hash) -> Hash {
        let middle = range.start.midpoint(range.end);
        if !indices.iter().any(|index| range.contains(index)) {
            merkle::leaf_hash([range.start, range.end].map(u64::to_le_bytes).as_flattened())
        } else if middle == range.start {
            leaf
        } else {
            let [left, right] =
                [range.start..middle, middle..range.end].map(|half| subtree(half, indices, leaf));
            merkle::node_hash(&left, &right)
        }
    }

    /// The mean number of hashes in a whole path, and in what a gauge is sent that gets a receipt so often.
    fn hashes(age_s: u64, interval_s: u64) -> [f64; 2] {
        let (valley, mut random) = (Valley::new([1; 32], 4, 1).unwrap(), SmallRng::seed_from_u64(1));
        let gap = Payload::Gap(Gap { sensor: SensorId(0), from: 1, to: 1 });
        let entry = valley.sensors[0].sign(&valley.roster.params().network, &gap).unwrap();
        let (own, leaf) = (firmware::Entry::parse(entry.bytes()).unwrap(), entry.leaf());
        let (mut seal, mut sums) = (valley.seal(Head { round: 1, size: 1, root: leaf }), [0; 2]);
        for _ in 0..RECEIPTS {
            let first = random.random_range(age_s * RATE..2 * age_s * RATE);
            let (indices, mut gauge) = ([first, first + interval_s * RATE], Verifier::default());
            let sent = indices.map(|index| {
                // Its seal ends the entry's round, which holds 200 ms of readings.
                let size = index + random.random_range(1..RATE / 5);
                let subtree = |range| Some(subtree(range, &indices, leaf));
                seal.head =
                    Head { round: 1, size, root: merkle::Frontier::at(size, subtree).unwrap().root() };
                let path = merkle::inclusion_path(index, size, subtree).unwrap();
                let receipt = Receipt { entry: entry.clone(), index, path, seal: seal.clone() };
                let payload = encode(&receipt, true, gauge.index());
                assert!(
                    gauge.verify(&Root(seal.head.root), &own, &payload[1..]).is_some(),
                    "{index} of {size}"
                );
                [receipt.path.len(), (payload.len() - (1 + 24 + 48 + 1)) / 32]
            });
            sums = [sums[0] + sent[1][0], sums[1] + sent[1][1]];
        }
        sums.map(|sum| sum as f64 / RECEIPTS as f64)
    }

    #[test]
    fn what_the_firmware_is_sent_of_a_path_does_not_grow_with_the_log() {
        for interval_s in [2, 60] {
            let [young, .., old] = [600, DAY_S, 365 * DAY_S, 3_650 * DAY_S].map(|age_s| {
                let [whole, sent] = hashes(age_s, interval_s);
                println!(
                    "a receipt every {interval_s} s, from an age of {age_s} s: {whole} hashes, {sent} sent"
                );
                (whole, sent)
            });
            assert!(old.0 > young.0 + 8.0 && old.1 < young.1 + 1.0, "{young:?}, {old:?}");
        }
    }
}
