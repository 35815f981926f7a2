//! A certificate from the federation's root, and its key.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, Error, RootCertStore};

use crate::federation::{Federation, OPERATOR, named_generation, short_edge_name};
use crate::file::{self, FileError};

/// Who a relay or an edge is, and where its certificates are.
pub(crate) struct Identity {
    pub(crate) federation: Federation,
    pub(crate) name: String,
    pub(crate) certificate: PathBuf,
    pub(crate) key: PathBuf,
    /// The certificate and key for browsers.
    pub(crate) web: Option<(PathBuf, PathBuf)>,
}

pub(crate) struct Credentials {
    pub(crate) certified: Arc<CertifiedKey>,
    pub(crate) key: PrivateKeyDer<'static>,
    /// In seconds since 1970.
    pub(crate) expires_s: u64,
}

impl Credentials {
    /// Loads them, and checks now that they are `name`'s, so that nobody has to refuse them later.
    pub(crate) fn load(
        federation: &Federation,
        name: &str,
        certificate: &Path,
        key_path: &Path,
    ) -> Result<Self, FileError> {
        let (certified, key) = read_pair(certificate, key_path)?;
        let chain = &certified.cert;
        verify(federation, name, chain, UnixTime::now()).map_err(|error| {
            let problem = match error {
                Error::InvalidCertificate(CertificateError::ExpiredContext { .. }) => {
                    "it has expired, by this machine's clock: run `hawser admin renew`".into()
                }
                Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }) => {
                    "it is not valid yet: check this machine's clock".into()
                }
                error => format!("not this federation's certificate for {name}: {error}"),
            };
            FileError::invalid(certificate, problem)
        })?;
        let expires_s = *validity_s(federation, &chain[0]).end();
        Ok(Self { certified: certified.into(), key, expires_s })
    }
}

/// A certificate from any authority, and its key.
pub(crate) fn read_pair(
    certificate: &Path,
    key_path: &Path,
) -> Result<(CertifiedKey, PrivateKeyDer<'static>), FileError> {
    let chain = CertificateDer::pem_slice_iter(file::read(certificate)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| FileError::invalid(certificate, error))?;
    if chain.is_empty() {
        return Err(FileError::invalid(certificate, "not a certificate in PEM"));
    }
    let key = PrivateKeyDer::from_pem_slice(file::read(key_path)?.as_bytes())
        .map_err(|_| FileError::invalid(key_path, "not an unencrypted private key in PEM"))?;
    let certified =
        CertifiedKey::from_der(chain, key.clone_key(), &default_provider()).map_err(|error| {
            match error {
                Error::InconsistentKeys(_) => {
                    let certificate = certificate.display();
                    FileError::invalid(
                        key_path,
                        format!("not the key of the first certificate in {certificate}"),
                    )
                }
                Error::InvalidCertificate(_) => FileError::invalid(certificate, error),
                _ => FileError::invalid(key_path, error),
            }
        })?;
    Ok((certified, key))
}

/// When a certificate from any authority is valid, in seconds since 1970. The verifier looks at the
/// dates before the issuer, and gives the one that it objects to, which spares us a parser.
pub(crate) fn validity_s(federation: &Federation, leaf: &CertificateDer) -> RangeInclusive<u64> {
    let nearest = |time_s| {
        let time = UnixTime::since_unix_epoch(Duration::from_secs(time_s));
        match verify(federation, "any", std::slice::from_ref(leaf), time) {
            Err(Error::InvalidCertificate(
                CertificateError::NotValidYetContext { not_before: bound, .. }
                | CertificateError::ExpiredContext { not_after: bound, .. },
            )) => bound.as_secs(),
            _ => time_s,
        }
    };
    nearest(0)..=nearest(1 << 40)
}

/// A chain's generation, if it is an operator's and is valid now. It may have been revoked.
pub(crate) fn operator_generation(
    federation: &Federation,
    chain: &[CertificateDer],
) -> Option<u64> {
    verify(federation, OPERATOR, chain, UnixTime::now()).ok()?;
    named_generation(&chain[0])
}

/// The name that the operator gave a chain's holder, if it is an edge's and is valid now. It may
/// have been revoked.
pub(crate) fn certified_edge(federation: &Federation, chain: &[CertificateDer]) -> Option<String> {
    let leaf = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
    // The first name is the holder's own. A node's host comes second.
    let name = leaf.valid_dns_names().next()?;
    verify(federation, name, chain, UnixTime::now()).ok()?;
    short_edge_name(name).map(Into::into)
}

/// The federation's root, alone.
pub(crate) fn roots(federation: &Federation) -> Arc<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates([federation.root()]);
    roots.into()
}

/// Checks that the federation's root has certified a chain for this name.
pub(crate) fn verify(
    federation: &Federation,
    name: &str,
    chain: &[CertificateDer],
    now: UnixTime,
) -> Result<(), Error> {
    let general = |error: &dyn std::fmt::Display| Error::General(error.to_string());
    let verifier =
        WebPkiServerVerifier::builder_with_provider(roots(federation), default_provider().into());
    let verifier = verifier.build().map_err(|error| general(&error))?;
    let (leaf, rest) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
    let name = ServerName::try_from(name).map_err(|error| general(&error))?;
    verifier.verify_server_cert(leaf, rest, &name, &[], now).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::federation::{NodePlan, Plan, found_with_edges};

    #[test]
    fn only_this_federations_edge_passes_as_an_edge_and_it_passes_as_nothing_else() {
        // The node's host, which is the second name in its certificate, looks like an edge's name.
        let place = |name| NodePlan::new(name, "east", "quay.edge.invalid", [1, 2, 3]);
        let (name, regions) = ("harbor".into(), vec!["east".into()]);
        let plan = Plan { name, regions, shards_per_region: None, nodes: vec![place("n0")] };
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [ours, _] = dirs.each_ref().map(|dir| {
            found_with_edges(dir.path(), &plan, &[place("quay").into()]).unwrap().federation
        });
        let chain = |dir: usize, path| {
            [CertificateDer::from_pem_file(dirs[dir].path().join(path)).unwrap()]
        };
        let (edge, node) = (chain(0, "edges/quay/edge.crt"), chain(0, "nodes/n0/node.crt"));
        assert_eq!(certified_edge(&ours, &edge).as_deref(), Some("quay"));
        for other in [&node, &chain(0, "operator/operator.crt"), &chain(1, "edges/quay/edge.crt")] {
            assert_eq!(certified_edge(&ours, other), None);
            assert!(verify(&ours, "quay.edge.invalid", other, UnixTime::now()).is_err());
        }
        assert!(hawser_cluster::is_reserved_name(&crate::federation::edge_name("quay")));
        assert_eq!(operator_generation(&ours, &edge), None);
        assert!(verify(&ours, "quay", &edge, UnixTime::now()).is_err());
        assert!(!dirs[0].path().join("edges/quay/directory.key").exists());
    }
}
