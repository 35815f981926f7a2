//! Threads that run [`Poster`]s over real connections, and post as many messages as they are allowed.

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use hawser_mls::SigningKey;
use hawser_mls::rand_core::SeedableRng;
use hawser_protocol::{AccountId, Identity, Terms, wire};
use hawser_relay::federation::{self, Federation};
use mio::{Poll, Token};
use rand_chacha::ChaCha20Rng;

use super::poster::Poster;
use super::subscriber::Subscriber;
use crate::phone::{Directory, Link, Thirst};

pub(super) const THREADS: u64 = 4;
/// With as many groups as the peak has, this makes 240 connections.
pub(super) const GROUPS_PER_POSTER: u64 = 250;
const REST: Duration = Duration::from_millis(2);
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Generator {
    /// How many more messages may be posted.
    allowance: AtomicU64,
    logged: AtomicU64,
    /// How many the follower's gateways have.
    subscriptions: AtomicU64,
    is_stopped: AtomicBool,
    last_refusal: Mutex<String>,
    failure: OnceLock<anyhow::Error>,
}

impl Generator {
    pub(super) fn allow(&self, messages: u64) {
        self.allowance.fetch_add(messages, Relaxed);
    }

    /// How many records have come back, creations included.
    pub(super) fn logged(&self) -> anyhow::Result<u64> {
        match self.failure.get() {
            Some(failure) => bail!("{failure:#}"),
            None => Ok(self.logged.load(Relaxed)),
        }
    }

    pub(super) fn subscriptions(&self) -> u64 {
        self.subscriptions.load(Relaxed)
    }

    pub(super) fn last_refusal(&self) -> String {
        self.last_refusal.lock().expect("a panic ends the process").clone()
    }

    pub(super) fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    /// Runs these posters until stopped, on every relay but `follower`, which gets their subscribers.
    pub(super) fn run(&self, home: &Path, follower: &str, posters: impl Iterator<Item = u64>) {
        if let Err(failure) = self.try_run(home, follower, posters) {
            _ = self.failure.set(failure);
        }
    }

    fn try_run(
        &self,
        home: &Path,
        follower: &str,
        numbers: impl Iterator<Item = u64>,
    ) -> anyhow::Result<()> {
        let described = Federation::load(&home.join(federation::FILE))?;
        let authority = federation::load_authority(home, &described)?;
        let (public, trust, poll) = (described.for_devices(), described.trust(), Poll::new()?);
        let directory = Directory::new(&public)?;
        let relays = Vec::from_iter(public.relays.iter().filter(|it| it.name != follower));
        let now_ms = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        let mut posters = Vec::new();
        for number in numbers {
            let (mut rng, handle) =
                (ChaCha20Rng::seed_from_u64(now_ms << 20 ^ number), format!("poster{number}"));
            let terms = Terms::new(AccountId::from_seed(&handle, &rng.get_seed()), &handle, now_ms);
            let invitation = authority.invite(wire::Federation::default(), terms, &mut rng)?;
            let identity = Identity::enrol_unchecked(&invitation, SigningKey::generate(&mut rng))?;
            let poster = Poster::new(identity, GROUPS_PER_POSTER as usize, &trust, rng)?;
            posters.push((poster, relays[number as usize % relays.len()]));
        }
        let dial = |relay| Link::dial(&directory, relay, poll.registry(), Token(0));
        let posters = posters.into_iter().map(|(poster, relay)| Ok((poster, dial(relay)?, None)));
        let mut posters = posters.collect::<anyhow::Result<Vec<_>>>()?;
        let follower = public.relays.iter().find(|it| it.name == follower);
        let follower = follower.context("the follower is not listed")?;

        let (mut repeated, mut subscriptions) = (Instant::now(), 0);
        while !self.is_stopped.load(Relaxed) {
            if repeated.elapsed() > REPEAT_INTERVAL {
                repeated = Instant::now();
                posters.iter_mut().for_each(|(poster, ..)| poster.repeat_overdue(repeated));
            }
            let before = std::mem::take(&mut subscriptions);
            for (poster, link, subscriber) in &mut posters {
                self.serve(poster, link)?;
                if subscriber.is_none() && poster.has_created_all() {
                    *subscriber = Some(Subscriber::new(dial(follower)?));
                }
                subscriptions += subscriber.as_mut().map_or(Ok(0), |it| it.serve(poster))?;
            }
            self.subscriptions.fetch_add(subscriptions.wrapping_sub(before), Relaxed);
            // The first has first call on the allowance.
            let turn = posters.len().min(1);
            posters.rotate_left(turn);
            thread::sleep(REST);
        }
        Ok(())
    }

    fn serve(&self, poster: &mut Poster, link: &mut Link) -> anyhow::Result<()> {
        let mut frames = Vec::new();
        let is_open = link.pump(Thirst::Gulp, |frame| frames.push(frame)).is_ok();
        for frame in frames {
            self.logged.fetch_add(poster.handle_frame(frame)?, Relaxed);
        }
        if let Some(refusal) = poster.last_refusal.take() {
            *self.last_refusal.lock().expect("a panic ends the process") = refusal;
        }
        ensure!(is_open, "a relay closed a connection");
        let take = || self.allowance.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1));
        if let Some(frame) = poster.poll_frame(Instant::now(), || take().is_ok()) {
            link.send(frame);
        }
        Ok(())
    }
}
