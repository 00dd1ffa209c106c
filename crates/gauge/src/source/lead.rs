//! Whether a new pipe begins in the middle of a row, as it does if another program has just opened a port for it.
//!
//! Only other rows can show that `250` is what is left of `1.250`: those of the pipe before, or the next.

use borsh::{BorshDeserialize, BorshSerialize};

/// So many reads in a row show a logger's habit. One upload, however long, shows none.
const READS_MIN: u8 = 8;
const NUMBER_BYTES_MAX: usize = 16;
const DECIMALS_MAX: usize = 6;

/// How the rows of pipes have begun.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lead {
    /// Their first number, with a 0 for each digit.
    shape: Vec<u8>,
    reads: u8,
}

impl Lead {
    /// Takes the rows that one read has ended.
    pub(super) fn note(&mut self, rows: &[u8]) {
        let Some(shape) = numbers(rows).next().map(shape) else { return };
        let reads = if shape == self.shape { READS_MIN.min(self.reads + 1) } else { 1 };
        *self = Self { shape, reads: if numbers(rows).count() > READS_MIN.into() { 0 } else { reads } };
    }

    /// Whether a pipe's first row may be the decimals of a number, as only a second would show.
    pub(super) fn needs_second(rows: &[u8]) -> bool {
        let is_decimals = |first: &[u8]| {
            let digits = first.strip_prefix(b".").unwrap_or(first);
            (2..=DECIMALS_MAX).contains(&digits.len()) && digits.iter().all(u8::is_ascii_digit)
        };
        matches!(Vec::from_iter(numbers(rows).take(2))[..], [first] if is_decimals(first))
    }

    /// Whether the first of a pipe's rows looks like the end of one.
    pub(super) fn may_be_tail(&self, rows: &[u8]) -> bool {
        let mut numbers = numbers(rows);
        let Some(first @ [_, ..]) = numbers.next() else { return false };
        let ends = |whole: &[u8]| whole.len() > first.len() && shape(whole).ends_with(&shape(first));
        self.reads >= READS_MIN && ends(&self.shape)
            || numbers.next().is_some_and(|next| ends(next) && is_fraction_of(first, next))
    }
}

/// Whether these are the decimals of a number that is much like the `next`.
fn is_fraction_of(digits: &[u8], next: &[u8]) -> bool {
    let value = |bytes: &[u8]| str::from_utf8(bytes).ok().and_then(|text| text.parse::<f64>().ok());
    let lost = next.len() - digits.len();
    let both = value(&[&next[..lost], digits].concat()).zip(value(next));
    digits.len() > 1
        && next[..=lost].contains(&b'.')
        && both.is_some_and(|(whole, next)| (whole - next).abs() <= next.abs() / 50.0)
}

/// What each whole line begins with.
fn numbers(rows: &[u8]) -> impl Iterator<Item = &[u8]> {
    let lines = rows.split_inclusive(|byte| b"\r\n".contains(byte));
    lines.filter(|line| matches!(line, [_, .., b'\r' | b'\n'])).map(|line| {
        let line = line.trim_ascii_start();
        &line[..line
            .iter()
            .take(NUMBER_BYTES_MAX)
            .take_while(|it| it.is_ascii_digit() || b"+-.".contains(it))
            .count()]
    })
}

fn shape(number: &[u8]) -> Vec<u8> {
    number.iter().map(|&byte| if byte.is_ascii_digit() { b'0' } else { byte }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cut_of_a_steady_logger_is_seen_and_no_row_of_its_own_form_is_doubted() {
        let mut lead = Lead::default();
        (0..READS_MIN).for_each(|_| lead.note(b"-12.50,3\r\n"));
        assert!((1..6).all(|cut| lead.may_be_tail(&b"-12.47,3\r\n"[cut..])));
        assert!(!lead.may_be_tail(b"-47.11,3\n") && !lead.may_be_tail(b"147.11,3\n"));
    }

    #[test]
    fn rows_of_uneven_form_are_not_doubted() {
        let mut lead = Lead::default();
        (0..20).for_each(|_| lead.note(&b"1.25\n".repeat(100)));
        for rows in ["2\n2.5\n", "5\n1.5\n", "10\n9.75\n", "1.5\n-1.5\n", "99\n100\n", "9.99\n10.00\n"] {
            assert!(!lead.may_be_tail(rows.as_bytes()), "{rows}");
        }
    }
}
