//! Which of the node's answers an edge is sent, and in which lane. No person's can delay another's
//! for long, or have the edge cut off.

use std::time::{Duration, Instant};

use hawser_protocol::AccountId;
use hawser_protocol::wire::{Message, Notice, notice::Kind};

use super::pieces::SentPieces;
use super::stream::Lane;
use super::wire::{Down, Form};
use crate::answer_quota::{AnswerQuota, list_bytes, refusable};
use crate::link::{Caller, Update};
use crate::overload::{Overload, Refusals};

/// With this much unsent in a lane that is not live, what would be added is dropped. It is asked for again.
pub(super) const BULK_BYTES: usize = 128 << 20;
/// So are lists beyond this in the live lane, which is well short of what cuts an edge off.
const LIST_BYTES: usize = 16 << 20;
/// One person's share of the link for large answers. Two devices can fetch files at their full rate.
const MEGABYTES_PER_S: u64 = 10;

#[derive(Debug, Default)]
pub(super) struct Answers {
    quota: AnswerQuota<AccountId, MEGABYTES_PER_S>,
    pieces: SentPieces,
}

impl Answers {
    /// What to send for a notice, given the weight of each lane. None of that may be left out.
    pub(super) fn items(
        &mut self,
        now: Instant,
        (caller, person): (Caller, AccountId),
        notice: &Notice,
        form: Form,
        weights: [usize; 3],
    ) -> Vec<(Lane, Down)> {
        let (about, whole) =
            (refusable(notice), |it| Down::Update(Update::Notify(caller, Box::new(it))));
        // Lists keep their order with the changes to them, which are live.
        let (lane, bytes, most) = match about {
            Some(_) => (Lane::Answers, notice.encoded_len(), BULK_BYTES),
            None => (Lane::Live, list_bytes(notice), LIST_BYTES),
        };
        let bytes = bytes - self.pieces.saved_bytes(notice);
        if (bytes > 0 && weights[lane as usize] >= most) || !self.quota.admit(|| person, bytes, now)
        {
            let (why, wait) = (Overload::UnreadAnswers, Duration::from_secs(1));
            let refusal = about.map(|it| Refusals::default().refuse(it, why, wait));
            return Vec::from_iter(refusal.map(|it| (Lane::Live, whole(it.into()))));
        }
        match &notice.kind {
            Some(Kind::Entry(entry)) if form == Form::Packed => self
                .pieces
                .split(now, caller, entry.clone())
                .into_iter()
                .map(|it| (lane, it))
                .collect(),
            _ => vec![(lane, whole(notice.clone()))],
        }
    }

    /// Forgets what is old. Returns an item for the lane of answers, if the edge must too.
    pub(super) fn expire(&mut self, now: Instant) -> Option<Down> {
        self.quota.forget_rested(now);
        self.pieces.expire(now)
    }
}
