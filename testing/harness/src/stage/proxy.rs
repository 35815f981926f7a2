//! One thread that forwards TCP connections late, or not at all.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use slab::Slab;

use crate::timers::Timers;

/// Bytes in flight one way on one connection, about Linux's largest TCP window.
const WINDOW: usize = 6 << 20;
/// How often a cut link looks to see whether it has healed.
const PROBE: Duration = Duration::from_millis(20);
const ALARM: Token = Token(usize::MAX);

/// The conditions that faults change, shared by all proxies.
pub(super) struct Weather {
    delaying: AtomicBool,
    /// How many faults cut each direction of each link.
    cuts: Vec<Vec<AtomicU32>>,
    /// How many times each node has forgotten its connections.
    lives: Vec<AtomicU32>,
    /// By how many hundredths each node's links are longer than usual.
    stretches: Vec<AtomicU32>,
}

impl Weather {
    pub(super) fn new(nodes: usize) -> Self {
        let zeros = || (0..nodes).map(|_| AtomicU32::new(0)).collect();
        let cuts = (0..nodes).map(|_| zeros()).collect();
        Self { delaying: AtomicBool::new(false), cuts, lives: zeros(), stretches: zeros() }
    }

    pub(super) fn start_delays(&self) {
        self.delaying.store(true, Relaxed);
    }

    /// Makes the node's links `factor` times as long as usual.
    pub(super) fn stretch(&self, node: usize, factor: f64) {
        self.stretches[node].store(((factor - 1.0) * 100.0) as u32, Relaxed);
    }

    /// How long a link between two nodes now takes one way.
    fn delay(&self, usual: Duration, nodes: [usize; 2]) -> Duration {
        let [a, b] = nodes.map(|node| self.stretches[node].load(Relaxed));
        if self.delaying.load(Relaxed) { usual * (100 + a.max(b)) / 100 } else { Duration::ZERO }
    }

    pub(super) fn cut(&self, from: usize, to: usize) {
        self.cuts[from][to].fetch_add(1, Relaxed);
    }

    pub(super) fn heal(&self, from: usize, to: usize) {
        self.cuts[from][to].fetch_sub(1, Relaxed);
    }

    /// As when a machine boots after a power cut: nobody is told that its old connections are
    /// gone, until they send on one.
    pub(super) fn forget_connections(&self, node: usize) {
        self.lives[node].fetch_add(1, Relaxed);
    }
}

/// The way by which one node dials another.
pub(super) struct Route {
    pub(super) listener: TcpListener,
    /// The dialler, then the acceptor.
    pub(super) nodes: [usize; 2],
    pub(super) destination: SocketAddr,
    pub(super) delay: Duration,
}

/// One node's end of a connection, and what that node has sent that is still on its way.
struct End {
    stream: TcpStream,
    node: usize,
    life: u32,
    /// Its socket may have more for us.
    readable: bool,
    /// Its socket will end after what it holds, and so will not be announced again.
    hung_up: bool,
    /// Its socket has ended, and we have read it all.
    closed: bool,
    /// In order of arrival. An empty one is the end of the stream.
    in_flight: VecDeque<(Instant, Vec<u8>)>,
    in_flight_bytes: usize,
    /// How much of the first has been passed on.
    passed: usize,
    alarm: Option<Instant>,
}

struct Connection {
    ends: [End; 2],
    delay: Duration,
    /// When TCP's own handshake would have finished.
    established: Instant,
}

pub(super) struct Proxy {
    poll: Poll,
    routes: Vec<Route>,
    connections: Slab<Connection>,
    /// Connection and side.
    timers: Timers<(usize, usize)>,
    weather: Arc<Weather>,
    buffer: Vec<u8>,
}

impl Proxy {
    pub(super) fn new(mut routes: Vec<Route>, weather: Arc<Weather>) -> io::Result<Self> {
        let poll = Poll::new()?;
        for (index, route) in routes.iter_mut().enumerate() {
            poll.registry().register(&mut route.listener, Token(index), Interest::READABLE)?;
        }
        let timers = Timers::new(poll.registry(), ALARM)?;
        let (connections, buffer) = (Slab::new(), vec![0; 1 << 18]);
        Ok(Self { poll, routes, connections, timers, weather, buffer })
    }

    pub(super) fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        loop {
            self.timers.arm()?;
            match self.poll.poll(&mut events, None) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in events.iter().filter(|event| event.token() != ALARM) {
                let Some(end) = event.token().0.checked_sub(self.routes.len()) else {
                    self.accept(event.token().0);
                    continue;
                };
                let (key, side) = (end / 2, end % 2);
                let Some(connection) = self.connections.get_mut(key) else { continue };
                let end = &mut connection.ends[side];
                end.hung_up |= event.is_read_closed() || event.is_error();
                end.readable |= event.is_readable() || end.hung_up;
                self.advance(key, side);
                self.advance(key, 1 - side);
            }
            while let Some((_, (key, side))) = self.timers.pop(Instant::now()) {
                self.advance(key, side);
            }
        }
    }

    fn accept(&mut self, route: usize) {
        while let Ok((dialler, _)) = self.routes[route].listener.accept() {
            // Dropping the dialler's stream tells it of any failure.
            let _ = self.open(route, dialler);
        }
    }

    fn open(&mut self, route: usize, dialler: TcpStream) -> io::Result<()> {
        let Route { nodes, destination, delay, .. } = self.routes[route];
        let first_token = self.routes.len() + self.connections.vacant_key() * 2;
        let lives = nodes.map(|node| self.weather.lives[node].load(Relaxed));
        let end = |side: usize, mut stream: TcpStream| -> io::Result<End> {
            stream.set_nodelay(true)?;
            let interest = Interest::READABLE | Interest::WRITABLE;
            self.poll.registry().register(&mut stream, Token(first_token + side), interest)?;
            Ok(End {
                stream,
                node: nodes[side],
                life: lives[side],
                readable: false,
                hung_up: false,
                closed: false,
                in_flight: VecDeque::new(),
                in_flight_bytes: 0,
                passed: 0,
                alarm: None,
            })
        };
        let ends = [end(0, dialler)?, end(1, TcpStream::connect(destination)?)?];
        let handshake = 2 * self.weather.delay(delay, nodes);
        self.connections.insert(Connection {
            ends,
            delay,
            established: Instant::now() + handshake,
        });
        Ok(())
    }

    /// Moves along whatever the node at `side` has sent.
    fn advance(&mut self, key: usize, side: usize) {
        let Some(Connection { ends, delay, established }) = self.connections.get_mut(key) else {
            return;
        };
        let [from, to] = ends.get_disjoint_mut([side, 1 - side]).expect("there are two sides");
        let weather = &*self.weather;
        let delay = weather.delay(*delay, [from.node, to.node]);
        let cut = weather.cuts[from.node][to.node].load(Relaxed) > 0;
        let now = Instant::now();
        loop {
            from.take_in(&mut self.buffer, now.max(*established) + delay, weather);
            if !cut && from.pass_on(to, now, weather).is_err() {
                self.connections.remove(key);
                return;
            }
            if !from.wants_more() {
                break;
            }
        }
        let next = match from.in_flight.front() {
            Some(&(due, _)) if due > now => due,
            Some(_) if cut => now + PROBE,
            // Either there is nothing, or the receiver's socket will say when it has room.
            _ => return,
        };
        if from.alarm.is_none_or(|alarm| alarm <= now) {
            from.alarm = Some(next);
            self.timers.set(next, (key, side));
        }
    }
}

impl End {
    fn wants_more(&self) -> bool {
        self.readable && !self.closed && self.in_flight_bytes < WINDOW
    }

    fn is_forgotten(&self, weather: &Weather) -> bool {
        weather.lives[self.node].load(Relaxed) != self.life
    }

    fn take_in(&mut self, buffer: &mut [u8], due: Instant, weather: &Weather) {
        while self.wants_more() {
            match self.stream.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.readable = false,
                Ok(0) | Err(_) => {
                    self.closed = true;
                    if !self.is_forgotten(weather) {
                        self.in_flight.push_back((due, Vec::new()));
                    }
                }
                Ok(length) => {
                    self.in_flight.push_back((due, buffer[..length].to_vec()));
                    self.in_flight_bytes += length;
                    self.readable = length == buffer.len() || self.hung_up;
                }
            }
        }
    }

    /// Fails when the connection is over.
    fn pass_on(&mut self, to: &mut End, now: Instant, weather: &Weather) -> io::Result<()> {
        while let Some((_, bytes)) = self.in_flight.front().filter(|(due, _)| *due <= now) {
            if bytes.is_empty() || to.is_forgotten(weather) {
                return Err(ErrorKind::ConnectionReset.into());
            }
            self.passed += match to.stream.write(&bytes[self.passed..]) {
                Ok(written) => written,
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                // The receiver is gone. News of that travels the other way, and takes its time.
                Err(_) => bytes.len() - self.passed,
            };
            if self.passed == bytes.len() {
                self.in_flight_bytes -= std::mem::take(&mut self.passed);
                self.in_flight.pop_front();
            }
        }
        Ok(())
    }
}
