//! A lying node chooses the point that a gauge multiplies by its signing key's scalar.

use std::cell::Cell;
use std::time::Duration;

use coap_lite::{CoapOption, MessageClass, MessageType, Packet, ResponseType};
use tidewatch_firmware::{Gauge, Keys, REQUEST_BYTES_MAX, Seal, SoftwareKeys, Valley};

use crate::world::LEVEL;
use crate::{Memory, SETTINGS};

const ECHO: CoapOption = CoapOption::Unknown(252);
const TAG_KEY: CoapOption = CoapOption::Unknown(65_004);

fn keys(seed: u8) -> SoftwareKeys<'static> {
    SoftwareKeys::new(Valley { network: [0; 32], epoch: 1, vote_keys: &[] }, &[seed; 32])
}

/// The real keys, and how many tags they have made.
struct CountingKeys(SoftwareKeys<'static>, Cell<usize>);

impl Keys for CountingKeys {
    fn nodes(&self) -> usize {
        4
    }

    fn sign(&self, payload: &[u8]) -> [u8; 64] {
        self.0.sign(payload)
    }

    fn verify(&self, _: &Seal) -> bool {
        false
    }

    fn tag(&self, node_key: &[u8; 32], echo: [u8; 8]) -> Option<[u8; 8]> {
        self.1.set(self.1.get() + 1);
        self.0.tag(node_key, echo)
    }
}

/// These are all the points of small order on the curve and its twist, also in the encodings that are not reduced.
#[test]
fn a_tag_under_a_point_of_small_order_tells_nothing_of_the_key() {
    let (one, near_prime) = (format!("01{}", "00".repeat(31)), |low| format!("{low}{}7f", "ff".repeat(30)));
    let of_order_8 = [
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
        "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
    ];
    let expected = keys(0).tag(&[0; 32], [1; 8]);
    for text in
        ["ec", "ed", "ee"].map(near_prime).into_iter().chain(of_order_8.map(String::from)).chain([one])
    {
        let mut point = std::array::from_fn(|at| u8::from_str_radix(&text[2 * at..][..2], 16).unwrap());
        for seed in 0..32 {
            point[31] ^= 0x80;
            assert_eq!(keys(seed).tag(&point, [1; 8]), expected, "{text}");
        }
    }
}

#[test]
fn a_flood_of_keys_costs_a_gauge_one_multiplication_for_each_request() {
    let mut gauge = Gauge::new(SETTINGS, CountingKeys(keys(1), Cell::new(0)), Memory::default());
    gauge.record(0, &LEVEL).unwrap();
    let (mut now, mut datagram, mut tag) = (Duration::ZERO, [0; REQUEST_BYTES_MAX], None);
    for turn in 1..=2 {
        let (_, length) = gauge.poll(now, &mut datagram).unwrap();
        let mut packet = Packet::from_bytes(&datagram[..length]).unwrap();
        assert_eq!(packet.get_first_option(ECHO), tag.map(Vec::from).as_ref());
        packet.header.set_type(MessageType::Acknowledgement);
        (packet.header.code, packet.payload) = (MessageClass::Response(ResponseType::Changed), vec![]);
        for byte in 9..200 {
            packet.clear_all_options();
            packet.add_option(ECHO, vec![turn; 8]);
            packet.add_option(TAG_KEY, vec![byte; 32]);
            gauge.receive(now, 0, &packet.to_bytes().unwrap()).unwrap();
        }
        assert_eq!(gauge.keys().1.get(), usize::from(turn));
        (now, tag) =
            (gauge.deadline().unwrap(), tidewatch_firmware::tag_for(&keys(1), 0, &[9; 32], [turn; 8]));
    }
}
