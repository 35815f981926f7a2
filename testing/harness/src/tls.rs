//! How phones speak TLS, whichever system they are trying.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::{ClientConfig, RootCertStore};

/// Only TLS 1.3, and only servers under this certificate.
pub(crate) fn trusting(root: &[u8]) -> Result<Arc<ClientConfig>, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add(root.to_vec().into())?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    // One phone must not resume another's session.
    tls.resumption = Resumption::disabled();
    Ok(Arc::new(tls))
}
