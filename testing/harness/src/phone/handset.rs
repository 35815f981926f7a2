//! One phone: a [`Device`], the user who works it, and a note of all that it shows.
//!
//! It touches no socket, so any thread can run it.

use std::collections::HashSet;
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_checker::{Position, Recorder, Step};
use hawser_client::{Action, Device, Event, GroupEvent, IntentId, LinkId, Status};
use hawser_mls::SigningKey;
use hawser_protocol::wire::{Message, RelayFrame};
use hawser_workload::{DeviceId, GroupId};

use super::habits::follow_habits;
use super::input::{Input, Operation};
use super::seat::{Notes, Seat};
use super::shifts::Stage;
use super::store::Store;
use super::surroundings::Surroundings;
use super::trail::{self, Trail};
use crate::attack::Espionage;
use crate::cast::{Dealt, Role};
use crate::census::Census;

/// A phone stops noting the secrets of each epoch once it has this many.
const SECRETS: usize = 1000;
/// How long a move to another relay may take before the phone counts as behind.
const MOVE: Duration = Duration::from_secs(2);

pub(crate) struct Phone {
    number: DeviceId,
    device: Device,
    store: Store,
    signing_key: SigningKey,
    around: Arc<Surroundings>,
    independent: bool,
    /// What the relays' disks are searched for. Only independent phones keep any.
    secrets: HashSet<Vec<u8>>,
    /// Groups that it has been dealt, until set-up has it take them up.
    dealt: Vec<Dealt>,
    seats: Vec<Seat>,
    espionage: Option<Box<Espionage>>,
    /// It will poison any commit that the present input leads to.
    hostile: bool,
    /// Its intent to remove an attacker, which is no part of the plan.
    eviction: Option<(hawser_protocol::GroupId, IntentId)>,
    online: bool,
    enrolling: bool,
    stocked: bool,
    /// It is online only for a step of set-up.
    visiting: bool,
    /// When it last dialled although it had caught up, as it does to move to a nearer relay.
    moved: Option<Instant>,
    trail: Trail,
    notes: Notes,
    actions: Vec<(Instant, Action)>,
}

impl Phone {
    pub(crate) fn new(
        mut role: Role,
        espionage: Option<Espionage>,
        around: Arc<Surroundings>,
    ) -> Self {
        // These have their frames altered.
        if espionage.is_some() || around.poison.is_some() {
            role.device.tag_nothing();
        }
        Self {
            number: role.number,
            device: role.device,
            store: Store::default(),
            independent: role.independent,
            secrets: role
                .independent
                .then(|| role.signing_key.to_bytes().to_vec())
                .into_iter()
                .collect(),
            signing_key: role.signing_key,
            dealt: role.dealt,
            espionage: espionage.map(Box::new),
            seats: Vec::new(),
            hostile: false,
            eviction: None,
            online: false,
            enrolling: false,
            stocked: false,
            visiting: false,
            moved: None,
            trail: Trail::default(),
            notes: Notes::new(),
            actions: Vec::new(),
            around,
        }
    }

    pub(crate) fn number(&self) -> DeviceId {
        self.number
    }

    pub(super) fn handle(&mut self, inputs: Vec<Input>) {
        for input in inputs {
            if let (Some(poison), Some(span)) = (&self.around.poison, self.around.measured.get()) {
                self.hostile = poison.arm(&mut self.device, span.start);
            }
            let now = self.around.clock.now_ms();
            match input {
                Input::Found => self.take_up(true),
                Input::Enrol => {
                    self.enrolling = true;
                    self.take_up(false);
                }
                Input::Subscribe(to) => self.device.subscribe_push(*to, now).expect("it is sound"),
                Input::WindDown => self.visiting = self.online,
                Input::Online | Input::Offline => {
                    self.visiting = false;
                    self.set_online(matches!(input, Input::Online));
                }
                Input::Operation(group, operation, epoch) => {
                    let seat = seat_in(&mut self.seats, group, &self.around);
                    seat.hold(operation, epoch, self.number, &self.around, &mut self.notes);
                    self.run_operations(group);
                }
                Input::Frame(link, frame, arrived) => {
                    if self.around.measured.get().is_some_and(|span| span.contains(&arrived)) {
                        self.around.lag.record(arrived.elapsed());
                    }
                    self.receive(link, frame);
                }
                Input::Activity(link) => self.device.handle_activity(link, now),
                Input::Closed(link) => {
                    self.trail.note(Step::Broken);
                    self.device.handle_closed(link, now);
                }
                Input::RemoveAttacker => self.remove_attacker(),
                Input::Timeout => self.device.handle_timeout(now),
            }
            self.listen();
        }
    }

    fn remove_attacker(&mut self) {
        let siege = self.around.siege.as_ref().expect("only a siege has an attacker");
        let intent = siege.pursue(&mut self.device, self.around.clock.now_ms());
        self.eviction = intent.map(|intent| (self.around.names.group_id(siege.group), intent));
    }

    fn take_up(&mut self, as_founder: bool) {
        let now = self.around.clock.now_ms();
        for dealt in self.dealt.extract_if(.., |dealt| dealt.founder == as_founder) {
            let taken = if as_founder { Device::found } else { Device::adopt };
            taken(&mut self.device, dealt.keys, now).expect("a dealt group is sound");
        }
        let starts_online = self.around.plan.devices()[self.number.index()].online;
        self.visiting |= self.around.shift.is_some() && !starts_online && !self.online;
        self.set_online(true);
    }

    fn set_online(&mut self, online: bool) {
        match (std::mem::replace(&mut self.online, online), online) {
            (false, true) => {
                let now = self.around.clock.now_ms();
                let kept_back = self.around.plan.devices()[self.number.index()].kept_back;
                let opened = kept_back.map(|it| self.around.names.group_id(it.group));
                self.device.set_open_group(opened, now);
                self.device.go_online(now);
                if self.around.plan.is_unwatched(self.number) {
                    self.device.set_awake(false, now);
                }
            }
            (true, false) => self.device.go_offline(),
            _ => return,
        }
        self.trail.note(if online { Step::Online } else { Step::Offline });
    }

    fn receive(&mut self, link: LinkId, frame: Bytes) {
        let now = self.around.clock.now_ms();
        let Some(espionage) = &mut self.espionage else {
            return self.device.handle_frame(link, frame, now);
        };
        let notices = RelayFrame::decode(frame).expect("a relay's frame is well formed").notices;
        espionage.overhear(&notices);
        // One at a time, so that its keys can be copied in every epoch.
        for notice in notices {
            let frame = RelayFrame { notices: vec![notice] }.encode_to_vec();
            self.device.handle_frame(link, frame.into(), now);
            self.listen();
        }
    }

    fn next_event(&mut self) -> Option<Event> {
        self.device.poll_event().or_else(|| {
            self.store.serve(&mut self.device, self.around.clock.now_ms());
            self.device.poll_event()
        })
    }

    /// Takes all that the device has to say.
    fn listen(&mut self) {
        while let Some(event) = self.next_event() {
            self.around.counters.note(&event);
            self.trail.note_event(&event, &self.device);
            match event {
                // Its user accepts being added again by a stranger. A rejoin must need no user.
                Event::Group(id, GroupEvent::Unconfirmed(unverified_rejoin))
                    if self.is_added_again(id) =>
                {
                    drop(self.device.confirm(
                        id,
                        unverified_rejoin.number,
                        self.around.clock.now_ms(),
                    ));
                }
                Event::Group(id, GroupEvent::Ended { intent, .. })
                    if self.eviction == Some((id, intent)) =>
                {
                    self.remove_attacker();
                }
                Event::Group(id, event) => {
                    let group = self.around.names.group(id);
                    follow_habits(&event, (self.number, group), &mut self.device, &self.around);
                    if matches!(event, GroupEvent::Received(_)) {
                        self.around.count_decryption(self.device.edge().is_some());
                    }
                    let entered = matches!(event, GroupEvent::Entered(_));
                    let saved = matches!(event, GroupEvent::Saved { .. });
                    let seat = seat_in(&mut self.seats, group, &self.around);
                    seat.witness(event, self.number, &self.device, &self.around, &mut self.notes);
                    if seat.resume(saved) {
                        self.run_operations(group);
                    }
                    if entered {
                        self.entered(group);
                    }
                }
                Event::Stocked => self.stocked = true,
                Event::Rejected(denial) => panic!("a relay rejected {}: {denial}", self.number),
                _ => {}
            }
        }
        self.trail.note_progress(&self.device);
        // A stand-in must publish no key package, as the device itself would lack its secret.
        if self.around.stand_in && self.device.relay().is_some() {
            while self.device.poll_action().is_some() {}
            self.set_online(false);
            self.around.counters.finish_one();
        }
        if self.enrolling && self.stocked && self.device.is_settled() {
            self.enrolling = false;
            self.around.counters.finish_one();
        }
        if self.visiting && !self.enrolling && self.device.is_settled() {
            self.visiting = false;
            self.set_online(false);
        }
        while let Some(mut action) = self.device.poll_action() {
            if let (Action::Send { frame, .. }, Some(poison)) = (&mut action, &self.around.poison)
                && self.hostile
                && let Some(event) = poison.taint(frame, &self.signing_key)
            {
                self.notes.push((Instant::now(), self.around.names.group(poison.group), event));
            }
            if let (Action::Send { frame, .. }, Some(espionage)) = (&mut action, &self.espionage) {
                espionage.ask_for_whole_records(frame);
            }
            if let (Action::Send { frame, .. }, true) = (&action, self.independent) {
                let mut capture = self.around.capture.lock().expect("a panic ends the process");
                capture.write_all(frame).expect("the capture can be written");
            }
            if let Action::Dial { relay, to, .. } = &action {
                self.trail.note(Step::Dialled(trail::server(*relay, Some(to))));
                self.moved = self.device.is_settled().then(Instant::now).or(self.moved);
            }
            self.actions.push((Instant::now(), action));
        }
    }

    fn is_added_again(&self, id: hawser_protocol::GroupId) -> bool {
        let group = self.around.names.group(id);
        self.seats.iter().any(|seat| seat.group == group && seat.was_removed)
            && self.device.group(id).is_some_and(|it| it.keys().is_some())
    }

    fn entered(&mut self, group: GroupId) {
        let id = self.around.names.group_id(group);
        if let Some(keys) = self.device.group(id).and_then(|view| view.keys()) {
            self.espionage.iter_mut().for_each(|espionage| espionage.copy_keys(id, keys));
            if self.independent && self.secrets.len() < SECRETS {
                self.secrets.extend(keys.raw_secrets().iter().map(|secret| secret.to_vec()));
            }
        }
        self.run_operations(group);
    }

    fn run_operations(&mut self, group: GroupId) {
        let seat = seat_in(&mut self.seats, group, &self.around);
        if let Some(Operation::KeepBack) =
            seat.run_operations(self.number, &mut self.device, &self.around)
        {
            self.set_online(false);
            self.around.counters.finish_one();
        }
    }

    pub(super) fn take_actions(&mut self) -> impl Iterator<Item = (Instant, Action)> {
        self.actions.drain(..)
    }

    /// Its aliases for the largest groups.
    pub(super) fn throngs(&self) -> Vec<u16> {
        self.around.names.throngs.iter().filter_map(|id| self.device.alias(*id)).collect()
    }

    pub(super) fn is_settled(&self) -> bool {
        self.device.is_settled()
    }

    pub(super) fn stage(&self) -> Stage {
        match self.device.relay() {
            None => Stage::Dialling,
            Some(_) if self.is_settled() => Stage::Settled,
            Some(_) => Stage::Connected,
        }
    }

    pub(super) fn has_operations(&self) -> bool {
        self.seats.iter().any(Seat::has_operations)
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        self.device.poll_timeout().map(|ms| self.around.clock.instant(ms))
    }

    /// Hands over all that it has seen since it last did, and says whether there was anything.
    pub(super) fn testify(&mut self, recorder: &mut Recorder) -> bool {
        let any = !self.notes.is_empty();
        for (at, group, event) in self.notes.drain(..) {
            recorder.record(at, self.number, group, &event);
        }
        self.notes.shrink_to(4);
        any
    }

    pub(super) fn count(&self, census: &mut Census) {
        if !self.online {
            return;
        }
        let awaits_keys = self.device.groups().any(|view| view.delayed() > 0);
        census.busy += u64::from(!self.device.is_settled() || awaits_keys);
        census.moving += u64::from(self.is_moving() && !self.device.is_settled() && !awaits_keys);
        for view in self.device.groups().filter(|view| view.status() == Status::Member) {
            census.count_seat(
                self.around.names.group(view.id()),
                view.cursor(),
                view.member_count() - self.around.siege.as_ref().map_or(0, |it| it.count_in(view)),
            );
        }
    }

    /// Where it stands, given time 0 and the end of the run.
    pub(crate) fn position(&self, span: [Instant; 2]) -> Position {
        self.trail.position((self.number, &self.device), self.online, &self.around, span)
    }

    /// Whether it had caught up when it dialled just now, and has given its device nothing to do.
    fn is_moving(&self) -> bool {
        self.moved.is_some_and(|at| at.elapsed() < MOVE) && !self.seats.iter().any(Seat::is_busy)
    }

    /// At the very end: operations for a seat that never came are moot, unless it may yet come.
    pub(super) fn give_up_waiting_for_seats(&mut self) {
        if self.device.is_settled() || self.is_moving() {
            self.seats.iter_mut().for_each(|seat| seat.give_up(&mut self.notes));
        }
    }

    /// If it is independent: the secrets that it noted, and all that it holds now.
    pub(crate) fn take_secrets(&mut self) -> impl Iterator<Item = Vec<u8>> {
        let keys = self.device.groups().filter(|_| self.independent).filter_map(|view| view.keys());
        let held = keys.flat_map(|keys| keys.raw_secrets()).map(|secret| secret.to_vec());
        self.secrets.drain().chain(held)
    }

    pub(crate) fn take_espionage(&mut self) -> Option<Box<Espionage>> {
        self.espionage.take()
    }
}

fn seat_in<'a>(seats: &'a mut Vec<Seat>, group: GroupId, around: &Surroundings) -> &'a mut Seat {
    let place = seats.iter().position(|seat| seat.group == group).unwrap_or_else(|| {
        seats.push(Seat::new(group, around.names.group_id(group)));
        seats.len() - 1
    });
    &mut seats[place]
}
