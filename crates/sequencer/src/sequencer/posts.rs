//! A message's way into the log.

use std::hint::black_box;
use std::time::Duration;

use hawser_protocol::limits::{MESSAGE_BYTES, RECORD_BYTES};
use hawser_protocol::push::MENTIONS;
use hawser_protocol::wire::{
    DatedPost, Message, MessageBody, Post, Reason, Record, Subject, Who, record::Body,
};
use hawser_protocol::{About, AccountId, Denial, DeviceId, GroupId, Purpose, names_another};

use super::Sequencer;
use crate::entry::{Action, Alert, Transition};
use crate::origin::Origin;
use crate::output::Fence;
use crate::owner::{Candidate, Owner};
use crate::scheduler::CommitScheduler;
use crate::state::stranger;

/// How many posts are prefetched together.
const PREFETCHED: usize = 32;

impl Sequencer {
    /// Says that these devices' posts to these groups are about to be handled. It changes nothing,
    /// but takes their cache misses side by side, where handling them would take a dozen in turn for each.
    pub fn prefetch_posts(&self, posts: &[(DeviceId, GroupId)]) {
        let layout = self.state.layout;
        let directory = |device| &self.state.shard(layout.device_shard(device)).directory;
        for posts in posts.chunks(PREFETCHED) {
            posts.iter().for_each(|(device, _)| directory(*device).prefetch_device(*device));
            let mut found = [(None, None); PREFETCHED];
            let found = &mut found[..posts.len()];
            for (found, (device, group)) in found.iter_mut().zip(posts) {
                let leadership = self.leaderships[usize::from(layout.group_shard(*group))].as_ref();
                *found = (
                    self.state.device(*device),
                    leadership.and_then(|it| it.schedulers.get(group)),
                );
            }
            for (device, scheduler) in &*found {
                black_box(device.map(|it| it.account));
                if let Some(CommitScheduler { tip, fan_out, starved_senders, seatings, .. }) =
                    scheduler.map(Box::as_ref)
                {
                    black_box((tip.next_record, tip.epoch(), tip.is_halted(), tip.policy.post));
                    black_box((starved_senders.is_empty(), seatings.is_empty()));
                    fan_out.prefetch();
                }
            }
            for ((device, scheduler), (id, _)) in found.iter().zip(posts) {
                if let (Some(device), Some(scheduler)) = (device, scheduler) {
                    black_box(scheduler.tip.find_seat(*id));
                    black_box(scheduler.fan_out.wait(device.account.into(), self.now.instant));
                }
            }
        }
    }

    /// Whose device this is, if it may post in the group, as far as this node has applied.
    pub fn poster(&self, device: DeviceId, group: GroupId) -> Result<AccountId, Denial> {
        let group = self.state.group(group).ok_or_else(stranger)?;
        group.seat(device).ok().filter(|_| !group.is_departing(device)).ok_or_else(stranger)?;
        let person = self.owner(device)?;
        let forbidden = || Reason::Forbidden.because("only admins may post in this group");
        group.policy.may_post(person).then_some(person).ok_or_else(forbidden)
    }

    /// Whose device this is, if it is enrolled and has not ended.
    pub fn owner(&self, device: DeviceId) -> Result<AccountId, Denial> {
        Ok(self.state.vouched(device)?.account)
    }

    /// How long a device must wait before it posts, because of what its owner has lately made the
    /// group's members download.
    pub(super) fn fan_out_wait(&mut self, device: DeviceId, about: About) -> Option<Duration> {
        let is_post = matches!(about.subject, Subject::Post | Subject::PostGapNote);
        let (now, group) = (self.now.instant, is_post.then_some(about.group)?);
        let (scheduler, state) = self.scheduler_and_state(group).ok()?;
        scheduler.fan_out.wait(Owner::of(state, device), now)
    }

    pub(super) fn post_by(&mut self, origin: Origin, dated: DatedPost) -> Result<(), Denial> {
        if self.log_time_ms(self.state.layout.group_shard(dated.post.group)) > dated.until_ms {
            return Err(Reason::Unavailable.because("the file must be stored again first"));
        }
        self.post(origin, dated.post)
    }

    pub(super) fn post(&mut self, origin: Origin, post: Post) -> Result<(), Denial> {
        if post.ciphertext.len() > MESSAGE_BYTES {
            return Err(Reason::TooLarge.because(format!("the limit is {MESSAGE_BYTES} bytes")));
        }
        if post.mentions.len() > MENTIONS {
            return Err(
                Reason::TooLarge.because(format!("a message may mention {MENTIONS} devices"))
            );
        }
        let malformed =
            || Reason::Malformed.because("not a numbered private message for this group");
        let header = post.header().ok_or_else(malformed)?;
        let (group, sender, now) = (post.group, origin.device, self.now);
        if names_another(&post.ciphertext, sender) {
            return Err(Reason::Malformed.because("it is another device's message"));
        }
        let (scheduler, state) = self.scheduler_and_state(group)?;
        if header.sequence < scheduler.tip.seat(sender)?.sequence {
            // A repeat. Its answer is the record that the first one made.
            return Ok(());
        }
        if scheduler.tip.is_over() {
            return self.restate_end(group, sender);
        }
        if group.is_direct()
            && Purpose::of(&post.ciphertext) == Purpose::Message
            && scheduler.tip.policy.admins.iter().any(|it| state.has_blocked(*it, sender))
        {
            return Err(Denial::blocked_for_now());
        }
        scheduler.repair.note_activity(now.instant);
        if scheduler.tip.is_halted() {
            scheduler.turned_away.note(now.instant);
            scheduler.volunteer(Candidate::new(state, origin), state, now.wall_ms);
            self.schedule(group);
        } else if scheduler.tip.policy.post() == Who::Admins
            && Purpose::of(&post.ciphertext) == Purpose::Message
        {
            let person = self.owner(sender)?;
            if !self.scheduler(group)?.tip.policy.may_post(person) {
                return Err(Reason::Forbidden.because("only admins may post in this group"));
            }
        }
        if Purpose::of(&post.ciphertext) == Purpose::Message {
            self.check_seats(group, origin, header)?;
        }
        let (sequence, epoch) = (header.sequence, header.epoch);
        let bytes = post.ciphertext.len() + size_of_val(&post.mentions[..]);
        let message = MessageBody { sender, sequence, epoch, ciphertext: post.ciphertext };
        let scheduler = self.scheduler(group)?;
        let is_admitted = scheduler.starved_senders.admits(sender, sequence, now.instant);
        if !is_admitted || scheduler.tip.is_halted() {
            scheduler.starved_senders.note_held(sender, sequence, now.instant);
        }
        if !is_admitted {
            return Err(Reason::Halted.because("a removal must be committed first"));
        }
        let alert =
            post.alert.then(|| self.alert(group, sender, epoch, post.mentions)).transpose()?;
        let (taken, rate) =
            (self.append_with(group, Body::Message(message), None, alert), self.group_rate);
        let (scheduler, state) = self.scheduler_and_state(group)?;
        if taken.as_ref().is_err_and(|denial| denial.reason == Reason::WrongEpoch) {
            scheduler.starved_senders.note_refused(sender, header, now.instant);
        }
        taken?;
        let members = scheduler.tip.member_count();
        scheduler.fan_out.charge(Owner::of(state, sender), bytes, members, rate, now.instant);
        if scheduler.starved_senders.note_taken(sender, sequence, now.instant) {
            self.schedule(group);
        }
        Ok(())
    }

    /// Runs a record through the gate at the tip of its group's log, and proposes it if it passes.
    pub(super) fn append(
        &mut self,
        group: GroupId,
        body: Body,
        transition: Option<Box<Transition>>,
    ) -> Result<(), Denial> {
        self.append_with(group, body, transition, None)
    }

    fn append_with(
        &mut self,
        group: GroupId,
        body: Body,
        transition: Option<Box<Transition>>,
        alert: Option<Alert>,
    ) -> Result<(), Denial> {
        let shard = self.state.layout.group_shard(group);
        let time_ms = self.log_time_ms(shard);
        let time_tag = self.time_tag(shard, time_ms);
        let fence = match &body {
            Body::Message(_) => Fence::Confirmation,
            _ => Fence::None,
        };
        let tip = &mut self.scheduler(group)?.tip;
        let record = Record { group, number: tip.next_record, time_ms, time_tag, body: Some(body) };
        let encoded = record.encode_to_vec();
        // The limits on each kind of record imply this one. It is here so that none can be missed.
        if encoded.len() > RECORD_BYTES {
            return Err(Reason::TooLarge.because(format!("a record may have {RECORD_BYTES} bytes")));
        }
        tip.apply(&record, transition.as_deref())?;
        let action = match (alert, transition) {
            (Some(alert), _) => Action::AlertingMessage(encoded.into(), alert),
            (None, Some(mut transition)) if !transition.places.is_empty() => {
                let places = std::mem::take(&mut transition.places);
                Action::RollCommit(encoded.into(), transition, places)
            }
            (None, transition) => Action::Record(encoded.into(), transition),
        };
        self.propose_behind(fence, shard, action);
        Ok(())
    }
}
