//! Revocation lists: who has signed each, and how long it lasts.
//!
//! A list that has expired says nothing of what was revoked since, so it lets no client in. The node itself runs on.

use std::path::Path;
use std::time::Duration;

use rustls::pki_types::CertificateRevocationListDer;
use x509_cert::TbsCertificate;
use x509_cert::crl::CertificateList;
use x509_cert::der::{AnyRef, DateTime, Decode, Reader, SliceReader};
use x509_cert::name::Name;

use crate::{FileError, files, provider};

/// A list is due for renewal in this last share of its life, and no earlier than so long before its end.
const NOTICE_SHARE: u32 = 4;
const NOTICE_MAX: Duration = Duration::from_secs(14 * 86_400);

pub(crate) struct List {
    pub(crate) bytes: CertificateRevocationListDer<'static>,
    pub(crate) parsed: CertificateList,
}

/// How long the newest list of one CA lasts, in Unix time.
pub(crate) struct Term {
    pub(crate) issuer: Name,
    /// `None` if the CA has no list.
    life: Option<[Duration; 2]>,
}

impl List {
    pub(crate) fn read_all(path: &Path) -> Result<Vec<Self>, FileError> {
        let parse = |bytes: CertificateRevocationListDer<'static>| {
            let parsed = CertificateList::from_der(&bytes).map_err(|error| {
                FileError::at(path, format!("it is no sound revocation list of version 2 ({error})"))
            })?;
            Ok(Self { bytes, parsed })
        };
        files::sections(path, "revocation list")?.into_iter().map(parse).collect()
    }

    pub(crate) fn issuer(&self) -> &Name {
        &self.parsed.tbs_cert_list.issuer
    }

    fn is_signed_by(&self, ca: &TbsCertificate) -> bool {
        let signed = AnyRef::from_der(&self.bytes).and_then(|all| SliceReader::new(all.value())?.tlv_bytes());
        let (key, signature) =
            (ca.subject_public_key_info.subject_public_key.raw_bytes(), self.parsed.signature.raw_bytes());
        let mut algorithms = provider().signature_verification_algorithms.all.iter();
        *self.issuer() == ca.subject
            && signed
                .is_ok_and(|signed| algorithms.any(|it| it.verify_signature(key, signed, signature).is_ok()))
    }
}

impl Term {
    /// One for each of these CAs, and for each other issuer of a list, which may be an intermediate that clients show.
    pub(crate) fn of_all(lists: &[List], cas: &[TbsCertificate]) -> Result<Vec<Self>, String> {
        let own =
            |ca: &TbsCertificate| Self::of(&ca.subject, lists.iter().filter(|list| list.is_signed_by(ca)));
        let mut terms = Vec::from_iter(cas.iter().map(own));
        for list in lists.iter().filter(|list| !cas.iter().any(|ca| list.is_signed_by(ca))) {
            let issuer = list.issuer();
            if cas.iter().any(|ca| ca.subject == *issuer) {
                return Err(format!(
                    "its list in the name of {issuer} is not signed by that CA's key, or with SHA-256 or better: have \
                     the CA make it anew"
                ));
            }
            if terms.iter().all(|term| term.issuer != *issuer) {
                terms.push(Self::of(issuer, lists.iter().filter(|other| other.issuer() == issuer)));
            }
        }
        Ok(terms)
    }

    fn of<'a>(issuer: &Name, lists: impl Iterator<Item = &'a List>) -> Self {
        let life = |list: &List| {
            let list = &list.parsed.tbs_cert_list;
            [list.this_update, list.next_update.unwrap_or(list.this_update)].map(|it| it.to_unix_duration())
        };
        Self { issuer: issuer.clone(), life: lists.map(life).max_by_key(|[_, end]| *end) }
    }

    /// Whether it has lists, and all have expired.
    pub(crate) fn has_ended(&self, now: Duration) -> Option<bool> {
        self.life.map(|[_, end]| end <= now)
    }

    /// What an operator must do about it, if anything.
    pub(crate) fn trouble(&self, now: Duration) -> Option<String> {
        let issuer = &self.issuer;
        let Some([start, end]) = self.life else { return Some(unlisted(issuer)) };
        let date = DateTime::from_unix_duration(end).ok()?;
        let fate = if end <= now {
            format!("expired at {date}, so that CA's clients are refused")
        } else if end - now <= (end.saturating_sub(start) / NOTICE_SHARE).min(NOTICE_MAX) {
            format!("expires at {date}, and that CA's clients are then refused")
        } else {
            return None;
        };
        Some(format!("The revocation list of {issuer} {fate}: put a new one in the file of lists."))
    }
}

pub(crate) fn unlisted(issuer: &Name) -> String {
    format!(
        "No current revocation list is signed by the key of {issuer}, so the clients that it has signed are refused: add \
         one to the file of lists, even if it is empty."
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_due_in_the_last_quarter_of_its_life_or_its_last_two_weeks() {
        let day = Duration::from_secs(86_400);
        for (life_days, due_days) in [(4, 3), (28, 21), (365, 351)] {
            let term = Term { issuer: Name::default(), life: Some([Duration::ZERO, day * life_days]) };
            let says = |at: Duration, words| term.trouble(at).is_some_and(|it| it.contains(words));
            assert_eq!(term.trouble(day * due_days - Duration::from_secs(1)), None);
            assert!(says(day * due_days, "expires at") && says(day * life_days, "expired at"));
        }
    }
}
