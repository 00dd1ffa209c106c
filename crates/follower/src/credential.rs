//! How a gate knows that a state is its follower's, and a follower that a challenge is from one of its gates.
//!
//! A state bears a signature and a MAC. Whoever can check the MAC can also make one, so gates should have only the key.

use std::fmt;
use std::str::FromStr;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use hex::FromHex;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

const SIGNING_CONTEXT: &str = "tidewatch/1/follower";
const SIGNATURE_FIELD: &str = ",\"signature\":\"";
const MAC_FIELD: &str = ",\"mac\":\"";

/// What lets a follower speak to its gates.
#[derive(Clone)]
pub struct Secret {
    mac: Hmac<Sha256>,
    signer: SigningKey,
}

/// What checks a follower's states, and cannot make one. Challenges are under a MAC with it, to keep strangers' out.
#[derive(Clone, Copy)]
pub struct FollowerKey(VerifyingKey);

/// What a gate has been given.
pub trait Credential {
    /// The part of a state that its follower vouches for, which lacks the closing brace.
    fn check<'a>(&self, json: &'a str) -> Result<&'a str, &'static str>;

    /// The MAC of a text, not yet finished.
    fn mac(&self, text: &str) -> Hmac<Sha256>;
}

impl Secret {
    /// Any 16 bytes or more.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        let mac = Hmac::new_from_slice(bytes).ok().filter(|_| bytes.len() >= 16)?;
        Some(Self { mac, signer: SigningKey::from_bytes(&blake3::derive_key(SIGNING_CONTEXT, bytes)) })
    }

    /// Its public half.
    pub fn key(&self) -> FollowerKey {
        FollowerKey(self.signer.verifying_key())
    }

    /// Ends a JSON object with two more fields, each of which covers all that comes before it.
    pub(crate) fn seal(&self, body: &str) -> String {
        let signature = hex::encode(self.signer.sign(body.as_bytes()).to_bytes());
        let signed = format!("{body}{SIGNATURE_FIELD}{signature}\"");
        format!("{signed}{MAC_FIELD}{}\"}}", hex::encode(self.mac(&signed).finalize().into_bytes()))
    }
}

impl Credential for Secret {
    fn check<'a>(&self, json: &'a str) -> Result<&'a str, &'static str> {
        let (body, tag) = json.rsplit_once(MAC_FIELD).ok_or("the follower has no --secret")?;
        let tag = tag.trim_end().strip_suffix("\"}").and_then(|tag| hex::decode(tag).ok());
        let checked = self.mac(body).verify_slice(&tag.unwrap_or_default());
        checked.and(Ok(body)).or(Err("the message is not under this secret"))
    }

    fn mac(&self, text: &str) -> Hmac<Sha256> {
        self.mac.clone().chain_update(text)
    }
}

impl Credential for FollowerKey {
    fn check<'a>(&self, json: &'a str) -> Result<&'a str, &'static str> {
        let unsigned = "the follower has no --secret, or is too old to sign its state";
        let (body, rest) = json.rsplit_once(SIGNATURE_FIELD).ok_or(unsigned)?;
        let signature = rest.split_once('"').and_then(|(digits, _)| <[u8; 64]>::from_hex(digits).ok());
        let holds = |it| self.0.verify_strict(body.as_bytes(), &Signature::from_bytes(&it)).is_ok();
        signature.is_some_and(holds).then_some(body).ok_or("the message is not under this follower's key")
    }

    fn mac(&self, text: &str) -> Hmac<Sha256> {
        Hmac::<Sha256>::new_from_slice(self.0.as_bytes()).expect("any length will do").chain_update(text)
    }
}

impl FromStr for FollowerKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let key = <[u8; 32]>::from_hex(text).ok().and_then(|it| VerifyingKey::from_bytes(&it).ok());
        key.map(Self).ok_or("give the 64 hex digits that the follower prints at its start")
    }
}

impl fmt::Display for FollowerKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.0.as_bytes()))
    }
}

#[test]
#[should_panic(expected = "believed")]
fn known_issue_a_gate_that_holds_the_secret_cannot_speak_for_its_follower() {
    let of_each_gate = Secret::new(&[7; 32]).unwrap();
    assert!(of_each_gate.check(&of_each_gate.seal("{\"made\":\"up\"")).is_err(), "it is believed");
}
