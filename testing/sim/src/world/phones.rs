//! A device with its store, its clock and its driver.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_adversary::is_hostile_group;
use hawser_client::{Batch, Config, Device, Event};
use hawser_mls::rand_core::SeedableRng;
use hawser_protocol::wire::Reason;
use hawser_protocol::wire::{
    Chunk, Entry, Federation, Invitation, Message, NodeCount, Range, Record, RelayFrame,
    chunk::Rest, notice::Kind,
};
use hawser_protocol::{AccountId, Clerk, Terms};
use rand_chacha::ChaCha20Rng;

use super::{Alarm, PhoneStep, World};
use crate::check::Diary;
use crate::dice::{DAY_MS, ms};
use crate::violation::{Verdict, ensure};

pub(crate) struct Phone {
    pub(crate) device: Device,
    pub(crate) diary: Diary,
    pub(crate) online: bool,
    /// The most that its network delays a frame. If any, the server's socket fills up too.
    pub(crate) jitter: Duration,
    /// The rate of its uplink, if that is slow.
    pub(crate) up_bytes_per_ms: Option<u64>,
    /// The process dies after this many more steps of saving.
    pub(crate) dies_in: Option<usize>,
    /// Whether it gets no records, as if each connection ended before they came.
    pub(crate) stays_behind: bool,
    /// The same for one connection, which ends at this time by its own clock.
    hangs_up_ms: Option<u64>,
    /// What a captured relay does to each notice for it.
    pub(crate) tamper: Option<Tamper>,
    pub(crate) program: Option<Box<dyn Program>>,
    pub(super) run: u64,
    pub(super) clock_ms: i64,
    pub(super) config: Config,
    pub(super) invitation: Invitation,
    /// The last link that had been dialled when the operator saw that invitation registered.
    pub(super) registered_by_link: Option<u64>,
    /// The reason for its latest refusal, if a cold start accounts for that.
    due_refusal: Option<Reason>,
    pub(crate) store: BTreeMap<Vec<u8>, Vec<u8>>,
    /// The batch being saved, and how many of the diary's commands it covers.
    saving: Option<(Batch, usize)>,
    /// How many commands the store holds.
    durable: usize,
    backup: Option<Backup>,
    alarm: Alarm,
}

type Tamper = Box<dyn FnMut(&mut Kind)>;

/// What runs above a device, and saves its own state in the device's transactions.
pub(crate) trait Program {
    /// It has had all of the device's events, and nothing is being saved.
    fn advance(&mut self, device: &mut Device, now_ms: u64);
    /// A transaction begins, with these events.
    fn begin(&mut self, device: &Device, events: &[Event], now_ms: u64);
    /// That has reached the disk.
    fn commit(&mut self);
    /// The device has released an event that is not saved.
    fn handle_event(&mut self, event: &Event);
    /// The process has started again.
    fn reload(&mut self, device: &Device);
}

/// A copy of a store, with how many commands and events it covers.
type Backup = (BTreeMap<Vec<u8>, Vec<u8>>, usize, usize);

impl Phone {
    /// The device's next batch, once its program has had its turn.
    fn poll_batch(&mut self, now_ms: u64) -> Option<Batch> {
        let (device, program) = (&mut self.device, &mut self.program);
        let Some(program) = program.as_mut().filter(|_| self.saving.is_none()) else {
            return device.poll_batch();
        };
        let batch = device.poll_batch().or_else(|| {
            program.advance(device, now_ms);
            device.poll_batch()
        });
        program.begin(device, batch.as_ref().map_or(&[][..], |it| &it.events), now_ms);
        if batch.is_none() {
            program.commit();
        }
        batch
    }
}

impl World {
    /// The authority's invitation for one device of this person.
    pub(super) fn invite(&mut self, person: String) -> Invitation {
        self.invite_with(person, 0, false)
    }

    /// The same with this serial, and perhaps as a recovery code.
    pub(crate) fn invite_with(
        &mut self,
        person: String,
        serial: u64,
        is_recovery: bool,
    ) -> Invitation {
        let terms = Terms::new(AccountId::from_seed(&person, &[]), &person, self.true_ms());
        let terms = Terms {
            enrol_within_ms: 900 * DAY_MS,
            term_ms: if crate::harsh::on("terms") { 50 } else { 900 } * DAY_MS,
            serial,
            is_recovery,
            ..terms
        };
        let mut rng = ChaCha20Rng::from_seed(self.dice.seed());
        self.authority.invite(self.federation_now(), terms, &mut rng).expect("the name is sound")
    }

    /// `hawser invite` does not count nodes that have gone.
    fn federation_now(&self) -> Federation {
        let nodes = self.configured.len().min(self.shape.nodes) as u32;
        let count = NodeCount { nodes, ..NodeCount::default() };
        Federation { node_count: Some(count), ..self.federation.clone() }
    }

    /// A clerk's invitation for a new person, who takes the inviter as a contact.
    pub(crate) fn invite_as_clerk(&mut self, person: &str, inviter: AccountId) -> Invitation {
        let (now_ms, mut rng) = (self.true_ms(), ChaCha20Rng::from_seed(self.dice.seed()));
        let clerk = Clerk::new(&self.authority, "", now_ms + 900 * DAY_MS, &mut rng);
        let terms = Terms {
            serial: 1,
            // A member seats nobody whose invitation is old by its own clock, and some here are weeks fast.
            enrol_within_ms: 900 * DAY_MS,
            ..Terms::new(AccountId::from_seed(person, &[]), person, now_ms)
        };
        clerk
            .invite(self.federation_now(), terms, Some(inviter), &mut rng)
            .expect("the name is sound")
    }

    /// Adds a phone. Each person has two.
    pub(super) fn unbox(&mut self) {
        let invitation = self.invite(format!("person{}", self.phones.len() / 2));
        self.enrol(invitation);
    }

    /// Adds a phone that uses this invitation, and returns its index.
    pub(crate) fn enrol(&mut self, invitation: Invitation) -> usize {
        let index = self.phones.len();
        let config = Config {
            region: self.shape.phone_region(index) as u32,
            credit_bytes: self.shape.credit_bytes,

            prefetch_after_bytes: match crate::harsh::on("behind") {
                true => 0,
                false => Config::default().prefetch_after_bytes,
            },
            key_packages: Some(self.shape.key_packages),
            unaccepted: Some(self.shape.quota(index)),
            ..Config::default()
        };
        let device = Device::enrol(&invitation, config.clone(), self.dice.seed());
        let device = device.expect("the invitation is sound");
        self.phones.push(Phone {
            diary: Diary::new(device.id()),
            device,
            online: false,
            stays_behind: false,
            hangs_up_ms: None,
            jitter: Duration::ZERO,
            up_bytes_per_ms: None,
            dies_in: None,
            tamper: None,
            program: None,
            run: 0,
            clock_ms: self.dice.of([
                0,
                0,
                0,
                -3000,
                90_000,
                -40 * DAY_MS as i64,
                40 * DAY_MS as i64,
            ]),
            config,
            invitation,
            registered_by_link: None,
            due_refusal: None,
            store: BTreeMap::new(),
            saving: None,
            durable: 0,
            backup: None,
            alarm: Alarm::default(),
        });
        self.set_online(index, true);
        index
    }

    /// Gives a device a command, at the time by its own clock.
    pub(crate) fn with_device<T>(
        &mut self,
        phone: usize,
        act: impl FnOnce(&mut Phone, u64) -> T,
    ) -> T {
        let now_ms = self.phone_ms(phone);
        let result = act(&mut self.phones[phone], now_ms);
        self.drive(phone);
        result
    }

    pub(crate) fn set_online(&mut self, phone: usize, online: bool) {
        let is_unwatched = phone % 2 == 1 && crate::harsh::on("unwatched");
        self.with_device(phone, |phone, now_ms| {
            phone.online = online;
            if is_unwatched {
                phone.device.set_awake(false, now_ms);
            }
            if online { phone.device.go_online(now_ms) } else { phone.device.go_offline() }
        });
    }

    /// Puts an old copy of the store back. What the phone did since is remembered only as a ghost's.
    pub(crate) fn restore_phone(&mut self, index: usize) -> Option<()> {
        let phone = &mut self.phones[index];
        let (store, commands, events) = phone.backup.take()?;
        for command in phone.diary.commands.drain(commands..) {
            if let crate::check::Order::Send(payload) = command.order {
                phone.diary.ghosts.push(payload);
            }
        }
        let diary = &phone.diary;
        let sends =
            diary.commands.iter().filter(|it| matches!(it.order, crate::check::Order::Send(_)));
        let held = sends.filter(|it| crate::check::follows_failed_removal(diary, it.group, it.id));
        let held = Vec::from_iter(held.map(|it| (it.group, it.id)));
        phone.diary.given_up.extend(held);
        phone.diary.events.truncate(events);
        phone.diary.due_rejections.retain(|it| *it < events);
        (phone.store, phone.durable, phone.diary.restored) = (store, commands, true);
        self.narrate(format_args!("phone {index} is restored, to {events} events"));
        self.end_phone(index, true);
        Some(())
    }

    /// Kills the process, and starts it again from its store.
    pub(crate) fn crash_phone(&mut self, index: usize) {
        self.narrate(format_args!("phone {index} crashes"));
        self.end_phone(index, false);
    }

    fn end_phone(&mut self, index: usize, restored: bool) {
        self.hang_up_all(index);
        let (seed, phone) = (self.dice.seed(), &mut self.phones[index]);
        (phone.run, phone.saving, phone.alarm) = (phone.run + 1, None, Alarm::default());
        phone.diary.commands.truncate(phone.durable);
        phone.diary.forget_fetches();
        phone.diary.offers.clear();
        phone.device = match phone.store.is_empty() {
            // Its key was never saved, so it starts again as a new device, with a new id.
            true => {
                let device = Device::enrol(&phone.invitation, phone.config.clone(), seed);
                let device = device.expect("it did before");
                phone.diary.device = device.id();
                device
            }
            // Half of the time, its driver cannot prove that the store is the latest.
            false => {
                let load =
                    if seed[0] % 2 == 0 && !restored { Device::resume } else { Device::load };
                load(phone.store.clone(), phone.config.clone(), seed).expect("the store loads")
            }
        };
        phone.program.iter_mut().for_each(|it| it.reload(&phone.device));
        let online = phone.online;
        self.set_online(index, online);
    }

    pub(super) fn step_phone(&mut self, index: usize, step: PhoneStep) -> Verdict {
        let (now, now_ms) = (self.now(), self.phone_ms(index));
        let phone = &mut self.phones[index];
        if matches!(step, PhoneStep::Writes | PhoneStep::Saved) {
            if phone.dies_in.take_if(|steps| *steps == 0).is_some() {
                self.coverage.hit(match step {
                    PhoneStep::Writes => "fault: a phone dies just before a write",
                    _ => "fault: a phone dies just after a write",
                });
                self.crash_phone(index);
                return Ok(());
            }
            phone.dies_in = phone.dies_in.map(|steps| steps - 1);
        }
        match step {
            PhoneStep::Wakes if phone.alarm.rings(now) => phone.device.handle_timeout(now_ms),
            PhoneStep::Wakes => return Ok(()),
            PhoneStep::Writes => self.write_batch(index),
            PhoneStep::Saved => {
                let (batch, _) = phone.saving.take().expect("a batch is being saved");
                phone.device.handle_saved();
                for saved in batch.events {
                    let shown = phone.device.poll_event();
                    let same = shown.as_ref() == Some(&saved);
                    ensure!(same, Invariant, "phone {index} saved {saved:?}, but showed {shown:?}");
                    phone.program.iter_mut().for_each(|it| it.handle_event(&saved));
                }
            }
            PhoneStep::Frame(number, mut frame) => {
                let Some(link) = self.links.get(&number) else { return Ok(()) };
                let plain = hawser_protocol::stand_in::decode(phone.config.versions, frame.clone());
                let notices = phone.device.decode_frame(link.id, &plain);
                let mut notices = Vec::from_iter(notices.map(|it| it.expect("a gateway made it")));
                let is_ready = notices.iter().any(|it| matches!(it.kind, Some(Kind::Ready(_))));
                if is_ready && crate::harsh::on("stalls") && !self.shape.hostile {
                    phone.hangs_up_ms =
                        self.dice.of([None, None, Some(500), Some(5000)]).map(|ms| now_ms + ms);
                }
                if phone.hangs_up_ms.take_if(|time_ms| *time_ms <= now_ms).is_some() {
                    let online = phone.online;
                    self.coverage.hit("fault: a connection that brought no record ends");
                    self.set_online(index, false);
                    self.set_online(index, online);
                    return Ok(());
                }
                if let Some(tamper) = &mut phone.tamper {
                    notices.iter_mut().filter_map(|it| it.kind.as_mut()).for_each(tamper);
                    frame = RelayFrame { notices: notices.clone() }.encode_to_vec().into();
                }
                if phone.stays_behind || phone.hangs_up_ms.is_some() {
                    // They go to no group, so that the device still gives its credit back.
                    for notice in notices.iter_mut().flat_map(|it| &mut it.kind) {
                        match notice {
                            Kind::Record(record) => record.group = NO_GROUP,
                            Kind::Chunk(chunk) if ends_record(chunk) => {
                                chunk.rest = Some(Rest::Range(Box::default()));
                            }
                            _ => {}
                        }
                    }
                    frame = RelayFrame { notices: notices.clone() }.encode_to_vec().into();
                }
                let mut refused = None;
                for notice in notices.into_iter().filter_map(|notice| notice.kind) {
                    if let Kind::Record(Record { group, .. })
                    | Kind::Range(Range { group, .. })
                    | Kind::Chunk(Chunk { group, .. })
                    | Kind::Entry(Entry { group, .. }) = notice
                        && is_hostile_group(group)
                    {
                        *phone.diary.downloaded.entry(group).or_default() += notice.encoded_len();
                    }
                    match notice {
                        Kind::Head(it) if it.suspended => {
                            self.coverage.hit("device: a relay suspends a long backlog");
                        }
                        Kind::Refusal(it)
                            if matches!(it.reason(), Reason::Held | Reason::RolledBack) =>
                        {
                            refused = Some(it.reason());
                        }
                        Kind::Seat(seat) => {
                            _ = phone.diary.offers.insert((seat.group, seat.record))
                        }
                        Kind::Range(range) if range.commits && !range.records.is_empty() => {
                            self.coverage.hit("device: commits are fetched ahead of messages");
                        }
                        Kind::Chunk(chunk) if chunk.rest.is_some() || ends_record(&chunk) => {
                            self.coverage.hit("device: a tree or a commit comes in chunks");
                        }
                        Kind::Turn(turn) if !turn.newcomers.is_empty() => {
                            self.coverage.hit("recovery: an addition is handed to another member");
                        }
                        _ => {}
                    }
                }
                phone.device.handle_frame(link.id, frame, now_ms);
                if let Some(reason) = refused {
                    let is_due = self.is_refusal_due(index, number, reason);
                    self.phones[index].due_refusal = is_due.then_some(reason);
                }
            }
            PhoneStep::Reset(link) => {
                let Some(link) = self.links.remove(&link) else { return Ok(()) };
                phone.device.handle_closed(link.id, now_ms);
            }
        }
        self.drive(index);
        Ok(())
    }

    fn write_batch(&mut self, index: usize) {
        let phone = &mut self.phones[index];
        let (batch, commands) = phone.saving.as_mut().expect("a batch is being saved");
        for (key, value) in batch.changes.drain(..) {
            match value {
                Some(value) => phone.store.insert(key, value),
                None => phone.store.remove(&key),
            };
        }
        phone.durable = *commands;
        phone.program.iter_mut().for_each(|it| it.commit());
        batch.events.clone().into_iter().for_each(|event| self.witness(index, event));
        if crate::harsh::on("backups") && self.dice.one_in(20) {
            let phone = &mut self.phones[index];
            tracing::debug!(target: "sim", "phone {index} is backed up, at {} events", phone.diary.events.len());
            phone.backup = Some((phone.store.clone(), phone.durable, phone.diary.events.len()));
        }
        let at = self.soon(self.shape.save_time);
        self.on_phone(at, index, PhoneStep::Saved);
    }

    /// Does all that a device asks of its driver.
    fn drive(&mut self, index: usize) {
        let now_ms = self.phone_ms(index);
        let phone = &mut self.phones[index];
        while let Some(key) = phone.device.poll_read() {
            self.coverage.hit("recovery: saved commits are read after a gap");
            phone.device.handle_read(&key, phone.store.get(&key).map(Vec::as_slice), now_ms);
        }
        if let Some(batch) = phone.poll_batch(now_ms) {
            phone.saving = Some((batch, phone.diary.commands.len()));
            let at = self.soon(self.shape.save_time);
            self.on_phone(at, index, PhoneStep::Writes);
        }
        while let Some(action) = self.phones[index].device.poll_action() {
            self.act(index, action);
        }
        while let Some(event) = self.phones[index].device.poll_event() {
            self.phones[index].program.iter_mut().for_each(|it| it.handle_event(&event));
            self.witness(index, event);
        }
        if let Some(due_ms) = self.phones[index].device.poll_timeout() {
            let at = self.now() + ms(due_ms.saturating_sub(self.phone_ms(index)));
            if self.phones[index].alarm.set(at) {
                self.on_phone(at, index, PhoneStep::Wakes);
            }
        }
    }

    fn witness(&mut self, index: usize, event: Event) {
        tracing::debug!(target: "sim", "{:.3?} phone {index} sees {event:?}", self.elapsed());
        let latest_ms = self.latest_ms();
        match &event {
            Event::Revoked { device, result: Ok(()) } if crate::harsh::on("strict") => {
                self.ledger.revoked.insert(*device);
            }
            Event::Rejected(_) if crate::harsh::on("terms") && self.skipped_ms > 20 * DAY_MS => {
                let Phone { device, diary, .. } = &mut self.phones[index];
                diary.revoked = true;
                diary.expired_ms =
                    device.device_list().device(device.id()).map(|it| it.valid_until_ms);
            }
            Event::Rejected(denial) if self.phones[index].due_refusal == Some(denial.reason) => {
                let diary = &mut self.phones[index].diary;
                diary.due_rejections.insert(diary.events.len());
            }
            _ => {}
        }
        self.phones[index].diary.events.push((latest_ms, event));
    }

    fn phone_ms(&self, phone: usize) -> u64 {
        self.true_ms().saturating_add_signed(self.phones[phone].clock_ms)
    }
}

/// No group has this id. Like one that does, it has no zero half, and so is as long when encoded.
const NO_GROUP: hawser_protocol::GroupId = hawser_protocol::GroupId::from_bytes([0xee; 16]);

/// Whether a chunk is the last of a followed record.
fn ends_record(chunk: &Chunk) -> bool {
    let end = chunk.offset as usize + chunk.bytes.len();
    chunk.rest.is_none() && end > 0 && end == chunk.size as usize
}
