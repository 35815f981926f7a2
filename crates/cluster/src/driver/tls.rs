//! Mutual TLS between nodes.
//!
//! Whichever side dials, a peer must show a *server* certificate from the federation's authority
//! for the name that the list of nodes gives it. No other certificate from that authority will do.

use std::sync::Arc;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, ClientConnection, Connection, Error, RootCertStore};
use rustls::{ServerConfig, ServerConnection};

/// The name in an operator's certificate. No peer may have it, whatever a list of nodes says.
pub const OPERATOR_NAME: &str = "operator.invalid";
/// How the name in an edge's certificate ends. No peer may have such a name either.
const EDGE_SUFFIX: &str = ".edge.invalid";

/// Whether a name is the operator's or an edge's, and so cannot be a node's.
pub fn is_reserved_name(name: &str) -> bool {
    let name = name.trim_end_matches('.').to_ascii_lowercase();
    name == OPERATOR_NAME || name.ends_with(EDGE_SUFFIX)
}

/// A node's certificate and key, and the authority that it trusts.
#[derive(Debug)]
pub struct Tls {
    /// The federation's authority; more than one while it is being replaced.
    pub authorities: Vec<CertificateDer<'static>>,
    /// This node's certificate, then any intermediates. It must have the node's name as a DNS
    /// name, and be good for both server and client authentication.
    pub chain: Vec<CertificateDer<'static>>,
    /// The certificate's private key.
    pub key: PrivateKeyDer<'static>,
}

pub(super) struct Authenticator {
    provider: Arc<CryptoProvider>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    nodes: Arc<WebPkiServerVerifier>,
}

impl Authenticator {
    pub(super) fn new(tls: Tls) -> Result<Self, Error> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let mut roots = RootCertStore::empty();
        for authority in tls.authorities {
            roots.add(authority)?;
        }
        let roots = Arc::new(roots);
        let nodes = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let nodes = nodes.build().map_err(|error| Error::General(error.to_string()))?;
        let callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let callers = callers.build().map_err(|error| Error::General(error.to_string()))?;
        let client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(nodes.clone())
            .with_client_auth_cert(tls.chain.clone(), tls.key.clone_key())?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(callers)
            .with_single_cert(tls.chain, tls.key)?;
        server.send_tls13_tickets = 0;
        Ok(Self { provider, client: Arc::new(client), server: Arc::new(server), nodes })
    }

    pub(super) fn dial(&self, name: &str) -> Result<Connection, Error> {
        Ok(ClientConnection::new(self.client.clone(), server_name(name)?)?.into())
    }

    pub(super) fn accept(&self) -> Result<Connection, Error> {
        Ok(ServerConnection::new(self.server.clone())?.into())
    }

    /// Checks that the other end of a finished handshake is the node called `name`.
    pub(super) fn verify(&self, session: &Connection, name: &str) -> Result<(), Error> {
        let chain = session.peer_certificates().unwrap_or_default();
        let (leaf, rest) = chain.split_first().ok_or(Error::NoCertificatesPresented)?;
        self.nodes.verify_server_cert(leaf, rest, &server_name(name)?, &[], UnixTime::now())?;
        Ok(())
    }

    pub(super) fn random_seed(&self) -> Result<u64, Error> {
        let mut seed = [0; 8];
        self.provider.secure_random.fill(&mut seed)?;
        Ok(u64::from_le_bytes(seed))
    }
}

fn server_name(name: &str) -> Result<ServerName<'static>, Error> {
    ServerName::try_from(name.to_owned())
        .ok()
        .filter(|_| !is_reserved_name(name))
        .ok_or_else(|| Error::General(format!("`{name}` is not a valid node name")))
}

#[cfg(test)]
mod tests {
    #[test]
    fn neither_an_operators_certificate_nor_an_edges_is_ever_a_peers() {
        for name in ["operator.invalid", "Operator.INVALID", "operator.invalid.", "a.Edge.invalid."]
        {
            assert!(super::server_name(name).is_err(), "{name}");
        }
        assert!(super::server_name("operator").is_ok());
    }
}
