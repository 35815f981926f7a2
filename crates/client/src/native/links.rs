//! The device's links: a task for each, which carries frames and reads only the Challenge.

mod quic;
mod transport;
mod websocket;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hawser_device::{Action, CommandError, LinkId};
use hawser_net::quic::TooLarge;
use hawser_net::{Route, explain};
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::wire::{Federation, Reason, Relay};
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_tungstenite::tungstenite::{self, Message, http::uri::Authority};

use self::quic::Quic;
use self::transport::{Closer, Opened, Race, Transports};
use self::websocket::{Broken, WebSocket};
use super::dial_failures::{Dial, DialFailures};
use super::tls;

/// What a frame is charged besides its length, so that empty ones are bounded too.
const FRAME_OVERHEAD: usize = 256;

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
    transports: Transports,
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
    closer: Closer,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Links {
    pub(super) fn new(federation: &Federation, runtime: Handle, bell: Bell) -> Self {
        let (reports, news) = mpsc::unbounded_channel();
        Self {
            runtime,
            transports: Transports::new(federation),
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

    /// Whether there is none, not even one that is being dialled.
    pub(super) fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// The links on which bytes have moved since the last call.
    pub(super) fn take_active(&self) -> impl Iterator<Item = LinkId> {
        self.open
            .iter()
            .filter(|(_, it)| it.moved.swap(false, Ordering::Relaxed))
            .map(|(id, _)| *id)
    }

    fn dial(&mut self, link: LinkId, relay: Relay) {
        // The silence of an open link may be why this one is dialled.
        self.open.values().for_each(|it| it.closer.judge());
        let ((frames, outgoing), moved) = (mpsc::unbounded_channel(), Arc::default());
        let (transports, (closer, attempt)) = (self.transports.clone(), self.transports.closer());
        let (flag, failures) = (Arc::clone(&moved), self.failures.clone());
        let (reports, bell) = (self.reports.clone(), Arc::clone(&self.bell));
        let report = move |news| {
            drop(reports.send((link, news)));
            bell();
        };
        let task = self.runtime.spawn(async move {
            let mut dial = failures.begin(&relay.address);
            let carrying = async {
                let route = Route::to(&relay.address)?;
                if let Some(proxy) = route.proxy() {
                    dial.goes_through(&proxy);
                }
                let (transports, address, route) = (&transports, &relay.address, &route);
                let race = Race { transports, address, route, attempt: &attempt, moved: &flag };
                let opened = race.run().await?;
                let room = Arc::new(Semaphore::new(FRAME_BYTES + FRAME_OVERHEAD));
                let inbound = Inbound { dial: &mut dial, report: &report, room, challenged: false };
                match opened {
                    Opened::Quic(quic, first, end) => {
                        let leaving = race.give_up_quic();
                        let ended = carry_quic(&quic, first, end, outgoing, inbound, leaving).await;
                        transports.judge(&quic);
                        ended
                    }
                    Opened::WebSocket(socket) => carry_websocket(*socket, outgoing, inbound).await,
                }
            };
            if let Err(error) = carrying.await {
                dial.failed(explain(&*error));
                tracing::debug!(relay = relay.name, %error, "a link broke");
                if is_oversized(&error) {
                    report(News::Oversized);
                }
            }
            report(News::Closed);
        });
        self.open.insert(link, Link { task: task.abort_handle(), frames, moved, closer });
    }
}

/// The address that the user has given in `HAWSER_RELAY`, if any.
pub(super) fn fallback_address() -> Result<Option<String>, CommandError> {
    let is_sound = |address: &String| {
        let parsed = address.parse::<Authority>();
        parsed
            .is_ok_and(|it| !it.host().is_empty() && it.port().is_some() && !address.contains('@'))
    };
    let address = std::env::var("HAWSER_RELAY").ok().filter(|it| !it.is_empty());
    if !address.iter().all(is_sound) {
        return Err(Reason::Invalid.because("HAWSER_RELAY must be HOST:PORT").into());
    }
    Ok(address)
}

/// Where one link's frames go.
struct Inbound<'a> {
    dial: &'a mut Dial,
    report: &'a (dyn Fn(News) + Sync),
    room: Arc<Semaphore>,
    challenged: bool,
}

impl Inbound<'_> {
    async fn take(&mut self, frame: Bytes, from: &CertificateDer<'_>) -> Result<(), Broken> {
        // The device answers a later Challenge only in the first one's name.
        self.challenged = self.challenged || tls::check_challenges(&frame, from)?;
        self.dial.succeeded();
        let cost = u32::try_from(frame.len() + FRAME_OVERHEAD)?;
        (self.report)(News::Frame(frame, Arc::clone(&self.room).acquire_many_owned(cost).await?));
        Ok(())
    }
}

/// `leaving` is run once the connection is throttled, and ends the link if it returns.
async fn carry_quic(
    quic: &Quic,
    mut frames: Vec<Bytes>,
    mut outcome: io::Result<()>,
    mut outgoing: mpsc::UnboundedReceiver<Bytes>,
    mut inbound: Inbound<'_>,
    leaving: impl Future<Output = Broken>,
) -> Result<(), Broken> {
    let throttled = Notify::new();
    let certificate = quic.certificate().ok_or("no certificate")?;
    let writing = async {
        while let Some(frame) = outgoing.recv().await {
            quic.send(&frame);
        }
        Ok(())
    };
    let reading = async {
        loop {
            for frame in frames.drain(..) {
                inbound.take(frame, &certificate).await?;
            }
            outcome?;
            outcome = quic.receive(&mut frames).await;
            if quic.is_throttled() {
                throttled.notify_one();
            }
        }
    };
    tokio::select! {
        biased;
        ended = writing => ended,
        ended = reading => ended,
        reason = async { throttled.notified().await; leaving.await } => Err(reason),
    }
}

async fn carry_websocket(
    WebSocket { socket, certificate }: WebSocket,
    mut outgoing: mpsc::UnboundedReceiver<Bytes>,
    mut inbound: Inbound<'_>,
) -> Result<(), Broken> {
    let (mut sink, mut source) = socket.split();
    let writing = async {
        while let Some(frame) = outgoing.recv().await {
            sink.send(Message::Binary(frame)).await?;
        }
        Ok(())
    };
    let reading = async {
        while let Some(message) = source.next().await {
            if let Message::Binary(frame) = message? {
                inbound.take(frame, &certificate).await?;
            }
        }
        Ok(())
    };
    // A relay gives its reason just before it hangs up, so what it said is read first.
    tokio::select! { biased; ended = reading => ended, ended = writing => ended }
}

fn is_oversized(error: &Broken) -> bool {
    let cause = error.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
    matches!(error.downcast_ref(), Some(tungstenite::Error::Capacity(_)))
        || cause.is_some_and(|it| it.is::<TooLarge>())
}
