//! One message in the outbox, and the ciphertexts that have been made of it.

use bytes::Bytes;
use hawser_protocol::limits::PAYLOAD_BYTES;
use hawser_protocol::packed::Summary;
use hawser_protocol::{Denial, Window, tagged_data};
use serde::{Deserialize, Serialize};

use crate::base::event::MessageId;
use crate::base::intent::IntentId;
use crate::base::mentions::disambiguate;
use crate::context::{Scope, flights};
use crate::files::uploads::Clearance;
use crate::group::send::content::{Change, Content};
use crate::group::send::permit::{Class, SendPermit, UserMessage};
use crate::store::Part;
use crate::trust::roster::Roster;

/// A pending message remembers this many of its ciphertexts, which is more than a window has
/// epochs.
const FINGERPRINTS: usize = 2 * (Window::EPOCHS + 1);

/// The id of the one pending message that goes ahead of all others. Nobody is told how it ends. It
/// passes only the holds that its [`Class`] does.
pub(in crate::group) const AHEAD: MessageId = 0;

pub(in crate::group) type Fingerprint = [u8; 16];

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::group) struct PendingMessage {
    pub(in crate::group) id: MessageId,
    pub(in crate::group) content: Content,
    /// It waits for the removals among the intents up to this one, and for the additions among them
    /// that do not wait for it.
    pub(in crate::group) after: IntentId,
    /// Random, and on each of its ciphertexts, so that any copy of the device knows it in the log.
    /// A blank in its place bears the complement.
    pub(in crate::group) tag: u64,
    pub(in crate::group) queued_ms: u64,
    /// Its newest ciphertext, with that one's epoch.
    pub(super) sealed: Option<(u64, Bytes)>,
    /// The ciphertexts that this copy of the device made of it.
    pub(in crate::group) fingerprints: Vec<Fingerprint>,
    /// Set once the relay has refused it for good. A blank then goes in its place.
    #[serde(with = "crate::store::denial")]
    pub(in crate::group) refused: Option<Denial>,
    /// The user is still revising it.
    #[serde(skip)]
    pub(in crate::group) is_paused: bool,
}

impl PendingMessage {
    pub(super) fn new(id: MessageId, content: Content, after: IntentId, cx: &mut Scope) -> Self {
        let (sealed, fingerprints, refused, is_paused) = Default::default();
        // A change is dated by the device's clock, whose error it may learn only later.
        let is_change = Change::of(&content).is_some();
        let queued_ms = if is_change { cx.device.now_ms } else { cx.device.log_ms() };
        let tag = cx.device.rng.number();
        Self { id, content, after, tag, queued_ms, sealed, fingerprints, refused, is_paused }
    }

    /// Whether it may go although the [device's window](flights) is full. A blank or a name always may.
    pub(super) fn is_small(&self) -> bool {
        !matches!(&self.content, Content::Payload(it) if it.len() > flights::SMALL_BYTES)
            || self.refused.is_some()
    }

    /// What it is to a permit, given the state of its file.
    pub(in crate::group) fn class(&self, file: &Clearance) -> Class {
        let is_withdrawn = self.refused.is_some();
        match self.content {
            Content::Revocation(_) => Class::Evidence,
            Content::Want(_) | Content::Aside(_) => Class::Want,
            Content::Answer(_) if is_withdrawn => Class::WithdrawnAnswer,
            Content::Answer(_) => Class::Answer,
            // Release 0.1.0 queued both the user's names and repeats of them, which are now blanks.
            Content::Label(_) | Content::Name(_) | Content::Blank if self.id == AHEAD => {
                Class::Label { is_queued: true }
            }
            _ => Class::User(UserMessage {
                id: self.id,
                after: self.after,
                is_being_edited: self.is_paused && !is_withdrawn,
                awaits_file: matches!(file, Clearance::NotYet) && !is_withdrawn,
                needs_admin: self.content.needs_admin() && !is_withdrawn,
            }),
        }
    }

    /// Whether this copy of the device made that ciphertext of it.
    pub(super) fn was_sealed_as(&self, summary: Summary) -> bool {
        self.fingerprints.iter().any(|it| it.starts_with(&summary.digest))
    }

    /// Its ciphertext goes too, or that would be sent as the blank.
    pub(in crate::group) fn blank_out(&mut self) {
        (self.content, self.sealed) = (Content::Blank, None);
    }

    pub(super) fn epoch(&self) -> Option<u64> {
        self.sealed.as_ref().map(|(epoch, _)| *epoch)
    }

    /// Whether it has used a key already, and its blank is still to be made.
    pub(super) fn needs_key_for_blank(&self, epoch: u64) -> bool {
        self.refused.is_some() && !self.fingerprints.is_empty() && self.epoch() != Some(epoch)
    }

    /// The ciphertext for this epoch, made only if there is none yet.
    pub(super) fn seal(
        &mut self,
        permit: SendPermit,
        (roster, cursor): (&Roster, u64),
        sequence: u64,
        seal: &mut impl FnMut(SendPermit, &[u8], &Content, &mut Scope) -> Option<Bytes>,
        cx: &mut Scope,
    ) -> Option<Bytes> {
        let epoch = roster.epoch();
        if self.epoch() != Some(epoch) {
            if let (Content::Payload(payload), []) = (&mut self.content, &self.fingerprints[..]) {
                let handles = roster.everyone().map(|it| it.person);
                *payload = disambiguate(payload.clone(), handles, PAYLOAD_BYTES);
                self.content.prove(&cx.device.identity, cx.group, cursor);
            }
            let (content, tag) = match self.refused {
                Some(_) => (&Content::Blank, !self.tag),
                None => (&self.content, self.tag),
            };
            let data = tagged_data(sequence, tag, cx.device.id);
            let data =
                self.content.purpose().vouch(data, cx.group, epoch, cx.device.identity.key());
            let ciphertext = seal(permit, &data, content, cx)?;
            if self.fingerprints.len() == FINGERPRINTS {
                self.fingerprints.remove(0);
            }
            self.fingerprints.push(fingerprint(&ciphertext));
            self.sealed = Some((epoch, ciphertext));
            cx.touch(Part::PendingMessage(self.id));
        }
        self.sealed.as_ref().map(|(_, ciphertext)| ciphertext.clone())
    }
}

fn fingerprint(ciphertext: &[u8]) -> Fingerprint {
    let digest = hawser_mls::hash(&[ciphertext]);
    std::array::from_fn(|index| digest[index])
}
