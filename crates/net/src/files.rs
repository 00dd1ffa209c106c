//! Reads certificates and secrets. No error quotes a file, as the PEM parser's own would.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustls::RootCertStore;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;

/// Many times a system's whole bundle of CAs.
const FILE_BYTES_MAX: u64 = 4 << 20;

/// Why a file of certificates, a key or tokens cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{file}: {problem}")]
pub struct FileError {
    file: String,
    problem: String,
}

impl FileError {
    /// A secret's file is named by its role, since its "path" may be the secret itself.
    pub(crate) fn of(role: &str, problem: impl ToString) -> Self {
        Self { file: role.into(), problem: problem.to_string() }
    }

    /// Only the path's first line is shown, since a PEM file with a key in it may have been pasted there.
    pub(crate) fn at(path: &Path, problem: impl ToString) -> Self {
        Self::of(path.to_string_lossy().lines().next().unwrap_or_default(), problem)
    }
}

/// A file's bytes, without the byte order mark that some editors add.
pub(crate) fn read(path: &Path) -> io::Result<Vec<u8>> {
    if !path.metadata()?.is_file() {
        return Err(io::Error::other("it must be a regular file, so that it can be read again"));
    }
    let mut bytes = Vec::new();
    if File::open(path)?.take(FILE_BYTES_MAX + 1).read_to_end(&mut bytes)? as u64 > FILE_BYTES_MAX {
        return Err(io::Error::other(format!("it is over {} MiB", FILE_BYTES_MAX >> 20)));
    }
    Ok(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).to_vec())
}

/// The group may read it, since that is how a service is given a key that root renews.
pub(crate) fn read_secret(path: &Path) -> io::Result<Vec<u8>> {
    let bytes = read(path)?;
    if path.metadata()?.permissions().mode() & 0o007 != 0 {
        return Err(io::Error::other("every user can get at this secret: run `chmod o= FILE` on it"));
    }
    Ok(bytes)
}

/// Every section of one kind in a PEM file, of which there must be one.
pub(crate) fn sections<T: PemObject>(path: &Path, kind: &str) -> Result<Vec<T>, FileError> {
    let bytes = read(path).map_err(|error| FileError::at(path, error))?;
    match T::pem_slice_iter(&bytes).collect::<Result<Vec<T>, _>>() {
        Ok(all) if all.is_empty() => {
            Err(FileError::at(path, format!("it holds no {kind} as PEM text in UTF-8")))
        }
        Ok(all) => Ok(all),
        Err(_) => Err(FileError::at(path, "its PEM text is damaged or cut short")),
    }
}

pub(crate) fn roots(path: &Path) -> Result<RootCertStore, FileError> {
    roots_of(path, sections(path, "certificate")?)
}

/// The same for some of a file's certificates.
pub(crate) fn roots_of(path: &Path, certificates: Vec<CertificateDer>) -> Result<RootCertStore, FileError> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates {
        roots.add(certificate).map_err(|error| unusable(path, &error))?;
    }
    Ok(roots)
}

/// A certificate with its intermediates, and its key.
pub(crate) fn identity(cert: &Path, key: &Path) -> Result<CertifiedKey, FileError> {
    let of_key = |problem: &str| FileError::at(cert, format!("its key's file: {problem}"));
    let chain = sections(cert, "certificate")?;
    let key = read_secret(key).map_err(|error| of_key(&error.to_string()))?;
    let key = PrivateKeyDer::from_pem_slice(&key)
        .map_err(|_| of_key("it holds no private key as PEM text, or only one under a passphrase"))?;
    match CertifiedKey::from_der(chain, key, &crate::provider()) {
        Ok(identity) => Ok(identity),
        Err(rustls::Error::InconsistentKeys(_)) => Err(of_key("it is not the key of the first certificate")),
        Err(error @ rustls::Error::InvalidCertificate(_)) => Err(unusable(cert, &error)),
        Err(_) => Err(of_key("a key must be P-256, P-384, Ed25519, or RSA of 2,048 to 4,096 bits")),
    }
}

fn unusable(path: &Path, error: &rustls::Error) -> FileError {
    FileError::at(path, format!("it is no sound certificate of X.509 version 3 ({error})"))
}
