//! The one description of each kind of payload.
//!
//! Whatever sends, delays, stores or counts a message goes by its [`Traits`], and never by its kind.
//! Only what shows a message to somebody matches on kinds.

use crate::limits::EMOJI_BYTES;
use crate::wire::{Attachment, Payload, payload::Kind};

/// All that must be known of a payload by code that does not show it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Traits<'a> {
    /// What it changes. Without one, it is a message in its own right.
    pub target: Option<Target>,
    /// Whom it counts from.
    pub sender: Sender,
    /// Whether it is within its kind's limits. An amendment that is not counts for nothing.
    pub fits: bool,
    /// Those limits in words, for a sender who is beyond them.
    pub limits: &'static str,
    /// Whether it wakes devices, and first those that its words mention.
    pub alerts: bool,
    /// Whether releases that do not know its kind [pass it over](Payload::is_passed_over), and never
    /// have it. Such a kind must not alert. The first four need not be, as every release knows them.
    pub is_ignorable: bool,
    /// What a person wrote, which may mention others.
    pub words: Option<&'a str>,
    /// Its file, which has yet to be [checked](Attachment::is_sound).
    pub file: Option<&'a Attachment>,
    /// If not 0, readers erase it this long after they first show it.
    pub lifetime_s: u32,
}

/// What an amendment changes. It is no item of its own, and is never unread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Target {
    /// The record of an earlier message.
    pub record: u64,
    /// What it replaces of that.
    pub aspect: Aspect,
}

/// What an amendment can replace.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Aspect {
    /// The message's words. The new ones are erased with the message.
    Words,
    /// Its sender's last response of this sort. Each person has one of each.
    Response(Response),
    /// The whole message, which is erased for good.
    Whole,
}

/// The sorts of response to a message. Their numbers are stored, so new ones go last.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Response {
    /// An emoji.
    Reaction,
}

/// Whom a payload counts from, among those whom the group's policy lets post.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sender {
    /// Any of them.
    Anyone,
    /// The person who sent its target.
    Author,
    /// An admin in its epoch. From anybody else, it is dropped as it is decrypted.
    Admin,
}

impl Payload {
    /// Its description. One of no known kind is a message without words.
    pub fn traits(&self) -> Traits<'_> {
        let message = Traits {
            target: None,
            sender: Sender::Anyone,
            fits: true,
            limits: "",
            alerts: true,
            is_ignorable: false,
            words: None,
            file: None,
            lifetime_s: 0,
        };
        let amending = |record, aspect| Traits {
            target: Some(Target { record, aspect }),
            alerts: false,
            ..message
        };
        match &self.kind {
            None => message,
            Some(Kind::Text(it)) => Traits {
                words: Some(&it.body),
                file: it.file.as_ref(),
                lifetime_s: it.lifetime_s,
                ..message
            },
            Some(Kind::Reaction(it)) => Traits {
                fits: it.emoji.len() <= EMOJI_BYTES,
                limits: "a reaction is at most 64 bytes",
                ..amending(it.record, Aspect::Response(Response::Reaction))
            },
            Some(Kind::Edit(it)) => Traits {
                sender: Sender::Author,
                words: Some(&it.body),
                ..amending(it.record, Aspect::Words)
            },
            Some(Kind::Deletion(it)) => Traits {
                sender: if it.as_admin { Sender::Admin } else { Sender::Author },
                ..amending(it.record, Aspect::Whole)
            },
        }
    }
}

impl<'a> Traits<'a> {
    /// Whether an amendment that has been delivered counts, given who sent it.
    pub fn counts(&self, is_by_author: bool) -> bool {
        self.fits && (self.sender != Sender::Author || is_by_author)
    }

    /// The record of the message whose words it replaces, and the new words.
    pub fn new_words(&self) -> Option<(u64, &'a str)> {
        Some((self.target.filter(|it| it.aspect == Aspect::Words)?.record, self.words?))
    }

    /// Whether it erases the message in this record.
    pub fn erases(&self, record: u64) -> bool {
        self.target == Some(Target { record, aspect: Aspect::Whole })
    }
}

impl Target {
    /// That of an encoded payload.
    pub fn of(payload: &[u8]) -> Option<Self> {
        Payload::parse(payload)?.traits().target
    }
}

impl Aspect {
    /// Whether only one of two such amendments of a message by one person need be kept.
    pub fn contends_with(self, other: Self) -> bool {
        self == other || !(self.is_response() || other.is_response())
    }

    /// Whether an amendment in this record wins over one that it contends with. An erasure is final.
    /// Otherwise the later in the log wins, whichever arrived first.
    pub fn supersedes(self, record: u64, (kept, kept_record): (Self, u64)) -> bool {
        kept != Self::Whole && (self == Self::Whole || record >= kept_record)
    }

    /// Whether every member may have one on the same message.
    pub fn is_response(self) -> bool {
        matches!(self, Self::Response(_))
    }

    /// What a person means to do, in words that can follow "to".
    pub fn purpose(self) -> &'static str {
        match self {
            Self::Words => "edit a message",
            Self::Response(Response::Reaction) => "change a reaction",
            Self::Whole => "delete a message",
        }
    }

    /// What a person did to a message, as in "you edited that message".
    pub fn verb(self) -> &'static str {
        match self {
            Self::Words => "edited",
            Self::Response(Response::Reaction) => "reacted to",
            Self::Whole => "deleted",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REACTION: Aspect = Aspect::Response(Response::Reaction);

    #[test]
    fn each_amendment_counts_only_from_those_who_may_send_it() {
        let counts = |it: Payload| [false, true].map(|is_author| it.traits().counts(is_author));
        assert_eq!(counts(Payload::edit(1, "berth 5")), [false, true]);
        assert_eq!(counts(Payload::deletion(1)), [false, true]);
        assert_eq!(counts(Payload::admin_deletion(1)), [true, true]);
        assert_eq!(counts(Payload::reaction(1, "x".repeat(EMOJI_BYTES))), [true, true]);
        assert_eq!(counts(Payload::reaction(1, "x".repeat(EMOJI_BYTES + 1))), [false, false]);

        let joined = [Payload::text("ahoy").to_bytes(), Payload::admin_deletion(1).to_bytes()];
        assert!(Payload::needs_admin(&joined.concat()) && !Payload::needs_admin(&joined[0]));
        assert!(!Payload::needs_admin(&Payload::deletion(1).to_bytes()));
    }

    #[test]
    fn a_reactions_limit_is_worded_as_it_is_held() {
        let limits = Payload::reaction(1, "").traits().limits;
        assert_eq!(limits, format!("a reaction is at most {EMOJI_BYTES} bytes"));
    }

    #[test]
    fn an_erasure_is_final_and_otherwise_the_later_in_the_log_wins() {
        for aspect in [Aspect::Words, REACTION] {
            assert!(aspect.supersedes(8, (aspect, 7)) && !aspect.supersedes(6, (aspect, 7)));
        }
        assert!(Aspect::Whole.supersedes(6, (Aspect::Words, 7)));
        assert!(!Aspect::Words.supersedes(8, (Aspect::Whole, 7)));
        assert!(Aspect::Whole.contends_with(Aspect::Words) && REACTION.contends_with(REACTION));
        assert!(!REACTION.contends_with(Aspect::Words) && !Aspect::Whole.contends_with(REACTION));
    }
}
