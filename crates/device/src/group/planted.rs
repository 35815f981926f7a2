//! The planted `fork`: a device takes its own commit for accepted, and never sends it.

use hawser_protocol::wire::{CommitBody, Record, record::Body, request::Kind};

use super::Group;
use crate::context::Scope;

impl Group {
    pub(super) fn take_own_commit_for_granted(&mut self, cx: &mut Scope) {
        let offered =
            self.pending_commits.commit.as_ref().and_then(|offer| offer.request.kind.clone());
        let Some(Kind::Commit(offered)) = offered else { return };
        let body = CommitBody {
            committer: cx.device.id,
            epoch: offered.epoch + 1,
            commit: offered.commit,
            proposals: offered.proposals,
            signature: offered.signature,
            ..CommitBody::default()
        };
        let (number, time_ms) = (self.feed.cursor(), cx.device.log_ms());
        let body = Some(Body::Commit(body));
        self.handle_record(
            &Record { group: cx.group, number, time_ms, body, ..Record::default() },
            &mut Default::default(),
            cx,
        );
    }
}
