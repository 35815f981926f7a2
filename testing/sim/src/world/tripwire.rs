//! Counting what servers do, and stopping the clock just as one does something delicate.

use super::World;
use super::servers::{End, Process};

/// A step of storage or recovery, at which a fault can be made to strike.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Moment {
    LogWrite,
    Acknowledgement,
    FileWrite,
    Seal,
    Snapshot,
    Trim,
    Install,
    Repair,
    Recode,
    VoterChange,
    ColdStart,
}

#[rustfmt::skip]
pub(crate) const MOMENTS: [Moment; 11] = {
    use Moment::*;
    [LogWrite, Acknowledgement, FileWrite, Seal, Snapshot, Trim, Install, Repair, Recode,
     VoterChange, ColdStart]
};

pub(super) struct Tripwire {
    moment: Moment,
    /// For each server, how many such moments it had had.
    before: Vec<u64>,
}

impl World {
    /// Has [`World::run_until`] stop at the next such moment on any server.
    pub(crate) fn set_tripwire(&mut self, moment: Option<Moment>) {
        self.tripwire = moment.map(|moment| {
            let before = (0..self.servers.len()).map(|server| self.moments(server, moment));
            Tripwire { moment, before: before.collect() }
        });
    }

    pub(super) fn trips(&mut self, server: usize) -> bool {
        let Some(moment) = self.tripwire.as_ref().map(|it| it.moment) else { return false };
        let count = self.moments(server, moment);
        let passed = |it: &mut Tripwire| count > std::mem::replace(&mut it.before[server], count);
        self.tripwire.take_if(passed).is_some()
    }

    fn moments(&mut self, server: usize, moment: Moment) -> u64 {
        let log = self.log_disk(server).tally;
        let Some(node) = self.servers[server].node() else { return u64::MAX };
        match moment {
            Moment::LogWrite => log.writes,
            Moment::Acknowledgement => node.stats().records,
            Moment::FileWrite => self.servers[server].stores,
            Moment::Seal => node.archive().stats().fragments_written,
            Moment::Snapshot => node.stats().snapshots,
            Moment::Trim => log.trims,
            Moment::Install => log.installs,
            Moment::Repair => node.archive().stats().repairs,
            Moment::Recode => node.archive().stats().recodes,
            Moment::VoterChange => log.swaps,
            Moment::ColdStart => log.cold_starts,
        }
    }

    /// Ends every process, and adds all that the servers did to the coverage.
    pub(crate) fn shut_down(&mut self) {
        (0..self.edges.len()).for_each(|edge| self.stop_edge(edge, End::Killed));
        for server in 0..self.servers.len() {
            self.stop(server, End::Killed);
            let log = self.log_disk(server).tally;
            for (name, hits) in [
                ("log: synced writes", log.writes),
                ("log: trims", log.trims),
                ("recovery: a replica writes a founding or a cold start", log.cold_starts),
                ("recovery: a replica writes a change of voters", log.swaps),
                ("recovery: a new leader overwrites entries", log.truncations),
                ("recovery: a snapshot comes from a peer", log.installs),
            ] {
                self.coverage.add(name, hits);
            }
        }
    }

    pub(super) fn count(&mut self, process: &Process) {
        let (node, mut archive) = (process.node.stats(), process.node.archive().stats());
        archive.add_reader(&process.history.core.stats());
        let gateways = || process.porters.iter().map(|porter| porter.gateway.stats());
        for (name, hits) in [
            ("log: snapshots", node.snapshots),
            ("relay: requests refused for overload", node.overloads),
            ("relay: requests refused until history is stored", node.backlog_refusals),
            ("relay: live deliveries", gateways().map(|it| it.live_deliveries).sum()),
            ("relay: deliveries from history", gateways().map(|it| it.history_deliveries).sum()),
            ("relay: a reader falls behind", gateways().map(|it| it.fell_behind).sum()),
            ("archive: fragments synced", archive.fragments_written),
            ("archive: fetches from a keeper", archive.fetches_kept),
            ("archive: fetches from fragments", archive.fetches_direct),
            ("archive: fetches that had to be decoded", archive.fetches_decoded),
            ("archive: reads that found too few nodes", archive.reads_failed),
            ("archive: failed writes", node.disk_faults),
            ("recovery: a damaged fragment is found", archive.fragments_damaged),
            ("recovery: a segment is repaired", archive.repairs),
            ("recovery: a segment is coded afresh", archive.recodes),
            ("recovery: a layout is given up", archive.replans),
        ] {
            self.coverage.add(name, hits);
        }
    }
}
