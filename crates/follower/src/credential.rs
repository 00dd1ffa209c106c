//! How a gate knows that a state is its follower's, and a follower that a challenge is from one of its gates.

use std::fmt;
use std::str::FromStr;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use hex::FromHex;
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

const SIGNING_CONTEXT: &str = "tidewatch/1/follower";
const SIGNATURE_FIELD: &str = ",\"signature\":\"";

/// What lets a follower speak to its gates.
#[derive(Clone)]
pub struct Secret(SigningKey);

/// What checks a follower's states, and cannot make one. Challenges are under a MAC with it, to keep strangers' out.
#[derive(Clone, Copy)]
pub struct FollowerKey(VerifyingKey);

impl Secret {
    /// Any 16 bytes or more.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        (bytes.len() >= 16).then(|| Self(SigningKey::from_bytes(&blake3::derive_key(SIGNING_CONTEXT, bytes))))
    }

    /// Its public half.
    pub fn key(&self) -> FollowerKey {
        FollowerKey(self.0.verifying_key())
    }

    /// Ends a JSON object with the signature of all that comes before it.
    pub(crate) fn seal(&self, body: &str) -> String {
        format!("{body}{SIGNATURE_FIELD}{}\"}}", hex::encode(self.0.sign(body.as_bytes()).to_bytes()))
    }
}

impl FollowerKey {
    /// The part of a state that its follower vouches for, which lacks the closing brace.
    pub(crate) fn check<'a>(&self, json: &'a str) -> Result<&'a str, &'static str> {
        let (body, rest) = json.rsplit_once(SIGNATURE_FIELD).ok_or("the follower has no --secret")?;
        let signature = rest.split_once('"').and_then(|(digits, _)| <[u8; 64]>::from_hex(digits).ok());
        let holds = |it| self.0.verify_strict(body.as_bytes(), &Signature::from_bytes(&it)).is_ok();
        signature.is_some_and(holds).then_some(body).ok_or("the message is not under this follower's key")
    }

    /// The MAC of a challenge, not yet finished.
    pub(crate) fn mac(&self, text: &str) -> Hmac<Sha256> {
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
