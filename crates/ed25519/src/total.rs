//! Sums of weighted scalars, which are reduced once at the end. Reducing each product took an eighth of a batched check.

use std::sync::LazyLock;

use curve25519_dalek::scalar::Scalar;

/// The order of the group, lowest limb first.
const ORDER: [u64; 4] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];

/// What each of a total's upper seven limbs counts for, modulo the order.
static UPPER_UNITS: LazyLock<[[u8; 32]; 7]> = LazyLock::new(|| {
    let unit = |limb| std::iter::repeat_n(Scalar::from(1u128 << 64), limb).product::<Scalar>().to_bytes();
    std::array::from_fn(|at| unit(4 + at))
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

    /// A number below 2^254 that differs from it by a multiple of the order. A sum needs no less, and the library takes
    /// five times as long to find the least.
    pub(crate) fn reduce(self) -> [u8; 32] {
        // Each unit is below 2^253, so this stays below 2^320.
        let mut low = [self.0[0], self.0[1], self.0[2], self.0[3], 0];
        for (&upper, unit) in self.0[4..].iter().zip(&*UPPER_UNITS) {
            add_multiple(&mut low, upper, limbs(unit));
        }
        // The order is 2^252 + c. So what stands above 2^252 counts -c times, which comes to less than the order.
        let (above, mut excess) = ([low[3] >> 60 | low[4] << 4, low[4] >> 60], [0; 4]);
        for (at, above) in above.into_iter().enumerate() {
            add_multiple(&mut excess[at..], above, ORDER[..2].iter().copied());
        }
        low[3] &= (1 << 60) - 1;
        add_multiple(&mut low[..4], 1, ORDER.into_iter());
        let (mut bytes, mut borrow) = ([0; 32], false);
        for (bytes, (limb, excess)) in bytes.as_chunks_mut().0.iter_mut().zip(low.into_iter().zip(excess)) {
            let difference;
            (difference, borrow) = limb.borrowing_sub(excess, borrow);
            *bytes = difference.to_le_bytes();
        }
        bytes
    }
}

/// The result must fit `sum`.
#[inline]
fn add_multiple(sum: &mut [u64], factor: u64, mut number: impl Iterator<Item = u64>) {
    let mut carry = 0;
    for sum in sum {
        (*sum, carry) = factor.carrying_mul_add(number.next().unwrap_or(0), carry, *sum);
    }
}

fn limbs(bytes: &[u8]) -> impl DoubleEndedIterator<Item = u64> {
    bytes.as_chunks().0.iter().map(|&limb| u64::from_le_bytes(limb))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signed;

    fn value(total: Total) -> Scalar {
        let bytes = total.reduce();
        assert!(bytes[31] < 1 << 6, "{bytes:?} is not below 2^254");
        Scalar::from_bytes_mod_order(bytes)
    }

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
            assert_eq!(value(repeated), term * Scalar::from(100u8), "{weight} times {number:?}");
            all.add(weight, scalar.as_bytes());
            expected += term;
        }
        assert_eq!(value(all), expected);
    }

    #[test]
    fn a_total_of_any_limbs_at_their_ends_is_reduced_as_the_library_does_it() {
        for (ones, other) in (0..1 << 11).flat_map(|ones| [0, 1, 1 << 60].map(|other| (ones, other))) {
            let limbs = std::array::from_fn(|at| if ones >> at & 1 == 1 { u64::MAX } else { other });
            let join = |sum, &limb| sum * Scalar::from(1u128 << 64) + Scalar::from(limb);
            assert_eq!(value(Total(limbs)), limbs.iter().rev().fold(Scalar::ZERO, join));
        }
    }
}
