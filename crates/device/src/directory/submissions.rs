//! A clerk's grants and amendments that this device has passed on, and the relays' answers. None is saved.

use std::collections::BTreeMap;

use hawser_protocol::wire::{Refusal, Request, request::Kind};
use hawser_protocol::{Denial, DeviceId};

/// By the number that a refusal would bear.
#[derive(Debug, Default)]
pub(crate) struct Submissions(BTreeMap<u64, Submission>);

#[derive(Debug)]
struct Submission {
    revoked: Option<DeviceId>,
    answer: Option<Result<(), Denial>>,
}

impl Submissions {
    pub(crate) fn note_sent(&mut self, request: &Request) {
        let revoked = if let Some(Kind::Amend(it)) = &request.kind { it.revoked() } else { None };
        self.0.entry(request.about().number).or_insert(Submission { revoked, answer: None });
    }

    /// Returns whether the refusal is of a submission.
    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal) -> bool {
        let Some(submission) = self.0.get_mut(&refusal.number) else { return false };
        if refusal.reason().is_final() {
            submission.answer.get_or_insert(Err(refusal.reason().because(&refusal.detail)));
        }
        true
    }

    pub(crate) fn handle_revoked(&mut self, device: DeviceId) {
        for submission in self.0.values_mut().filter(|it| it.revoked == Some(device)) {
            submission.answer = Some(Ok(()));
        }
    }

    pub(crate) fn answer(&self, request: &Request) -> Option<Result<(), Denial>> {
        self.0.get(&request.about().number)?.answer.clone()
    }

    pub(crate) fn forget(&mut self, request: &Request) {
        self.0.remove(&request.about().number);
    }
}
