//! The node's certificate, as peers and devices are shown it.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};

use crate::config::{Config, File};
use crate::file::{self, FileError};

/// Loads the certificate and key, and checks them now so that no peer has to refuse them later.
pub(super) fn load(config: &Config) -> Result<(hawser_cluster::Tls, Arc<ServerConfig>), FileError> {
    let File { certificate, key: key_path, .. } = &config.file;
    let chain = CertificateDer::pem_slice_iter(file::read(certificate)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| FileError::invalid(certificate, error))?;
    check(config, &chain).map_err(|error| {
        let name = &config.file.name;
        FileError::invalid(
            certificate,
            format!("not this federation's certificate for {name}: {error}"),
        )
    })?;
    let key = PrivateKeyDer::from_pem_slice(file::read(key_path)?.as_bytes())
        .map_err(|_| FileError::invalid(key_path, "not a private key in PEM"))?;

    let mut server = ServerConfig::builder_with_provider(default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|it| it.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key()))
        .map_err(|error| FileError::invalid(key_path, error))?;
    server.send_tls13_tickets = 0;
    let authorities = vec![config.federation.root()];
    Ok((hawser_cluster::Tls { authorities, chain, key }, server.into()))
}

fn check(config: &Config, chain: &[CertificateDer]) -> Result<(), Box<dyn std::error::Error>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(config.federation.root())?;
    let verifier =
        WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into());
    let (leaf, rest) = chain.split_first().ok_or("there is no certificate in PEM")?;
    let name = ServerName::try_from(config.file.name.as_str())?;
    verifier.build()?.verify_server_cert(leaf, rest, &name, &[], UnixTime::now())?;
    Ok(())
}
