//! Choosing between QUIC and WebSocket for each dial, by a race.
//!
//! QUIC usually has the head start. WebSocket has it while QUIC is in disfavour, and while another of
//! the device's QUIC handshakes is under way, as several at once can fill a thin uplink. Neither is
//! ever left out of the race, since the other may be blocked.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use hawser_net::quic::{Dialer, is_refusal};
use hawser_net::{ATTEMPT_DELAY, Route};
use hawser_protocol::wire::Federation;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::quic::Quic;
use super::websocket::{self, Broken, WebSocket};
use crate::native::tls;

/// This is all that a device loses where UDP is dropped. Where the round trip is longer, the relay
/// gets one TCP handshake in vain, but no TLS.
const HEAD_START: Duration = Duration::from_millis(100);
/// How much longer QUIC is left alone once the relay has answered it.
const ANSWERED_HEAD_START: Duration = Duration::from_secs(2);
/// That of a WebSocket, when it goes first.
const WEBSOCKET_HEAD_START: Duration = Duration::from_secs(3);
/// A handshake that has been silent for this long no longer holds back the device's others.
const SILENT_HANDSHAKE: Duration = Duration::from_secs(3);
/// How long a relay may be silent between its certificate and its first frame, before it is dialled again.
const FIRST_FRAME: Duration = Duration::from_secs(20);
/// How long QUIC is in disfavour after a connection has fallen silent early, or been throttled.
const DISFAVOUR: Duration = Duration::from_secs(600);

/// A connection on which the relay has spoken, or is about to.
pub(super) enum Opened {
    /// With its first frames, and how it ended if it has already.
    Quic(Arc<Quic>, Vec<Bytes>, io::Result<()>),
    WebSocket(Box<WebSocket>),
}

/// What all of a device's dials share.
#[derive(Clone)]
pub(super) struct Transports {
    tls: Option<TlsConnector>,
    quic: Option<Dialer>,
    quic_disfavoured_until: Arc<Mutex<Option<Instant>>>,
    /// Held by the QUIC handshake that is under way. One with the head start takes it once answered.
    handshake: Arc<Semaphore>,
}

/// Ends a link's QUIC connection when it is dropped. The link's task would do that too, but its
/// process may exit first, and no kernel tells the relay of that.
pub(super) struct Closer {
    attempt: Attempt,
    transports: Transports,
}

/// Where a dial leaves its QUIC connection for the [`Closer`].
#[derive(Clone, Default)]
pub(super) struct Attempt(Arc<Mutex<Weak<Quic>>>);

/// One dial.
pub(super) struct Race<'a> {
    pub(super) transports: &'a Transports,
    pub(super) address: &'a str,
    pub(super) route: &'a Route,
    pub(super) attempt: &'a Attempt,
    /// Set at each sign of life.
    pub(super) moved: &'a Arc<AtomicBool>,
}

#[derive(Debug, thiserror::Error)]
#[error("another QUIC handshake is under way")]
struct Outrun;

impl Transports {
    /// `HAWSER_TRANSPORT` may allow only `quic` or only `websocket`.
    pub(super) fn new(federation: &Federation) -> Self {
        let (config, only) = (tls::config(federation), std::env::var("HAWSER_TRANSPORT").ok());
        let is_only = |name| only.as_ref().is_some_and(|it| it.eq_ignore_ascii_case(name));
        Self {
            quic: Dialer::new(config.clone()).ok().filter(|_| !is_only("websocket")),
            tls: (!is_only("quic")).then(|| Arc::new(config).into()),
            quic_disfavoured_until: Arc::default(),
            handshake: Semaphore::new(1).into(),
        }
    }

    pub(super) fn closer(&self) -> (Closer, Attempt) {
        let attempt = Attempt::default();
        (Closer { attempt: attempt.clone(), transports: self.clone() }, attempt)
    }

    /// Puts QUIC in disfavour if this connection has fallen silent early.
    pub(super) fn judge(&self, quic: &Quic) {
        if quic.fell_silent_early() {
            self.disfavour_quic();
        }
    }

    fn disfavour_quic(&self) {
        *lock(&self.quic_disfavoured_until) = Some(Instant::now() + DISFAVOUR);
    }
}

impl Race<'_> {
    /// If both fail, the error is the WebSocket's. A proxy is never bypassed, so it rules out QUIC.
    pub(super) async fn run(&self) -> Result<Opened, Broken> {
        let Transports { tls, quic, quic_disfavoured_until, handshake } = self.transports;
        let Some(dialer) = quic.as_ref().filter(|_| self.route.proxy().is_none()) else {
            return self.websocket().await;
        };
        if tls.is_none() {
            return self.quic(dialer, |_| Ok(())).await;
        }
        let is_favoured = *lock(quic_disfavoured_until) <= Some(Instant::now());
        if is_favoured && handshake.available_permits() > 0 {
            match self.quic_first(dialer, handshake).await {
                Err(error) if error.is::<Outrun>() => {}
                opened => return opened,
            }
        }
        self.websocket_first(dialer).await
    }

    /// Returns why a throttled QUIC connection is to end, once a WebSocket has proved possible.
    pub(super) async fn give_up_quic(&self) -> Broken {
        if !matches!(timeout(WEBSOCKET_HEAD_START, self.websocket()).await, Ok(Ok(_))) {
            return std::future::pending().await;
        }
        self.transports.disfavour_quic();
        "UDP is throttled".into()
    }

    /// QUIC gives way if its handshake is answered while `handshake` is taken.
    async fn quic_first(&self, dialer: &Dialer, handshake: &Semaphore) -> Result<Opened, Broken> {
        let (answered, failed) = (Notify::new(), Notify::new());
        let quic = async {
            let (mut permit, mut is_first) = (None, true);
            let on_answer = |silence| {
                if std::mem::take(&mut is_first) {
                    permit = Some(handshake.try_acquire().map_err(|_| Outrun)?);
                }
                drop(permit.take_if(|_| silence >= SILENT_HANDSHAKE));
                answered.notify_one();
                Ok(())
            };
            self.quic(dialer, on_answer).await.inspect_err(|_| failed.notify_one())
        };
        let after = async |head_start| {
            tokio::select! { () = sleep(head_start) => {}, () = failed.notified() => {} }
            self.websocket().await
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
                // If the relay has no room, TCP would only cost it more.
                Err(error) if !is_refusal(&*error) && !error.is::<Outrun>() => fallback.await,
                opened => opened,
            },
            opened = &mut fallback => match opened {
                Err(error) if self.attempt.end_waiting() => {
                    quic.await.map_err(|it| if it.is::<Outrun>() { it } else { error })
                }
                opened => opened,
            },
        }
    }

    async fn websocket_first(&self, dialer: &Dialer) -> Result<Opened, Broken> {
        let late_quic = async {
            sleep(WEBSOCKET_HEAD_START).await;
            // It waits its turn, and a dead relay's dial keeps the next one waiting only a while.
            let permit = self.transports.handshake.acquire().await;
            let turn = async {
                sleep(WEBSOCKET_HEAD_START).await;
                drop(permit);
                std::future::pending().await
            };
            tokio::select! { opened = self.quic(dialer, |_| Ok(())) => opened, never = turn => never }
        };
        let websocket = self.websocket();
        tokio::pin!(websocket);
        let opened = tokio::select! {
            biased;
            opened = &mut websocket => opened,
            opened = late_quic => if opened.is_ok() { opened } else { websocket.await },
        };
        match opened {
            // Only the usual race tells a relay that is down from a network that refuses TCP.
            Err(_) => self.quic_first(dialer, &Semaphore::new(1)).await,
            opened => opened,
        }
    }

    async fn websocket(&self) -> Result<Opened, Broken> {
        let tls = self.transports.tls.as_ref();
        let tls = tls.ok_or("HAWSER_TRANSPORT=quic cannot go through a proxy")?;
        let opening = websocket::open(self.address, self.route, tls, self.moved.clone());
        Ok(Opened::WebSocket(opening.await?.into()))
    }

    /// From the relay's first answer to its first frame, `on_answer` is told how long it has been silent.
    async fn quic(
        &self,
        dialer: &Dialer,
        mut on_answer: impl FnMut(Duration) -> Result<(), Outrun>,
    ) -> Result<Opened, Broken> {
        'dials: loop {
            let (quic, mut frames, mut outcome) = self.first_to_answer(dialer).await?;
            *lock(&self.attempt.0) = Arc::downgrade(&quic);
            let mut certified = None;
            while frames.is_empty() {
                outcome?;
                on_answer(quic.silence())?;
                certified = certified.or_else(|| quic.certificate().map(|_| Instant::now()));
                if certified.is_some_and(|at| at.elapsed() >= FIRST_FRAME) {
                    quic.close();
                    continue 'dials;
                }
                let receiving = timeout(SILENT_HANDSHAKE, quic.receive(&mut frames));
                outcome = receiving.await.unwrap_or(Ok(()));
            }
            return Ok(Opened::Quic(quic, frames, outcome));
        }
    }

    /// Races the host's addresses, as for TCP. Gives what the winner has received too.
    async fn first_to_answer(
        &self,
        dialer: &Dialer,
    ) -> io::Result<(Arc<Quic>, Vec<Bytes>, io::Result<()>)> {
        let dial = async |address| {
            let client = dialer.dial(address, self.route.host())?;
            let (quic, mut frames) = (Arc::new(Quic::new(client, self.moved.clone())?), Vec::new());
            *lock(&self.attempt.0) = Arc::downgrade(&quic);
            loop {
                match quic.receive(&mut frames).await {
                    outcome if quic.is_answered() => return Ok((quic, frames, outcome)),
                    outcome => outcome?,
                }
            }
        };
        let mut addresses = tokio::net::lookup_host(self.address).await?.peekable();
        let (mut dials, mut failure) = (FuturesUnordered::new(), io::ErrorKind::NotFound.into());
        loop {
            dials.extend(addresses.next().map(&dial));
            let delay = if addresses.peek().is_some() { ATTEMPT_DELAY } else { Duration::MAX };
            match timeout(delay, dials.next()).await {
                Ok(Some(Ok(answered))) => return Ok(answered),
                Ok(Some(Err(error))) => failure = error,
                Ok(None) => return Err(failure),
                Err(_) => {}
            }
        }
    }
}

impl Attempt {
    /// Returns whether its relay has answered QUIC. That one may have died since.
    fn end_waiting(&self) -> bool {
        let quic = lock(&self.0).upgrade().filter(|quic| quic.is_answered());
        quic.inspect(|quic| quic.end_waiting()).is_some()
    }
}

impl Closer {
    /// [Judges](Transports::judge) its link's QUIC connection, if it has one.
    pub(super) fn judge(&self) {
        lock(&self.attempt.0).upgrade().inspect(|quic| self.transports.judge(quic));
    }
}

impl Drop for Closer {
    fn drop(&mut self) {
        self.judge();
        lock(&self.attempt.0).upgrade().inspect(|quic| quic.close());
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
