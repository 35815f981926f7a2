//! Choosing between QUIC and WebSocket for each dial, by a race in which QUIC has a head start.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_net::Route;
use hawser_net::quic::Dialer;
use hawser_protocol::wire::Federation;
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;

use super::quic::Quic;
use super::websocket::{self, Broken, WebSocket};
use crate::native::tls;

/// This is all that a device loses where UDP is dropped. Where the round trip is longer, the relay
/// gets one TCP handshake in vain, but no TLS.
const HEAD_START: Duration = Duration::from_millis(100);
/// How much longer QUIC is left alone once the relay has answered it.
const ANSWERED_HEAD_START: Duration = Duration::from_secs(2);
/// How long QUIC is not tried after a connection has fallen silent early.
const AVOIDANCE: Duration = Duration::from_secs(600);

/// A connection on which the relay has spoken, or is about to.
pub(super) enum Opened {
    /// With its first frames, and how it ended if it has already.
    Quic(Arc<Quic>, Vec<Bytes>, std::io::Result<()>),
    WebSocket(Box<WebSocket>),
}

/// What all of a device's dials share.
#[derive(Clone)]
pub(super) struct Transports {
    tls: Option<TlsConnector>,
    quic: Option<Dialer>,
    quic_avoided_until: Arc<Mutex<Option<Instant>>>,
}

/// Ends a link's QUIC connection when it is dropped. The link's task would do that too, but its
/// process may exit first, and no kernel tells the relay of that.
pub(super) struct Closer {
    attempt: Attempt,
    quic_avoided_until: Arc<Mutex<Option<Instant>>>,
}

/// Where a dial leaves its QUIC connection for the [`Closer`].
#[derive(Clone, Default)]
pub(super) struct Attempt(Arc<Mutex<Weak<Quic>>>);

impl Transports {
    /// `HAWSER_TRANSPORT` may allow only `quic` or only `websocket`.
    pub(super) fn new(federation: &Federation) -> Self {
        let (config, only) = (tls::config(federation), std::env::var("HAWSER_TRANSPORT").ok());
        let is_only = |name| only.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(name));
        Self {
            quic: Dialer::new(config.clone()).ok().filter(|_| !is_only("websocket")),
            tls: (!is_only("quic")).then(|| Arc::new(config).into()),
            quic_avoided_until: Arc::default(),
        }
    }

    pub(super) fn closer(&self) -> (Closer, Attempt) {
        let (attempt, quic_avoided_until) = (Attempt::default(), self.quic_avoided_until.clone());
        (Closer { attempt: attempt.clone(), quic_avoided_until }, attempt)
    }

    /// If both fail, the error is the WebSocket's. A proxy is never bypassed, so it rules out QUIC.
    pub(super) async fn open(
        &self,
        address: &str,
        route: &Route,
        attempt: &Attempt,
        moved: &Arc<AtomicBool>,
    ) -> Result<Opened, Broken> {
        let websocket = async || {
            let tls = self.tls.as_ref().ok_or("HAWSER_TRANSPORT=quic cannot go through a proxy")?;
            Ok(Opened::WebSocket(websocket::open(address, route, tls, moved.clone()).await?.into()))
        };
        let is_avoided =
            self.tls.is_some() && *lock(&self.quic_avoided_until) > Some(Instant::now());
        let Some(dialer) = self.quic.as_ref().filter(|_| route.proxy().is_none() && !is_avoided)
        else {
            return websocket().await;
        };
        let (answered, failed) = (Notify::new(), Notify::new());
        let quic = async {
            let opened = open_quic(dialer, address, route.host(), attempt, moved, &answered).await;
            opened.inspect_err(|_| failed.notify_one())
        };
        if self.tls.is_none() {
            return quic.await;
        }
        let after = async |head_start| {
            tokio::select! { () = sleep(head_start) => {}, () = failed.notified() => {} }
            websocket().await
        };
        let fallback = async {
            tokio::select! {
                biased;
                () = answered.notified() => {}
                opened = after(HEAD_START) => return opened,
            }
            after(ANSWERED_HEAD_START).await
        };
        tokio::pin!(quic, fallback);
        tokio::select! {
            biased;
            opened = &mut quic => match opened {
                // The relay has no room, and TCP would only cost it more.
                Err(error) if !hawser_net::quic::is_refusal(&*error) => fallback.await,
                opened => opened,
            },
            opened = &mut fallback => match opened {
                Err(error) if attempt.is_answered() => quic.await.map_err(|_| error),
                opened => opened,
            },
        }
    }
}

/// Tries the host's addresses in turn. If one is silent, the WebSocket will find another.
async fn open_quic(
    dialer: &Dialer,
    address: &str,
    host: &str,
    attempt: &Attempt,
    moved: &Arc<AtomicBool>,
    answered: &Notify,
) -> Result<Opened, Broken> {
    let mut failure = std::io::ErrorKind::NotFound.into();
    for address in tokio::net::lookup_host(address).await? {
        let quic = match dialer.dial(address, host) {
            Ok(client) => Arc::new(Quic::new(client, moved.clone())?),
            Err(error) => {
                failure = error;
                continue;
            }
        };
        *lock(&attempt.0) = Arc::downgrade(&quic);
        let mut frames = Vec::new();
        failure = loop {
            match quic.receive(&mut frames).await {
                outcome if !frames.is_empty() => return Ok(Opened::Quic(quic, frames, outcome)),
                Ok(()) if quic.is_answered() => answered.notify_one(),
                Ok(()) => {}
                Err(error) if quic.is_answered() => return Err(error.into()),
                Err(error) => break error,
            }
        };
    }
    Err(failure.into())
}

impl Attempt {
    fn is_answered(&self) -> bool {
        lock(&self.0).upgrade().is_some_and(|quic| quic.is_answered())
    }
}

impl Drop for Closer {
    fn drop(&mut self) {
        let Some(quic) = lock(&self.attempt.0).upgrade() else { return };
        if quic.fell_silent_early() {
            *lock(&self.quic_avoided_until) = Some(Instant::now() + AVOIDANCE);
        }
        quic.close();
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
