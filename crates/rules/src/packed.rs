//! Differences between dates and between values, in few bytes. Most are whole seconds or thousandths.

pub(crate) const ROUND: i64 = 1_000;
/// It stands before a number that has no room for the bit which says whether it is round.
const LARGE: i64 = 1;

pub(crate) fn put(bytes: &mut Vec<u8>, number: i64) {
    let mut write = |word| _ = leb128::write::signed(bytes, word);
    match number.checked_mul(2) {
        _ if number % ROUND == 0 => write(number / ROUND * 2),
        Some(doubled) => write(doubled + 1),
        None => [LARGE, number].into_iter().for_each(write),
    }
}

/// It is 0 past the end.
pub(crate) fn get(bytes: &mut &[u8]) -> i64 {
    let mut read = || leb128::read::signed(bytes).unwrap_or(0);
    match read() {
        LARGE => read(),
        word if word % 2 == 0 => (word / 2).wrapping_mul(ROUND),
        word => word >> 1,
    }
}
