//! Pippenger's bucket method, in which each lane takes one digit of the weights.

/// Defines the sum, with its points and its field, in a module that has the operations on vectors.
macro_rules! for_cpus_with {
    ($features:literal) => {
        mod field {
            crate::lanes::field::for_cpus_with!($features);
        }

        mod point {
            crate::lanes::point::for_cpus_with!($features);
        }

        use self::field::Field;
        use self::point::{Affine, Point};
        use super::sum::{digits, row_bits};
        use crate::Term;

        /// Whether the terms add up to a point of small order.
        #[target_feature(enable = $features)]
        pub(super) fn sum_has_small_order(terms: &[Term]) -> bool {
            let mut points = Vec::with_capacity(terms.len().div_ceil(LANES));
            for terms in terms.chunks(LANES) {
                // Spare lanes repeat the first point, and are never used.
                match decode(std::array::from_fn(|lane| terms.get(lane).unwrap_or(&terms[0]))) {
                    Some(decoded) => points.push(decoded.affine()),
                    None => return false,
                }
            }
            // A longer digit means fewer additions for each term, and more buckets to add up afterwards.
            let digit_bits = terms.len().clamp(64, 256).ilog2() as usize - 2;
            let mut total = Point::identity();
            for (count, row) in (0..256usize.div_ceil(LANES * digit_bits)).rev().enumerate() {
                total.double(if count == 0 { 0 } else { LANES * digit_bits });
                total.add(&row_sum(terms, &points, row, digit_bits));
            }
            total.total_has_small_order(digit_bits)
        }

        /// A *row* is a run of digits, one for each lane. Each lane gets the sum of all points, each times its digit there.
        #[target_feature(enable = $features)]
        fn row_sum(terms: &[Term], points: &[Affine], row: usize, digit_bits: usize) -> Point {
            // For each size of digit, a bucket in each lane. Those for 0 are never read.
            let mut buckets = vec![Point::identity().split(); (1 << (digit_bits - 1)) + 1];
            for (at, term) in terms.iter().enumerate() {
                let bits = row_bits(term.weight.as_bytes(), row * LANES * digit_bits, LANES * digit_bits);
                if bits != 0 {
                    let (sizes, negative) = digits::<LANES>(bits, digit_bits);
                    let mut chosen = Point::join(std::array::from_fn(|lane| &buckets[sizes[lane]][lane]));
                    chosen.add_affine(&points[at / LANES].spread(at % LANES), negative);
                    for (lane, bucket) in chosen.split().into_iter().enumerate() {
                        buckets[sizes[lane]][lane] = bucket;
                    }
                }
            }
            // The bucket for size s joins `above` with s turns left, and so counts s times.
            let (mut above, mut sum) = (Point::identity(), Point::identity());
            for bucket in buckets[1..].iter().rev() {
                above.add(&Point::join(bucket.each_ref()));
                sum.add(&above);
            }
            sum
        }

        /// The terms' points. Keys remember their x, which spares them the square root next time.
        #[target_feature(enable = $features)]
        fn decode(terms: [&Term; LANES]) -> Option<Point> {
            let known = terms.map(|term| term.key?.x.get());
            let x = known
                .iter()
                .all(Option::is_some)
                .then(|| Field::from_lanes(known.map(|x| *x.unwrap_or(&[0; 5]))));
            let points = Point::decode(&terms.map(|term| *term.encoding), x)?;
            for (lane, term) in terms.iter().enumerate() {
                if let Some(key) = term.key {
                    key.x.get_or_init(|| points.x().lane(lane));
                }
            }
            Some(points)
        }
    };
}

pub(super) use for_cpus_with;

/// `count` bits of a scalar from bit `first` on, with the one just below them. `count` is 56 at most.
pub(super) fn row_bits(scalar: &[u8; 32], first: usize, count: usize) -> u64 {
    let below = first.checked_sub(1).map_or(0, |at| scalar[at / 8] >> (at % 8) & 1);
    let start = (first / 8).min(24);
    let word = u64::from_le_bytes(*scalar[start..].first_chunk().expect("eight bytes are left"));
    (word >> (first - 8 * start) & ((1 << count) - 1)) << 1 | u64::from(below)
}

/// The sizes of a row's digits, and which are negative, by Booth's recoding: a digit whose top bit is set
/// borrows one from the next. Scalars are below 2^253, so the last borrows nothing.
#[inline]
pub(super) fn digits<const LANES: usize>(word: u64, bits: usize) -> ([usize; LANES], u8) {
    let mut negative = 0;
    let sizes = std::array::from_fn(|lane| {
        let window = (word >> (lane * bits)) as usize & ((2 << bits) - 1);
        let borrows = window >> bits;
        negative |= (borrows as u8) << lane;
        window.div_ceil(2).abs_diff(borrows << bits)
    });
    (sizes, negative)
}
