//! Each backend alone must give the verdicts of `blst`'s ordinary interface.

use blst::min_sig::{SecretKey, Signature};
use tidewatch_pairing::{Claim, backends, decompress};

fn secret(number: u8) -> SecretKey {
    SecretKey::key_gen(&[number; 32], &[]).expect("32 bytes are enough")
}

fn claim(signer: u8, message: u8) -> Claim {
    let one = SecretKey::from_bytes(&[&[0; 31][..], &[1]].concat()).expect("1 is a scalar");
    let [hash, signature] = [one, secret(signer)].map(|key| key.sign(&[message], &[], &[]).into());
    Claim { hash, key: secret(signer).sk_to_pk().into(), signature }
}

#[test]
fn a_claim_holds_until_any_of_its_points_is_changed() {
    for backend in backends() {
        for at in 0..20 {
            let (true_claim, other) = (claim(at, at), claim(at + 1, at + 1));
            let mut negated = Signature::from(true_claim.signature).compress();
            negated[0] ^= 0x20;
            assert!((backend.holds)(&true_claim), "{}", backend.name);
            for false_claim in [
                Claim { hash: other.hash, ..true_claim },
                Claim { key: other.key, ..true_claim },
                Claim { signature: other.signature, ..true_claim },
                Claim { signature: Signature::uncompress(&negated).unwrap().into(), ..true_claim },
            ] {
                assert!(!(backend.holds)(&false_claim), "{}", backend.name);
            }
        }
    }
}

#[test]
fn any_number_of_signatures_with_any_bit_flipped_decompress_as_they_do_one_by_one() {
    let one_by_one =
        |all: &[[u8; 48]]| all.iter().map(|it| Signature::uncompress(it).ok()).collect::<Option<Vec<_>>>();
    let signatures = Vec::from_iter((0..19).map(|at| secret(at).sign(b"up", &[], &[]).compress()));
    for backend in backends() {
        let mut refused = 0;
        for bit in 0..384 {
            let mut some = signatures[..=bit % 19].to_vec();
            some[bit % 23 % (bit % 19 + 1)][bit / 8] ^= 1 << (bit % 8);
            assert_eq!((backend.decompress)(&some), one_by_one(&some), "{}, bit {bit}", backend.name);
            refused += usize::from(one_by_one(&some).is_none());
        }
        assert!((100..284).contains(&refused), "about half of all x are on the curve");
    }
}

#[test]
fn every_first_byte_before_the_least_and_the_greatest_x_is_read_as_the_library_reads_it() {
    for (first, rest) in (0..=255).flat_map(|first| [(first, 0), (first, 255)]) {
        let mut bytes = [rest; 48];
        bytes[0] = first;
        assert_eq!(decompress(&[bytes]), Signature::uncompress(&bytes).ok().map(|point| vec![point]));
    }
}
