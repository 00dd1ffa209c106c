//! Streams of bits, lowest first, and a code for numbers that adapts to their size. Each value has exactly one encoding.

/// A number is *far* if it has this many more bits than expected, or yet more.
const FAR: u32 = 4;

/// The usual bit length of one field's numbers, in quarters.
///
/// A number's bits beyond that are counted in unary, and its bits but the highest follow: an exponential Golomb code.
/// A far number states its length in binary, so none takes over nine bits more than its field's width.
#[derive(Default, Clone, Copy)]
pub(super) struct Scale(u32);

impl Scale {
    fn bits(self) -> u32 {
        self.0 / 4
    }

    fn learn(&mut self, length: u32) {
        self.0 = self.0 - self.0.div_ceil(4) + length.min(self.bits() + FAR);
    }
}

#[derive(Default)]
pub(super) struct Writer {
    bytes: Vec<u8>,
    pending: u128,
    count: u32,
}

impl Writer {
    /// Writes the low bits of a value, of which there may be 64.
    #[inline]
    pub(super) fn put(&mut self, value: u64, bits: u32) {
        self.pending |= u128::from(low(value, bits)) << self.count;
        self.count += bits;
        if self.count >= 64 {
            self.bytes.extend((self.pending as u64).to_le_bytes());
            (self.pending, self.count) = (self.pending >> 64, self.count - 64);
        }
    }

    /// Writes a number of a field that is 32 or 64 bits wide.
    #[inline]
    pub(super) fn put_number(&mut self, number: u64, width: u32, scale: &mut Scale) {
        let length = u64::BITS - number.leading_zeros();
        let beyond = length.saturating_sub(scale.bits());
        if beyond < FAR {
            self.put(1 << beyond, beyond + 1);
        } else {
            self.put(u64::from(length - 1) << FAR, FAR + width.ilog2());
        }
        self.put(number, if beyond == 0 { scale.bits() } else { length - 1 });
        scale.learn(length);
    }

    /// The bytes, of which the last is filled with zeros.
    pub(super) fn finish(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending.to_le_bytes()[..self.count.div_ceil(8) as usize]);
        self.bytes
    }
}

pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    #[inline]
    pub(super) fn take(&mut self, bits: u32) -> Option<u64> {
        let value = low(self.peek(), bits);
        self.at += bits as usize;
        (self.at <= 8 * self.bytes.len()).then_some(value)
    }

    #[inline]
    pub(super) fn take_number(&mut self, width: u32, scale: &mut Scale) -> Option<u64> {
        let beyond = self.peek().trailing_zeros();
        let length = if beyond < FAR {
            self.take(beyond + 1)?;
            scale.bits() + beyond
        } else {
            let length = (self.take(FAR + width.ilog2())? >> FAR) as u32 + 1;
            (length >= scale.bits() + FAR).then_some(length)?
        };
        let number = match beyond {
            _ if length > width => return None,
            0 => self.take(length)?,
            _ => self.take(length - 1)? | 1 << (length - 1),
        };
        scale.learn(u64::BITS - number.leading_zeros());
        Some(number)
    }

    /// Whether only the zeros are left that fill the last byte.
    pub(super) fn is_finished(&self) -> bool {
        self.at.div_ceil(8) == self.bytes.len() && self.peek() == 0
    }

    /// The next 64 bits, with zeros past the end.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = self.bytes.get(self.at / 8..).unwrap_or_default();
        let padded = || std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
        (u128::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(padded)) >> (self.at % 8)) as u64
    }
}

fn low(value: u64, bits: u32) -> u64 {
    value & !u64::MAX.unbounded_shl(bits)
}
