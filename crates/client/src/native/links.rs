//! The device's links: a task for each WebSocket, which carries frames and reads only the Challenge.

use std::collections::BTreeMap;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hawser_net::{Route, explain};
use hawser_protocol::PATH;
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::wire::{Federation, Relay};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};

use super::dial_failures::{Dial, DialFailures};
use super::tls;
use crate::{Action, LinkId};

/// What a frame is charged besides its length, so that empty ones are bounded too.
const FRAME_OVERHEAD: usize = 256;

type Broken = Box<dyn std::error::Error + Send + Sync>;

/// Tells the driver's thread that there is something to do.
pub(super) type Bell = Arc<dyn Fn() + Send + Sync>;

/// What a link has to report.
pub(super) enum News {
    /// The permit bounds the memory that a relay can fill by ignoring its credit.
    Frame(Bytes, OwnedSemaphorePermit),
    /// The link has ended because of a frame that is too large.
    Oversized,
    Closed,
}

pub(super) struct Links {
    runtime: Handle,
    tls: TlsConnector,
    open: BTreeMap<LinkId, Link>,
    reports: mpsc::UnboundedSender<(LinkId, News)>,
    news: mpsc::UnboundedReceiver<(LinkId, News)>,
    bell: Bell,
    pub(super) failures: DialFailures,
}

struct Link {
    task: AbortHandle,
    frames: mpsc::UnboundedSender<Bytes>,
    moved: Arc<AtomicBool>,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Links {
    pub(super) fn new(federation: &Federation, runtime: Handle, bell: Bell) -> Self {
        let config = tls::config(federation);
        let (tls, (reports, news)) = (Arc::new(config).into(), mpsc::unbounded_channel());
        Self {
            runtime,
            tls,
            open: BTreeMap::new(),
            reports,
            news,
            bell,
            failures: DialFailures::default(),
        }
    }

    pub(super) fn act(&mut self, action: Action) {
        match action {
            Action::Dial { link, to, .. } => self.dial(link, to),
            // A link that has broken says so itself.
            Action::Send { link, frame } => {
                drop(self.open.get(&link).map(|it| it.frames.send(frame)))
            }
            Action::Close { link } => drop(self.open.remove(&link)),
        }
    }

    /// All that has been reported so far.
    pub(super) fn take_news(&mut self) -> Vec<(LinkId, News)> {
        let news: Vec<_> = (0..self.news.len()).map_while(|_| self.news.try_recv().ok()).collect();
        for (link, _) in news.iter().filter(|(_, news)| matches!(news, News::Closed)) {
            self.open.remove(link);
        }
        news
    }

    /// The links on which bytes have moved since the last call.
    pub(super) fn take_active(&self) -> impl Iterator<Item = LinkId> {
        self.open
            .iter()
            .filter(|(_, it)| it.moved.swap(false, Ordering::Relaxed))
            .map(|(id, _)| *id)
    }

    fn dial(&mut self, link: LinkId, relay: Relay) {
        let ((frames, outgoing), moved) = (mpsc::unbounded_channel(), Arc::default());
        let (tls, flag, failures) = (self.tls.clone(), Arc::clone(&moved), self.failures.clone());
        let (reports, bell) = (self.reports.clone(), Arc::clone(&self.bell));
        let report = move |news| {
            drop(reports.send((link, news)));
            bell();
        };
        let task = self.runtime.spawn(async move {
            let mut dial = failures.begin(&relay.address);
            if let Err(error) = carry(&relay, tls, flag, outgoing, &mut dial, &report).await {
                dial.failed(explain(&*error));
                tracing::debug!(relay = relay.name, %error, "a link broke");
                if let Some(tungstenite::Error::Capacity(_)) = error.downcast_ref() {
                    report(News::Oversized);
                }
            }
            report(News::Closed);
        });
        self.open.insert(link, Link { task: task.abort_handle(), frames, moved });
    }
}

async fn carry(
    relay: &Relay,
    tls: TlsConnector,
    moved: Arc<AtomicBool>,
    mut outgoing: mpsc::UnboundedReceiver<Bytes>,
    dial: &mut Dial,
    report: &impl Fn(News),
) -> Result<(), Broken> {
    let route = Route::to(&relay.address)?;
    if let Some(proxy) = route.proxy() {
        dial.goes_through(&proxy);
    }
    let watched = Watched { tcp: route.connect().await?, moved, blocked: false };
    // A balancer routes by the host's name, as it does for browsers. An IP address is not sent.
    let stream = tls.connect(route.host().to_owned().try_into()?, watched).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let (certificate, mut challenged) = (chain.first().ok_or("no certificate")?.clone(), false);
    let limit = Some(FRAME_BYTES);
    let config = WebSocketConfig::default().max_frame_size(limit).max_message_size(limit);
    let url = format!("wss://{}{PATH}", relay.address);
    let (socket, _) =
        tokio_tungstenite::client_async_with_config(url, stream, Some(config)).await?;
    let (mut sink, mut source) = socket.split();

    let writing = async {
        while let Some(frame) = outgoing.recv().await {
            sink.send(Message::Binary(frame)).await?;
        }
        Ok(())
    };
    let room = Arc::new(Semaphore::new(FRAME_BYTES + FRAME_OVERHEAD));
    let reading = async {
        while let Some(message) = source.next().await {
            if let Message::Binary(frame) = message? {
                // The device answers only the first Challenge.
                challenged = challenged || tls::check_challenges(&frame, &certificate)?;
                dial.succeeded();
                let cost = u32::try_from(frame.len() + FRAME_OVERHEAD)?;
                report(News::Frame(frame, Arc::clone(&room).acquire_many_owned(cost).await?));
            }
        }
        Ok(())
    };
    // A relay gives its reason just before it hangs up, so what it said is read first.
    tokio::select! { biased; ended = reading => ended, ended = writing => ended }
}

/// A socket that notes signs of life at the other end, so that a long frame on a slow line does
/// not look like silence.
struct Watched {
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
