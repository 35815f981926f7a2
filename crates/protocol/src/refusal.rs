//! Saying no: why, and to which request.

use std::fmt;

use crate::attachment::digest_number;
use crate::wire::{DatedPost, GroupId, Notice, Reason, Refusal, Request, Subject, request::Kind};

/// Why something was refused, before it is known of which request.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Denial {
    /// For programs.
    pub reason: Reason,
    /// For people.
    pub detail: String,
}

impl Denial {
    /// The "not now" for a commit by a person whom an operator has suspended. Unlike any other, it
    /// may last for good, so a device recognises it.
    pub fn suspended_by_operator() -> Self {
        Reason::Overloaded.because("an operator has suspended this person's commits")
    }

    /// The "no" for an addition of somebody who has blocked its asker.
    pub fn blocked() -> Self {
        Reason::Blocked.because("this person has blocked you from adding them")
    }
}

impl Reason {
    /// A denial for this reason.
    pub fn because(self, detail: impl fmt::Display) -> Denial {
        Denial { reason: self, detail: detail.to_string() }
    }

    /// Whether this means "no", and not "not now".
    pub fn is_final(self) -> bool {
        match self {
            Self::Unavailable
            | Self::Overloaded
            | Self::WrongEpoch
            | Self::OutOfOrder
            | Self::Halted
            | Self::Queued
            | Self::NotAMember
            | Self::Seating
            | Self::Full => false,
            Self::Malformed
            | Self::UnsupportedVersion
            | Self::TooLarge
            | Self::BadCredential
            | Self::Expired
            | Self::InvitationUsed
            | Self::Revoked
            | Self::UnknownDevice
            | Self::NoKeyPackage
            | Self::GroupExists
            | Self::Invalid
            | Self::Forbidden
            | Self::RolledBack
            | Self::Held
            | Self::HandleTaken
            | Self::Blocked => true,
        }
    }
}

impl From<hawser_mls::Error> for Denial {
    fn from(error: hawser_mls::Error) -> Self {
        use hawser_mls::{Error, Violation};
        match error {
            Error::Malformed(_) => Reason::Malformed,
            Error::Invalid(Violation::CredentialRefused) => Reason::BadCredential,
            Error::Invalid(Violation::Lifetime) => Reason::Expired,
            Error::Invalid(Violation::LeafTooLarge) => Reason::TooLarge,
            _ => Reason::Invalid,
        }
        .because(error)
    }
}

/// Enough of a request to refuse it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct About {
    /// Its kind.
    pub subject: Subject,
    /// See [`Refusal::group`].
    pub group: GroupId,
    /// See [`Refusal::number`].
    pub number: u64,
}

impl About {
    /// A request that names no group and has no number.
    pub fn subject(subject: Subject) -> Self {
        Self { subject, group: GroupId::default(), number: 0 }
    }

    /// The refusal of this request.
    pub fn refusal(self, denial: Denial) -> Refusal {
        Refusal {
            subject: self.subject.into(),
            reason: denial.reason.into(),
            group: self.group,
            number: self.number,
            detail: denial.detail,
            retry_after_ms: 0,
            blockers: Vec::new(),
            direct_generation: None,
        }
    }

    /// The notice that refuses this request.
    pub fn refuse(self, denial: Denial) -> Notice {
        self.refusal(denial).into()
    }
}

impl Request {
    /// What a refusal of this request would say about it.
    pub fn about(&self) -> About {
        let none = GroupId::default();
        let (subject, group, number) = match &self.kind {
            None
            | Some(Kind::Ping(_) | Kind::Credit(_) | Kind::Offers(_) | Kind::PackedPost(_)) => {
                (Subject::Connection, none, 0)
            }
            Some(Kind::ChunkCredit(_) | Kind::Resume(_)) => (Subject::Connection, none, 0),
            Some(Kind::Hello(_)) => (Subject::Hello, none, 0),
            Some(Kind::Post(post) | Kind::DatedPost(DatedPost { post, .. })) => {
                (Subject::Post, post.group, post.header().map_or(0, |header| header.sequence))
            }
            Some(Kind::Follow(follow)) => (Subject::Follow, follow.group, 0),
            Some(Kind::Unfollow(unfollow)) => (Subject::Follow, unfollow.group, 0),
            Some(Kind::ReadRange(read)) => (Subject::ReadRange, read.group, read.first),
            Some(Kind::PostGapNote(post)) => (Subject::PostGapNote, post.group, 0),
            Some(Kind::ReadGapAnswer(read)) => (Subject::ReadGapAnswer, read.group, read.next),
            Some(Kind::Enter(enter)) => (Subject::Enter, enter.group, enter.epoch),
            Some(Kind::Create(create)) => (Subject::Create, create.group, 0),
            Some(Kind::OfferSeats(offer)) => (Subject::OfferSeats, offer.group, 0),
            Some(Kind::Ask(ask)) => (Subject::Ask, ask.group, 0),
            Some(Kind::Propose(propose)) => (Subject::Propose, propose.group, propose.epoch),
            Some(Kind::Commit(commit)) => (Subject::Commit, commit.group, commit.epoch),
            Some(Kind::Stock(stock)) => (Subject::Stock, none, stock.batch),
            Some(Kind::Claim(claim)) => (Subject::Claim, none, claim.id),
            Some(Kind::Lookup(lookup)) => (Subject::Lookup, none, lookup.id),
            Some(Kind::Amend(amendment)) => (Subject::Amend, none, amendment.number()),
            Some(Kind::GiveBack(it)) => {
                (Subject::Amend, none, it.amendment.as_ref().map_or(0, |it| it.number()))
            }
            Some(Kind::PushReport(report)) => (Subject::Push, none, report.id),
            Some(Kind::Sleep(_)) => (Subject::Push, none, 0),
            Some(Kind::LastKnown(known)) => (Subject::LastKnown, known.group, 0),
            Some(Kind::Hold(_)) => (Subject::Hold, none, 0),
            Some(Kind::BlockList(list)) => (Subject::BlockList, none, list.version),
            Some(Kind::Register(grant)) => (Subject::Amend, none, digest_number(&grant.signature)),
            Some(Kind::Upload(it)) => (Subject::Upload, it.group, digest_number(&it.digest)),
            Some(Kind::Fetch(it)) => (Subject::Fetch, it.group, digest_number(&it.digest)),
        };
        About { subject, group, number }
    }
}
