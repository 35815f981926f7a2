//! Getting the additions whose askers have gone quiet ready for another member's turn.

use bytes::Bytes;
use hawser_mls::KeyPackage;
use hawser_protocol::rules::judge_addition;
use hawser_protocol::wire::Addition;
use hawser_protocol::{Denial, GroupId};

use super::Sequencer;
use crate::history::Stream;
use crate::output::{Output, Purpose, Ticket};
use crate::state::ClaimId;
use crate::trees::Tree;
use crate::turn_terms::ForeignAdd;

impl Sequencer {
    /// Judges each addition that has been abandoned, and looks for its key package.
    pub(super) fn adopt_additions(&mut self, group: GroupId, tree: &Tree) -> Result<(), Denial> {
        let now = self.now;
        let (scheduler, state) = self.scheduler_and_state(group)?;
        scheduler
            .additions
            .drop_revoked(|device| state.has_ended(device) || scheduler.tip.has_revocation(device));
        for addition in scheduler.abandoned_additions(now.instant) {
            let Addition { asker, device, claim, .. } = addition;
            if judge_addition(&tree.public, &addition).is_err() {
                self.scheduler(group)?.additions.forget(&addition);
                continue;
            }
            match self.state.claimed(ClaimId { device, claimer: asker, id: claim }, now.wall_ms) {
                Some(number) => self.out.push_back(Output::Read {
                    ticket: Ticket(Purpose::Addition { group, addition, number }),
                    shard: self.state.layout.device_shard(device),
                    stream: Stream::KeyPackages(device),
                    numbers: number..=number,
                }),
                None => self.supply_addition(group, &addition, None),
            }
        }
        Ok(())
    }

    /// Gives an addition the one-time package that its asker claimed, or else the last resort. So it
    /// takes none from the shelf, and nobody can use up another's share.
    pub(super) fn supply_addition(
        &mut self,
        group: GroupId,
        addition: &Addition,
        one_time: Option<Bytes>,
    ) {
        let device = self.state.active(addition.device).ok();
        let device = device.filter(|it| !self.state.has_blocked(it.account, addition.asker));
        let package = device.map(|device| one_time.unwrap_or_else(|| device.last_resort.clone()));
        let until_ms = self.now.wall_ms + ForeignAdd::MARGIN_MS;
        let checked = package.and_then(|package| {
            let parsed = KeyPackage::from_bytes(&package).ok()?;
            let add = ForeignAdd::new(addition.asker, addition.device, &parsed);
            self.check_foreign_add(&add, until_ms).ok().map(|()| (package, add))
        });
        let Ok(scheduler) = self.scheduler(group) else { return };
        match checked {
            Some((package, add)) => scheduler.additions.supply(addition, package, add),
            None => scheduler.additions.forget(addition),
        }
    }
}
