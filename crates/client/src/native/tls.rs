//! Who may answer a dial: any relay that the federation's root has certified, under its own name.
//!
//! A relay may have taken over the address of one that is gone, so the name that was dialled is not
//! checked. The name in the Challenge is, as the device's proof is good at the node of that name.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::ALPN;
use hawser_protocol::fields::notices;
use hawser_protocol::wire::{Federation, notice::Kind};
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    version,
};

/// The root also certifies operators, under this name, which no node may have.
const OPERATOR: &str = "operator.invalid";

pub(super) fn config(federation: &Federation) -> ClientConfig {
    let (mut roots, provider) = (RootCertStore::empty(), crypto::aws_lc_rs::default_provider());
    roots.add_parsable_certificates([federation.tls_root.to_vec().into()]);
    let verifier = AnyRelay { roots, algorithms: provider.signature_verification_algorithms };
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&version::TLS13])
        .expect("the provider has TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    // Without the first, a relay that is asked for a host's name shows its certificate for browsers.
    config.alpn_protocols = vec![ALPN.into(), b"http/1.1".into()];
    config
}

/// Checks that each Challenge in a frame names the holder of this certificate. Returns whether
/// there was one.
pub(super) fn check_challenges(frame: &Bytes, certificate: &CertificateDer) -> Result<bool, Error> {
    let mut found = false;
    for notice in notices(frame).flatten() {
        let Some(Kind::Challenge(challenge)) = notice.kind else { continue };
        let is_node = !challenge.node.trim_end_matches('.').eq_ignore_ascii_case(OPERATOR);
        let name = ServerName::try_from(&*challenge.node).ok();
        let name = name.filter(|_| is_node);
        let name = name.ok_or(CertificateError::NotValidForName)?;
        verify_server_name(&ParsedCertificate::try_from(certificate)?, &name)?;
        found = true;
    }
    Ok(found)
}

/// Checks all of a certificate but its name.
#[derive(Debug)]
struct AnyRelay {
    roots: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ServerCertVerifier for AnyRelay {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        rest: &[CertificateDer],
        _dialled: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let (leaf, algorithms) = (ParsedCertificate::try_from(leaf)?, self.algorithms.all);
        verify_server_cert_signed_by_trust_anchor(&leaf, &self.roots, rest, now, algorithms)?;
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
