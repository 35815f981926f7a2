//! One message, as it now reads.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_device::Peer;
use hawser_protocol::AccountId;
use hawser_protocol::text::{mentions, search_key};
use hawser_protocol::wire::{Attachment, Deletion, Payload};
use serde::{Deserialize, Serialize};

use super::{DISAPPEARING, Timer};
use crate::timeline::{Message, Operation, Position};

const EXCERPT_CHARS: usize = 140;
const ABRIDGED_CHARS: usize = 400;
/// A key of [`MessageView::extras`].
const PROOF: &str = "proof";

/// A message with all that has since been done to it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct MessageView {
    /// Who sent it.
    pub sender: Peer,
    /// Its place in the log, by which others name it. `None` if that lies in a gap.
    pub record: Option<u64>,
    /// The epoch that it was encrypted for. A gap may have hidden that too.
    pub epoch: Option<u64>,
    /// What it says now.
    pub words: Words,
    /// The file that it carries, of which the words are the caption.
    pub file: Option<Box<Attachment>>,
    /// The record of the message that it answers.
    pub reply_to: Option<u64>,
    /// Each person's reaction.
    pub reactions: BTreeMap<String, String>,
    /// When it disappears. Showing it for the first time brings that forward.
    pub expires_ms: Option<u64>,
    /// The rest of its [`Timer`]. A history stores this apart, as release 0.1.0 had none.
    #[serde(skip)]
    pub(super) unshown_s: Option<u32>,
    /// Those whom its words only seem to mention. A history stores this apart too.
    #[serde(skip)]
    pub(crate) not_mentioned: Vec<String>,
    /// What its kind, and responses other than reactions, keep beyond words, under keys of their own.
    /// A history stores this apart too, so a new kind changes no format. A deletion erases it.
    #[serde(skip)]
    pub(crate) extras: BTreeMap<String, Bytes>,
    /// Its payload, if that is [unreadable](Words::Unreadable), for a later version to read.
    pub unknown: Option<Bytes>,
    /// The message itself, and then each edit.
    pub(super) sources: Vec<Source>,
    /// The records of the last edit, and of each person's last response of each sort. An earlier one
    /// can come after them, if it was delayed.
    pub(super) edited_in: u64,
    pub(super) reacted_in: BTreeMap<String, u64>,
}

/// What a message says.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Words {
    /// Plain text, never markup.
    Text(String),
    /// Its sender has taken it back.
    Deleted,
    /// It is of a kind that this version does not know.
    Unreadable,
    /// An admin has deleted it.
    DeletedByAdmin,
    /// It is [outdated](crate::timeline::Kind::Outdated).
    Outdated,
}

impl Words {
    /// What a deletion leaves.
    pub fn left_by(deletion: Deletion) -> Self {
        if deletion.as_admin { Self::DeletedByAdmin } else { Self::Deleted }
    }

    /// Whether its sender or an admin has deleted it.
    pub fn is_deleted(&self) -> bool {
        matches!(self, Self::Deleted | Self::DeletedByAdmin)
    }
}

/// An entry that holds some of a message's words.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Source {
    pub(super) position: Position,
    pub(super) time_ms: u64,
    pub(super) ends: Option<Operation>,
}

impl MessageView {
    pub(super) fn unreadable(source: Source, message: &Message) -> Self {
        Self {
            sender: message.sender.clone(),
            record: message.record,
            epoch: message.epoch,
            words: Words::Unreadable,
            file: None,
            reply_to: None,
            reactions: BTreeMap::new(),
            expires_ms: None,
            unshown_s: None,
            not_mentioned: Vec::new(),
            extras: BTreeMap::new(),
            unknown: None,
            sources: vec![source],
            edited_in: 0,
            reacted_in: BTreeMap::new(),
        }
    }

    /// Whether it is this person's. The default account stands for any that is not known, so it
    /// owns nothing.
    pub(super) fn is_by(&self, peer: &Peer) -> bool {
        self.sender.account == peer.account && peer.account != AccountId::default()
    }

    /// Whether it names the entry that it came from, as only a damaged one does not.
    pub(crate) fn has_source(&self) -> bool {
        !self.sources.is_empty()
    }

    /// Whether this device sent it.
    pub fn is_from_this_device(&self) -> bool {
        self.sources[0].ends.is_some()
    }

    /// Its timer, if it is to disappear.
    pub fn timer(&self) -> Option<Timer> {
        Some(Timer { expires_ms: self.expires_ms?, unshown_s: self.unshown_s })
    }

    pub(super) fn set_timer(&mut self, timer: Timer) {
        (self.expires_ms, self.unshown_s) = (Some(timer.expires_ms), timer.unshown_s);
    }

    /// Whether it is to disappear, and has yet to be shown.
    pub fn is_unshown(&self) -> bool {
        self.timer().is_some_and(Timer::is_unshown)
    }

    /// Its words, if it has any.
    pub fn text(&self) -> Option<&str> {
        match &self.words {
            Words::Text(text) => Some(text),
            Words::Deleted | Words::DeletedByAdmin | Words::Unreadable | Words::Outdated => None,
        }
    }

    /// Whether an edit, a deletion or a reaction can change it.
    pub(crate) fn is_amendable(&self) -> bool {
        matches!(self.words, Words::Text(_) | Words::Outdated)
    }

    /// Drops its words, which an edit in this record or a later one has replaced.
    pub(super) fn outdate(&mut self, edited_in: u64) {
        (self.words, self.edited_in) = (Words::Outdated, edited_in);
        self.not_mentioned.clear();
        self.keep_proof(Bytes::new());
    }

    /// The [proof](Payload::prove) of its last edit or of its deletion. It is empty if there was none.
    pub(crate) fn proof(&self) -> Bytes {
        self.extras.get(PROOF).cloned().unwrap_or_default()
    }

    pub(super) fn keep_proof(&mut self, proof: Bytes) {
        self.extras.remove(PROOF);
        if (1..=Payload::PROOF_BYTES).contains(&proof.len()) {
            self.extras.insert(PROOF.into(), Bytes::copy_from_slice(&proof));
        }
    }

    /// Whether a search for these words finds it.
    pub fn matches(&self, words: &str) -> bool {
        self.holds(&Vec::from_iter(search_key(words).split_whitespace().map(String::from)))
    }

    /// The same, for words that are search keys.
    pub(super) fn holds(&self, keys: &[String]) -> bool {
        !keys.is_empty()
            && self.searchable().is_some_and(|it| keys.iter().all(|key| it.contains(key)))
    }

    fn searchable(&self) -> Option<String> {
        let text = search_key(self.text()?);
        Some(match &self.file {
            Some(file) => format!("{text} {}", search_key(&file.name)),
            None => text,
        })
    }

    /// As much of it as fits in a notification or a quotation. Neither starts a lifetime, so this
    /// has no words of an [unshown](Self::is_unshown) message.
    pub fn excerpt(&self) -> Option<String> {
        Some(match (self.text()?, &self.file) {
            _ if self.is_unshown() => DISAPPEARING.into(),
            ("", Some(file)) => file.safe_name(),
            (text, _) => text.chars().take(EXCERPT_CHARS).collect(),
        })
    }

    pub(super) fn abridge(&mut self) {
        if let Words::Text(text) = &mut self.words {
            *text = text.chars().take(ABRIDGED_CHARS).collect();
        }
        if let Some(file) = &mut self.file {
            let media_type = file.media_type.chars().take(ABRIDGED_CHARS).collect();
            **file = Attachment { name: file.safe_name(), media_type, ..Attachment::default() };
        }
        self.reactions.clear();
        self.reacted_in.clear();
        self.not_mentioned.clear();
        self.extras.clear();
        self.unknown = None;
    }

    /// Whether its sender has changed it.
    pub fn is_edited(&self) -> bool {
        self.sources.len() > 1 || self.words == Words::Outdated
    }

    /// The record of its last edit, or 0.
    pub(crate) fn edited_in(&self) -> u64 {
        self.edited_in
    }

    /// The record of each person's last reaction, which may have taken one back.
    pub(crate) fn reacted_in(&self) -> impl Iterator<Item = (&String, u64)> {
        self.reacted_in.iter().filter(|(key, _)| !key.contains('\n')).map(|(key, it)| (key, *it))
    }

    /// The handles that its words only seem to mention, as another member's fits better.
    pub fn not_mentioned(&self) -> &[String] {
        &self.not_mentioned
    }

    /// Whether it [`mentions`] this person, and not only another member whose handle fits better.
    pub fn mentions(&self, person: &str) -> bool {
        self.text().is_some_and(|text| mentions(text, person))
            && !self.not_mentioned.iter().any(|it| it == person)
    }
}
