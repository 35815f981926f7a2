//! The last people whom the device has seen go from a group.
//!
//! A restart from a later epoch than the device's may still lack that, if a rollback has lost it.

use std::collections::VecDeque;

use hawser_protocol::AccountId;
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::store::{Part, encode};
use crate::trust::roster::Verdict;

const REMEMBERED: usize = 128;

/// Each is the high half of an account's id, which is part of a hash already.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::group) struct Struck(VecDeque<u64>);

impl Struck {
    pub(super) fn save(&self) -> Option<Vec<u8>> {
        (!self.0.is_empty()).then(|| encode(self))
    }

    pub(super) fn note(&mut self, verdict: &Verdict, cx: &mut Scope) {
        if !verdict.change.struck.is_empty() {
            self.0.extend(verdict.change.struck.iter().map(|it| it.account.high));
            self.0.drain(..self.0.len().saturating_sub(REMEMBERED));
            cx.touch(Part::Struck);
        }
    }

    pub(super) fn forget(&mut self, cx: &mut Scope) {
        if !std::mem::take(&mut self.0).is_empty() {
            cx.touch(Part::Struck);
        }
    }

    pub(in crate::group) fn contains(&self, account: AccountId) -> bool {
        self.0.contains(&account.high)
    }
}
