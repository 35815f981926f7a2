//! The node's certificate, as peers, devices and operators are shown it. It can be replaced while
//! the node runs: connections that are open carry on, and new ones see the new one.

use std::fmt;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard};

use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;

use crate::config::{Config, File};
use crate::credentials::{Credentials, roots};
use crate::file::FileError;

pub(super) struct Certificate {
    config: Config,
    current: RwLock<Credentials>,
}

impl Certificate {
    pub(super) fn load(config: &Config) -> Result<Arc<Self>, FileError> {
        Ok(Arc::new(Self { config: config.clone(), current: read(config)?.into() }))
    }

    /// Reads the files again. If they are not sound, nothing changes.
    pub(super) fn reload(&self) -> Result<(), FileError> {
        let renewed = read(&self.config)?;
        *self.current.write().unwrap_or_else(PoisonError::into_inner) = renewed;
        Ok(())
    }

    pub(super) fn expires_s(&self) -> u64 {
        self.current().expires_s
    }

    /// A copy of the present one, which a reload does not change.
    pub(super) fn for_peers(&self) -> hawser_cluster::Tls {
        let (authorities, current) = (vec![self.config.federation.root()], self.current());
        hawser_cluster::Tls {
            authorities,
            chain: current.certified.cert.clone(),
            key: current.key.clone_key(),
        }
    }

    pub(super) fn for_devices(self: &Arc<Self>) -> Arc<ServerConfig> {
        self.server(WebPkiClientVerifier::no_client_auth())
    }

    /// This lets in any certificate from the root, so the caller must still check its name.
    pub(super) fn for_operators(self: &Arc<Self>) -> Arc<ServerConfig> {
        let roots = roots(&self.config.federation);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots, default_provider().into());
        self.server(verifier.build().expect("the root has verified this node's certificate"))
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
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.current().certified.clone())
    }
}

impl fmt::Debug for Certificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the certificate of {}", self.config.file.name)
    }
}

fn read(config: &Config) -> Result<Credentials, FileError> {
    let File { name, certificate, key, .. } = &config.file;
    Credentials::load(&config.federation, name, certificate, key)
}
