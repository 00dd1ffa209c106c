//! The arithmetic against big integers, at the limbs' limits, where random signatures never go.

/// Defines the test inside one field's module.
macro_rules! for_cpus_with {
    ($features:literal) => {
        use num_bigint::BigUint;

        use super::*;

        const PRODUCT_MAX: u64 = 267 << 52;

        fn value(limbs: [u64; 5]) -> BigUint {
            limbs.iter().rev().fold(BigUint::ZERO, |sum, &limb| (sum << 51) + limb)
        }

        #[target_feature(enable = $features)]
        fn first_limbs(limbs: [Vector; 5]) -> [u64; 5] {
            limbs.map(|limb| first_lane(limb))
        }

        /// Every mix of these limbs.
        fn mixes(limbs: &[u64]) -> Vec<[u64; 5]> {
            let mix = |at: usize| {
                std::array::from_fn(|limb| limbs[at / limbs.len().pow(limb as u32) % limbs.len()])
            };
            (0..limbs.len().pow(5)).map(mix).collect()
        }

        #[target_feature(enable = $features)]
        fn check_extremes() {
            let p = (BigUint::from(1u8) << 255) - 19u8;
            let check = |field: Field, expected: BigUint| {
                assert!(first_limbs(field.0).iter().all(|&limb| limb <= FACTOR_MAX));
                let expected: BigUint = expected % &p;
                assert_eq!(value(first_limbs(field.least())), expected);
                assert_eq!(
                    (field.zeros() == ALL_LANES, field.odds() == ALL_LANES),
                    (expected == BigUint::ZERO, expected.bit(0))
                );
            };
            let check_product = |product: Product, expected| {
                assert!(first_limbs(product.0).iter().all(|&limb| limb <= PRODUCT_MAX));
                check(product.carry(), expected);
            };
            for a in mixes(&[
                0,
                1,
                LIMB_MASK - 19,
                LIMB_MASK - 18,
                LIMB_MASK - 17,
                LIMB_MASK,
                LIMB_MASK + 1,
                FACTOR_MAX,
            ]) {
                check(Field::constant(a), value(a));
                check_product(Field::constant(a).squared(), value(a).pow(2));
            }
            let fields = mixes(&[1, LIMB_MASK, FACTOR_MAX]);
            for &a in &fields {
                check(Field::root_powers([Field::constant(a)])[0], value(a).modpow(&((&p - 5u8) / 8u8), &p));
                for &b in &fields {
                    check_product(Field::constant(a).times(&Field::constant(b)), value(a) * value(b));
                }
            }
            // Where floats are used, a lower half of exactly 2^50 can be rounded either way, and both ways are extremes.
            let halves = mixes(&[1 << 25, 3 << 25, (1 << 25) + 1]);
            for (&a, &b) in halves.iter().flat_map(|a| halves.iter().map(move |b| (a, b))) {
                check_product(Field::constant(a).times(&Field::constant(b)), value(a) * value(b));
            }
            let products = mixes(&[0, LIMB_MASK, PRODUCT_MAX]);
            for (&a, &b) in products.iter().flat_map(|a| products.iter().map(move |b| (a, b))) {
                let (x, y) = (Field::constant(a).loose(), Field::constant(b).loose());
                check(x.plus(y), value(a) + value(b));
                check(x.minus(y), value(a) + (&p << 20) - value(b));
            }
        }

        /// On a CPU without these instructions the code under test never runs either.
        #[test]
        #[allow(unsafe_code)]
        fn extreme_limbs_give_exact_answers_within_their_bounds() {
            if is_available() {
                // SAFETY: the CPU has the features that the function needs.
                unsafe { check_extremes() }
            }
        }
    };
}

pub(in super::super) use for_cpus_with;
