//! Short rows of bytes, each written as those in which it differs from the last row of its length.

/// Either end's memory of the rows so far. Before its first, each length has a row of zeros.
#[derive(Debug, Default)]
pub struct Differ(Vec<Vec<u8>>);

impl Differ {
    /// Writes a row's length, a bit for each of its bytes that has changed, and those bytes.
    ///
    /// # Panics
    /// If the row has more than 255 bytes.
    pub fn write(&mut self, row: &[u8], out: &mut Vec<u8>) {
        out.push(row.len().try_into().expect("rows are short"));
        let bits = out.len();
        out.resize(bits + row.len().div_ceil(8), 0);
        for (at, (last, &byte)) in self.last(row.len()).iter_mut().zip(row).enumerate() {
            if std::mem::replace(last, byte) != byte {
                out[bits + at / 8] |= 1 << (at % 8);
                out.push(byte);
            }
        }
    }

    /// Takes a row from the front of `bytes`, unless it is cut short.
    pub fn read(&mut self, bytes: &mut &[u8]) -> Option<&[u8]> {
        let row = self.last(usize::from(*bytes.split_off_first()?));
        let bits = bytes.split_off(..row.len().div_ceil(8))?;
        for at in (0..row.len()).filter(|at| bits[at / 8] >> (at % 8) & 1 == 1) {
            row[at] = *bytes.split_off_first()?;
        }
        Some(row)
    }

    fn last(&mut self, length: usize) -> &mut [u8] {
        let place = self.0.iter().position(|row| row.len() == length).unwrap_or_else(|| {
            self.0.push(vec![0; length]);
            self.0.len() - 1
        });
        &mut self.0[place]
    }
}
