//! The connections to a node's peers: three to each, one for each lane.
//!
//! The node with the lower id dials. A connection carries frames once both sides have sent a
//! [`Hello`] that their certificates bear out. One that falls silent is closed and dialled again.
//! The bulk lane has no node heartbeats, so empty frames show that it is alive. The direct lane is
//! [handed over](super::direct) as soon as it is up.
//!
//! Whatever its id, a node also dials the peers that it has no link with, only to introduce its list
//! of nodes. They close that connection once they have read it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags};

use super::connection::Connection;
use super::dialer::Dialer;
use super::direct::Handover;
use super::hello::{Hello, Refusal};
use super::tls::Authenticator;
use crate::cluster::{Cluster, Frame};
use crate::config::Config;
use crate::ids::NodeId;
use crate::lane::{Lane, LinkState};
use crate::node_list::{Node, NodeList, NodeState};

pub(super) const WAKER: Token = Token(0);
const LISTENER: Token = Token(1);
const TEND_INTERVAL: Duration = Duration::from_millis(25);
/// Beyond this many callers that have not yet proved who they are, the oldest is dropped.
const MAX_STRANGERS: usize = 256;
/// How many times as long as the log lane the bulk lane may be silent. Closing it loses more.
const BULK_TIMEOUT: u32 = 4;

pub(super) struct Network {
    poll: Poll,
    events: Events,
    listener: TcpListener,
    tls: Authenticator,
    hello: Hello,

    /// Tokens are never reused, so the lowest is the oldest.
    links: BTreeMap<Token, Link>,
    last_token: Token,
    /// The links that are up, or that we are dialling.
    routes: BTreeMap<(NodeId, Lane), Token>,
    /// Links that have more to read than one turn allows.
    unread: Vec<Token>,
    pub(super) dialer: Dialer,
    /// None unless the application uses the direct lane.
    pub(super) direct: Option<Handover>,
    /// The latest connection on which each node was offered our list, and when to make the next.
    introductions: BTreeMap<NodeId, Token>,
    introducer: Dialer,
    next_tend: Instant,
    next_ping: Instant,
    last_complaint: Option<Instant>,
    buffer: Box<[u8]>,
}

struct Link {
    connection: Connection,
    /// Unknown for a caller, until its hello. An introduction has none.
    route: Option<(NodeId, Lane)>,
    up: bool,
    /// When it was opened or, once up, last heard from.
    heard: Instant,
}

impl Network {
    pub(super) fn new(
        poll: Poll,
        mut listener: TcpListener,
        tls: Authenticator,
        config: &Config,
        overrides: BTreeMap<String, String>,
    ) -> io::Result<Self> {
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        Ok(Self {
            poll,
            events: Events::with_capacity(1024),
            listener,
            tls,
            hello: Hello::new(config),

            links: BTreeMap::new(),
            last_token: LISTENER,
            routes: BTreeMap::new(),
            unread: Vec::new(),
            dialer: Dialer::new(config, overrides.clone()),
            direct: None,
            introductions: BTreeMap::new(),
            introducer: Dialer::new(config, overrides),
            next_tend: Instant::now(),
            next_ping: Instant::now(),
            last_complaint: None,
            buffer: vec![0; 128 << 10].into(),
        })
    }

    pub(super) fn renew(&mut self, tls: Authenticator) {
        self.tls = tls;
    }

    pub(super) fn send(&mut self, frame: &Frame, cluster: &mut Cluster, now: Instant) {
        let Some(&token) = self.routes.get(&(frame.to, frame.lane)) else { return };
        let Some(link) = self.links.get_mut(&token) else { return };
        match link.connection.send(&frame.bytes) {
            Ok(()) => link.report(cluster, now),
            Err(error) => self.close(token, &error, cluster, now),
        }
    }

    /// Waits for input until `deadline`, and gives what comes to `cluster`.
    pub(super) fn receive(&mut self, cluster: &mut Cluster, deadline: Instant) -> io::Result<()> {
        // The limit wakes the node even if the clock has gone back since the deadline was set.
        let wait = deadline.saturating_duration_since(Instant::now()).min(cluster.link_timeout());
        if self.unread.is_empty() && !wait.is_zero() {
            // `Poll` would round the wait up to whole milliseconds. An error just ends it early.
            let events = PollFd::new(self.poll.registry(), PollFlags::IN);
            let _ = rustix::event::poll(&mut [events], wait.try_into().ok().as_ref());
        }
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let now = Instant::now();
        self.hello.greeting = cluster.greeting();
        let mut ready: Vec<_> = self.unread.drain(..).map(|token| (token, false)).collect();
        ready.extend(self.events.iter().map(|event| (event.token(), event.is_read_closed())));
        for (token, closing) in ready {
            if token == LISTENER {
                self.accept(now);
            } else if let Err(error) = self.serve(token, closing, cluster, now) {
                self.close(token, &error, cluster, now);
            }
        }
        if now >= self.next_tend {
            // Time for which this process was stalled is not its peers' silence: they may be on
            // the same machine.
            let stalled = (now - self.next_tend).saturating_sub(cluster.link_timeout() / 4);
            self.links.values_mut().for_each(|link| link.heard = now.min(link.heard + stalled));
            self.next_tend = now + TEND_INTERVAL;
            self.accept(now);
            self.ping(cluster, now);
            self.prune(cluster, now);
            self.dial(cluster, now);
            self.introduce(cluster, now);
        }
        Ok(())
    }

    fn serve(
        &mut self,
        token: Token,
        closing: bool,
        cluster: &mut Cluster,
        now: Instant,
    ) -> io::Result<()> {
        let Some(link) = self.links.get_mut(&token) else { return Ok(()) };
        let read = link.connection.read(&mut self.buffer);
        // On a thin link, one of its frames may take longer than the timeout.
        if link.connection.take_news() && link.is_bulk() {
            link.heard = now;
        }
        if !link.up
            && let Some(hello) = link.connection.next_frame()?
        {
            let greeted = self.greet(token, hello, cluster, now);
            greeted.map_err(|refusal| io::Error::new(ErrorKind::InvalidData, refusal))?;
        }
        let Some(link) = self.links.get_mut(&token) else { return Ok(()) };
        if let Some((from, lane)) = link.route.filter(|_| link.up) {
            link.report(cluster, now);
            while let Some(frame) = link.connection.next_frame()? {
                link.heard = now;
                if frame.is_empty() && lane == Lane::Bulk {
                    continue;
                }
                let handled = cluster.handle_frame(now, from, lane, frame);
                handled.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            }
        }
        // The end of the stream raises no event of its own if it came with the last data.
        if (read? || closing) && !self.unread.contains(&token) {
            self.unread.push(token);
        }
        link.connection.flush()?;
        link.report(cluster, now);
        Ok(())
    }

    /// Checks a peer's hello, and brings its link up.
    fn greet(
        &mut self,
        token: Token,
        frame: Bytes,
        cluster: &mut Cluster,
        now: Instant,
    ) -> Result<(), Refusal> {
        let (hello @ Hello { from, to, lane, .. }, introduction) = Hello::decode(frame)?;
        if let Some(node_list) = introduction {
            return self.hear_introduction(token, &hello, node_list, cluster);
        }
        let Some(link) = self.links.get_mut(&token) else { return Ok(()) };
        let node = cluster.links().iter().find(|node| node.id == from);
        let node = node.ok_or(Refusal::Stranger(from))?;
        let verified = self.tls.verify(link.connection.tls(), &node.name);
        verified.map_err(|error| Refusal::Impostor(from, error))?;
        if to != self.hello.from || link.route.is_some_and(|route| route != (from, lane)) {
            return Err(Refusal::Misdialled(from, to));
        }
        if link.route.is_none() {
            // This goes out even to a peer that is then refused, so that both log the reason.
            // A failure to write shows again when the link is next flushed.
            let _ =
                link.connection.send(&Hello { to: from, lane, ..self.hello.clone() }.encode(None));
        }
        self.hello.check(&hello, node)?;
        cluster.handle_greeting(from, hello.greeting)?;
        (link.route, link.up, link.heard) = (Some((from, lane)), true, now);
        if let Some(&old) = self.routes.get(&(from, lane)).filter(|old| **old != token) {
            self.close(old, &io::Error::other("the peer has dialled again"), cluster, now);
        }
        tracing::debug!(peer = from.0, ?lane, "connected");
        self.routes.insert((from, lane), token);
        self.dialer.succeeded(from, lane);
        if lane == Lane::Direct {
            self.hand_over(from, token);
        }
        Ok(())
    }

    fn hand_over(&mut self, peer: NodeId, token: Token) {
        self.routes.remove(&(peer, Lane::Direct));
        if let (Some(mut link), Some(direct)) = (self.links.remove(&token), &mut self.direct)
            && self.poll.registry().deregister(link.connection.socket()).is_ok()
        {
            direct.open(peer, link.connection);
        }
    }

    fn lacks_link(&self, peer: NodeId, lane: Lane) -> bool {
        !self.routes.contains_key(&(peer, lane))
            && (lane != Lane::Direct || self.direct.as_ref().is_some_and(|it| !it.is_open(peer)))
    }

    /// Passes on a caller's list of nodes, if its certificate bears out its place there, and hangs up.
    /// Versions do not count, or restored nodes with an old program could form a second cluster.
    fn hear_introduction(
        &mut self,
        token: Token,
        hello: &Hello,
        node_list: NodeList,
        cluster: &mut Cluster,
    ) -> Result<(), Refusal> {
        let from = hello.from;
        let link = self.links.get(&token).filter(|link| link.route.is_none());
        let session = link.ok_or(Refusal::Misdialled(from, hello.to))?.connection.tls();
        if hello.to != self.hello.from {
            return Err(Refusal::Misdialled(from, hello.to));
        }
        if let Some(node) = cluster.rival(from, &node_list) {
            self.tls.verify(session, &node.name).map_err(|error| Refusal::Impostor(from, error))?;
            cluster.handle_introduction(from, node_list);
        } else if node_list.succeeds(cluster.node_list()) {
            let node =
                node_list.members().find(|it| it.id == from).ok_or(Refusal::Stranger(from))?;
            self.tls.verify(session, &node.name).map_err(|error| Refusal::Impostor(from, error))?;
            self.hello.check(hello, node)?;
            // A former member's certificate is still valid, and names its host as well as itself.
            // The cluster judges one that was removed and calls under its own id.
            let mut former = cluster.node_list().nodes.values().filter(|(node, standing)| {
                !standing.is_member() && (node.id, *standing) != (from, NodeState::Removed)
            });
            if let Some((node, _)) =
                former.find(|(it, _)| self.tls.verify(session, &it.name).is_ok())
            {
                return Err(Refusal::Stranger(node.id));
            }
            cluster.handle_introduction(from, node_list);
        }
        self.links.remove(&token);
        Ok(())
    }

    fn close(&mut self, token: Token, why: &io::Error, cluster: &mut Cluster, now: Instant) {
        let Some(link) = self.links.remove(&token) else { return };
        let peer = link.route.map(|(node, _)| node.0);
        let quiet = self.last_complaint.is_none_or(|at| now > at + Duration::from_secs(5));
        // A former member's address may be anybody's by now.
        let introduced = self.introductions.values().any(|it| *it == token);
        if why.kind() == ErrorKind::InvalidData && quiet && !introduced {
            self.last_complaint = Some(now);
            tracing::warn!(peer, %why, "refused a peer");
        } else {
            tracing::debug!(peer, %why, "disconnected");
        }
        let Some((node, lane)) = link.route else { return };
        self.routes.remove(&(node, lane));
        if !link.up {
            self.dialer.failed(node, lane, why);
        }
        if lane == Lane::Direct {
            return;
        }
        cluster.handle_link(now, node, lane, LinkState::Down);
        // The other lanes are probably dead too, and would take longer to show it.
        if let Some(direct) = self.direct.as_mut().filter(|_| link.up && lane == Lane::Log) {
            direct.retain(|peer| peer != node);
        }
        if let Some(&bulk) = self.routes.get(&(node, Lane::Bulk)).filter(|_| link.up) {
            self.close(bulk, &io::Error::other("the log lane has closed"), cluster, now);
        }
    }

    /// Now and then, sends an empty frame on each bulk lane that is not busy with another.
    fn ping(&mut self, cluster: &mut Cluster, now: Instant) {
        if now < self.next_ping {
            return;
        }
        self.next_ping = now + cluster.link_timeout() / 2;
        let idle = self.links.values().filter(|it| it.is_bulk() && !it.connection.is_busy());
        for (to, lane) in Vec::from_iter(idle.filter_map(|it| it.route)) {
            self.send(&Frame { to, lane, bytes: Bytes::new() }, cluster, now);
        }
    }

    /// Closes links that are silent, stuck in their handshake, or no longer wanted.
    fn prune(&mut self, cluster: &mut Cluster, now: Instant) {
        if let Some(direct) = &mut self.direct {
            direct.review_pace(cluster.egress_delay(), cluster.is_egress_paced(now), now);
            direct.retain(|peer| cluster.links().iter().any(|it| it.id == peer));
        }
        let is_stale = |link: &Link| {
            let wanted =
                link.route.is_none_or(|(id, _)| cluster.links().iter().any(|it| it.id == id));
            let timeout = if link.is_bulk() { BULK_TIMEOUT } else { 1 };
            !wanted || now > link.heard + timeout * cluster.link_timeout()
        };
        let stale: Vec<_> =
            self.links.iter().filter(|(_, it)| is_stale(it)).map(|(t, _)| *t).collect();
        for token in stale {
            if let Some(Link { connection, route: Some((node, Lane::Log)), up: false, .. }) =
                self.links.get(&token)
                && self.dialer.is_silence_news(*node, now)
            {
                // Without TCP the fault is the network's, and with it the peer's.
                let tcp = connection.is_connected();
                tracing::warn!(peer = node.0, tcp, "a peer has not answered, and is dialled again");
            }
            self.close(token, &ErrorKind::TimedOut.into(), cluster, now);
        }
    }

    fn dial(&mut self, cluster: &Cluster, now: Instant) {
        let own = self.hello.from;
        for node in cluster.links().iter().filter(|node| node.id > own) {
            for lane in [Lane::Log, Lane::Bulk, Lane::Direct] {
                if self.lacks_link(node.id, lane)
                    && let Some(socket) = self.dialer.poll(node, lane, cluster.link_timeout(), now)
                    && let Err(error) = socket.and_then(|it| self.connect(node, lane, it, now))
                {
                    self.dialer.failed(node.id, lane, &error);
                }
            }
        }
    }

    /// Offers our list to the nodes that may not know this one. A machine that starts must be
    /// reached within its wait, so a dial that nothing answers is soon made afresh.
    fn introduce(&mut self, cluster: &Cluster, now: Instant) {
        let timeout = cluster.link_timeout() / 4;
        self.introductions.retain(|_, token| {
            let Some(link) = self.links.get(token) else { return false };
            let late = now > link.heard + timeout;
            let unanswered = late && !link.connection.is_connected();
            if unanswered {
                self.links.remove(token);
            }
            !unanswered
        });
        for node in cluster.nodes_to_introduce_to() {
            let link = self.routes.get(&(node.id, Lane::Log)).and_then(|it| self.links.get(it));
            let has_its_address = |it: &Node| it.id != node.id && it.address == node.address;
            if !link.is_some_and(|link| link.up)
                && !cluster.members().any(has_its_address)
                && !self.introductions.contains_key(&node.id)
                && let Some(Ok(socket)) = self.introducer.poll(node, Lane::Log, timeout, now)
            {
                let hello =
                    Hello { to: node.id, ..self.hello.clone() }.encode(Some(cluster.node_list()));
                if let Ok(token) = self.call(node, socket, &hello, None, now) {
                    self.introductions.insert(node.id, token);
                }
            }
        }
    }

    fn connect(&mut self, node: &Node, lane: Lane, to: TcpStream, now: Instant) -> io::Result<()> {
        let hello = Hello { to: node.id, lane, ..self.hello.clone() }.encode(None);
        let token = self.call(node, to, &hello, Some((node.id, lane)), now)?;
        self.routes.insert((node.id, lane), token);
        Ok(())
    }

    fn call(
        &mut self,
        node: &Node,
        to: TcpStream,
        hello: &[u8],
        route: Option<(NodeId, Lane)>,
        now: Instant,
    ) -> io::Result<Token> {
        let tls = self.tls.dial(&node.name).map_err(io::Error::other)?;
        let (token, mut connection) = self.register(to, tls)?;
        connection.send(hello)?;
        self.links.insert(token, Link { connection, route, up: false, heard: now });
        Ok(token)
    }

    /// After an error, such as running out of descriptors, the next tending tries again.
    fn accept(&mut self, now: Instant) {
        while let Ok((socket, _)) = self.listener.accept() {
            if self.links.len() >= self.routes.len() + MAX_STRANGERS {
                let oldest = self.links.iter().find(|(_, link)| link.route.is_none());
                oldest.map(|(token, _)| *token).and_then(|token| self.links.remove(&token));
            }
            let tls = self.tls.accept().map_err(io::Error::other);
            if let Ok((token, connection)) = tls.and_then(|tls| self.register(socket, tls)) {
                self.links.insert(token, Link { connection, route: None, up: false, heard: now });
            }
        }
    }

    fn register(
        &mut self,
        mut socket: TcpStream,
        tls: rustls::Connection,
    ) -> io::Result<(Token, Connection)> {
        self.last_token.0 += 1;
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.poll.registry().register(&mut socket, self.last_token, interest)?;
        Ok((self.last_token, Connection::new(socket, tls)?))
    }
}

impl Link {
    /// Whether it is a bulk lane that is up.
    fn is_bulk(&self) -> bool {
        self.up && self.route.is_some_and(|(_, lane)| lane == Lane::Bulk)
    }

    /// Tells the cluster whether this link can take a frame.
    fn report(&self, cluster: &mut Cluster, now: Instant) {
        if let Some((node, lane)) = self.route.filter(|_| self.up) {
            let state = if self.connection.is_busy() { LinkState::Busy } else { LinkState::Ready };
            cluster.handle_link(now, node, lane, state);
        }
    }
}
