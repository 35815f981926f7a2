//! Letting a device into an epoch: its Welcome, and the tree as it was then. Any node can.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{Enter, Reason};
use hawser_protocol::{About, Denial};

use super::Sequencer;
use super::loading::{Operation, out_of_reach};
use crate::history::Stream;
use crate::job::Work;
use crate::origin::Origin;
use crate::output::{Output, Purpose, Ticket};
use crate::state::stranger;
use crate::trees::Tree;

impl Sequencer {
    pub(super) fn enter(&mut self, to: Origin, about: About, enter: Enter) -> Result<(), Denial> {
        let group = self.state.group(enter.group).ok_or_else(stranger)?;
        let (epoch, welcomed) = if enter.rejoin {
            let seat = group.seat(to.device)?;
            let earliest = enter.epoch.max(seat.epoch).max(group.checkpoints.earliest_epoch());
            (if enter.epoch == 0 { group.epoch() } else { earliest.min(group.epoch()) }, false)
        } else {
            let seat =
                self.state.last_span_in(to.device, enter.group, |it| it.epoch <= enter.epoch);
            let seat = seat.filter(|seat| seat.epoch == enter.epoch).ok_or_else(stranger)?;
            (seat.epoch, seat.record > 0)
        };
        // Whoever starts a load pays for the tree that it holds. The others only wait for it.
        let is_loading = self.loads.contains_key(&(enter.group, epoch));
        let bytes = if is_loading { 0 } else { group.checkpoints.tree_bytes() as usize };
        let debt = self.lend(to.device, bytes);
        self.with_tree(enter.group, epoch, Operation::Enter { to, about, welcomed, debt });
        Ok(())
    }

    pub(super) fn admit(&mut self, to: Origin, about: About, welcomed: bool, tree: Arc<Tree>) {
        if !welcomed {
            return self.start_entry(to, about, tree, None);
        }
        let debt = self.lend(to.device, 0);
        self.out.push_back(Output::Read {
            shard: self.state.layout.group_shard(about.group),
            stream: Stream::Welcomes(about.group),
            numbers: tree.epoch()..=tree.epoch(),
            ticket: Ticket(Purpose::Welcome { to, about, tree, debt }),
        });
    }

    fn start_entry(&mut self, to: Origin, about: About, tree: Arc<Tree>, welcomes: Option<Bytes>) {
        let shard = self.state.shard(self.state.layout.group_shard(about.group));
        let time_tag = shard.continuity.tag_at(tree.start.time_ms);
        let lineage = self.lineage(about.group).map(Box::new);
        self.start(Work::Entry { to, about, tree, time_tag, welcomes, lineage });
    }

    pub(super) fn welcome_read(
        &mut self,
        to: Origin,
        about: About,
        tree: Arc<Tree>,
        welcomes: Option<Bytes>,
    ) {
        match welcomes {
            Some(_) => self.start_entry(to, about, tree, welcomes),
            None if tree.start.time_ms < self.retention().horizon_ms(self.now.wall_ms) => {
                self.refuse(to, about, Reason::Expired.because("the Welcome has expired; rejoin"));
            }
            None => self.refuse(to, about, out_of_reach()),
        }
    }
}
