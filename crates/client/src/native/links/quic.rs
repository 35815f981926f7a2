//! One QUIC connection to a relay, on tokio.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_net::quic::Client;
use hawser_protocol::limits::FRAME_BYTES;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio_rustls::rustls::pki_types::CertificateDer;

const INTEREST: Interest = Interest::READABLE.add(Interest::ERROR);
/// A connection that falls silent this soon after its dial may have been cut by a firewall.
const EARLY: Duration = Duration::from_secs(10);
/// It is silent if a send has had no answer for this long, besides two round trips.
const SILENCE: Duration = Duration::from_millis(400);

pub(super) struct Quic {
    /// A duplicate of the client's socket, which is only waited on.
    readiness: UdpSocket,
    state: Mutex<State>,
    /// A send may have moved the deadline.
    sent: Notify,
    moved: Arc<AtomicBool>,
    dialled: Instant,
}

struct State {
    client: Client,
    /// The first send since the relay last showed that it hears the device.
    unanswered: Option<Instant>,
    /// The network has turned a packet back.
    is_rejected: bool,
    /// The last read left packets in the socket.
    has_more: bool,
}

impl Quic {
    /// `moved` is set at each sign of life.
    pub(super) fn new(client: Client, moved: Arc<AtomicBool>) -> io::Result<Self> {
        Ok(Self {
            readiness: UdpSocket::from_std(client.socket().try_clone()?)?,
            state: State { client, unanswered: None, is_rejected: false, has_more: false }.into(),
            sent: Notify::new(),
            moved,
            dialled: Instant::now(),
        })
    }

    /// Waits for packets or a timer, and adds any frames to `frames`, even if it then fails.
    pub(super) async fn receive(&self, frames: &mut Vec<Bytes>) -> io::Result<()> {
        tokio::task::coop::consume_budget().await;
        let (has_more, deadline) = {
            let mut state = self.lock();
            (state.has_more, state.client.deadline())
        };
        if !has_more {
            let timer = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now).into());
            tokio::select! {
                ready = self.readiness.ready(INTEREST) => { ready?; }
                () = timer, if deadline.is_some() => {}
                () = self.sent.notified() => return Ok(()),
            }
        }
        // This clears the readiness, which tokio does for only one interest at a time.
        for interest in [Interest::READABLE, Interest::ERROR] {
            let _ = self.readiness.try_io::<()>(interest, || Err(io::ErrorKind::WouldBlock.into()));
        }
        let State { client, unanswered, is_rejected, has_more } = &mut *self.lock();
        let progress = client.progress();
        let outcome = client.receive(FRAME_BYTES, |frame| frames.push(frame));
        let has_moved = client.progress() != progress;
        // Only the system's errors have a number. The relay's own close or reset has none.
        *is_rejected |= outcome.as_ref().is_err_and(|it| it.raw_os_error().is_some());
        let is_closed = outcome.is_err() && !*is_rejected;
        unanswered.take_if(|_| has_moved || is_closed || client.is_acknowledged());
        self.moved.fetch_or(has_moved, Ordering::Relaxed);
        outcome.map(|more| *has_more = more)
    }

    pub(super) fn send(&self, frame: &[u8]) {
        let mut state = self.lock();
        state.unanswered.get_or_insert_with(Instant::now);
        state.client.send(frame);
        self.sent.notify_one();
    }

    pub(super) fn is_answered(&self) -> bool {
        self.lock().client.heard().is_some()
    }

    /// How long it is since the relay's last packet, or else since the dial.
    pub(super) fn silence(&self) -> Duration {
        self.lock().client.heard().unwrap_or(self.dialled).elapsed()
    }

    pub(super) fn is_throttled(&self) -> bool {
        self.lock().client.is_throttled()
    }

    pub(super) fn certificate(&self) -> Option<CertificateDer<'static>> {
        self.lock().client.certificate()
    }

    /// Whether its path carried the first packets, and then no more.
    pub(super) fn fell_silent_early(&self) -> bool {
        let State { client, unanswered, is_rejected, .. } = &*self.lock();
        unanswered.is_some_and(|since| {
            since < self.dialled + EARLY
                && (*is_rejected || since.elapsed() > SILENCE + 2 * client.round_trip())
        })
    }

    /// Has a queued handshake find out whether its relay is still there.
    pub(super) fn end_waiting(&self) {
        self.lock().client.end_waiting();
        self.sent.notify_one();
    }

    pub(super) fn close(&self) {
        self.lock().client.close();
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
