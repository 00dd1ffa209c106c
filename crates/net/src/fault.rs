//! Why a handshake failed, in words that say what to do.

use std::io;

use rustls::{CertificateError, Error};

/// Why a client has no TLS with a server that it did reach.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum TlsFault {
    /// No trusted CA has signed the server's certificate.
    #[error("its certificate is from a CA that is not trusted here: give that CA's certificate with --ca")]
    UnknownCa,
    /// The certificate is another host's.
    #[error("its certificate's subjectAltName does not have the host that was asked for")]
    OtherHost,
    /// The present is outside the certificate's dates.
    #[error("its certificate has expired or is not valid yet, unless this machine's clock is wrong")]
    Dates,
    /// Something else is wrong with the certificate.
    #[error("its certificate is not fit for a server: it may be a CA's own, or one for clients")]
    Unfit,
    /// The server's bytes are not TLS.
    #[error("it does not speak TLS at that port")]
    NotTls,
    /// The client's bytes are not TLS, and the server wants them to be.
    #[error("it speaks only TLS at that port, so its URL must begin with https://")]
    Required,
    /// The server ended the handshake, or the two have no version or cipher in common.
    #[error("it refuses the TLS handshake: it may want a client certificate, or lack TLS 1.2 and 1.3")]
    Refused,
}

impl TlsFault {
    /// The fault that an error of a [`Dialer`](crate::Dialer) or of its stream stands for, if any.
    pub fn of(error: &io::Error) -> Option<Self> {
        let cause = error.get_ref()?;
        cause.downcast_ref().copied().or_else(|| cause.downcast_ref().map(Self::of_library))
    }

    fn of_library(error: &Error) -> Self {
        use CertificateError as Bad;
        match error {
            Error::InvalidCertificate(bad) => match bad {
                Bad::UnknownIssuer | Bad::BadSignature => Self::UnknownCa,
                Bad::NotValidForName | Bad::NotValidForNameContext { .. } => Self::OtherHost,
                Bad::Expired | Bad::ExpiredContext { .. } => Self::Dates,
                Bad::NotValidYet | Bad::NotValidYetContext { .. } => Self::Dates,
                _ => Self::Unfit,
            },
            Error::InvalidMessage(_) => Self::NotTls,
            _ => Self::Refused,
        }
    }
}
