//! Happy Eyeballs (RFC 8305), by `hyper-util`'s connector, which speaks no HTTP itself.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;

use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use tokio::net::TcpStream;
use tower_service::Service;

use crate::failure::flatten;

/// How long one address is tried alone before the next joins it (RFC 8305, section 5).
pub const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Connects to whichever of these addresses answers first, and blocks meanwhile. They are started
/// in order, with the families interleaved, and each is given at least `timeout`.
pub fn race(addresses: Vec<SocketAddr>, timeout: Duration) -> io::Result<std::net::TcpStream> {
    if let [only] = addresses[..] {
        return std::net::TcpStream::connect_timeout(&only, timeout);
    }
    let timeout = timeout + ATTEMPT_DELAY * addresses.len().saturating_sub(1) as u32;
    let mut connector = connector(Resolved(addresses), Some(timeout));
    block_on(async move {
        let stream = connector.call(Uri::from_static("tcp://resolved.invalid")).await;
        Ok(stream.map_err(flatten)?.into_inner())
    })
}

/// The timeout is for the race, and does not count the lookup before it.
pub(crate) fn connector<R>(resolver: R, timeout: Option<Duration>) -> HttpConnector<R> {
    let mut connector = HttpConnector::new_with_resolver(resolver);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connection_attempt_delay(Some(ATTEMPT_DELAY));
    connector.set_connect_timeout(timeout);
    connector
}

/// Makes a blocking socket. It uses a new thread, as the caller's may already have a runtime.
pub(crate) fn block_on(
    connecting: impl Future<Output = io::Result<TcpStream>> + Send,
) -> io::Result<std::net::TcpStream> {
    let connect = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let stream = runtime.block_on(connecting)?.into_std()?;
        stream.set_nonblocking(false)?;
        Ok(stream)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, connect)?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// A resolver whose answer is already known.
#[derive(Clone)]
struct Resolved(Vec<SocketAddr>);

impl Service<Name> for Resolved {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = Infallible;
    type Future = Ready<Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Name) -> Self::Future {
        ready(Ok(self.0.clone().into_iter()))
    }
}
