//! A message, hashed to the curve. A node signs a statement and soon checks its certificate, and both begin with
//! this hash, so the newest are kept. `blst` offers the steps one by one only through its C interface.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::collections::VecDeque;

use blst::min_sig::{AggregateSignature, SecretKey, Signature};
use blst::{blst_hash_to_g1, blst_p1, blst_p1_affine, blst_scalar, blst_sign_pk_in_g2};

use super::VOTE_SUITE;

/// A healthy valley has only a few statements under way. A hash that was forgotten is just computed again.
const HASHES_KEPT: usize = 16;

thread_local! {
    static NEWEST: RefCell<VecDeque<(Vec<u8>, Hashed)>> = RefCell::default();
}

#[derive(Clone, Copy)]
pub(super) struct Hashed(blst_p1);

impl Hashed {
    pub(super) fn of(message: &[u8]) -> Self {
        NEWEST.with_borrow_mut(|newest| {
            if let Some((_, hashed)) = newest.iter().find(|(known, _)| known == message) {
                return *hashed;
            }
            let hashed = Self::compute(message);
            newest.truncate(HASHES_KEPT - 1);
            newest.push_front((message.into(), hashed));
            hashed
        })
    }

    pub(super) fn point(self) -> blst_p1_affine {
        AggregateSignature::from(self.0).to_signature().into()
    }

    pub(super) fn sign(self, secret: &SecretKey) -> Signature {
        let mut signature = blst_p1::default();
        // SAFETY: each pointer is to one live value of the type that the function takes.
        unsafe { blst_sign_pk_in_g2(&mut signature, &self.0, <&blst_scalar>::from(secret)) };
        AggregateSignature::from(signature).to_signature()
    }

    fn compute(message: &[u8]) -> Self {
        let (mut point, suite, prefix) = (blst_p1::default(), VOTE_SUITE.as_ptr(), std::ptr::null());
        // SAFETY: each length is that of the bytes before it, and an empty prefix may be null.
        unsafe {
            blst_hash_to_g1(&mut point, message.as_ptr(), message.len(), suite, VOTE_SUITE.len(), prefix, 0);
        }
        Self(point)
    }
}
