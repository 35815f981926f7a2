//! The connections of [`Lane::Direct`](crate::Lane::Direct), on a thread of their own.
//!
//! The network dials and authenticates them like any others, and then hands them over. From there
//! on each frame is one of the application's datagrams, and an empty one shows that the link is alive.

mod pacing;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::{Events, Interest, Poll, Token, Waker};

use self::pacing::{Allowance, Pace, Pacer, Queue};
use super::connection::Connection;
use crate::ids::NodeId;

const WAKER: Token = Token(usize::MAX);
const TEND_INTERVAL: Duration = Duration::from_millis(250);
/// These count tendings, so that a stall of this process is not taken for its peers' silence.
const PING_AFTER: u32 = 8;
const CLOSE_AFTER: u32 = 40;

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
    /// How many writes there have been.
    writes: u64,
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

struct Link {
    connection: Connection,
    claim: Arc<()>,
    queue: Queue,
    /// The numbers of its last write, and of the last that could have answers. The oldest has the next turn.
    written: [u64; 2],
    /// The socket may have more to read.
    is_unread: bool,
    is_closing: bool,
    /// Tendings since anything was heard, and since anything was sent.
    silent: u32,
    idle: u32,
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
            written: [0; 2],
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
            writes: 0,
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
        } else if self.links.values().any(|link| link.can_write(Allowance::ALL)) {
            self.pacer.wait(Instant::now())
        } else {
            TEND_INTERVAL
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
            let allowed = self.pacer.allowance(Instant::now());
            let kind = usize::from(allowed.answers);
            let ready = self.links.iter_mut().filter(|(_, link)| link.can_write(allowed));
            let Some((&peer, link)) = ready.min_by_key(|(_, it)| it.written[kind]) else { return };
            self.writes += 1;
            link.written[..=kind].fill(self.writes);
            match link.write(allowed) {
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

impl Link {
    /// Returns whether the link should stay open.
    fn tend(&mut self) -> bool {
        self.silent = if self.connection.take_news() { 0 } else { self.silent + 1 };
        self.idle += 1;
        if self.idle >= PING_AFTER && !self.queue.has_write(Allowance::ALL) {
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

    fn can_write(&self, allowed: Allowance) -> bool {
        self.queue.has_write(allowed) && !self.connection.is_busy()
    }

    /// Sends some of what is queued, and returns how much.
    fn write(&mut self, allowed: Allowance) -> io::Result<usize> {
        let (frames, bytes) = self.queue.take_write(allowed);
        self.idle = 0;
        self.connection.send_all(&frames).map(|()| bytes)
    }
}
