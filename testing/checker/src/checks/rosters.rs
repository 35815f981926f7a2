//! Who was a member at each epoch, worked out from the founders and the commits alone.
//!
//! This needs every device's events. With it come P3 (no gaps), P4 (each member entered each of
//! its epochs, and no other), P5 (the roster that members hold is the true one) and P13.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_workload::{Change, DeviceId, Tree};
use rustc_hash::FxHashSet;

use super::chain::Chain;
use super::poison::Poison;
use super::scope::Scope;
use super::seat::Seat;
use crate::event::{Commit, Roster};
use crate::violation::Promise;

/// The end of a membership that has not ended.
const OPEN: u64 = u64::MAX;

pub(super) struct Rosters {
    /// Each device that was ever a member, with its runs of epochs in order.
    pub(super) spans: BTreeMap<DeviceId, Vec<Range<u64>>>,
}

impl Rosters {
    /// `None` if the run ended behind, before a committer had heard of its own commit. What that
    /// commit changed is then unknown, and guessing would make a late device look like a fork.
    pub(super) fn replay(
        scope: &mut Scope<'_>,
        chain: &Chain<'_>,
        seats: &[Seat<'_>],
        poison: Option<&Poison<'_>>,
    ) -> Option<Self> {
        // Nobody need have entered this one. If it changed the roster unseen, later rosters show that.
        let poisoned = poison.map(|poison| poison.epoch);
        let first = chain.links.keys().next().copied().unwrap_or(0);
        let mut rosters = Self { spans: BTreeMap::new() };
        let mut roster = Roster::default();
        for &founder in &scope.group.founders {
            rosters.spans.entry(founder).or_default().push(first..OPEN);
            roster.add(founder);
        }
        let (mut previous, mut last_owed, mut is_known) = (first, first, true);
        for (&epoch, link) in &chain.links {
            let owed = link.first_seen <= scope.setting.ended;
            match link.commit {
                Some((device, commit)) => rosters.apply(scope, &mut roster, device, commit),
                None if epoch == first => {}
                // The run ended before its committer heard, so nothing more can be known.
                None if !owed => break,
                None => {
                    // Members' rosters are still compared with each other.
                    is_known = false;
                    scope.owe(Promise::OneCommit, format_args!("nobody committed epoch {epoch}"));
                    if scope.setting.is_behind {
                        return None;
                    }
                }
            }
            if epoch > previous + 1 + u64::from(poisoned == Some(previous + 1)) {
                scope.flag(Promise::OneCommit, format_args!("epoch {epoch} follows {previous}"));
            }
            if let Some((device, _)) =
                link.entry.filter(|(_, entry)| is_known && entry.roster != roster)
            {
                let what =
                    format_args!("{device}'s roster at {epoch} is not what the commits make");
                scope.flag(Promise::SameSecrets, what);
            }
            (previous, last_owed) = (epoch, if owed { epoch } else { last_owed });
        }
        for (&device, spans) in &rosters.spans {
            entered_all(scope, device, spans, Seat::of(seats, device), last_owed);
        }
        seats.iter().for_each(|seat| rosters.entered_no_other(scope, seat, last_owed));
        changes_were_asked_for(scope, chain);
        healthy_tree_is_cheap(scope, chain, poisoned.unwrap_or(OPEN));
        Some(rosters)
    }

    pub(super) fn spans(&self, device: DeviceId) -> &[Range<u64>] {
        self.spans.get(&device).map_or(&[], Vec::as_slice)
    }

    fn member(&self, device: DeviceId, epoch: u64) -> bool {
        self.spans(device).iter().any(|span| span.contains(&epoch))
    }

    fn apply(&mut self, scope: &mut Scope<'_>, roster: &mut Roster, by: DeviceId, commit: &Commit) {
        let epoch = commit.epoch;
        let rejoins = commit.added.contains(&by) && scope.may_expire();
        if !self.member(by, epoch.saturating_sub(1)) && !rejoins {
            scope.flag(
                Promise::Immediately,
                format_args!("{by}, no member, committed epoch {epoch}"),
            );
        }
        let removed = commit.removed.iter().map(|&device| (device, false));
        for (device, adds) in removed.chain(commit.added.iter().map(|&device| (device, true))) {
            let spans = self.spans.entry(device).or_default();
            match (spans.last_mut().filter(|span| span.end == OPEN), adds) {
                (Some(span), false) => {
                    span.end = epoch;
                    roster.remove(device);
                }
                (None, true) => {
                    spans.push(epoch..OPEN);
                    roster.add(device);
                }
                _ => {
                    let what = format_args!("epoch {epoch} adds or removes {device} a second time");
                    scope.flag(Promise::SameSecrets, what);
                }
            }
        }
    }

    fn entered_no_other(&self, scope: &mut Scope<'_>, seat: &Seat<'_>, last: u64) {
        let (device, spans) = (seat.device, self.spans(seat.device));
        for epoch in seat.entries.iter().map(|(_, entry)| entry.epoch) {
            if epoch <= last && !spans.iter().any(|span| span.contains(&epoch)) {
                let removed = spans.iter().any(|span| span.end <= epoch);
                let promise =
                    if removed { Promise::RemovedCannotRead } else { Promise::SameSequence };
                scope.flag(promise, format_args!("{device}, no member, entered epoch {epoch}"));
            }
        }
        for &(_, epoch) in &seat.removals {
            if epoch <= last && !spans.iter().any(|span| span.end == epoch) {
                let what = format_args!("{device} left at epoch {epoch}, which did not remove it");
                scope.flag(Promise::SameSequence, what);
            }
        }
    }
}

/// A member entered each of its epochs up to `last`, and learnt of each removal.
fn entered_all(
    scope: &mut Scope<'_>,
    device: DeviceId,
    spans: &[Range<u64>],
    seat: Option<&Seat<'_>>,
    last: u64,
) {
    let mut entered: Vec<u64> =
        seat.iter().flat_map(|seat| &seat.entries).map(|(_, entry)| entry.epoch).collect();
    entered.sort_unstable();
    let excused = |epoch| seat.is_some_and(|seat| seat.excused(epoch));
    let kept_out = |epoch| seat.is_some_and(|seat| seat.was_kept_out(epoch));
    for span in spans {
        for epoch in span.start..span.end.min(last + 1) {
            if entered.binary_search(&epoch).is_err() && !excused(epoch) && !kept_out(epoch) {
                scope.owe(
                    Promise::SameSequence,
                    format_args!("{device} never entered epoch {epoch}"),
                );
                if epoch == span.start && !scope.setting.is_behind {
                    scope.flag(
                        Promise::Saved,
                        format_args!("{device}, added at {epoch}, never joined"),
                    );
                }
            }
        }
        let end = span.end;
        let told = seat.is_some_and(|seat| seat.removals.iter().any(|&(_, epoch)| epoch == end));
        let stays = spans.iter().any(|next| next.start == end);
        if end <= last && !told && !stays && !excused(end) {
            let what = format_args!("{device} never learnt of its removal at epoch {end}");
            scope.owe(Promise::SameSequence, what);
        }
    }
}

/// P14, from the other side: nobody is added or removed unless someone asked.
fn changes_were_asked_for(scope: &mut Scope<'_>, chain: &Chain<'_>) {
    let plan = scope.plan;
    let (mut joins, mut exits) = (FxHashSet::default(), FxHashSet::default());
    for request in scope.setting.requests[scope.id.index()].iter().map(|&id| plan.request(id)) {
        match &request.change {
            Change::Join(devices) => joins.extend(devices.iter().copied()),
            Change::Remove(devices) => exits.extend(devices.iter().copied()),
            Change::Leave => exits.extend([request.asker]),
            Change::Rotate => {}
        }
    }
    let perishable = scope.may_expire();
    let rejoins = |device: &DeviceId| {
        perishable && plan.devices().get(device.index()).is_some_and(|d| d.kept_back.is_some())
    };
    for (_, commit) in chain.links.values().filter_map(|link| link.commit) {
        let added = commit.added.iter().filter(|device| !joins.contains(device));
        let removed = commit.removed.iter().filter(|device| !exits.contains(device));
        for device in added.chain(removed).filter(|device| !rejoins(device)) {
            let what = format_args!("epoch {} adds or removes {device} unasked", commit.epoch);
            scope.flag(Promise::StormsEnd, what);
        }
    }
}

/// P13: a full tree stays full while commits only replace their committers' keys, and in a full
/// tree a path takes one encryption for each level. Poison ends that, at epoch `until`.
fn healthy_tree_is_cheap(scope: &mut Scope<'_>, chain: &Chain<'_>, until: u64) {
    let size = scope.group.founders.len();
    let levels = size.next_power_of_two().ilog2();
    let full = scope.group.tree == Tree::Full;
    let keeps_full = |(by, commit): &(DeviceId, &Commit)| {
        let Commit { added, removed, updated, hostile, .. } = commit;
        full && !hostile
            && added.is_empty()
            && removed.is_empty()
            && updated.iter().all(|device| device == by)
    };
    let links = chain.links.range(..until).skip(1);
    for (_, commit) in links.map_while(|(_, link)| link.commit.filter(keeps_full)) {
        scope.findings.measures.counts.healthy_commits += 1;
        let Commit { epoch, encryptions, .. } = *commit;
        if encryptions > levels {
            let what = format_args!(
                "epoch {epoch} took {encryptions} encryptions in a full tree of {size}"
            );
            scope.flag(Promise::Logarithmic, what);
        }
    }
}
