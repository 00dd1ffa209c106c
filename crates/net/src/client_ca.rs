//! Which client certificates are good: their CAs, and those CAs' lists of revoked ones.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use x509_cert::crl::{CertificateList, TbsCertList};
use x509_cert::der::Decode;
use x509_cert::{Certificate, TbsCertificate};

use crate::{Chain, FileError, files, provider};

type List = (CertificateRevocationListDer<'static>, TbsCertList);

/// The CAs whose certificates let a client in.
pub struct ClientCa {
    /// A verifier heeds only the first list under each name, and two CAs may have one name. So one has all the first
    /// lists, the next all the second ones, and so on. There are none if all CAs are revoked.
    verifiers: Vec<Arc<dyn ClientCertVerifier>>,
    revoked: Revoked,
}

/// The issuers and serial numbers on all lists.
struct Revoked(BTreeSet<(String, Vec<u8>)>);

impl ClientCa {
    /// Reads the CAs' certificates, and their lists of revoked ones.
    pub fn load(ca: &Path, crl: Option<&Path>) -> Result<Self, FileError> {
        let lists = crl.map(read_lists).transpose()?.unwrap_or_default();
        let revoked = Revoked::on(&lists);
        let roots = Arc::new(unrevoked_roots(ca, &revoked)?);
        let mut ranks = vec![Vec::new()];
        for (at, (bytes, list)) in lists.iter().enumerate() {
            let rank = lists[..at].iter().filter(|(_, earlier)| earlier.issuer == list.issuer).count();
            ranks.resize(ranks.len().max(rank + 1), Vec::new());
            ranks[rank].push(bytes.clone());
        }
        // The CA of a client's own certificate must have a list. That of an intermediate need not.
        let verifiers = ranks.into_iter().filter(|_| !roots.is_empty()).map(|lists| {
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
                .with_crls(lists)
                .only_check_end_entity_revocation()
                .build()
                .map_err(|error| FileError::at(crl.unwrap_or(ca), error))
        });
        Ok(Self { verifiers: verifiers.collect::<Result<_, _>>()?, revoked })
    }

    /// Says why the certificate is no good at present, if it is not.
    pub fn check(&self, chain: &Chain) -> Result<(), String> {
        let verdicts = self
            .verifiers
            .iter()
            .map(|it| it.verify_client_cert(&chain.own, &chain.intermediates, UnixTime::now()));
        let best = verdicts.min_by_key(Result::is_err).ok_or("every CA for clients is revoked")?;
        best.map_err(|error| error.to_string())?;
        for bytes in chain.intermediates.iter().chain([&chain.own]).filter(|_| !self.revoked.0.is_empty()) {
            if self
                .revoked
                .has(&Certificate::from_der(bytes).map_err(|error| error.to_string())?.tbs_certificate)
            {
                return Err("it is revoked, or one of its intermediates is".into());
            }
        }
        Ok(())
    }
}

impl Revoked {
    fn on(lists: &[List]) -> Self {
        Self(BTreeSet::from_iter(lists.iter().flat_map(|(_, list)| {
            let listed = list.revoked_certificates.iter().flatten();
            listed.map(|it| (list.issuer.to_string(), it.serial_number.as_bytes().into()))
        })))
    }

    fn has(&self, certificate: &TbsCertificate) -> bool {
        self.0.contains(&(certificate.issuer.to_string(), certificate.serial_number.as_bytes().into()))
    }
}

fn read_lists(path: &Path) -> Result<Vec<List>, FileError> {
    let parse = |bytes: CertificateRevocationListDer<'static>| {
        let list = CertificateList::from_der(&bytes).map_err(|error| {
            FileError::at(path, format!("it is no sound revocation list of version 2 ({error})"))
        })?;
        Ok((bytes, list.tbs_cert_list))
    };
    files::sections(path, "revocation list")?.into_iter().map(parse).collect()
}

/// A verifier never doubts a trusted CA. So one that a list revokes is left out, with those that it has signed.
fn unrevoked_roots(path: &Path, revoked: &Revoked) -> Result<RootCertStore, FileError> {
    let mut all: Vec<CertificateDer> = files::sections(path, "certificate")?;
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
