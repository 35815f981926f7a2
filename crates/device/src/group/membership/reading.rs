//! What a group's keys do with its records: each is checked as if the relay were a liar.

use hawser_mls::{Decrypted, Error, SignatureCache};
use hawser_protocol::wire::{Certificate, MessageBody, Policy, Record, Who};
use hawser_protocol::{DeviceId, Purpose, Window, names_another, sequence_in};

use super::member::Member;
use crate::base::event::{GapCause, GroupEvent, RelayMisbehaviour};
use crate::base::peer::Peer;
use crate::context::Scope;
use crate::group::changes::pending_commits::PendingCommits;
use crate::group::checks::senders::Senders;
use crate::group::send::content::Content;
use crate::trust::roster::{Verdict, peer};

impl Member {
    /// Enters the epoch that a commit begins. If it cannot, nothing has changed.
    pub(in crate::group) fn follow(
        &mut self,
        record: &Record,
        verdict: &Verdict,
        pending_commits: &PendingCommits,
    ) -> Result<(), GapCause> {
        match self.keys.apply(&verdict.commit, pending_commits.held()) {
            Ok(true) => {}
            // It replaces this device's key with one that this device never made.
            Ok(false) | Err(Error::Missing(_)) => return Err(GapCause::Restored),
            Err(_) => return Err(GapCause::Unreadable),
        }
        self.memory.note(&verdict.change, &self.roster);
        self.unlisted.note(&verdict.change, &self.roster);
        self.roster = verdict.next.clone();
        self.metadata.window.advance(record.time_ms, verdict.closes_window);
        Ok(())
    }

    /// Decrypts another's message, and holds the record to what the sender signed. Only a message
    /// that passes every check uses up a key. It also tells whether the sender is waiting for an answer.
    pub(super) fn read(
        &mut self,
        record: &Record,
        message: &MessageBody,
        previous_ms: u64,
        senders: &mut Senders,
        cx: &mut Scope,
    ) -> Option<(Peer, Content, bool)> {
        let MessageBody { sender, sequence, epoch, .. } = *message;
        // Only a message that raced this device's entry can be from before it.
        if epoch < self.metadata.since
            && self.metadata.window.oldest(record.time_ms) == self.metadata.since
            && (previous_ms..=self.metadata.since_ms.saturating_add(Window::SPAN_MS))
                .contains(&record.time_ms)
        {
            // The relay can hold the time still, so its word alone moves no count in silence.
            if senders.is_counted(sender) {
                senders.pass_over(sender, sequence, cx);
                cx.event(GroupEvent::Undecryptable { record: record.number, sender, author: None });
            }
            return None;
        }
        if let Some(misbehaviour) = senders.replay(sender, sequence) {
            cx.alarm(record.number, misbehaviour);
            return None;
        }
        if !self.metadata.window.admits(epoch, record.time_ms) {
            cx.alarm(record.number, RelayMisbehaviour::Forbidden { sender });
            return None;
        }
        let verified = cx.take_verified(record.number, message).filter(|it| self.keys.is_next(it));
        let cache = cx.device.config.shared.as_deref().map(|shared| shared as &dyn SignatureCache);
        let gap = self.generation_gap(message, verified.is_some());
        let opened = match verified {
            Some(verified) => self.keys.open_verified(verified),
            None => self.keys.open(&message.ciphertext, gap, cache).ok(),
        };
        let Some(opened) = opened.filter(|opened| !is_borrowed(message, opened.message())) else {
            senders.pass_over(sender, sequence, cx);
            // The gate takes requests and answers from anyone, and they must not fill the timeline.
            let policy = self.roster.policy();
            if self.roster.peer(sender).is_none_or(|it| policy.may_post(it.account)) {
                cx.event(GroupEvent::Undecryptable { record: record.number, sender, author: None });
            }
            return None;
        };
        if let Some(misbehaviour) = find_fault(message, opened.message(), self.roster.policy()) {
            cx.alarm(record.number, misbehaviour);
            return None;
        }
        if let Some(misbehaviour) = senders.hear(sender, sequence, cx) {
            cx.alarm(record.number, misbehaviour);
        }
        let opened = opened.accept();
        let purpose = Purpose::of(&message.ciphertext);
        let author = peer(&opened.sender);
        let is_admin = || self.roster.may_moderate(author.account);
        let (content, is_waiting) =
            Content::from_plaintext(opened.plaintext.into(), purpose, is_admin);
        Some((author, content, is_waiting))
    }
}

/// Whether a member has posted what another signed, in a form that an honest gate lets through.
fn is_borrowed(message: &MessageBody, opened: &Decrypted) -> bool {
    DeviceId::from(opened.sender.id()) != message.sender
        && (sequence_in(&opened.authenticated_data), opened.epoch.0)
            == (Some(message.sequence), message.epoch)
        && !names_another(&message.ciphertext, message.sender)
}

fn find_fault(
    message: &MessageBody,
    opened: &Decrypted,
    policy: &Policy,
) -> Option<RelayMisbehaviour> {
    let sender = DeviceId::from(opened.sender.id());
    let signed = (sender, sequence_in(&opened.authenticated_data), opened.epoch.0);
    if signed != (message.sender, Some(message.sequence), message.epoch) {
        return Some(RelayMisbehaviour::WrongSender);
    }
    let may_post = policy.post() == Who::Anyone
        || Purpose::of(&message.ciphertext) != Purpose::Message
        || policy.may_post(Certificate::of(&opened.sender).account());
    (!may_post).then_some(RelayMisbehaviour::Forbidden { sender })
}
