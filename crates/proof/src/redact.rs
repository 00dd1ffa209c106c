//! Keeps secrets out of error messages.
//!
//! Sooner or later a key file is given in place of a roster, or a key in place of its file's name, and the
//! error ends up in a shared log. So errors say where an input is wrong, and quote it only through this module.
//! Secrets are known by their form: a device's seed is 64 hex digits, a token is a long word, and a URL may have a login.

use serde::de::DeserializeOwned;

const SEED_DIGITS: usize = 64;
/// Enough for any number or time, and far short of a seed.
const QUOTED_BYTES_MAX: usize = 36;
/// More than the 16 digits of a device's EUI, which messages must name.
const TOKEN_BYTES_MIN: usize = 20;
const MASK: &str = "***";

/// Parses TOML. Unlike the parser's own error, this one does not show the line that is at fault.
pub fn from_toml<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    toml::from_str(text).map_err(|error| {
        let message = without_secrets_of(text, error.message().trim_end());
        match error.span().filter(|span| *span != (0..0)).and_then(|span| text.get(..span.start)) {
            Some(before) => format!("line {}: {message}", 1 + before.matches('\n').count()),
            None => message,
        }
    })
}

/// Refuses text that does not start a JSON object. Call it before parsing one: the parser would take the
/// first digits of a seed for a number, and quote them.
pub fn expect_json_object(text: &str) -> Result<&str, &'static str> {
    match text.trim_start().chars().next() {
        None | Some('{') => Ok(text),
        Some(_) => Err("it is not a JSON object"),
    }
}

/// A value in backticks, or only its length if it could be a secret or a part of one.
pub fn quoted(value: &str) -> String {
    if value.len() > QUOTED_BYTES_MAX || value.contains('@') || value.contains("://") || holds_token(value) {
        return format!("a text of {} bytes", value.len());
    }
    format!("`{value}`")
}

/// `message`, with every secret masked that it has taken from `input`.
pub fn without_secrets_of(input: &str, message: &str) -> String {
    let mut message = message.to_owned();
    for password in input.lines().filter_map(password) {
        message = message.replace(&format!(":{password}@"), &format!(":{MASK}@"));
    }
    for login in input.lines().filter_map(bare_login) {
        message = message.replace(&format!("//{login}@"), &format!("//{MASK}@"));
    }
    // Longer words are hashes and public keys.
    let tokens = input.lines().map(str::trim).filter(|line| line.len() < SEED_DIGITS && is_token(line));
    for secret in seeds(input).chain(tokens) {
        message = message.replace(secret, MASK);
    }
    message
}

/// Whether the text holds something that may be a seed.
pub(crate) fn holds_seed(text: &str) -> bool {
    seeds(text).next().is_some()
}

fn holds_token(text: &str) -> bool {
    text.split(|c: char| !c.is_ascii_alphanumeric()).any(is_token)
}

/// Whether it is one long word of mixed letters and digits, as a random token is. Names and times have punctuation.
fn is_token(word: &str) -> bool {
    let is_mixed = word.contains(char::is_numeric) && word.contains(char::is_alphabetic);
    word.len() >= TOKEN_BYTES_MIN && is_mixed && word.chars().all(|c| c.is_ascii_alphanumeric())
}

/// The token of `scheme://token@host`.
fn bare_login(line: &str) -> Option<&str> {
    Some(line.split_once("://")?.1.rsplit_once('@')?.0).filter(|login| !login.contains(':'))
}

fn seeds(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_ascii_hexdigit()).filter(|digits| digits.len() == SEED_DIGITS)
}

/// The password of `[scheme://]user:password@host`, which may itself hold `:` and `@`.
fn password(line: &str) -> Option<&str> {
    let (login, _) = line.rsplit_once('@')?;
    let login = login.split_once("://").map_or(login, |(_, login)| login);
    Some(login.split_once(':')?.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_secrets_of_the_input_are_masked() {
        let (seed, network) = ("a1".repeat(32), "b2".repeat(32));
        let message = format!("{seed} is not in {network}");
        assert_eq!(
            without_secrets_of(&format!("--key={seed}"), &message),
            format!("*** is not in {network}")
        );
        let url = "mqtt://gate:p@ss: word@host:1";
        assert_eq!(without_secrets_of(url, url), "mqtt://gate:***@host:1");
    }

    #[test]
    fn a_toml_error_names_its_line() {
        let error = from_toml::<std::collections::BTreeMap<String, u8>>("a = 1\nb = 'two'").unwrap_err();
        assert_eq!(error, "line 2: invalid type: string \"two\", expected u8");
    }
}
