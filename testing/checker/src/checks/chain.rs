//! P3 and P5: all who saw an epoch saw the same one.

use std::collections::BTreeMap;

use hawser_workload::{DeviceId, Time};
use rustc_hash::FxHashSet;

use super::scope::Scope;
use crate::event::{Commit, Digest, Entry, Event};
use crate::measures::CommitCost;
use crate::record::Seen;
use crate::violation::Promise;

/// A group's epochs, each as its first witness in the record saw it.
pub(super) struct Chain<'a> {
    pub(super) links: BTreeMap<u64, Link<'a>>,
}

pub(super) struct Link<'a> {
    /// The relay had accepted its commit by this instant.
    pub(super) first_seen: Time,
    hash: (DeviceId, Digest),
    pub(super) entry: Option<(DeviceId, &'a Entry)>,
    pub(super) commit: Option<(DeviceId, &'a Commit)>,
}

impl<'a> Chain<'a> {
    pub(super) fn read(scope: &mut Scope<'_>, events: &'a [Seen]) -> Self {
        let mut chain = Self { links: BTreeMap::new() };
        let mut refused = FxHashSet::default();
        for seen in events {
            match &seen.event {
                Event::Entered(entry) => chain.entered(scope, seen, entry),
                Event::Committed(commit) => chain.committed(scope, seen, commit),
                Event::Refused { commit } => drop(refused.insert(*commit)),
                _ => {}
            }
        }
        for (epoch, _) in chain.links.iter().filter(|(_, link)| refused.contains(&link.hash.1)) {
            let what = format_args!("the commit of epoch {epoch} was refused, and yet applied");
            scope.flag(Promise::OneCommit, what);
        }
        chain
    }

    pub(super) fn entries(&self) -> impl Iterator<Item = &'a Entry> {
        self.links.values().filter_map(|link| Some(link.entry?.1))
    }

    /// The first epoch after `epoch` that removed someone, and when it was first seen.
    pub(super) fn next_removal(&self, epoch: u64) -> Option<(u64, Time)> {
        let later = self.links.range(epoch.saturating_add(1)..);
        let removes = |link: &Link<'_>| match link.commit {
            Some((_, commit)) if !commit.hostile => !commit.removed.is_empty(),
            _ => link.entry.is_some_and(|(_, entry)| entry.removal),
        };
        later
            .filter(|(_, link)| removes(link))
            .map(|(&epoch, link)| (epoch, link.first_seen))
            .next()
    }

    fn link(
        &mut self,
        scope: &mut Scope<'_>,
        seen: &Seen,
        epoch: u64,
        hash: Digest,
    ) -> &mut Link<'a> {
        let device = seen.device;
        let new = Link { first_seen: seen.t, hash: (device, hash), entry: None, commit: None };
        let link = self.links.entry(epoch).or_insert(new);
        link.first_seen = link.first_seen.min(seen.t);
        let (witness, known) = link.hash;
        if known != hash {
            let what =
                format_args!("at epoch {epoch}, {witness} has commit {known}, {device} {hash}");
            scope.flag(Promise::OneCommit, what);
        }
        link
    }

    fn entered(&mut self, scope: &mut Scope<'_>, seen: &Seen, entry: &'a Entry) {
        let (device, epoch) = (seen.device, entry.epoch);
        scope.findings.measures.counts.entries += 1;
        let link = self.link(scope, seen, epoch, entry.commit);
        let (witness, known) = *link.entry.get_or_insert((device, entry));
        if (known.secret, known.roster) != (entry.secret, entry.roster) {
            let which = if known.secret == entry.secret { "roster" } else { "secret" };
            let what = format_args!("{witness} and {device} differ on epoch {epoch}'s {which}");
            scope.flag(Promise::SameSecrets, what);
        }
    }

    fn committed(&mut self, scope: &mut Scope<'_>, seen: &Seen, commit: &'a Commit) {
        let (device, at) = (seen.device, seen.t);
        let Commit { epoch, encryptions, bytes, repair, .. } = *commit;
        let link = self.link(scope, seen, epoch, commit.commit);
        if let Some((rival, _)) = link.commit.replace((device, commit)) {
            let what =
                format_args!("{rival} and {device} each had a commit accepted for epoch {epoch}");
            scope.flag(Promise::OneCommit, what);
        }
        let measured = scope.group.name.is_some() && scope.measured(at);
        let measures = &mut scope.findings.measures;
        measures.counts.commits += 1;
        measures.counts.removals += commit.removed.len() as u64;
        if measured {
            measures.commits.push(CommitCost {
                group: scope.id,
                at,
                epoch,
                encryptions,
                bytes,
                repair,
            });
        }
    }
}
