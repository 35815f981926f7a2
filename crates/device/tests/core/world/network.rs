//! The driver for every phone, and the links between them and the nodes.

use bytes::Bytes;
use hawser_device::{Action, Arrival, Device, Event, FrameQueue, GroupEvent, LinkId, VerifyJob};
use hawser_protocol::wire::{
    DeviceFrame, Message, Notice, Reason, Referral, Relay, RelayFrame, Resumed, Stalled, Subject,
    request::Kind,
};
use hawser_protocol::{About, EDGE_SUFFIX};

use super::World;
use super::phone::Crash;

/// Round trips between regions, and from a phone to its own.
const REGION_MS: [[u64; 3]; 3] = [[0, 70, 80], [70, 0, 150], [80, 150, 0]];
const PHONE_MS: u64 = 40;
/// An edge's address is this and the number of the node whose place and health it shares.
const EDGE_BESIDE: &str = "beside:";

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Health {
    Up,
    /// Its connections are reset, and dials refused.
    Dead,
    /// Nothing comes back.
    Silent,
    /// Everything that it says is late by this much.
    Busy(u64),
    /// It turns devices away.
    CutOff,
    /// It keeps its devices, takes no more, and suggests this time between dials.
    Stalled(u32),
}

pub(super) struct Link {
    phone: usize,
    id: LinkId,
    node: usize,
    /// The name that was dialled.
    name: String,
    /// Frames keep their order.
    last_down_ms: u64,
    last_up_ms: u64,
    /// Whether it carries nothing up.
    is_deaf: bool,
}

pub(super) enum Step {
    Open(u64),
    Up(u64, usize, Bytes),
    Hangup(u64),
    Down(u64, Bytes),
    Reset(u64),
    /// A phone's write completes, unless it has crashed since.
    Written(usize, u32),
}

impl World {
    /// The links that a phone has now stop carrying its frames, and go on carrying the relay's.
    pub(crate) fn deafen(&mut self, phone: usize) {
        self.links.values_mut().filter(|it| it.phone == phone).for_each(|it| it.is_deaf = true);
    }

    pub(crate) fn set_health(&mut self, node: usize, health: Health) {
        let before = std::mem::replace(&mut self.health[node], health);
        let open = self.links.iter().filter(|(_, link)| link.node == node);
        for session in open.map(|(session, _)| *session).collect::<Vec<_>>() {
            match (before, health) {
                (_, Health::Dead | Health::CutOff) => self.turn_away(session, health),
                (_, Health::Stalled(dial_every_ms)) => {
                    self.relay.tell(session, Stalled { dial_every_ms })
                }
                (Health::Stalled(_), Health::Up) => self.relay.tell(session, Resumed {}),
                _ => {}
            }
        }
        self.flush();
    }

    /// Has a phone's relay advise it to move to this node.
    pub(crate) fn refer(&mut self, index: usize, node: usize) {
        let relay = self.federation.relays[node].name.clone();
        self.tell(index, Referral { relay, gain_ms: 0, edge: None });
    }

    /// Has a phone's relay or edge advise it to move to an edge, which lives and dies with this node.
    pub(crate) fn refer_to_edge(&mut self, index: usize, node: usize) {
        let edge = Some(Relay {
            name: format!("e{node}{EDGE_SUFFIX}"),
            address: format!("{EDGE_BESIDE}{node}"),
            ..self.federation.relays[node].clone()
        });
        self.tell(index, Referral { edge, ..Referral::default() });
    }

    /// Has a phone's relay send it a notice.
    pub(crate) fn tell(&mut self, index: usize, notice: impl Into<Notice> + Clone) {
        let open = self.links.iter().filter(|(_, link)| link.phone == index);
        for session in open.map(|(session, _)| *session).collect::<Vec<_>>() {
            self.relay.tell(session, notice.clone());
        }
        self.flush();
    }

    /// Begins a new session on a phone's link, as an edge does when it changes relay.
    pub(crate) fn challenge_again(&mut self, index: usize) {
        for (session, link) in self.links.iter().filter(|(_, link)| link.phone == index) {
            self.relay.open(*session, &link.name);
        }
        self.flush();
    }

    /// How many dials and connections a phone has open.
    pub(crate) fn sockets(&self, index: usize) -> usize {
        self.links.values().filter(|link| link.phone == index).count()
    }

    /// Kills a phone's process, and starts it again from its disk.
    pub(crate) fn crash(&mut self, index: usize) {
        self.restart(index, true);
    }

    /// The same, from a disk that its driver cannot vouch for.
    pub(crate) fn restore(&mut self, index: usize, disk: super::Disk) {
        self.phones[index].disk = disk;
        self.restart(index, false);
    }

    /// Restarts a phone as if the last release had saved its store.
    pub(crate) fn upgrade(&mut self, index: usize) {
        self.phones[index].disk.insert(vec![0], postcard::to_stdvec(&27u32).unwrap());
        self.crash(index);
    }

    fn restart(&mut self, index: usize, latest: bool) {
        let load = if latest { Device::resume } else { Device::load };
        let (seed, now_ms) = (self.seed(), self.clock_ms(index));
        let lost: Vec<_> = self.links.extract_if(.., |_, link| link.phone == index).collect();
        for (session, link) in lost {
            self.after(self.one_way_ms(index, link.node), Step::Hangup(session));
        }
        let phone = &mut self.phones[index];
        (phone.writing, phone.crashes) = (None, phone.crashes + 1);
        phone.commands.truncate(phone.durable);
        phone.device = match load(phone.disk.clone(), phone.config.clone(), seed) {
            Err(_) if phone.disk.is_empty() => {
                Device::enrol(&self.invitations[index], phone.config.clone(), seed).unwrap()
            }
            device => device.unwrap(),
        };
        if phone.online {
            phone.device.go_online(now_ms);
        }
        self.pump(index);
    }

    /// Does all that a device asks of its driver.
    pub(crate) fn pump(&mut self, index: usize) {
        let phone = &mut self.phones[index];
        while let Some(key) = phone.device.poll_read() {
            phone.device.handle_read(
                &key,
                phone.disk.get(&key).map(Vec::as_slice),
                self.now_ms + phone.ahead_ms - phone.behind_ms,
            );
        }
        if let Some(batch) = phone.device.poll_batch() {
            assert!(phone.writing.replace((batch, phone.commands.len())).is_none());
            let (disk_ms, crashes) = (phone.disk_ms, phone.crashes);
            match disk_ms {
                0 => return self.finish_write(index),
                _ => self.after(disk_ms, Step::Written(index, crashes)),
            }
        }
        while let Some(action) = self.phones[index].device.poll_action() {
            self.act(index, action);
        }
        let phone = &mut self.phones[index];
        while let Some(event) = phone.device.poll_event() {
            if !phone.config.persistent {
                phone.history.push(event.clone());
            } else if matches!(
                event,
                Event::Group(_, GroupEvent::Received(_) | GroupEvent::Saved { .. })
            ) {
                assert!(phone.history.iter().rev().any(|saved| *saved == event), "shown unsaved");
            }
            phone.shown.push((self.now_ms, event));
        }
    }

    fn finish_write(&mut self, index: usize) {
        let phone = &mut self.phones[index];
        let (batch, commands) = phone.writing.take().unwrap();
        let crash = phone.crash_at.take_if(|(write, _)| *write == phone.writes).map(|at| at.1);
        phone.writes += 1;
        let mut saved = batch.changes.iter().filter(|(_, value)| value.is_some());
        phone.page_writes +=
            usize::from(saved.any(|(key, _)| key[0] == hawser_device::page_key_prefix()));
        if matches!(crash, None | Some(Crash::After)) {
            phone.write(batch, commands);
        }
        if matches!(crash, None | Some(Crash::Unsynced)) {
            phone.device.handle_saved();
        }
        while let Some(action) = self.phones[index].device.poll_action() {
            self.act(index, action);
        }
        if crash.is_some() { self.crash(index) } else { self.pump(index) }
    }

    fn act(&mut self, index: usize, action: Action) {
        let find = |id| {
            let found = self.links.iter().find(|(_, link)| (link.phone, link.id) == (index, id));
            found.map(|(session, link)| (*session, self.one_way_ms(index, link.node)))
        };
        match action {
            Action::Dial { link: id, relay, to } => {
                let node =
                    to.address.strip_prefix(EDGE_BESIDE).map_or(relay, |it| it.parse().unwrap());
                self.phones[index].dials += 1;
                self.sessions += 1;
                self.links.insert(
                    self.sessions,
                    Link {
                        phone: index,
                        id,
                        node,
                        name: to.name,
                        last_down_ms: 0,
                        last_up_ms: 0,
                        is_deaf: false,
                    },
                );
                // TCP, TLS and the upgrade take three round trips, the last of which brings a Challenge.
                let trips = if self.health[node] == Health::Dead { 1 } else { 5 };
                self.after(trips * self.one_way_ms(index, node), Step::Open(self.sessions));
            }
            Action::Send { link, frame } => {
                let Some((session, delay_ms)) = find(link) else { return };
                for request in DeviceFrame::decode(frame.clone()).unwrap().requests {
                    self.phones[index].pings +=
                        usize::from(matches!(request.kind, Some(Kind::Ping(_))));
                    if let Some(Kind::Lookup(lookup)) = &request.kind {
                        self.attesters.now_ms = self.now_ms;
                        let lookup =
                            self.relay.host.sequencer.expand(self.id(index), lookup.clone());
                        self.attesters.lookups.insert(lookup.id, lookup);
                    }
                    self.requests.push((index, request.unpacked().unwrap()));
                }
                let link = self.links.get_mut(&session).unwrap();
                let rate = self.phones[index].up_bytes_per_ms;
                let upload_ms = rate.map_or(0, |it| frame.len() as u64 / it);
                link.last_up_ms = link.last_up_ms.max(self.now_ms) + upload_ms;
                let (delay_ms, node) = (delay_ms + link.last_up_ms - self.now_ms, link.node);
                if !link.is_deaf {
                    self.after(delay_ms, Step::Up(session, node, frame));
                }
            }
            Action::Close { link } => {
                let Some((session, delay_ms)) = find(link) else { return };
                self.links.remove(&session);
                self.after(delay_ms, Step::Hangup(session));
            }
        }
    }

    pub(super) fn take(&mut self, step: Step) {
        match step {
            Step::Open(session) => {
                match self.links.get(&session).map(|l| (l.node, self.health[l.node])) {
                    Some((_, health @ (Health::Dead | Health::CutOff))) => {
                        self.turn_away(session, health)
                    }
                    Some((_, Health::Stalled(_))) => self.turn_away(session, Health::CutOff),
                    Some(_) => self.relay.open(session, &self.links[&session].name),
                    None => {}
                }
            }
            Step::Up(_, node, _) if self.health[node] == Health::Silent => {}
            Step::Up(session, node, frame) => {
                for request in DeviceFrame::decode(frame).unwrap().requests {
                    let mut request = request.unpacked().unwrap();
                    let is_ping = matches!(request.kind, Some(Kind::Ping(_)));
                    if matches!(self.health[node], Health::Stalled(_)) && !is_ping {
                        continue;
                    }
                    match (self.intercept)(&mut request) {
                        Some(answers) => {
                            answers.into_iter().for_each(|n| self.relay.tell(session, n))
                        }
                        None => self.relay.request(session, request),
                    }
                }
            }
            Step::Hangup(session) => self.relay.close(session),
            Step::Down(session, frame) => {
                let Some(&Link { phone, id, .. }) = self.links.get(&session) else { return };
                let now_ms = self.clock_ms(phone);
                let device = &mut self.phones[phone].device;
                if frame.len() > self.largest_frame {
                    device.handle_oversized(id, now_ms);
                } else if let Some(jobs) = &mut self.jobs {
                    let mut queue = FrameQueue::default();
                    queue.push(id, Arrival::Frame(frame));
                    while let Some(VerifyJob { id, input }) = queue.poll_job(device) {
                        queue.handle_verified(id, &VerifyJob::run(input, [1; 32]));
                        *jobs += 1;
                    }
                    assert!(queue.deliver(device, now_ms));
                } else {
                    device.handle_frame(id, frame, now_ms);
                }
                self.pump(phone);
                self.witness(phone);
            }
            Step::Reset(session) => {
                let Some(Link { phone, id, .. }) = self.links.remove(&session) else { return };
                let now_ms = self.clock_ms(phone);
                self.phones[phone].device.handle_closed(id, now_ms);
                self.pump(phone);
            }
            Step::Written(phone, crashes) if self.phones[phone].crashes == crashes => {
                self.finish_write(phone)
            }
            Step::Written(..) => {}
        }
    }

    /// Sends what the relay has to say.
    pub(super) fn flush(&mut self) {
        for (session, notices) in std::mem::take(&mut self.relay.outbound) {
            let Some(&Link { phone, node, last_down_ms, .. }) = self.links.get(&session) else {
                continue;
            };
            let late_ms = match self.health[node] {
                Health::Silent => continue,
                Health::Busy(late_ms) => late_ms,
                _ => 0,
            };
            let due_ms = last_down_ms.max(self.now_ms + self.one_way_ms(phone, node) + late_ms);
            let due_ms = due_ms + notices.iter().map(self.transfer_ms).sum::<u64>();
            let bytes = || notices.iter().map(Message::encoded_len).sum::<usize>() as u64;
            let due_ms = due_ms + self.phones[phone].down_bytes_per_ms.map_or(0, |it| bytes() / it);
            self.links.get_mut(&session).unwrap().last_down_ms = due_ms;
            self.attesters.lookups.append(&mut self.relay.host.claims_lookups);
            let notices = notices.into_iter().flat_map(|n| (self.tamper)(phone, n));
            let notices = Vec::from_iter(notices.flat_map(|n| self.attesters.accompany(n)));
            for notices in notices.chunks(if phone == self.witness { 1 } else { 100 }) {
                let frame = RelayFrame { notices: notices.into() }.encode_to_vec().into();
                self.after(due_ms - self.now_ms, Step::Down(session, frame));
            }
        }
    }

    fn turn_away(&mut self, session: u64, health: Health) {
        if health == Health::CutOff {
            let denial = Reason::Unavailable.because("cut off");
            self.relay.tell(session, About::subject(Subject::Connection).refusal(denial));
            self.flush();
        }
        let Link { phone, node, .. } = self.links[&session];
        self.relay.close(session);
        self.after(self.one_way_ms(phone, node), Step::Reset(session));
    }

    fn one_way_ms(&self, phone: usize, node: usize) -> u64 {
        let (from, to) = (self.phones[phone].config.region, self.federation.relays[node].region);
        (PHONE_MS + self.lag_ms + REGION_MS[from as usize][to as usize]) / 2
    }

    fn after(&mut self, delay_ms: u64, step: Step) {
        self.steps_made += 1;
        self.steps.insert((self.now_ms + delay_ms, self.steps_made), step);
    }
}
