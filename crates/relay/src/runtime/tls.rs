//! The node's certificate, as peers, devices and operators are shown it. It can be replaced while
//! the node runs: connections that are open carry on, and new ones see the new one.
//!
//! Browsers do not know the federation's root, so a node may have a second certificate for them.
//! It is shown to whoever asks for another name than the node's, and does not offer [`ALPN`].

use std::net::SocketAddr;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};
use std::{fmt, io};

use hawser_net::quic;
use hawser_protocol::ALPN;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ServerConfig};

use super::pipe;
use super::web_certificate;
use crate::admin::WebCertificate;
use crate::credentials::{Credentials, Identity, read_pair, roots};
use crate::file::FileError;

pub(super) struct Certificate {
    identity: Identity,
    current: RwLock<Credentials>,
    public: RwLock<Option<Arc<CertifiedKey>>>,
}

impl Certificate {
    pub(super) fn load(identity: Identity) -> Result<Arc<Self>, FileError> {
        let (current, public) = (read(&identity)?.into(), read_public(&identity)?.into());
        Ok(Arc::new(Self { identity, current, public }))
    }

    /// Reads the files again. If they are not sound, nothing changes.
    pub(super) fn reload(&self) -> Result<(), FileError> {
        let (renewed, public) = (read(&self.identity)?, read_public(&self.identity)?);
        *self.public.write().unwrap_or_else(PoisonError::into_inner) = public;
        *self.current.write().unwrap_or_else(PoisonError::into_inner) = renewed;
        Ok(())
    }

    pub(super) fn expires_s(&self) -> u64 {
        self.current().expires_s
    }

    /// How the one for browsers stands now, if there is one, for devices that are told this address.
    pub(super) fn web_status(&self, address: &str) -> Option<WebCertificate> {
        let public = self.public.read().unwrap_or_else(PoisonError::into_inner).clone()?;
        Some(web_certificate::judge(public.cert.first()?, address, &self.identity))
    }

    /// A copy of the present one, which a reload does not change.
    pub(super) fn for_peers(&self) -> hawser_cluster::Tls {
        let (authorities, current) = (vec![self.identity.federation.root()], self.current());
        hawser_cluster::Tls {
            authorities,
            chain: current.certified.cert.clone(),
            key: current.key.clone_key(),
        }
    }

    pub(super) fn for_devices(self: &Arc<Self>) -> Arc<ServerConfig> {
        self.server(WebPkiClientVerifier::no_client_auth())
    }

    /// One gateway's share of the devices' UDP port.
    pub(super) fn listen_for_quic(self: &Arc<Self>, at: SocketAddr) -> io::Result<quic::Listener> {
        let mut tls = Arc::unwrap_or_clone(self.for_devices());
        tls.alpn_protocols = vec![ALPN.into()];
        quic::Listener::bind(at, tls, self.current().key.secret_der())
    }

    /// This lets in any certificate from the root, so the caller must still check its name.
    pub(super) fn for_operators(self: &Arc<Self>) -> Arc<ServerConfig> {
        let roots = roots(&self.identity.federation);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, default_provider().into());
        let verifier = verifier.build().expect("the root has verified this node's certificate");
        let mut tls = Arc::unwrap_or_clone(self.server(verifier));
        tls.alpn_protocols = vec![pipe::ALPN.into(), b"http/1.1".into()];
        tls.into()
    }

    /// How an edge dials a relay.
    pub(super) fn for_relays(&self) -> Arc<ClientConfig> {
        let own = SingleCertAndKey::from(self.current().certified.clone());
        let mut tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_root_certificates(roots(&self.identity.federation))
            .with_client_cert_resolver(Arc::new(own));
        tls.alpn_protocols = vec![pipe::ALPN.into()];
        tls.into()
    }

    fn server(self: &Arc<Self>, callers: Arc<dyn ClientCertVerifier>) -> Arc<ServerConfig> {
        let mut server = ServerConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(callers)
            .with_cert_resolver(self.clone());
        server.send_tls13_tickets = 0;
        server.into()
    }

    fn current(&self) -> RwLockReadGuard<'_, Credentials> {
        self.current.read().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let name = &self.identity.name;
        let knows_root = hello.alpn().is_some_and(|mut offered| offered.any(|it| it == ALPN));
        let browser =
            !knows_root && hello.server_name().is_some_and(|host| !host.eq_ignore_ascii_case(name));
        let public = self.public.read().unwrap_or_else(PoisonError::into_inner);
        Some(public.clone().filter(|_| browser).unwrap_or_else(|| self.current().certified.clone()))
    }
}

impl fmt::Debug for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the certificate of {}", self.identity.name)
    }
}

fn read(identity: &Identity) -> Result<Credentials, FileError> {
    let Identity { federation, name, certificate, key, .. } = identity;
    Credentials::load(federation, name, certificate, key)
}

fn read_public(identity: &Identity) -> Result<Option<Arc<CertifiedKey>>, FileError> {
    let files = identity.web.as_ref();
    files.map(|(certificate, key)| Ok(read_pair(certificate, key)?.0.into())).transpose()
}
