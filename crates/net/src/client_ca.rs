//! Which client certificates are good: their CAs, and those CAs' lists of revoked ones.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{CertificateError, Error, RootCertStore};
use x509_cert::der::Decode;
use x509_cert::name::Name;
use x509_cert::{Certificate, TbsCertificate};

use crate::lists::{List, Term, unlisted};
use crate::{Chain, FileError, files, provider};

/// The CAs whose certificates let a client in.
pub struct ClientCa {
    /// A verifier heeds only the first list under each name, and two CAs may have one name. So one has all the first
    /// lists, the next all the second ones, and so on. There are none if all CAs are revoked.
    verifiers: Vec<Arc<dyn ClientCertVerifier>>,
    revoked: Revoked,
    cas: Vec<TbsCertificate>,
    /// There are none unless it was given lists.
    terms: Vec<Term>,
    /// Why a list has last kept out a client. An intermediate's list can be checked only once a client shows that CA.
    last_refusal: Mutex<Option<String>>,
}

/// The issuers and serial numbers on all lists.
struct Revoked(BTreeSet<(String, Vec<u8>)>);

impl ClientCa {
    /// Reads the CAs' certificates, and their lists of revoked ones.
    pub fn load(ca: &Path, crl: Option<&Path>) -> Result<Self, FileError> {
        let lists = crl.map(List::read_all).transpose()?.unwrap_or_default();
        let (revoked, all) = (Revoked::on(&lists), files::sections::<CertificateDer>(ca, "certificate")?);
        let cas =
            Vec::from_iter(all.iter().filter_map(|it| Some(Certificate::from_der(it).ok()?.tbs_certificate)));
        let terms = crl.map(|path| Term::of_all(&lists, &cas).map_err(|why| FileError::at(path, why)));
        let mut terms = terms.transpose()?.unwrap_or_default();
        // Nobody renews the list of a CA that is revoked.
        terms.retain(|term| !cas.iter().any(|ca| ca.subject == term.issuer && revoked.has(ca)));
        let roots = Arc::new(unrevoked_roots(ca, all, &revoked)?);
        let mut ranks = vec![Vec::new()];
        for (at, list) in lists.iter().enumerate() {
            let rank = lists[..at].iter().filter(|earlier| earlier.issuer() == list.issuer()).count();
            ranks.resize(ranks.len().max(rank + 1), Vec::new());
            ranks[rank].push(list.bytes.clone());
        }
        // The CA of a client's own certificate must have a list. That of an intermediate need not.
        let verifiers = ranks.into_iter().filter(|_| !roots.is_empty()).map(|lists| {
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
                .with_crls(lists)
                .only_check_end_entity_revocation()
                .enforce_revocation_expiration()
                .build()
                .map_err(|error| FileError::at(crl.unwrap_or(ca), error))
        });
        Ok(Self {
            verifiers: verifiers.collect::<Result<_, _>>()?,
            revoked,
            cas,
            terms,
            last_refusal: Mutex::default(),
        })
    }

    /// Says why the certificate is no good at present, if it is not.
    pub fn check(&self, chain: &Chain) -> Result<(), String> {
        let now = UnixTime::now();
        let verdicts =
            self.verifiers.iter().map(|it| it.verify_client_cert(&chain.own, &chain.intermediates, now));
        let best = verdicts.min_by_key(Result::is_err).ok_or("every CA for clients is revoked")?;
        if self.terms.is_empty() && self.revoked.0.is_empty()
            || best.as_ref().is_err_and(|error| !is_about_a_list(error))
        {
            return best.map(drop).map_err(|error| error.to_string());
        }
        let parse =
            |bytes| Certificate::from_der(bytes).map(|it| it.tbs_certificate).map_err(|it| it.to_string());
        let links = [&chain.own].into_iter().chain(&chain.intermediates).map(|it| parse(it));
        let links = links.collect::<Result<Vec<_>, _>>()?;
        if links.iter().any(|link| self.revoked.has(link)) {
            return Err("it is revoked, or one of its intermediates is".into());
        }
        if let Some(trouble) = self.lapse_above(&links, Duration::from_secs(now.as_secs())) {
            return Err(trouble);
        }
        best.map(drop).map_err(|_| {
            let mut last = self.last_refusal.lock().unwrap_or_else(PoisonError::into_inner);
            last.insert(unlisted(&links[0].issuer)).clone()
        })
    }

    /// Sentences on the lists that keep clients out, or soon will.
    pub fn troubles(&self) -> BTreeSet<String> {
        let now = Duration::from_secs(UnixTime::now().as_secs());
        let last = self.last_refusal.lock().unwrap_or_else(PoisonError::into_inner).clone();
        self.terms.iter().filter_map(|term| term.trouble(now)).chain(last).collect()
    }

    /// What to say if all lists have expired under the name of a CA above these certificates.
    fn lapse_above(&self, links: &[TbsCertificate], now: Duration) -> Option<String> {
        let mut issuers: Vec<&Name> = links.iter().map(|link| &link.issuer).collect();
        while let Some(ca) =
            self.cas.iter().find(|ca| issuers.contains(&&ca.subject) && !issuers.contains(&&ca.issuer))
        {
            issuers.push(&ca.issuer);
        }
        let is_current =
            |name: &Name| self.terms.iter().any(|it| it.issuer == *name && it.has_ended(now) == Some(false));
        let has_lapsed = |it: &&Term| {
            it.has_ended(now) == Some(true) && issuers.contains(&&it.issuer) && !is_current(&it.issuer)
        };
        self.terms.iter().find(has_lapsed)?.trouble(now)
    }
}

fn is_about_a_list(error: &Error) -> bool {
    use CertificateError::{ExpiredRevocationListContext, UnknownRevocationStatus};
    matches!(
        error,
        Error::InvalidCertRevocationList(_)
            | Error::InvalidCertificate(UnknownRevocationStatus | ExpiredRevocationListContext { .. })
    )
}

impl Revoked {
    fn on(lists: &[List]) -> Self {
        Self(BTreeSet::from_iter(lists.iter().flat_map(|list| {
            let listed = list.parsed.tbs_cert_list.revoked_certificates.iter().flatten();
            listed.map(|it| (list.issuer().to_string(), it.serial_number.as_bytes().into()))
        })))
    }

    fn has(&self, certificate: &TbsCertificate) -> bool {
        self.0.contains(&(certificate.issuer.to_string(), certificate.serial_number.as_bytes().into()))
    }
}

/// A verifier never doubts a trusted CA. So one that a list revokes is left out, with those that it has signed.
fn unrevoked_roots(
    path: &Path,
    mut all: Vec<CertificateDer>,
    revoked: &Revoked,
) -> Result<RootCertStore, FileError> {
    let mut left_out = Vec::new();
    loop {
        let parsed =
            all.iter().enumerate().filter_map(|(at, it)| Some((at, Certificate::from_der(it).ok()?)));
        let found = parsed
            .map(|(at, it)| (at, it.tbs_certificate))
            .find(|(_, ca)| left_out.contains(&ca.issuer) || revoked.has(ca));
        let Some((at, ca)) = found else { return files::roots_of(path, all) };
        all.remove(at);
        left_out.push(ca.subject);
    }
}
