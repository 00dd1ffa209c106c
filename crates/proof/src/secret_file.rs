//! A device's seed on disk: 64 hex digits and a newline, in a file that only its owner can read.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use crate::redact;

/// Reads a seed, and refuses one that other users could have read too. Errors name the file.
pub fn read(path: &Path) -> io::Result<[u8; 32]> {
    let read = || {
        let file = File::open(path)?;
        if file.metadata()?.permissions().mode() & 0o077 != 0 {
            return Err(io::Error::other("other users can get at this secret: run `chmod 600` on it"));
        }
        parse(file)
    };
    read().map_err(naming(path))
}

/// Whether there is a file here that holds a seed, whoever may read it.
pub fn holds_secret(path: &Path) -> bool {
    path.is_file() && File::open(path).and_then(parse).is_ok()
}

/// Writes a seed to a new file, and returns the file so that the caller may sync it. It never replaces one.
pub fn create(path: &Path, seed: &[u8; 32]) -> io::Result<File> {
    let create = || {
        if path.file_name().is_some_and(|name| redact::holds_seed(&name.to_string_lossy())) {
            return Err(io::Error::other("this looks like a secret: give the name of a file to keep one in"));
        }
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(format!("{}\n", hex::encode(seed)).as_bytes())?;
        Ok(file)
    };
    create().map_err(naming(path))
}

fn parse(file: File) -> io::Result<[u8; 32]> {
    let mut text = Vec::new();
    file.take(1024).read_to_end(&mut text)?;
    hex::FromHex::from_hex(text.trim_ascii()).map_err(|_| io::Error::other("a secret is 64 hex digits"))
}

/// The "path" may be the secret itself, pasted where its file's name belongs.
fn naming(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let name = path.to_string_lossy();
        io::Error::new(error.kind(), format!("{}: {error}", redact::without_secrets_of(&name, &name)))
    }
}
