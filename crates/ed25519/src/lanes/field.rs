//! A number modulo p = 2^255 - 19 in each lane, in five limbs of 51 bits.
//!
//! Neither multiplier takes limbs of much over 51 bits. Two types keep that from ever mattering: only a
//! `Field` can be multiplied, and the only way from a `Product` to a `Field` is through a carry.

#[cfg(test)]
pub(super) mod tests;

/// Defines the field in a module whose parent has the operations on vectors.
macro_rules! for_cpus_with {
    ($features:literal) => {
        use super::*;

        pub(super) const LIMB_MASK: u64 = (1 << 51) - 1;

        /// A bit for each lane.
        pub(super) const ALL_LANES: u8 = u8::MAX >> (8 - LANES);

        /// Every limb is below 2^51 + 2^18.
        #[derive(Clone, Copy)]
        pub(super) struct Field([Vector; 5]);

        /// Not carried yet: every limb is below 267 × 2^52, which is below 2^61 - 2^15.
        #[derive(Clone, Copy)]
        pub(super) struct Product([Vector; 5]);

        impl Field {
            /// The same number in each lane.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn constant([a, b, c, d, e]: [u64; 5]) -> Self {
                Self([splat(a), splat(b), splat(c), splat(d), splat(e)])
            }

            /// The limbs of one lane's number.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn lane(&self, lane: usize) -> [u64; 5] {
                let mut limbs = [0; 5];
                for (limb, vector) in limbs.iter_mut().zip(self.0) {
                    *limb = first_lane(permuted(vector, splat(lane as u64)));
                }
                limbs
            }

            /// Three numbers in each lane, from limbs that came from [`Field::lane`].
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn gather(limbs: [&[u64; 16]; LANES]) -> [Self; 3] {
                let mut fields = [Self([splat(0); 5]); 3];
                for part in 0..16 / LANES {
                    let mut rows = [splat(0); LANES];
                    for (row, limbs) in rows.iter_mut().zip(limbs) {
                        *row = lanes(limbs.as_chunks().0[part]);
                    }
                    for (limb, at) in transposed(rows).into_iter().zip(LANES * part..15) {
                        fields[at / 5].0[at % 5] = limb;
                    }
                }
                fields
            }

            /// Reads the low 255 bits of each, which may be p or more.
            #[target_feature(enable = $features)]
            pub(super) fn decode(encodings: &[[u8; 32]; LANES]) -> Self {
                let limb = |(byte, shift): (usize, u32)| {
                    lanes(encodings.map(|bytes| {
                        u64::from_le_bytes(std::array::from_fn(|at| bytes[byte + at])) >> shift & LIMB_MASK
                    }))
                };
                Self([(0, 0), (6, 3), (12, 6), (19, 1), (24, 12)].map(limb))
            }

            #[inline]
            pub(super) fn loose(self) -> Product {
                Product(self.0)
            }

            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn times(&self, other: &Self) -> Product {
                Product(product(&self.0, &other.0))
            }

            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn squared(&self) -> Product {
                Product(square(&self.0))
            }

            #[target_feature(enable = $features)]
            pub(super) fn negated(self) -> Self {
                Product([splat(0); 5]).minus(self.loose())
            }

            /// Raises each to (p - 5) / 8 = 2^252 - 3, which is the bulk of a square root.
            ///
            /// Every square waits for the one before, so one number alone would leave the multipliers idle for half the time.
            #[target_feature(enable = $features)]
            pub(super) fn root_powers<const N: usize>(bases: [Self; N]) -> [Self; N] {
                // Shifts the exponent left, and fills its low bits. `ones_n` has n ones for its exponent.
                let join = |mut highs: [Self; N], shift: u32, lows: [Self; N]| {
                    for _ in 0..shift {
                        for high in &mut highs {
                            *high = high.squared().carry();
                        }
                    }
                    for (high, low) in highs.iter_mut().zip(&lows) {
                        *high = high.times(low).carry();
                    }
                    highs
                };
                let ones_2 = join(bases, 1, bases);
                let ones_5 = join(join(ones_2, 2, ones_2), 1, bases);
                let ones_10 = join(ones_5, 5, ones_5);
                let ones_25 = join(join(ones_10, 10, ones_10), 5, ones_5);
                let ones_50 = join(ones_25, 25, ones_25);
                let ones_125 = join(join(ones_50, 50, ones_50), 25, ones_25);
                join(join(ones_125, 125, ones_125), 2, bases)
            }

            /// Takes `other` in the lanes whose bit is set.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn unless(mut self, chosen: u8, other: &Self) -> Self {
                for (limb, other) in self.0.iter_mut().zip(other.0) {
                    *limb = unless(*limb, chosen, other);
                }
                self
            }

            /// The lanes that are zero, a bit for each.
            #[target_feature(enable = $features)]
            pub(super) fn zeros(self) -> u8 {
                self.least().into_iter().fold(ALL_LANES, |zeros, limb| zeros & equal(limb, splat(0)))
            }

            /// The lanes that are odd, which Ed25519 calls negative.
            #[target_feature(enable = $features)]
            pub(super) fn odds(self) -> u8 {
                equal(and(self.least()[0], splat(1)), splat(1))
            }

            /// The one form that is below p.
            #[target_feature(enable = $features)]
            fn least(self) -> [Vector; 5] {
                // Once carried it is below 2p, so it is p or more exactly when adding 19 reaches 2^255.
                let limbs = self.loose().carry().0;
                let over = limbs.into_iter().fold(splat(19), |carry, limb| spill(add(limb, carry)));
                let mut carry = add_wrapped(splat(0), over);
                limbs.map(|limb| {
                    let sum = add(limb, carry);
                    carry = spill(sum);
                    and(sum, splat(LIMB_MASK))
                })
            }
        }

        impl Product {
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn carry(self) -> Field {
                carry(self.0)
            }

            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn plus(mut self, other: Self) -> Field {
                for (limb, other) in self.0.iter_mut().zip(other.0) {
                    *limb = add(*limb, other);
                }
                carry(self.0)
            }

            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn minus(mut self, other: Self) -> Field {
                for (at, (limb, other)) in self.0.iter_mut().zip(other.0).enumerate() {
                    // Each limb of 2^10 × p is above any limb of a product, so none goes below zero.
                    let multiple = splat(if at == 0 { LIMB_MASK - 18 } else { LIMB_MASK } << 10);
                    *limb = sub(add(*limb, multiple), other);
                }
                carry(self.0)
            }

            /// Takes `other` in the lanes whose bit is set.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn unless(self, chosen: u8, other: Self) -> Self {
                Field(self.0).unless(chosen, &Field(other.0)).loose()
            }

            /// Gives lane i what lane i + `by` holds, going round.
            #[target_feature(enable = $features)]
            pub(super) fn rotated(self, by: usize) -> Self {
                let from = lanes(std::array::from_fn(|lane| ((lane + by) % LANES) as u64));
                Self(self.0.map(|limb| permuted(limb, from)))
            }
        }

        /// Takes limbs of any size, and leaves each below 2^51 + 19 × 2^13.
        #[inline]
        #[target_feature(enable = $features)]
        fn carry(limbs: [Vector; 5]) -> Field {
            let mut carried = limbs;
            for (at, limb) in carried.iter_mut().enumerate() {
                let (kept, over) = (and(*limb, splat(LIMB_MASK)), spill(limbs[(at + 4) % 5]));
                *limb = if at == 0 { add_wrapped(kept, over) } else { add(kept, over) };
            }
            Field(carried)
        }

        #[cfg(test)]
        mod tests {
            crate::lanes::field::tests::for_cpus_with!($features);
        }
    };
}

pub(super) use for_cpus_with;
