//! The refusals that a cold start accounts for, each only until the operator has answered it.
//!
//! A refusal may be on its way as she answers, so it is judged by when its link was dialled.

use hawser_protocol::wire::Reason;
use hawser_relay::admin::AccountQuery;
use hawser_relay::node::Node;

use super::World;
use crate::dice::DAY_MS;

/// The last time that the operator saw the holds end.
#[derive(Default)]
pub(super) struct Answer {
    /// How often a disk had logged a hold by then.
    holds: u64,
    /// The last link that had been dialled.
    link: u64,
}

/// Scenes skip days by putting every clock forward, and the operator then confirms the true time.
pub(super) fn confirm_any_leap(node: &mut Node, true_ms: u64) {
    if !node.unconfirmed_leap().is_zero() {
        node.confirm_time(true_ms);
    }
}

impl World {
    /// Notes that the operator's answer is in force, if none of these servers holds anything.
    pub(crate) fn note_answer(&mut self, survivors: &[usize]) {
        let is_clear = |server: &usize| {
            let server = &self.servers[*server];
            server.cluster().is_some_and(|it| it.restart_nonce() == 0)
                && server
                    .node()
                    .is_some_and(|it| it.is_serving() && it.cluster().restart_nonce() == 0)
        };
        if survivors.iter().all(is_clear) && self.holds() != self.answer.holds {
            self.answer = Answer { holds: self.holds(), link: self.links_made };
        }
    }

    /// Registers each invitation that a cold start has voided for want of that, as `hawser invite`
    /// would have done at first, and has its user try again.
    pub(crate) fn register_voided_invitations(&mut self, server: usize) {
        for index in 0..self.phones.len() {
            let phone = &self.phones[index];
            let reason = phone.device.rejection().map(|it| it.reason);
            if !matches!(reason, Some(Reason::RolledBack | Reason::Held)) {
                continue;
            }
            let (grant, online) = (phone.invitation.grant.clone(), phone.online);
            let (query, mut is_listed) = (AccountQuery::Id(phone.device.account()), false);
            self.coverage.hit("recovery: an invitation is registered after a cold start");
            self.with_node(server, |node| {
                let mut listed =
                    node.inspect_accounts(&query).into_iter().flat_map(|it| it.invitations);
                is_listed = listed.any(|it| it.key == grant.key[..]);
                node.submit_for_operator(grant.into());
            });
            if is_listed && self.phones[index].invitation.link.is_none() {
                self.phones[index].registered_by_link.get_or_insert(self.links_made);
            }
            self.set_online(index, online);
        }
    }

    /// Whether a cold start accounts for a refusal that has come to a phone over this link.
    pub(super) fn is_refusal_due(&mut self, index: usize, link: u64, reason: Reason) -> bool {
        let holds = self.holds();
        let is_unanswered = holds != self.answer.holds || link <= self.answer.link;
        let phone = &self.phones[index];
        let is_connection = |it: &(_, _)| matches!(it.1, hawser_client::Event::Connected { .. });
        let has_enrolled = phone.diary.events.iter().any(is_connection);
        match reason {
            // An invitation waits, and so does a phone by whose clock the list of nodes has expired.
            Reason::Held => is_unanswered && (!has_enrolled || phone.clock_ms > DAY_MS as i64),
            // One that the relays do not know is void until it has been registered.
            Reason::RolledBack => {
                holds > 0 && !has_enrolled && phone.registered_by_link.is_none_or(|it| link <= it)
            }
            _ => false,
        }
    }

    fn holds(&mut self) -> u64 {
        (0..self.servers.len()).map(|server| self.log_disk(server).tally.holds).sum()
    }
}
