//! Which client certificates are good: their CAs, and those CAs' lists of revoked ones.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use x509_cert::Certificate;
use x509_cert::crl::{CertificateList, TbsCertList};
use x509_cert::der::Decode;

use crate::{Chain, FileError, files, provider};

type List = (CertificateRevocationListDer<'static>, TbsCertList);

/// The CAs whose certificates let a client in. A certificate must pass every verifier.
pub struct ClientCa(Vec<Arc<dyn ClientCertVerifier>>);

impl ClientCa {
    /// Reads the CAs' certificates, and their lists of revoked ones.
    pub fn load(ca: &Path, crl: Option<&Path>) -> Result<Self, FileError> {
        let lists = crl.map(read_lists).transpose()?.unwrap_or_default();
        let roots = Arc::new(unrevoked_roots(ca, &lists)?);
        if roots.is_empty() {
            return Ok(Self(Vec::new()));
        }
        let builder = || WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        // The CA of a client's own certificate must have a list. That of an intermediate need not.
        let own =
            builder().with_crls(lists.iter().map(|list| list.0.clone())).only_check_end_entity_revocation();
        let chains =
            layers(lists).into_iter().map(|it| builder().with_crls(it).allow_unknown_revocation_status());
        let verifiers: Result<_, _> =
            [own].into_iter().chain(chains).map(|builder| builder.build()).collect();
        verifiers.map(Self).map_err(|error| FileError::at(crl.unwrap_or(ca), error))
    }

    /// Says why the certificate is no good at present, if it is not.
    pub fn check(&self, chain: &Chain) -> Result<(), String> {
        if self.0.is_empty() {
            return Err("every CA for clients is revoked".into());
        }
        self.0.iter().try_for_each(|verifier| {
            let verdict = verifier.verify_client_cert(&chain.own, &chain.intermediates, UnixTime::now());
            verdict.map(drop).map_err(|error| error.to_string())
        })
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

/// A verifier heeds only the first list of each issuer, so every list must be the first in some set.
fn layers(lists: Vec<List>) -> Vec<Vec<CertificateRevocationListDer<'static>>> {
    let (mut layers, mut counts) = (Vec::new(), BTreeMap::<_, usize>::new());
    for (bytes, list) in lists {
        let count = counts.entry(list.issuer.to_string()).or_default();
        layers.resize_with(layers.len().max(*count + 1), Vec::new);
        layers[*count].push(bytes);
        *count += 1;
    }
    layers
}

/// A verifier never doubts a trusted CA. So one that a list revokes is left out, with those that it has signed.
fn unrevoked_roots(path: &Path, lists: &[List]) -> Result<RootCertStore, FileError> {
    let mut all: Vec<CertificateDer> = files::sections(path, "certificate")?;
    let mut revoked = Vec::new();
    loop {
        let parsed =
            all.iter().enumerate().filter_map(|(at, it)| Some((at, Certificate::from_der(it).ok()?)));
        let found = parsed.map(|(at, it)| (at, it.tbs_certificate)).find(|(_, ca)| {
            let own = lists.iter().filter(|(_, list)| list.issuer == ca.issuer);
            let mut listed = own.flat_map(|(_, list)| list.revoked_certificates.iter().flatten());
            revoked.contains(&ca.issuer) || listed.any(|it| it.serial_number == ca.serial_number)
        });
        let Some((at, ca)) = found else { return files::roots_of(path, all) };
        all.remove(at);
        revoked.push(ca.subject);
    }
}
