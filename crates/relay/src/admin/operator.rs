//! The operator's end of the administrative port.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use hawser_net::{Route, explain};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde::de::DeserializeOwned;

use super::{Order, PATH, pass};
use crate::credentials::{Credentials, roots, validity_s};
use crate::federation::{Directory, DirectoryError, Federation, Member, OPERATOR};
use crate::file::FileError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A write returns only once no more than this is unsent, so that the wait for an answer is not also
/// that for a large order to cross a slow line.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 4 << 10;
/// How often to dial a node that hangs up before the handshake is over.
const ATTEMPTS: usize = 16;
const ANSWER_BYTES: u64 = 16 << 20;

/// Someone who may give a federation's nodes orders.
#[derive(Debug)]
pub struct Operator {
    tls: Arc<ClientConfig>,
    pass: Vec<u8>,
    expires_s: u64,
}

/// Why an order got no useful answer.
#[derive(Debug, thiserror::Error)]
pub enum OrderError {
    /// The node is down, stuck, out of reach or not who it should be. It may have taken the order.
    #[error("no answer: {}", explain(.0))]
    Unanswered(#[from] io::Error),
    /// The node will not do it, for this reason.
    #[error("{0}")]
    Refused(String),
}

impl Operator {
    /// How long each read or write may take, unless the caller says otherwise.
    pub const PATIENCE: Duration = Duration::from_secs(5);

    /// The operator whose certificate and key are in this directory.
    pub fn load(directory: &Directory) -> Result<Self, FileError> {
        let (federation, [certificate, key]) = (&directory.federation, directory.operator_files());
        let Credentials { certified, .. } =
            Credentials::load(federation, OPERATOR, &certificate, &key)?;
        Ok(Self::new(federation, certified))
    }

    /// One whose key is never saved, and is of a generation that cannot be revoked. With it the holder
    /// of the authority's key can ask the nodes which generation they obey.
    pub fn unsaved(directory: &Directory, lifetime: Duration) -> Result<Self, DirectoryError> {
        const SOUND: &str = "it has just been made";
        let pem = directory.certify_operator(u64::MAX, lifetime)?;
        let chain = vec![CertificateDer::from_pem_slice(pem.certificate.as_bytes()).expect(SOUND)];
        let key = PrivateKeyDer::from_pem_slice(pem.key.as_bytes()).expect(SOUND);
        let certified = CertifiedKey::from_der(chain, key, &default_provider()).expect(SOUND);
        Ok(Self::new(&directory.federation, certified.into()))
    }

    fn new(federation: &Federation, certified: Arc<CertifiedKey>) -> Self {
        let expires_s = *validity_s(federation, &certified.cert[0]).end();
        let pass = pass::encode(&certified.cert[0]);
        let tls = ClientConfig::builder_with_provider(default_provider().into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3")
            .with_root_certificates(roots(federation))
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(certified)));
        Self { tls: tls.into(), pass, expires_s }
    }

    /// When the operator's certificate expires, in seconds since 1970.
    pub fn expires_s(&self) -> u64 {
        self.expires_s
    }

    /// Gives one node an order, and returns its answer.
    pub fn order<T: DeserializeOwned>(
        &self,
        node: &Member,
        order: &Order,
    ) -> Result<T, OrderError> {
        self.order_within(Self::PATIENCE, node, order)
    }

    /// The same, giving up only on a silence of this length.
    pub fn order_within<T: DeserializeOwned>(
        &self,
        patience: Duration,
        node: &Member,
        order: &Order,
    ) -> Result<T, OrderError> {
        let body = serde_json::to_string(order).expect("it is plain data");
        let response = self.post(node, &body, patience)?;
        let (head, body) = response.split_once("\r\n\r\n").unwrap_or_default();
        match head.split(' ').nth(1) {
            Some("200") => Ok(serde_json::from_str(body).map_err(io::Error::other)?),
            Some("503") | None => Err(io::Error::other(body.trim()).into()),
            Some(_) => Err(OrderError::Refused(body.trim().into())),
        }
    }

    fn post(&self, node: &Member, body: &str, patience: Duration) -> io::Result<String> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        // A flooded node may hang up before the pass has reached it. No order has been sent by then.
        let is_hung_up =
            |it: &io::Error| matches!(it.kind(), BrokenPipe | ConnectionReset | UnexpectedEof);
        let mut stream = self.dial(node);
        for _ in 1..ATTEMPTS {
            stream = stream.or_else(|it| if is_hung_up(&it) { self.dial(node) } else { Err(it) });
        }
        let mut stream = stream?;
        stream.sock.set_read_timeout(Some(patience))?;
        stream.sock.set_write_timeout(Some(patience))?;
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&stream.sock).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        let head = format!("POST {PATH} HTTP/1.1\r\nContent-Length: {}", body.len());
        stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
        let mut response = String::new();
        stream.take(ANSWER_BYTES).read_to_string(&mut response)?;
        Ok(response)
    }

    fn dial(&self, node: &Member) -> io::Result<StreamOwned<ClientConnection, TcpStream>> {
        // A process's first key is slow to make, and the node's timeout runs from the connection.
        let name = node.name.clone().try_into().map_err(io::Error::other)?;
        let mut tls = ClientConnection::new(self.tls.clone(), name).map_err(io::Error::other)?;
        let mut socket = Route::to(&node.admin_address)?.connect_blocking(CONNECT_TIMEOUT)?;
        socket.write_all(&self.pass)?;
        socket.set_read_timeout(Some(Self::PATIENCE))?;
        tls.complete_io(&mut socket)?;
        Ok(StreamOwned::new(tls, socket))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::federation::{NodePlan, Plan, found};

    #[test]
    fn a_real_operator_shows_a_pass_that_only_its_own_federation_takes() {
        let port = TcpListener::bind("127.0.0.1:0").unwrap();
        let ports = [1, 2, port.local_addr().unwrap().port()];
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [own, other] = folders.each_ref().map(|folder| {
            let nodes = vec![NodePlan::new("quay-1", "quay", "127.0.0.1", ports)];
            let regions = vec!["quay".into()];
            let plan = Plan { name: "harbor".into(), regions, shards_per_region: None, nodes };
            found(folder.path(), &plan).unwrap().federation
        });
        let operator = Operator::load(&Directory::open(folders[0].path()).unwrap()).unwrap();
        for (federation, is_taken) in [(&own, true), (&other, false)] {
            std::thread::scope(|scope| {
                scope.spawn(|| operator.dial(&own.nodes[0]).is_ok());
                let mut socket = port.accept().unwrap().0;
                assert_eq!(pass::read(&mut socket, federation).unwrap().is_some(), is_taken);
            });
        }
    }
}
