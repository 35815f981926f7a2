//! One WebSocket to a relay, over TLS and TCP.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use hawser_net::Route;
use hawser_protocol::PATH;
use hawser_protocol::limits::FRAME_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

pub(super) type Broken = Box<dyn std::error::Error + Send + Sync>;

pub(super) struct WebSocket {
    pub(super) socket: WebSocketStream<TlsStream<Watched>>,
    pub(super) certificate: CertificateDer<'static>,
}

/// `moved` is set at each sign of life.
pub(super) async fn open(
    address: &str,
    route: &Route,
    tls: &TlsConnector,
    moved: Arc<AtomicBool>,
) -> Result<WebSocket, Broken> {
    let watched = Watched { tcp: route.connect().await?, moved, blocked: false };
    // A balancer routes by the host's name, as it does for browsers. An IP address is not sent.
    let stream = tls.connect(route.host().to_owned().try_into()?, watched).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let certificate = chain.first().ok_or("no certificate")?.clone();
    let limit = Some(FRAME_BYTES);
    let config = WebSocketConfig::default().max_frame_size(limit).max_message_size(limit);
    let url = format!("wss://{address}{PATH}");
    let (socket, _) =
        tokio_tungstenite::client_async_with_config(url, stream, Some(config)).await?;
    Ok(WebSocket { socket, certificate })
}

/// A socket that notes signs of life at the other end, so that a long frame on a slow line does
/// not look like silence.
pub(super) struct Watched {
    tcp: TcpStream,
    moved: Arc<AtomicBool>,
    blocked: bool,
}

impl AsyncRead for Watched {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.tcp).poll_read(cx, buffer);
        self.moved.fetch_or(poll.is_ready(), Ordering::Relaxed);
        poll
    }
}

impl AsyncWrite for Watched {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.tcp).poll_write(cx, bytes);
        // Only a write that had to wait for room shows that the other end is reading.
        let waited = std::mem::replace(&mut self.blocked, poll.is_pending());
        self.moved.fetch_or(waited && poll.is_ready(), Ordering::Relaxed);
        poll
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}
