//! Sums of weighted scalars, which are reduced once at the end. Reducing each product took an eighth of a batched check.

use std::sync::LazyLock;

use curve25519_dalek::scalar::Scalar;

/// The order of the group, lowest limb first.
const ORDER: [u64; 4] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];

/// What each of a total's upper four limbs counts for, modulo the order.
static UPPER_UNITS: LazyLock<[Scalar; 4]> = LazyLock::new(|| {
    std::array::from_fn(|at| std::iter::repeat_n(Scalar::from(1u128 << 64), 7 + at).product())
});

/// Whether these bytes are a scalar's one proper encoding.
pub(crate) fn is_below_order(bytes: &[u8; 32]) -> bool {
    limbs(bytes).rev().lt(ORDER.into_iter().rev())
}

/// A number of 704 bits. It starts at 2^448 times the order, and each term is at most 2^639 in size, so it takes 2^61 of
/// them to make it wrap.
pub(crate) struct Total([u64; 11]);

impl Total {
    pub(crate) const ZERO: Self = Self([0, 0, 0, 0, 0, 0, 0, ORDER[0], ORDER[1], ORDER[2], ORDER[3]]);

    /// Adds a multiple of a number of 32 or 64 bytes.
    pub(crate) fn add<const BYTES: usize>(&mut self, weight: i128, number: &[u8; BYTES]) {
        let (size, mut product) = (weight.unsigned_abs(), [0; 11]);
        for (row, factor) in [size as u64, (size >> 64) as u64].into_iter().enumerate() {
            let mut carry = 0;
            for (sum, limb) in product[row..].iter_mut().zip(limbs(number)) {
                (*sum, carry) = factor.carrying_mul_add(limb, carry, *sum);
            }
            product[row + BYTES / 8] = carry;
        }
        // To subtract is to add the complement, and one.
        let (complement, mut carry) = if weight < 0 { (u64::MAX, true) } else { (0, false) };
        for (sum, limb) in self.0.iter_mut().zip(product) {
            (*sum, carry) = sum.carrying_add(limb ^ complement, carry);
        }
    }

    pub(crate) fn reduce(mut self) -> Scalar {
        // The library takes 512 bits. Folding the upper limbs down leaves 449.
        let upper: [u64; 4] = std::array::from_fn(|at| std::mem::take(&mut self.0[7 + at]));
        for (limb, unit) in upper.into_iter().zip(&*UPPER_UNITS) {
            self.add(limb.into(), unit.as_bytes());
        }
        let mut bytes = [0; 64];
        bytes.copy_from_slice(self.0.map(u64::to_le_bytes)[..8].as_flattened());
        Scalar::from_bytes_mod_order_wide(&bytes)
    }
}

fn limbs(bytes: &[u8]) -> impl DoubleEndedIterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|&limb| u64::from_le_bytes(limb))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signed;

    #[test]
    fn the_same_encodings_are_proper_as_in_the_library() {
        for (at, byte) in (0..32).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let mut bytes = (-Scalar::ONE).to_bytes();
            bytes[at] = byte;
            assert_eq!(is_below_order(&bytes), bool::from(Scalar::from_canonical_bytes(bytes).is_some()));
        }
    }

    #[test]
    fn totals_agree_with_the_library_on_extreme_and_random_terms() {
        let random = |at: u32| *blake3::hash(&at.to_le_bytes()).as_bytes();
        let mut weights = vec![0, 1, -1, i128::MAX, i128::MIN, u64::MAX.into(), -(1 << 64)];
        weights.extend((0..20).map(|at| i128::from_le_bytes(random(at).as_chunks().0[0])));
        let mut numbers = vec![[0; 64], [0xff; 64], std::array::from_fn(|at| u8::from(at == 0))];
        numbers.extend((20..40).map(|at| *[random(at), random(!at)].as_flattened().first_chunk().unwrap()));
        let (mut all, mut expected) = (Total::ZERO, Scalar::ZERO);
        for (weight, number) in weights.iter().flat_map(|&it| numbers.iter().map(move |number| (it, number)))
        {
            let scalar = Scalar::from_bytes_mod_order_wide(number);
            let (mut repeated, term) =
                (Total::ZERO, signed(weight, Scalar::from(weight.unsigned_abs())) * scalar);
            (0..100).for_each(|_| repeated.add(weight, number));
            assert_eq!(repeated.reduce(), term * Scalar::from(100u8), "{weight} times {number:?}");
            all.add(weight, scalar.as_bytes());
            expected += term;
        }
        assert_eq!(all.reduce(), expected);
    }
}
