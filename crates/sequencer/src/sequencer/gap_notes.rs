//! Carrying the secrets of missed epochs to a device that cannot read the part of the log that has them.

use bytes::Bytes;
use hawser_protocol::limits::GAP_NOTE_BYTES;
use hawser_protocol::wire::{
    GapAnswer, Message, PostGapNote, ReadGapAnswer, Reason, Record, record::Body,
};
use hawser_protocol::{Denial, DeviceId};

use super::Sequencer;
use crate::history::Stream;
use crate::origin::Origin;
use crate::output::{Output, Purpose, Ticket};
use crate::owner::Owner;
use crate::state::stranger;

impl Sequencer {
    pub(super) fn post_gap_note(
        &mut self,
        origin: Origin,
        post: PostGapNote,
    ) -> Result<(), Denial> {
        let (group, author, now, rate) = (post.group, origin.device, self.now, self.group_rate);
        let malformed = || Reason::Malformed.because("not a note of this device's");
        let note = post.note.filter(|it| it.round != 0).ok_or_else(malformed)?;
        let (is_request, bytes) = (note.supplier == DeviceId::default(), note.encoded_len());
        if author != if is_request { note.asker } else { note.supplier } {
            return Err(malformed());
        }
        if note.content.len() > GAP_NOTE_BYTES {
            return Err(Reason::TooLarge.because(format!("the limit is {GAP_NOTE_BYTES} bytes")));
        }
        self.owner(author)?;
        let shard = self.state.layout.group_shard(group);
        let time_ms = self.log_time_ms(shard);
        let (scheduler, state) = self.scheduler_and_state(group)?;
        let mailbox = state.shard(shard).gap_notes.mailbox(group, note.asker);
        if is_request {
            state
                .last_span_in(author, group, |it| it.last_record.is_some())
                .ok_or_else(stranger)?;
            if mailbox.is_some_and(|it| it.round(time_ms) == note.round) {
                return Ok(());
            }
            if mailbox.is_some_and(|it| !it.may_ask(time_ms)) {
                return Err(Reason::Overloaded.because("this device has asked too often"));
            }
        } else {
            scheduler.tip.seat(author)?;
            if note.asker != author && !mailbox.is_some_and(|it| it.has_asked()) {
                return Err(Reason::Invalid.because("that device has not asked"));
            }
        }
        if scheduler.tip.is_over() {
            return Err(Reason::Invalid.because("the group has no members left"));
        }
        // The limits above go by what is committed, so a second note must wait for the first.
        let committed = state.group(group).map_or(0, |it| it.next_record);
        scheduler.gap_notes.retain(|_, record| *record >= committed);
        if scheduler.gap_notes.contains_key(&(author, note.asker)) {
            return Ok(());
        }
        scheduler.gap_notes.insert((author, note.asker), scheduler.tip.next_record);
        let members = scheduler.tip.member_count();
        scheduler.fan_out.charge(Owner::of(state, author), bytes, members, rate, now.instant);
        self.append(group, Body::GapNote(note), None)
    }

    pub(super) fn read_gap_answer(
        &mut self,
        to: Origin,
        read: ReadGapAnswer,
    ) -> Result<(), Denial> {
        self.owner(to.device)?;
        let (group, shard) = (read.group, self.state.layout.group_shard(read.group));
        let mailbox = self.state.shard(shard).gap_notes.mailbox(group, to.device);
        let round = mailbox.map_or(0, |it| it.round(self.log_time_ms(shard)));
        let Some(listed) = mailbox.and_then(|it| it.answer(read.next)) else {
            self.notify(to, GapAnswer { group, note: None, next: read.next, round });
            return Ok(());
        };
        let answer = GapAnswer { group, note: None, next: listed.serial + 1, round };
        let (number, debt) = (listed.record, self.lend(to.device, GAP_NOTE_BYTES));
        let ticket = Ticket(Purpose::GapAnswer { to, answer, number, debt });
        let stream = Stream::Records(group);
        self.out.push_back(Output::Read { ticket, shard, stream, numbers: number..=number });
        Ok(())
    }

    pub(super) fn give_gap_answer(&mut self, to: Origin, answer: GapAnswer, record: Option<Bytes>) {
        let note = match record.and_then(|it| Record::decode(it).ok()?.body) {
            Some(Body::GapNote(note)) if note.asker == to.device => note,
            _ => <_>::default(),
        };
        self.notify(to, GapAnswer { note: Some(note), ..answer });
    }
}
