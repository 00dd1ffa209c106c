//! A point of the Edwards curve in each lane, by the complete formulas of RFC 8032, section 5.1.

/// Defines points in a module beside that of the field.
macro_rules! for_cpus_with {
    ($features:literal) => {
        use super::LANES;
        use super::field::{ALL_LANES, Field, Product};
        use crate::lanes::Addend;

        const ZERO: [u64; 5] = [0; 5];
        const ONE: [u64; 5] = [1, 0, 0, 0, 0];
        /// The curve's constant, -121665 / 121666.
        const D: [u64; 5] =
            [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
        /// A square root of -1.
        const I: [u64; 5] =
            [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

        /// The point (x / z, y / z), with t = xy / z.
        #[derive(Clone, Copy)]
        pub(super) struct Point {
            x: Product,
            y: Product,
            z: Product,
            t: Product,
        }

        /// A point whose z is 1, in the form that is quickest to add to others.
        #[derive(Clone, Copy)]
        pub(super) struct Affine {
            y_minus_x: Field,
            y_plus_x: Field,
            t_2d: Field,
        }

        impl Point {
            #[target_feature(enable = $features)]
            pub(super) fn identity() -> Self {
                let (zero, one) = (Field::constant(ZERO).loose(), Field::constant(ONE).loose());
                Self { x: zero, y: one, z: one, t: zero }
            }

            /// `None` unless all are points. As ZIP-215 asks, y may be p or more, and 0 may be negative.
            /// Spare lanes get the identity.
            #[target_feature(enable = $features)]
            pub(super) fn decode<'a, const N: usize>(
                mut given: impl Iterator<Item = &'a [u8; 32]>,
            ) -> Option<[Self; N]> {
                let identity = std::array::from_fn(|at| u8::from(at == 0));
                let encodings: [[_; LANES]; N] =
                    std::array::from_fn(|_| std::array::from_fn(|_| *given.next().unwrap_or(&identity)));
                let (one, times) = (Field::constant(ONE).loose(), |a: Field, b: Field| a.times(&b).carry());
                // x² = u / v, so x is u (uv)^((p - 5) / 8), or else i times that.
                let parts = encodings.each_ref().map(|encodings| {
                    let y = Field::decode(encodings);
                    let square = y.squared();
                    (y, square.minus(one), square.carry().times(&Field::constant(D)).plus(one))
                });
                let powers = Field::root_powers(parts.each_ref().map(|&(_, u, v)| times(u, v)));
                let mut points = [Self::identity(); N];
                for (at, &(y, u, v)) in parts.iter().enumerate() {
                    let x = times(u, powers[at]);
                    let is_root = |x: Field| x.squared().carry().times(&v).minus(u.loose()).zeros();
                    let x = x.unless(!is_root(x), &times(x, Field::constant(I)));
                    let negative = encodings[at].iter().rev().fold(0, |mask, it| mask << 1 | it[31] >> 7);
                    let x = x.unless(x.odds() ^ negative, &x.negated());
                    if is_root(x) != ALL_LANES {
                        return None;
                    }
                    points[at] = Self { x: x.loose(), y: y.loose(), z: one, t: x.times(&y) };
                }
                Some(points)
            }

            /// The same points with a z of 1.
            #[target_feature(enable = $features)]
            pub(super) fn normalized(&self) -> Self {
                // The inverse is the power p - 2, which is 8 × (p - 5) / 8 + 3.
                let (z, square) = (self.z.carry(), |it: Field| it.squared().carry());
                let [power] = Field::root_powers([z]);
                let inverse = square(square(square(power)).times(&z).carry()).times(&z).carry();
                let [x, y, z, t] = [self.x, self.y, self.z, self.t].map(|it| it.carry().times(&inverse));
                Self { x, y, z, t }
            }

            /// For points whose z is 1. Of others it leaves out z.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn affine(&self) -> Affine {
                let Self { x, y, t, .. } = *self;
                let t_2d = t.plus(t).times(&Field::constant(D)).carry();
                Affine { y_minus_x: y.minus(x), y_plus_x: y.plus(x), t_2d }
            }

            /// Takes `other` in the lanes whose bit is set.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn take(&mut self, chosen: u8, other: &Self) {
                self.x = self.x.unless(chosen, other.x);
                self.y = self.y.unless(chosen, other.y);
                self.z = self.z.unless(chosen, other.z);
                self.t = self.t.unless(chosen, other.t);
            }

            /// The formula uses z only in the product of both, so this point can bear that product alone.
            #[target_feature(enable = $features)]
            pub(super) fn add(&mut self, other: &Self) {
                self.z = self.z.carry().times(&other.z.carry());
                self.add_affine(&other.affine(), 0);
            }

            /// Adds `other`, but subtracts it in the lanes of `negative`.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn add_affine(&mut self, other: &Affine, negative: u8) {
                let a = self.y.minus(self.x).times(&other.y_minus_x.unless(negative, &other.y_plus_x));
                let b = self.y.plus(self.x).times(&other.y_plus_x.unless(negative, &other.y_minus_x));
                let (e, h) = (b.minus(a), b.plus(a));
                let (c, d) = (self.t.carry().times(&other.t_2d), self.z.plus(self.z).loose());
                let (f, g) = (d.minus(c), d.plus(c));
                self.complete(e, f.unless(negative, &g), g.unless(negative, &f), h);
            }

            #[target_feature(enable = $features)]
            pub(super) fn double(&mut self, times: usize) {
                for _ in 0..times {
                    let (a, b, zz) =
                        (self.x.carry().squared(), self.y.carry().squared(), self.z.carry().squared());
                    let (g, h) = (a.minus(b), a.plus(b));
                    let e = h.loose().minus(self.x.plus(self.y).squared());
                    self.complete(e, zz.plus(zz).loose().plus(g.loose()), g, h);
                }
            }

            /// Whether the lanes' points add up to one of small order, if each lane counts 2^`bits` times the last.
            #[target_feature(enable = $features)]
            pub(super) fn total_has_small_order(mut self, bits: usize) -> bool {
                for by in (0..LANES.ilog2()).rev().map(|level| 1 << level) {
                    let [x, y, z, t] =
                        [self.x, self.y, self.z, self.t].map(|coordinate| coordinate.rotated(by));
                    let mut higher = Self { x, y, z, t };
                    higher.double(by * bits);
                    self.add(&higher);
                }
                self.double(3);
                // No point has z = 0. It is refused because zeros are what broken arithmetic would most likely leave.
                self.x.carry().zeros() & self.y.minus(self.z).zeros() & !self.z.carry().zeros() & 1 == 1
            }

            #[inline]
            #[target_feature(enable = $features)]
            fn complete(&mut self, e: Field, f: Field, g: Field, h: Field) {
                self.x = e.times(&f);
                self.y = g.times(&h);
                self.z = f.times(&g);
                self.t = e.times(&h);
            }
        }

        impl Affine {
            /// A point in each lane.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn gather<'a>(point: impl Fn(usize) -> &'a Addend) -> Self {
                let [y_minus_x, y_plus_x, t_2d] = Field::gather(std::array::from_fn(|lane| &point(lane).0));
                Self { y_minus_x, y_plus_x, t_2d }
            }

            /// One lane's point.
            #[inline]
            #[target_feature(enable = $features)]
            pub(super) fn lane(&self, lane: usize) -> Addend {
                let limbs = [self.y_minus_x.lane(lane), self.y_plus_x.lane(lane), self.t_2d.lane(lane)];
                let mut addend = Addend([0; 16]);
                addend.0[..15].copy_from_slice(limbs.as_flattened());
                addend
            }
        }
    };
}

pub(super) use for_cpus_with;

/// A point as it is added to others: the limbs of y - x, y + x and 2dxy. With a spare word, they fill two lines of the cache.
#[derive(Clone)]
#[repr(align(64))]
pub(crate) struct Addend(pub(super) [u64; 16]);

impl Addend {
    pub(super) const IDENTITY: Self = Self([1, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
}
