//! The connections of [`Lane::Direct`](crate::Lane::Direct), on a thread of their own.
//!
//! The network dials and authenticates them like any others, and then hands them over. From there
//! on each frame is one of the application's datagrams, and an empty one shows that the link is alive.
//!
//! Requests pass whatever else waits, and are not paced. Behind the answers that a busy node owes,
//! its own would be so late that it asked for next to nothing.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Interest, Poll, Token, Waker};

use super::connection::Connection;
use crate::egress::CROWDED;
use crate::ids::NodeId;

const WAKER: Token = Token(usize::MAX);
const TEND_INTERVAL: Duration = Duration::from_millis(250);
/// These count tendings, so that a stall of this process is not taken for its peers' silence.
const PING_AFTER: u32 = 8;
const CLOSE_AFTER: u32 = 40;
/// Datagrams are dropped while this much waits for their peer.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// About the most that is encrypted for one write.
const WRITE_BYTES: usize = 256 << 10;
/// The least and most pace of all the links together, once the node's way out has been [crowded](CROWDED).
/// The peak's steady catching up takes 50 MiB a second, and with less than that its backlog would grow.
const PACED_BYTES_PER_S: (u32, u32) = (64 << 20, 512 << 20);
/// That pace loses one part in the first of these at each review that finds the way crowded, and gains
/// one in the second at any other. So it settles where a third of them do.
const PACE_STEPS: (u32, u32) = (8, 16);
const PACE_REVIEW: Duration = Duration::from_millis(100);

enum Command {
    Open(NodeId, Box<Link>),
    Send(Datagrams),
}

/// What to send on the direct lane. Each list keeps its order.
#[derive(Default)]
pub struct Datagrams {
    /// Small ones, which pass any of the others that are waiting.
    pub requests: Vec<(NodeId, Bytes)>,
    /// The others.
    pub answers: Vec<(NodeId, Bytes)>,
}

/// Sends datagrams on the direct lane, from any thread.
#[derive(Clone)]
pub struct DirectSender {
    commands: mpsc::Sender<Command>,
    waker: Arc<Waker>,
}

/// The direct lane's sockets. One thread must keep calling [`turn`](Self::turn).
pub struct DirectLinks {
    poll: Poll,
    events: Events,
    sender: DirectSender,
    commands: mpsc::Receiver<Command>,
    links: BTreeMap<NodeId, Box<Link>>,
    pacer: Pacer,
    /// The peer whose link was written to last. The next in order has the next turn.
    last_written: NodeId,
    next_tend: Instant,
    buffer: Box<[u8]>,
}

/// The network's hold on the links that it has handed over.
pub(super) struct Handover {
    pace: Pace,
    sender: DirectSender,
    /// Each is shared with a link, which lasts only while both sides keep theirs.
    claims: BTreeMap<NodeId, Arc<()>>,
}

/// Decides the [`Pacer`]'s rate, on the network's thread.
struct Pace {
    in_force: Arc<AtomicU32>,
    bytes_per_s: u32,
    next_review: Option<Instant>,
}

#[derive(Default)]
struct Pacer {
    /// Zero while there is no limit.
    bytes_per_s: Arc<AtomicU32>,
    next_write: Option<Instant>,
}

struct Link {
    connection: Connection,
    claim: Arc<()>,
    queue: Queue,
    /// The socket may have more to read.
    is_unread: bool,
    is_closing: bool,
    /// Tendings since anything was heard, and since anything was sent.
    silent: u32,
    idle: u32,
}

/// The datagrams that wait for one peer.
#[derive(Default)]
struct Queue {
    requests: VecDeque<Bytes>,
    answers: VecDeque<Bytes>,
    bytes: usize,
}

impl DirectSender {
    /// Each datagram must fit in a frame, and is lost if its peer is not connected or is far behind.
    pub fn send(&self, datagrams: Datagrams) {
        if !(datagrams.requests.is_empty() && datagrams.answers.is_empty()) {
            self.command(Command::Send(datagrams));
        }
    }

    fn command(&self, command: Command) {
        // The thread is gone only if the node is stopping, and it also wakes by itself.
        let _ = self.commands.send(command);
        let _ = self.waker.wake();
    }
}

impl Handover {
    pub(super) fn new(links: &DirectLinks) -> Self {
        Self { pace: Pace::new(&links.pacer), sender: links.sender(), claims: BTreeMap::new() }
    }

    /// Takes the delay on the node's way out, and whether that has lately been crowded.
    pub(super) fn review_pace(&mut self, delay: Duration, is_paced: bool, now: Instant) {
        self.pace.review(delay, is_paced, now);
    }

    pub(super) fn is_open(&self, peer: NodeId) -> bool {
        self.claims.get(&peer).is_some_and(|claim| Arc::strong_count(claim) > 1)
    }

    /// Takes a connection that is registered with no poll, in place of any other to that peer.
    pub(super) fn open(&mut self, peer: NodeId, connection: Connection) {
        let link = Link {
            connection,
            claim: Arc::default(),
            queue: Queue::default(),
            is_unread: true,
            is_closing: false,
            silent: 0,
            idle: 0,
        };
        self.claims.insert(peer, link.claim.clone());
        self.sender.command(Command::Open(peer, Box::new(link)));
    }

    /// Closes the links to all other peers.
    pub(super) fn retain(&mut self, is_wanted: impl Fn(NodeId) -> bool) {
        self.claims.retain(|peer, _| is_wanted(*peer));
    }
}

impl DirectLinks {
    pub(super) fn new() -> io::Result<Self> {
        let (poll, (sender, commands)) = (Poll::new()?, mpsc::channel());
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        Ok(Self {
            poll,
            events: Events::with_capacity(256),
            sender: DirectSender { commands: sender, waker },
            commands,
            links: BTreeMap::new(),
            pacer: Pacer::default(),
            last_written: NodeId(0),
            next_tend: Instant::now(),
            buffer: vec![0; 128 << 10].into(),
        })
    }

    /// A handle by which to send.
    pub fn sender(&self) -> DirectSender {
        self.sender.clone()
    }

    /// Waits a moment for work, writes what the sockets take, and returns the datagrams that came.
    pub fn turn(&mut self) -> io::Result<Vec<(NodeId, Bytes)>> {
        let has_unread = self.links.values().any(|link| link.is_unread);
        let wait = if has_unread {
            Duration::ZERO
        } else {
            self.pacer.wait(Instant::now()).unwrap_or(TEND_INTERVAL)
        };
        match self.poll.poll(&mut self.events, Some(wait)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        for event in self.events.iter().filter(|event| event.token() != WAKER) {
            if let Some(link) = self.links.get_mut(&NodeId(event.token().0 as u16)) {
                link.is_closing |= event.is_read_closed() || event.is_error();
                link.is_unread |= event.is_readable() || link.is_closing;
            }
        }
        self.take_commands();
        if self.next_tend <= Instant::now() {
            self.next_tend = Instant::now() + TEND_INTERVAL;
            self.links.retain(|_, link| link.tend());
        }
        let mut received = Vec::new();
        self.links.retain(|peer, link| {
            let read = link.read(&mut self.buffer, |frame| received.push((*peer, frame)));
            let outcome = read.and_then(|()| link.connection.flush());
            outcome.inspect_err(|why| tracing::debug!(peer = peer.0, %why, "disconnected")).is_ok()
        });
        self.write();
        Ok(received)
    }

    fn write(&mut self) {
        loop {
            let is_paid = self.pacer.allows(Instant::now());
            let ready = self.links.iter_mut().filter(|(_, link)| link.can_write(is_paid));
            let next = ready.min_by_key(|(peer, _)| (**peer <= self.last_written, **peer));
            let Some((&peer, link)) = next else { return };
            if is_paid {
                self.last_written = peer;
            }
            match link.write(is_paid) {
                Ok(bytes) => self.pacer.spend(bytes, Instant::now()),
                Err(_) => drop(self.links.remove(&peer)),
            }
        }
    }

    fn take_commands(&mut self) {
        for command in self.commands.try_iter() {
            match command {
                Command::Open(peer, mut link) => {
                    let (socket, token) = (link.connection.socket(), Token(peer.0.into()));
                    let interest = Interest::READABLE | Interest::WRITABLE;
                    if self.poll.registry().register(socket, token, interest).is_ok() {
                        self.links.insert(peer, link);
                    }
                }
                Command::Send(Datagrams { requests, answers }) => {
                    for (datagrams, is_request) in [(requests, true), (answers, false)] {
                        for (peer, datagram) in datagrams {
                            if let Some(link) = self.links.get_mut(&peer) {
                                link.queue.push(datagram, is_request);
                            }
                        }
                    }
                }
            }
        }
    }
}

impl Pace {
    fn new(pacer: &Pacer) -> Self {
        let in_force = pacer.bytes_per_s.clone();
        Self { in_force, bytes_per_s: PACED_BYTES_PER_S.0, next_review: None }
    }

    fn review(&mut self, delay: Duration, is_paced: bool, now: Instant) {
        if self.next_review.is_none_or(|at| at <= now) {
            self.next_review = Some(now + PACE_REVIEW);
            let (rate, (least, most)) = (self.bytes_per_s, PACED_BYTES_PER_S);
            self.bytes_per_s = match delay >= CROWDED {
                true => least.max(rate - rate / PACE_STEPS.0),
                false => most.min(rate + rate / PACE_STEPS.1),
            };
        }
        self.in_force.store(if is_paced { self.bytes_per_s } else { 0 }, Relaxed);
    }
}

impl Pacer {
    /// Timers are coarser than a small write's share of the pace, so writes may be this far ahead.
    const SLACK: Duration = Duration::from_millis(2);

    fn allows(&mut self, now: Instant) -> bool {
        self.next_write.take_if(|at| *at <= now);
        self.next_write.is_none_or(|at| at <= now + Self::SLACK)
    }

    fn wait(&self, now: Instant) -> Option<Duration> {
        let left = self.next_write?.saturating_duration_since(now + Self::SLACK);
        Some(left.max(Duration::from_millis(1)))
    }

    fn spend(&mut self, bytes: usize, now: Instant) {
        let time = Duration::from_secs(bytes as u64).checked_div(self.bytes_per_s.load(Relaxed));
        self.next_write = time.map(|time| self.next_write.unwrap_or(now) + time);
    }
}

impl Queue {
    fn push(&mut self, datagram: Bytes, is_request: bool) {
        if self.bytes < MAX_QUEUED_BYTES {
            self.bytes += datagram.len();
            if is_request { &mut self.requests } else { &mut self.answers }.push_back(datagram);
        }
    }

    /// Whether anything may leave. Answers may only once the pace `is_paid` for.
    fn has_write(&self, is_paid: bool) -> bool {
        !self.requests.is_empty() || is_paid && !self.answers.is_empty()
    }

    /// The frames of the next write, and their size.
    fn take_write(&mut self, is_paid: bool) -> (Vec<Bytes>, usize) {
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < WRITE_BYTES
            && let Some(frame) =
                self.requests.pop_front().or_else(|| self.answers.pop_front_if(|_| is_paid))
        {
            bytes += frame.len();
            frames.push(frame);
        }
        self.bytes -= bytes;
        (frames, bytes)
    }
}

impl Link {
    /// Returns whether the link should stay open.
    fn tend(&mut self) -> bool {
        self.silent = if self.connection.take_news() { 0 } else { self.silent + 1 };
        self.idle += 1;
        if self.idle >= PING_AFTER && !self.queue.has_write(true) {
            self.queue.push(Bytes::new(), true);
        }
        self.silent < CLOSE_AFTER && Arc::strong_count(&self.claim) > 1
    }

    fn read(&mut self, buffer: &mut [u8], mut deliver: impl FnMut(Bytes)) -> io::Result<()> {
        if self.is_unread {
            // The end of the stream raises no event of its own if it came with the last data.
            self.is_unread = self.connection.read(buffer)? || self.is_closing;
            while let Some(frame) = self.connection.next_frame()? {
                if !frame.is_empty() {
                    deliver(frame);
                }
            }
        }
        Ok(())
    }

    fn can_write(&self, is_paid: bool) -> bool {
        self.queue.has_write(is_paid) && !self.connection.is_busy()
    }

    /// Sends some of what is queued, and returns how much.
    fn write(&mut self, is_paid: bool) -> io::Result<usize> {
        let (frames, bytes) = self.queue.take_write(is_paid);
        self.idle = 0;
        self.connection.send_all(&frames).map(|()| bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowded_node_sends_at_the_pace_however_small_its_writes() {
        for bytes in [1000, WRITE_BYTES] {
            let (mut pacer, began, mut sent) = (Pacer::default(), Instant::now(), 0);
            Pace::new(&pacer).review(CROWDED, true, began);
            for now in (0..1000).map(|ms| began + Duration::from_millis(ms)) {
                while pacer.allows(now) {
                    pacer.spend(bytes, now);
                    sent += bytes;
                }
            }
            assert_eq!(sent >> 20, 64);
        }
    }

    /// Bug XP8.
    #[test]
    fn the_pace_follows_what_the_way_out_has_room_for_and_is_never_below_its_least() {
        for (room_mib, least_mib, most_mib) in [(10, 64, 64), (150, 125, 160), (1000, 512, 512)] {
            let (pacer, began) = (Pacer::default(), Instant::now());
            let mut pace = Pace::new(&pacer);
            for review in 0..200 {
                let mib = pacer.bytes_per_s.load(Relaxed) >> 20;
                assert!(review < 50 || (least_mib..=most_mib).contains(&mib), "{mib}");
                pace.review(
                    CROWDED * u32::from(mib > room_mib),
                    true,
                    began + PACE_REVIEW * review,
                );
            }
        }
    }

    /// Bug XP8.
    #[test]
    fn requests_pass_answers_and_do_not_wait_for_the_pace() {
        let (mut queue, answer) = (Queue::default(), Bytes::from(vec![0; WRITE_BYTES]));
        (0..2).for_each(|_| queue.push(answer.clone(), false));
        queue.push("first".into(), true);
        assert_eq!(queue.take_write(false).0, ["first"]);
        assert!(!queue.has_write(false) && queue.has_write(true));
        queue.push("second".into(), true);
        assert_eq!(queue.take_write(true).0, ["second".into(), answer]);
    }
}
