//! Giving many large orders, on a line of any speed.
//!
//! Several go at once only while they are answered soon. On a slow line they would otherwise starve
//! each other until all timed out, and then all be sent again.

use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hawser_relay::admin::{Operator, Order, OrderError};
use hawser_relay::federation::Member;
use serde::de::DeserializeOwned;

use super::console::{Console, Survey};
use crate::exit::Stop;

/// The most orders that are under way at once.
const THREADS: usize = 16;
/// How long an order is tried for, from its first failure.
pub(super) const TIMEOUT: Duration = Duration::from_secs(60);
/// The window grows with an order that takes less than this, and halves with one that takes twice as long.
const PROMPT: Duration = Duration::from_secs(2);

/// A congestion window, counted in orders, with additive increase and multiplicative decrease.
#[derive(Default)]
pub(super) struct Window {
    state: Mutex<Flight>,
    has_room: Condvar,
}

#[derive(Default)]
struct Flight {
    under_way: usize,
    /// How many may join the first.
    further: usize,
}

impl Window {
    /// Waits for room, and then does the work.
    fn run<T, E>(&self, work: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
        let lock = || self.state.lock().expect("no thread panics");
        let flight = self.has_room.wait_while(lock(), |it| it.under_way > it.further);
        flight.expect("no thread panics").under_way += 1;
        let (began, outcome) = (Instant::now(), work());
        let (mut flight, took) = (lock(), began.elapsed());
        if outcome.is_err() || took > 2 * PROMPT {
            flight.further /= 2;
        } else if took < PROMPT {
            flight.further = THREADS.min(flight.further + 1);
        }
        flight.under_way -= 1;
        self.has_room.notify_all();
        outcome
    }
}

/// The node that some orders go to, which is chosen again whenever it does not answer.
#[derive(Default)]
pub(super) struct Target(Mutex<Option<Member>>);

impl Target {
    pub(super) fn order<T: DeserializeOwned>(
        &self,
        (console, window): (&Console, &Window),
        order: &Order,
        choose: impl Fn(&Survey) -> Option<Member>,
        if_none: &str,
    ) -> Result<T> {
        let chosen = || self.0.lock().expect("no thread panics");
        let (mut first_failure, mut patience) = (None, Operator::PATIENCE);
        loop {
            console.check_deadline()?;
            let node = {
                let mut node = chosen();
                *node = node.take().or_else(|| choose(&console.survey(&[])));
                node.clone()
            };
            let give = |node| window.run(|| console.operator.order_within(patience, &node, order));
            let why = match node.map(give) {
                None => if_none.into(),
                Some(Err(error @ OrderError::Unanswered(_))) => {
                    // A proxy takes a whole order at once, and is then silent while it passes that on.
                    patience = (2 * patience).min(TIMEOUT / 2);
                    error.to_string()
                }
                Some(answer) => return Ok(answer?),
            };
            if first_failure.get_or_insert_with(Instant::now).elapsed() > TIMEOUT {
                return Err(anyhow::Error::from(Stop::Offline).context(why));
            }
            *chosen() = None;
            console.pause().context(why)?;
        }
    }
}

/// Does this for each item on several threads, until one fails.
pub(super) fn in_parallel<T>(
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let items = Mutex::new(Some(items));
    let rest = || items.lock().expect("no thread panics");
    let run = || {
        let mut items = std::iter::from_fn(|| rest().as_mut()?.next());
        items.try_for_each(&work).inspect_err(|_| *rest() = None)
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|_| scope.spawn(run)));
        threads.into_iter().try_for_each(|it| it.join().expect("no thread panics"))
    })
}
