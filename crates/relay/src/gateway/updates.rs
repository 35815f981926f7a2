//! What a gateway does with its node's updates.

use std::hint::black_box;
use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::limits::MESSAGE_BYTES;
use hawser_protocol::packed::Recipient;
use hawser_protocol::wire::{
    DeviceList, Follow, Notice, Offers, Reason, Relay, Relays, Retention, Seat, Subject,
    notice::Kind,
};
use hawser_protocol::{About, DeviceId, GroupId, relays_digest};
use hawser_sequencer::{MessageRun, Now};
use rand::seq::IteratorRandom;

use super::Gateway;
use super::feed::{Follower, Outcome, offer};
use super::requests::reconnecting;
use super::service::Service;
use super::session::{Phase, Progress};
use super::session_memory::Holder;
use super::usage::Usage;
use crate::answer_quota::refusable;
use crate::link::{
    Caller, Command, Content, Page, Publication, STUCK, Seating, SessionId, Update, has_entered,
};
use crate::overload::Overload;
use crate::queue_quota::Pool;

/// A session with this much unsent is given no more large answers.
const ANSWER_BYTES: usize = 2 << 20;
/// How many messages have their followers prefetched together, and how many followers of each.
const PREFETCHED_MESSAGES: usize = 32;
const PREFETCHED_FOLLOWERS: usize = 4;

impl Gateway {
    /// Takes the node's next update. They must come in order, with none left out.
    pub fn handle_update(&mut self, now: Now, update: Update) {
        match update {
            Update::Publish(publication) => self.deliver(now, &publication),
            Update::Messages(runs) => self.publish_messages(now, &runs),
            Update::Notify(caller, notice) => self.notify(now, caller, *notice),
            Update::Position(id, position) => {
                if let Some(session) = self.sessions.get(id) {
                    let limit = self.settings.limits.subscriptions;
                    self.feed.locate(session, position, limit, now.instant);
                    self.schedule(now, id);
                }
            }
            Update::Page(_, page) => self.supply(now, page),
            Update::PresenceQuery { .. } if self.service.is_stalled() => {}
            Update::PresenceQuery { asker, group, count, is_repeat } => {
                if is_repeat {
                    self.feed.searches.note(group, now.instant);
                }
                self.presence_query(asker, group, count, is_repeat)
            }
            Update::SeatsDue(group, true) => self.feed.seats_due.note(group, now.instant),
            Update::SeatsDue(group, false) => self.feed.seats_due.end(group),
            Update::Push(device, notice) => {
                for id in self.sessions_of(device) {
                    self.notify(now, Caller { session: id, device }, Notice::clone(&notice));
                }
            }
            Update::Revoked(device, ending) => {
                for id in self.sessions_of(device) {
                    // A Hello that this overtakes gets the answer that the node would have given.
                    let denial = match self.sessions.get(id).map(|session| &session.phase) {
                        Some(Phase::Greeting(_)) => ending.denial(device),
                        _ => {
                            Reason::Revoked.because("this device has been revoked, or has expired")
                        }
                    };
                    self.refuse(now, id, denial);
                }
            }
            Update::Relays(relays) => self.announce(now, &relays),
            Update::Retention(retention) => {
                for (id, _) in self.everyone().into_iter().filter(|(_, open)| *open) {
                    self.tell(now, id, Retention::clone(&retention).into());
                }
                self.retention = Some(*retention);
            }
            Update::Version(version) => self.versions = self.versions.following(version),
            Update::Advice(advice) => self.referrer.follow(advice),
            Update::Roster(_) | Update::RevokedEdges(_) => {}
            Update::Stuck if self.service == Service::Closed => {}
            Update::Stuck => {
                // The advice is as old as the hang, and may name relays that have hung too.
                self.referrer.follow(Default::default());
                self.stall(now, Some(STUCK));
            }
            Update::Parting => self.service = Service::Closed,
            Update::Stalled(notice) => self.stall(now, notice),
            Update::Resumed => self.resume(now),
            Update::Stale(layout, shards) => self.set_stale(now, layout, shards),
            Update::Serving(true) => self.service = Service::Open,
            Update::Serving(false) => self.shed(now),
            Update::NewRelay => self.restart_sessions(now),
            Update::LinkKey(key) => self.link_key = key,
            Update::Dismiss(caller) => self.dismiss_for_relay(now, caller),
        }
    }

    fn announce(&mut self, now: Now, relays: &[Relay]) {
        self.relays = (Relays { relays: relays.into() }, relays_digest(relays));
        for (id, _) in self.everyone().into_iter().filter(|(_, open)| *open) {
            self.tell(now, id, self.relays.0.clone().into());
        }
    }

    /// Most messages have no follower here, which the compact part of a hash table shows. The way
    /// to the others' subscriptions is prefetched a step at a time, so that its cache misses overlap.
    fn publish_messages(&mut self, now: Now, runs: &[MessageRun]) {
        let mut followed = Vec::with_capacity(runs.iter().map(|it| it.messages.len()).sum());
        for run in runs {
            for message in &run.messages {
                if !self.feed.followers(message.group).is_empty() {
                    followed.push((run, message));
                }
            }
        }
        let mut ahead = Vec::<Follower>::with_capacity(PREFETCHED_MESSAGES * PREFETCHED_FOLLOWERS);
        for followed in followed.chunks(PREFETCHED_MESSAGES) {
            for (run, message) in followed {
                let followers = self.feed.followers(message.group).iter();
                ahead.extend(followers.take(PREFETCHED_FOLLOWERS));
                black_box(run.records[message.range()].iter().step_by(64).fold(0, |a, b| a ^ b));
            }
            for follower in &ahead {
                let session = self.sessions.at(follower.slot as usize);
                black_box(session.map(|it| (it.takes_live(), it.id, it.subscriptions.len())));
            }
            for Follower { slot, hint } in ahead.drain(..) {
                let session = self.sessions.at(slot as usize);
                black_box(session.and_then(|it| it.subscriptions.get(hint as usize).copied()));
            }
            for (run, message) in followed {
                self.deliver(now, &Publication::of_message(run, message));
            }
        }
    }

    fn deliver(&mut self, now: Now, publication: &Publication) {
        let group = publication.group;
        if let Some(seating) = &publication.seating {
            // That is what a search is usually for.
            self.feed.searches.end(group);
            self.end_seats(publication, seating);
        }
        let mut changed = Vec::new();
        for follower in self.feed.publish(publication) {
            let session = self.sessions.at(follower.slot as usize).expect("followers are open");
            let id = session.id;
            let gather = || self.gatherings.begin(now.instant, id);
            match offer(session, follower, publication, gather, &mut self.stats) {
                Outcome::Continues => {}
                outcome => changed.push((id, outcome)),
            }
            session.schedule(&mut self.lanes);
        }
        for (id, outcome) in changed {
            match (outcome, self.sessions.get(id)) {
                (Outcome::Reached { next, alias }, _) => {
                    let cursor = Follow { group, next, alias: alias.into(), ..Follow::default() };
                    self.follow(now, id, vec![cursor], Pool::Requests);
                }
                (_, Some(session)) => self.feed.unsubscribe(session, group),
                (_, None) => {}
            }
        }
        if let Some(seating) = &publication.seating {
            self.offer_seats(now, seating);
        }
    }

    /// Makes this record the last that the removed devices are sent, however far behind they are.
    fn end_seats(&mut self, publication: &Publication, seating: &Seating) {
        for id in seating.removed.iter().filter_map(|device| self.devices.get(device)).flatten() {
            let session = self.sessions.get(*id).expect("indexed sessions are open");
            if let Some(subscription) = session.subscription(publication.group) {
                subscription.end = subscription.end.min(publication.number + 1);
            }
        }
    }

    fn offer_seats(&mut self, now: Now, seating: &Seating) {
        let seat = &seating.offer;
        for device in &seating.added {
            for id in self.sessions_of(*device) {
                let Some(session) = self.sessions.get(id).filter(|it| it.is_open()) else {
                    continue;
                };
                let cursor = session.subscription(seat.group).map(|subscription| subscription.next);
                if !cursor.is_some_and(|next| has_entered(next, seat.record)) {
                    let previous = seating.returning.get(device).copied();
                    let seat = seating.placed.get(device).unwrap_or(seat);
                    if let Some(seat) = session.seats.admit(Seat { previous, ..seat.clone() }) {
                        self.tell(now, id, seat.into());
                    }
                }
            }
        }
    }

    fn notify(&mut self, now: Now, caller: Caller, notice: Notice) {
        if matches!(notice.kind, Some(Kind::Queued(_))) {
            self.held_back_at = Some(now.instant);
        }
        // The device is checked too, as an answer may have been meant for an earlier run's session.
        let id = caller.session;
        let Some(session) = self.sessions.get(id).filter(|it| it.caller() == Some(caller)) else {
            return;
        };
        let backed_up = session.outbox.weight() > ANSWER_BYTES
            || !self.session_memory.takes_large_answers(session.holder);
        let is_large = match (&notice.kind, &session.phase) {
            // The Hello is put to the node again when the stall is over.
            (Some(Kind::Ready(_)), _)
                if self.service.is_stalled() || self.stale.holds(caller.device) =>
            {
                return;
            }
            (Some(Kind::Ready(_)), Phase::Greeting(_)) => return self.welcome(now, caller, notice),
            (Some(Kind::Retry(_)), Phase::Greeting(_)) => return self.greet(id),
            (Some(Kind::Refusal(refusal)), _) if refusal.subject() == Subject::Hello => {
                // If it is only "not now", as between leaders, the Hello will be repeated.
                session.is_put_off = !session.is_open();
                if refusal.reason().is_final() {
                    self.dismiss(now, id, refusal.clone());
                }
                return;
            }
            (Some(Kind::Recovery(_)), Phase::Greeting(_)) if session.outbox.is_empty() => {
                return self.tell(now, id, notice);
            }
            (Some(Kind::DeviceList(list)), Phase::Greeting(_)) => {
                return session.early_entry = Some(Box::new(DeviceList::clone(list)));
            }
            (Some(Kind::Ready(_) | Kind::Recovery(_)), _) | (_, Phase::Greeting(_)) => return,
            // The device will notice the gap, and ask.
            (Some(Kind::DeviceList(_)), _) if backed_up => return,
            (Some(Kind::Entry(_) | Kind::Range(_)), Phase::Open) => true,
            (Some(Kind::Entry(_) | Kind::Range(_)), _) => false,
            _ => backed_up,
        };
        let Some(about) = is_large.then(|| refusable(&notice)).flatten() else {
            return self.tell(now, id, notice);
        };
        if !backed_up && notice.kind.is_some_and(|it| session.push_answer(about.group, it)) {
            return self.schedule(now, id);
        }
        let refusal =
            self.stats.refusals.refuse(about, Overload::UnreadAnswers, Duration::from_secs(1));
        self.tell(now, id, refusal.into());
    }

    /// Opens a session whose Hello the node has accepted.
    fn welcome(&mut self, now: Now, caller: Caller, mut ready: Notice) {
        let Some(session) = self.sessions.get(caller.session) else { return };
        let payer = session.payer(Pool::Cursors);
        let Some(payer) = payer.filter(|payer| self.queue_quota.admits(*payer, 0)) else {
            let refusal = About::subject(Subject::Hello).refusal(reconnecting());
            return self.dismiss(now, caller.session, refusal);
        };
        let Phase::Greeting(hello) = std::mem::replace(&mut session.phase, Phase::Open) else {
            return;
        };
        (session.holder, session.is_put_off) = (Holder::Person(payer.person), false);
        session.touch(now.instant);
        session.usage = Usage::new(now.instant);
        self.stats.greetings += 1;
        let offers_id = u64::from(session.versions.in_force >= hawser_protocol::V7);
        let mut early_entry = session.early_entry.take();
        // It is added here, or a change could fall between the node's answer and the session's opening.
        if let Some(Kind::Ready(ready)) = &mut ready.kind {
            ready.retention = self.retention.clone().map(Box::new);
            ready.push_key.clone_from(&self.push_key);
            ready.push_hosts.clone_from(&self.push_hosts);
            ready.fallback_address.clone_from(&self.fallback_address);
            (ready.idle_s, ready.offers_id) = (self.settings.limits.idle_s, offers_id);
            session.owes_sleep = ready.push_subscribed;
            session.outbox.recipient = Recipient { device: caller.device, ready_ms: ready.time_ms };
            early_entry.take_if(|it| it.from < ready.list.from + ready.list.entries.len() as u64);
        }
        self.tell(now, caller.session, ready);
        if let Some(entry) = early_entry {
            self.tell(now, caller.session, (*entry).into());
        }
        self.make_room(now, caller.session);
        if ![0, self.relays.1].contains(&hello.relays) && !self.relays.0.relays.is_empty() {
            self.tell(now, caller.session, self.relays.0.clone().into());
        }
        let cursors = [&hello.cursors[..], &hello.unfollowed].concat();
        let accepted = hello.accepted.min(hello.cursors.len() as u32);
        self.follow(now, caller.session, hello.cursors, Pool::Cursors);
        let stamped =
            Vec::from_iter(hello.unfollowed.into_iter().filter(|it| it.last.time_ms != 0));
        if !stamped.is_empty() {
            self.command(payer, Command::Locate { caller, cursors: stamped });
        }
        let asked = Offers { cursors, accepted, id: offers_id, ..Offers::default() };
        self.command(payer, Command::Offers(caller, asked));

        // Only an accepted session displaces another.
        let others = self.sessions_of(caller.device);
        if others.len() > self.settings.limits.connections_per_device
            && let Some(oldest) = others.into_iter().find(|other| *other != caller.session)
        {
            let denial = Reason::Overloaded.because("this device has too many connections");
            self.refuse(now, oldest, denial);
        }
    }

    fn supply(&mut self, now: Now, page: Page) {
        let Page { group, from, mut content } = page;
        if let Content::Records(records) = &mut content
            && (records.len() > 1 || records.iter().any(|it| it.len() <= 2 * MESSAGE_BYTES))
        {
            // An unread record counts by its own size, so it must not keep the rest of its page alive,
            // nor a message the rest of its run.
            records.iter_mut().for_each(|record| *record = Bytes::copy_from_slice(record));
        }
        let end = match &content {
            Content::Records(records) => from + records.len() as u64,
            Content::Expired(first_kept) => *first_kept,
            Content::Unavailable => from,
            Content::NotInMemory => return self.feed.reads.miss((group, from)),
        };
        if end <= from {
            return self.feed.reads.fail(now.instant, (group, from));
        }
        for (number, id) in self.feed.reads.finish((group, from), end) {
            let session = self.sessions.get(id).expect("a session stops waiting as it closes");
            if let Content::Records(records) = &content {
                let rest = &records[(number - from) as usize..];
                self.feed.supply(session, (group, number), rest, &mut self.stats);
            } else {
                self.feed.expire(session, group, end);
            }
            session.schedule(&mut self.lanes);
        }
        if let Content::Records(records) = content {
            self.feed.pages.insert(now.instant, (group, from), records);
        }
    }

    fn presence_query(&mut self, asker: u32, group: GroupId, count: usize, is_repeat: bool) {
        let mut slow = Vec::new();
        let ready = self.feed.followers(group).iter().filter_map(|follower| {
            let session = self.sessions.at(follower.slot as usize)?;
            let live = session.subscription(group)?.progress == Progress::Live;
            let caller = session.caller().filter(|_| live && !session.held && session.takes_live());
            slow.extend(caller.filter(|_| session.is_slow));
            caller.filter(|_| is_repeat || !session.is_slow)
        });
        let mut callers = ready.sample(&mut self.rng, count);
        if callers.is_empty() {
            callers = slow.into_iter().sample(&mut self.rng, count);
        }
        if !callers.is_empty() {
            self.commands.push_back((Command::Present { asker, group, callers }, None));
        }
    }

    fn sessions_of(&self, device: DeviceId) -> Vec<SessionId> {
        self.devices.get(&device).cloned().unwrap_or_default()
    }
}
