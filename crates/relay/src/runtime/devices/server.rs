//! The thread that runs one gateway and its sockets.
//!
//! Each round serves all live traffic, and then gives a bounded share of time to each kind of work
//! that can wait: large frames, catching up, and handshakes. So none of those, in any amount,
//! delays a small message by more than a round.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_net::quic::{Event, Incoming, Listener};
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::wire::Reason;
use hawser_sequencer::Now;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustls::{ServerConfig, ServerConnection};

use super::connection::{Connection, Transport};
use super::places::Places;
use super::quic::{Quic, Write};
use super::site::Site;
use super::tcp::Tcp;
use super::unread::{Intake, Unread};
use crate::flow::{Budget, Class, DeviceDelay, HistoryCredit, LIMITED_BOUND_MS, Lag, TcpProgress};
use crate::gateway::{Gateway, Lane, Resource};
use crate::latency::Stage;
use crate::link::{Command, SessionId};
use crate::queue_quota::Charge;
use crate::runtime::handshake_limiter::Place;
use crate::runtime::mailbox::{self, Mailbox, WAKER};
use crate::runtime::shared::{Figures, GatewayMail, Shared, now};

const UDP: Token = Token(WAKER.0 - 1);
/// The least time in each round for each kind of work that can wait.
const SHARE: Duration = Duration::from_micros(400);
/// How soon to look again at work that the budget did not cover.
const SAVING: Duration = Duration::from_millis(1);
/// A long run of writes pauses this often to receive, or its acknowledgements would overflow the socket.
const WRITES_UNHEARD: usize = 128;
/// The most bytes in one read, and in one that takes its turn with live traffic.
const READ_BYTES: usize = 64 << 10;
const LIVE_READ_BYTES: usize = 8 << 10;
/// Memory for frames that are not whole yet, from strangers and from greeted devices.
const PARTIAL_BYTES: [usize; 2] = [32 << 20, 8 * FRAME_BYTES];

struct Slot {
    connection: Connection,
    /// Whether it counts as greeted in [`Server::partial_bytes`], and for how much.
    counted: (bool, usize),
    /// Held until it is greeted.
    place: Option<Place>,
    /// Since when its socket has been full.
    blocked_since: Option<Instant>,
}

pub(in crate::runtime) struct Server {
    index: usize,
    gateway: Gateway,
    poll: Poll,
    tls: Arc<ServerConfig>,
    site: Arc<Site>,
    udp: Listener,
    places: Arc<Places>,
    /// The last wait was so short that the next round should gather more.
    hurried: bool,
    budget: Budget,
    history_credit: HistoryCredit,
    lag: Lag,
    device_delay: DeviceDelay<SessionId>,
    /// By the session's slot, which is also the socket's token.
    slots: Vec<Option<Box<Slot>>>,
    unread: Unread,
    /// Connections whose first bytes have come, and which wait to be admitted.
    arrivals: VecDeque<SessionId>,
    /// How many of the last of those have not been told that they must wait.
    untold: usize,
    partial_bytes: [usize; 2],
    /// By [`Resource`], what has been freed in this round.
    closed: [usize; 2],
    mail: Vec<GatewayMail>,
    commands: Vec<(Command, Option<Charge>)>,
    input: Vec<u8>,
    output: Vec<u8>,
    figures: Figures,
}

impl Server {
    pub(in crate::runtime) fn new(
        index: u8,
        mut gateway: Gateway,
        poll: Poll,
        tls: Arc<ServerConfig>,
        site: Arc<Site>,
        udp: Listener,
        places: Arc<Places>,
    ) -> io::Result<Self> {
        poll.registry().register(&mut SourceFd(&udp.as_raw_fd()), UDP, Interest::READABLE)?;
        gateway.limit_sockets(places.sockets());
        let (slots, unread, partial_bytes, closed, commands, output, figures) = Default::default();
        let (index, input) = (index.into(), vec![0; READ_BYTES]);
        Ok(Self {
            index,
            gateway,
            poll,
            tls,
            site,
            udp,
            places,
            hurried: false,
            budget: Budget::default(),
            history_credit: HistoryCredit::default(),
            lag: Lag::default(),
            device_delay: DeviceDelay::default(),
            slots,
            unread,
            arrivals: VecDeque::new(),
            untold: 0,
            partial_bytes,
            closed,
            mail: Vec::new(),
            commands,
            input,
            output,
            figures,
        })
    }

    /// Serves devices until the relay stops.
    pub(in crate::runtime) fn run(mut self, shared: &Shared) -> io::Result<()> {
        let post = &shared.gateways[self.index];
        let mut events = Events::with_capacity(1024);
        let mut began = Instant::now();
        while !shared.is_stopped() {
            self.wait(&post.mailbox, &mut events, began, shared.rest())?;
            let now = now();
            began = now.instant;
            post.note_round(began);
            self.round(now, &events, shared);
        }
        Ok(())
    }

    fn round(&mut self, now: Now, events: &Events, shared: &Shared) {
        let (post, began) = (&shared.gateways[self.index], Instant::now());
        let limit = shared.write_limit().map(|all| all / shared.gateways.len() as f64);
        self.budget.refill(now.instant, limit);
        self.gateway.set_others(shared.occupancy_without(self.index));

        for event in events.iter().filter(|event| event.token() < UDP) {
            self.handle_event(now, event);
        }
        let is_due = self.udp.deadline().is_some_and(|at| at <= began);
        if is_due || events.iter().any(|event| event.token() == UDP) {
            self.udp.receive();
        }
        self.handle_udp_events(now, shared);
        self.read_queued(now, Intake::Live, Duration::MAX);
        self.send_commands(now, shared);

        let mut mail = std::mem::take(&mut self.mail);
        post.mailbox.collect(&mut mail);
        let mut applied = None;
        for mail in mail.drain(..) {
            match mail {
                GatewayMail::Update(update) => self.gateway.handle_update(now, update),
                GatewayMail::Records(at, update) => {
                    applied = Some(applied.map_or(at, |earlier| at.min(earlier)));
                    self.gateway.handle_update(now, update);
                }
                GatewayMail::Unfollowed(update) => {
                    applied.get_or_insert(now.instant);
                    self.gateway.handle_update(now, update);
                }
                GatewayMail::Push(key, hosts) => self.gateway.set_push(key, hosts),
                GatewayMail::Connection(socket, place) => self.open(now, socket, place),
                GatewayMail::Evict(occupant) => {
                    occupant.get().into_iter().for_each(|id| self.evict(*id))
                }
            }
        }
        self.mail = mail;
        self.write_lane(now, Lane::Greeting, Duration::MAX);
        let waiting = self.gateway.waiting(Lane::Live);
        applied.inspect(|at| self.lag.queued(*at, waiting));
        self.write_lane(now, Lane::Live, Duration::MAX);
        self.udp.flush();
        let left = self.gateway.waiting(Lane::Live);
        let lag = self.lag.wrote(Instant::now(), waiting.saturating_sub(left), left);
        if !lag.is_zero() && !self.lag.is_timing() {
            self.figures.latencies.record(Stage::Gateway, lag);
        }
        // A wait for the budget is a reason for a longer pulse only if it is far longer than one.
        applied.inspect(|at| post.note_lag(at.elapsed().max(lag / 4)));
        post.worst_lag_us.fetch_max(lag.max(self.lag.standing()).as_micros() as u64, Relaxed);
        self.gateway.set_busy_ms(self.lag.bound_ms().max(limit.map_or(0, |_| LIMITED_BOUND_MS)));

        // The shares grow with the round, so that heavy live traffic starves nothing.
        let share = SHARE.max(began.elapsed() / 4);
        self.write_lane(now, Lane::Bulk, 2 * share);
        self.read_queued(now, Intake::Bulk, share);
        if self.gateway.waiting(Lane::Backlog) > 0 {
            self.history_credit.renew(|sent| shared.backpressure.history_credit(sent, began));
            self.write_lane(now, Lane::Backlog, share);
        }
        self.read_queued(now, Intake::Strangers, share);
        self.admit(now, share);
        self.handle_udp_events(now, shared);
        post.spent.store(self.budget.spent(), Relaxed);

        while let Some(id) = self.gateway.poll_abandoned() {
            self.close(id.slot());
        }
        if self.gateway.deadline() <= now.instant {
            self.gateway.handle_timeout(now).into_iter().for_each(|id| self.close(id.slot()));
            post.device_delay_us.store(self.review_device_delay().as_micros() as u64, Relaxed);
            self.figures.queued = self.arrivals.len() as u64;
            self.figures.quic = self.udp.counts();
            post.set_figures(Figures { gateway: self.gateway.stats(), ..self.figures });
            post.overloaded.store(self.gateway.is_overloaded(now), Relaxed);
        }
        self.send_commands(now, shared);
        self.udp.flush();
        for (open, closed) in post.open.iter().zip(std::mem::take(&mut self.closed)) {
            open.fetch_sub(closed, Relaxed);
        }
    }

    fn review_device_delay(&mut self) -> Duration {
        let devices = self.gateway.occupancy().map(|it| it.proven);
        self.device_delay.review(Instant::now(), devices, |id| tcp_progress(&self.slots, id))
    }

    /// Waits for work. If that has been coming quickly it first rests, to be woken less often.
    fn wait(
        &mut self,
        mailbox: &Mailbox<GatewayMail>,
        events: &mut Events,
        began: Instant,
        rest: Duration,
    ) -> io::Result<()> {
        let unread = !self.unread.is_empty();
        let lanes = Lane::ALL.into_iter().filter(|lane| self.gateway.waiting(*lane) > 0);
        let arrivals = (!self.arrivals.is_empty()).then(|| self.budget.allows(Class::Handshake));
        let mut allowed = lanes.map(|lane| self.allows(lane)).chain(arrivals).peekable();
        let busy = unread || allowed.peek().is_some();
        if busy && !unread && !allowed.any(|it| it) {
            std::thread::sleep(SAVING);
        } else if !busy && self.hurried {
            std::thread::sleep(rest.saturating_sub(began.elapsed()));
        }
        let tick = self.gateway.deadline();
        let deadline = self.udp.deadline().map_or(tick, |at| at.min(tick));
        mailbox::wait(&mut self.poll, events, mailbox, (!busy).then_some(deadline))?;
        self.hurried = !events.is_empty() && began.elapsed() < rest * 3 / 2;
        Ok(())
    }

    fn send_commands(&mut self, now: Now, shared: &Shared) {
        for (proven, own) in shared.gateways[self.index].proven.iter().zip(self.gateway.occupancy())
        {
            proven.store(own.proven, Relaxed);
        }
        self.commands.extend(std::iter::from_fn(|| self.gateway.poll_charged(now)));
        let congested = shared.command(now.instant, &mut self.commands);
        self.gateway.set_congested(congested);
        self.gateway.set_short_of_memory(shared.backpressure.is_short_of_memory());
    }

    fn open(&mut self, now: Now, socket: std::net::TcpStream, place: Place) {
        let (id, mut socket) = (self.gateway.open(now), mio::net::TcpStream::from_std(socket));
        if self.is_unwelcome(id) {
            return self.close_session(id, true);
        }
        let interest = Interest::READABLE | Interest::WRITABLE;
        let registered = self.poll.registry().register(&mut socket, Token(id.slot()), interest);
        let (Ok(()), Ok(tls)) = (registered, ServerConnection::new(self.tls.clone())) else {
            return self.close_session(id, true);
        };
        self.insert(id, Transport::Tcp(Tcp::new(id, socket, tls).into()), place);
    }

    fn open_quic(&mut self, now: Now, incoming: Incoming, shared: &Shared) {
        let Some(place) = self.places.enter(incoming.address().ip(), false, shared) else {
            return self.udp.refuse(incoming);
        };
        shared.gateways[self.index].note_opened(false);
        let id = self.gateway.open_with(now, false);
        self.insert(id, Transport::Quic(Quic::new(incoming)), place);
        if self.is_unwelcome(id) { self.close(id.slot()) } else { self.queue_arrival(now, id) }
    }

    /// A full link has no packets to spare for a handshake whose only use is to say why. But only a
    /// relay can name an edge, and a device that is told of none keeps dialling.
    fn is_unwelcome(&mut self, id: SessionId) -> bool {
        self.budget.is_binding() && self.gateway.is_refused(id) && !self.gateway.knows_open_edge()
    }

    fn insert(&mut self, id: SessionId, transport: Transport, place: Place) {
        if self.slots.len() <= id.slot() {
            self.slots.resize_with(id.slot() + 1, || None);
        }
        place.occupant.get_or_init(|| id);
        let connection = Connection::new(id, transport);
        self.slots[id.slot()] = Some(Box::new(Slot {
            connection,
            counted: (false, 0),
            place: Some(place),
            blocked_since: None,
        }));
    }

    /// Closes a connection that has lost its place, unless it has been greeted meanwhile.
    fn evict(&mut self, id: SessionId) {
        let slot = self.slots.get(id.slot()).and_then(Option::as_deref);
        if slot.is_some_and(|it| it.connection.id == id && it.place.is_some()) {
            self.close(id.slot());
        }
    }

    fn close(&mut self, slot: usize) {
        if let Some(Slot { connection, counted, .. }) = self.slots[slot].take().map(|it| *it) {
            self.partial_bytes[usize::from(counted.0)] -= counted.1;
            self.close_session(connection.id, !connection.is_quic());
            connection.close(&mut self.udp);
        }
    }

    fn close_session(&mut self, id: SessionId, has_socket: bool) {
        self.gateway.close(id);
        Resource::taken(has_socket).for_each(|it| self.closed[it as usize] += 1);
    }

    fn handle_event(&mut self, now: Now, event: &mio::event::Event) {
        let Token(slot) = event.token();
        let Some(Slot { connection, .. }) = self.slots[slot].as_deref_mut() else { return };
        connection.hung_up |= event.is_read_closed() || event.is_error();
        if connection.is_waiting() {
            if connection.hung_up {
                self.figures.abandoned += 1;
                return self.close(slot);
            }
            if event.is_readable() && !std::mem::replace(&mut connection.unread, true) {
                let id = connection.id;
                self.queue_arrival(now, id);
            }
        } else if event.is_readable() || connection.hung_up {
            self.queue_read(slot, Intake::Live);
        }
        if event.is_writable() {
            self.flush(now, slot);
        }
    }

    /// An event may be for an earlier connection in its slot, which does no harm.
    fn handle_udp_events(&mut self, now: Now, shared: &Shared) {
        while let Some(event) = self.udp.poll_event() {
            match event {
                Event::Incoming(incoming) => self.open_quic(now, incoming, shared),
                Event::Readable(slot) => self.queue_read(slot, Intake::Live),
                Event::Writable(slot) => self.flush(now, slot),
            }
        }
    }

    fn queue_arrival(&mut self, now: Now, id: SessionId) {
        self.gateway.set_queued(now, id, true);
        self.arrivals.push_back(id);
        self.untold += 1;
    }

    /// Begins the handshakes that the budget and the time cover. The rest are told that they are
    /// queued, so that their devices do not dial again.
    fn admit(&mut self, now: Now, share: Duration) {
        let began = Instant::now();
        while self.budget.allows(Class::Handshake)
            && began.elapsed() <= share
            && let Some(id) = self.arrivals.pop_front()
        {
            if let Some(connection) = connection(&mut self.slots, id) {
                connection.admit(&mut self.udp);
                self.gateway.set_queued(now, id, false);
                self.figures.admitted += 1;
                self.read(now, id.slot(), LIVE_READ_BYTES);
                // Over QUIC it shows only now that a dial was abandoned, and then nothing is sent.
                if self.slots[id.slot()].is_some() {
                    self.budget.spend_on_handshake();
                }
            }
        }
        let told = self.arrivals.len().saturating_sub(std::mem::take(&mut self.untold));
        for place in told..self.arrivals.len() {
            let waiting = connection(&mut self.slots, self.arrivals[place]);
            waiting.into_iter().for_each(|it| it.show_life(&mut self.udp));
        }
    }

    /// Greetings are not held, as their connections were paid for when they were admitted.
    fn allows(&self, lane: Lane) -> bool {
        match lane {
            Lane::Greeting => true,
            Lane::Backlog => self.budget.allows(Class::History) && self.history_credit.is_left(),
            Lane::Live | Lane::Bulk => self.budget.allows(class_of(lane)),
        }
    }

    fn queue_read(&mut self, slot: usize, intake: Intake) {
        if let Some(Slot { connection, .. }) = self.slots[slot].as_deref_mut()
            && !std::mem::replace(&mut connection.unread, true)
        {
            // However little is read, it may end a large frame.
            let is_large = connection.held_bytes() > LIVE_READ_BYTES;
            let (id, intake) = (connection.id, if is_large { Intake::Bulk } else { intake });
            let person = self.gateway.person(id).filter(|_| self.gateway.is_open(id));
            self.unread.push(intake, slot, person);
        }
    }

    fn read_queued(&mut self, now: Now, intake: Intake, share: Duration) {
        let began = Instant::now();
        while let Some(slot) = self.unread.pop(intake) {
            self.read(now, slot, if intake == Intake::Bulk { READ_BYTES } else { LIVE_READ_BYTES });
            if began.elapsed() > share {
                break;
            }
        }
    }

    fn read(&mut self, now: Now, slot: usize, bytes: usize) {
        // The slot may have been given to a new connection since it was queued.
        let admitted = self.slots[slot].as_deref_mut().filter(|it| !it.connection.is_waiting());
        let Some(Slot { connection, counted, .. }) = admitted else { return };
        connection.unread = false;
        let buffer = &mut self.input[..bytes];
        let Ok(more) = connection.read(now, &mut self.udp, &mut self.gateway, &self.site, buffer)
        else {
            return self.close(slot);
        };

        self.partial_bytes[usize::from(counted.0)] -= counted.1;
        let greeted = self.gateway.is_open(connection.id);
        let held = connection.held_bytes();
        *counted = (greeted, held);
        let total = &mut self.partial_bytes[usize::from(greeted)];
        *total += held;
        if held > 4096 && *total > PARTIAL_BYTES[usize::from(greeted)] {
            self.drop_largest_frame(now, greeted);
        }

        if more {
            self.queue_read(slot, Intake::Bulk);
        }
        self.flush(now, slot);
    }

    /// Drops the largest unfinished frame of the person, or the stranger's address, that holds most.
    /// Dropping the latest or the largest of all would let one sender keep out everybody else's.
    fn drop_largest_frame(&mut self, now: Now, greeted: bool) {
        let mut holders = BTreeMap::<_, (usize, (usize, usize))>::new();
        let alike =
            self.slots.iter().flatten().filter(|it| it.counted.0 == greeted && it.counted.1 > 0);
        for Slot { connection, counted: (_, bytes), place, .. } in alike.map(Box::as_ref) {
            let address = place.as_ref().filter(|_| !greeted).map(|it| it.address);
            let (total, largest) =
                holders.entry((self.gateway.person(connection.id), address)).or_default();
            (*total, *largest) = (*total + bytes, (*bytes, connection.id.slot()).max(*largest));
        }
        if let Some((_, (_, slot))) = holders.into_values().max()
            && let Some(slot) = &mut self.slots[slot]
        {
            let denial = Reason::Overloaded.because("too many large frames are arriving at once");
            self.gateway.refuse(now, slot.connection.id, denial);
            slot.connection.deafen();
            self.partial_bytes[usize::from(greeted)] -= std::mem::take(&mut slot.counted.1);
        }
    }

    fn write_lane(&mut self, now: Now, lane: Lane, share: Duration) {
        let (began, class) = (Instant::now(), class_of(lane));
        let write = match lane {
            Lane::Live if self.budget.is_limited() => Write::Limited,
            Lane::Live => Write::Live(now.instant),
            _ => Write::Other,
        };
        let mut writes = 0usize;
        while self.allows(lane)
            && let Some(id) = self.gateway.poll_session(lane)
        {
            let Some(Slot { connection, place, .. }) = self.slots[id.slot()].as_deref_mut() else {
                continue;
            };
            if place.take_if(|_| self.gateway.is_open(id)).is_some() {
                connection.greeted(&mut self.udp);
            }
            connection.lent = true;
            if connection.is_writable() {
                match connection.fill(&mut self.udp, &mut self.gateway, write, &mut self.output) {
                    Ok(bytes) => {
                        self.figures.written_bytes[class as usize] += bytes as u64;
                        // What a turn at history left unwritten goes in another lane, if live records joined it.
                        let has_history = self.gateway.is_sending_history(id);
                        self.history_credit.spend(if has_history { bytes } else { 0 });
                        match class {
                            Class::Handshake => {}
                            _ if connection.is_quic() => self.budget.spend_on_packets(class, bytes),
                            _ => self.budget.spend_on_write(class, bytes),
                        }
                    }
                    Err(_) => self.close(id.slot()),
                }
                self.figures.writes[class as usize] += 1;
                self.flush(now, id.slot());
                if lane == Lane::Live && self.device_delay.is_drawn(id.slot()) {
                    let progress = tcp_progress(&self.slots, id);
                    progress.inspect(|it| self.device_delay.wrote(Instant::now(), id, *it));
                }
                writes += 1;
                if writes.is_multiple_of(WRITES_UNHEARD) {
                    self.udp.receive();
                }
            }
            if began.elapsed() > share {
                break;
            }
        }
    }

    /// Writes what is sealed, and gives the session back to the gateway once that has all gone.
    fn flush(&mut self, now: Now, slot: usize) {
        let Some(Slot { connection, blocked_since, .. }) = self.slots[slot].as_deref_mut() else {
            return;
        };
        let mut outcome = connection.flush(&mut self.udp);
        if connection.is_blocked() {
            blocked_since.get_or_insert(now.instant);
        } else if let Some(since) = blocked_since.take() {
            self.figures.latencies.record(Stage::Socket, now.instant - since);
        }
        if outcome.is_ok()
            && connection.is_writable()
            && std::mem::take(&mut connection.lent)
            && !self.gateway.release(now, connection.id)
        {
            outcome = connection.end(&mut self.udp);
        }
        if outcome.is_err() {
            self.close(slot);
        }
    }
}

fn connection(slots: &mut [Option<Box<Slot>>], id: SessionId) -> Option<&mut Connection> {
    let connection = &mut slots[id.slot()].as_deref_mut()?.connection;
    (connection.id == id).then_some(connection)
}

fn tcp_progress(slots: &[Option<Box<Slot>>], id: SessionId) -> Option<TcpProgress> {
    let connection = &slots[id.slot()].as_deref()?.connection;
    (connection.id == id).then(|| connection.tcp_progress())?
}

fn class_of(lane: Lane) -> Class {
    match lane {
        Lane::Greeting => Class::Handshake,
        Lane::Live => Class::Live,
        Lane::Bulk => Class::Bulk,
        Lane::Backlog => Class::History,
    }
}

#[cfg(test)]
mod tests;
