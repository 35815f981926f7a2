//! What this device wants of a group's next epoch.

use std::collections::{BTreeMap, BTreeSet};

use hawser_mls::KeyPackage;
use hawser_protocol::limits::DEVICE_PROPOSALS;
use hawser_protocol::wire::{LabelTexts, Need, Policy, Revocation};
use hawser_protocol::{AccountId, DeviceId};

use super::claims::Claims;
use super::edit::Edit;
use super::intents::{IntentKind, Intents, Pending};
use crate::base::intent::IntentId;

#[derive(Debug, Default)]
pub(in crate::group) struct Agenda<'a> {
    pub(in crate::group) rotate: bool,
    /// It takes a commit by this device, to take back an Addition or to settle a Reservation.
    pub(in crate::group) must_commit: bool,
    /// A denied device's Addition is to be taken back, which takes a new leaf key.
    pub(in crate::group) takes_back: bool,
    /// What it adds is one of several [batches](super::batch).
    pub(in crate::group) is_batch: bool,
    pub(in crate::group) add: BTreeMap<DeviceId, &'a KeyPackage>,
    /// A device that is leaving names itself.
    pub(in crate::group) remove: BTreeSet<DeviceId>,
    /// The accounts to strike from the roll, and the encoded Reservations of those to put on it.
    pub(in crate::group) strike: BTreeSet<AccountId>,
    pub(in crate::group) reserve: BTreeMap<AccountId, &'a [u8]>,
    pub(in crate::group) policy: Option<&'a Policy>,
    /// What names the successor in that policy.
    pub(in crate::group) closure: Option<Revocation>,
    pub(in crate::group) rename: Option<&'a LabelTexts>,
    /// The intents behind all this, and those behind the removals alone.
    pub(in crate::group) intents: Vec<IntentId>,
    pub(in crate::group) removals: Vec<IntentId>,
    pub(in crate::group) additions: Vec<IntentId>,
    /// A commit that carried one of them was refused, so the next carries nothing else.
    pub(in crate::group) alone: bool,
    /// For a device that is rejoining: the epoch that it could not enter.
    pub(in crate::group) unreadable: Option<u64>,
}

impl<'a> Agenda<'a> {
    pub(in crate::group) fn new(
        me: DeviceId,
        intents: &'a Intents,
        claims: &'a Claims,
        rotate: bool,
    ) -> Self {
        let mut agenda = Self { rotate, ..Self::default() };
        // A suspect goes alone, but not ahead of a removal, as the relay may put it off.
        let is_removing = intents.begun().any(Pending::is_removing);
        let may_lead = |intent: &&Pending| intent.is_removing() || !is_removing;
        for intent in intents.begun().filter(|intent| intent.is_suspect()).filter(may_lead) {
            agenda.alone = agenda.alone || agenda.take_on(me, intent, claims);
        }
        if !agenda.alone {
            for intent in intents.begun().filter(|intent| !intent.is_suspect()) {
                agenda.take_on(me, intent, claims);
            }
        }
        agenda
    }

    /// Takes on the removals of others, which need no keys.
    pub(in crate::group) fn take_on_removals(
        &mut self,
        me: DeviceId,
        intents: &'a Intents,
        claims: &'a Claims,
    ) {
        for intent in intents.begun().filter(|intent| matches!(intent.aim, IntentKind::Remove(_))) {
            self.take_on(me, intent, claims);
        }
    }

    /// Returns whether the intent is ready.
    fn take_on(&mut self, me: DeviceId, intent: &'a Pending, claims: &'a Claims) -> bool {
        match &intent.aim {
            IntentKind::Add(targets) => {
                let Some((batch, packages)) = claims.ready(targets).filter(|_| intent.is_saved())
                else {
                    return false;
                };
                if self.newcomers() > 0 && self.newcomers() + batch.len() > claims.limit() {
                    self.is_batch = true;
                    return false;
                }
                self.is_batch |= batch.has_more || intent.is_partly_done();
                // The last batch can do that for all, unless a removal may be waiting for it.
                self.takes_back |=
                    claims.has_denied(targets) && (!batch.has_more || targets.has_bars());
                self.must_commit |= targets.has_reservations() || self.takes_back;
                self.add.extend(packages);
                if intent.refusal.is_none() {
                    self.reserve.extend(batch.reservations);
                }
                self.additions.push(intent.id);
            }
            IntentKind::Remove(targets) if targets.is_empty() => return false,
            IntentKind::Remove(targets) => {
                self.remove.extend(&targets.devices);
                self.strike.extend(&targets.accounts);
            }
            IntentKind::Leave => self.remove.extend([me]),
            IntentKind::Rotate => self.rotate = true,
            IntentKind::Policy(Edit::Label(texts)) => self.rename = Some(texts),
            IntentKind::Policy(edit) => {
                (self.policy, self.closure) = (intent.draft.as_ref(), edit.closure())
            }
        }
        if matches!(intent.aim, IntentKind::Remove(_) | IntentKind::Leave) {
            self.removals.push(intent.id);
        }
        self.intents.push(intent.id);
        true
    }

    /// How many devices and places it adds.
    pub(in crate::group) fn newcomers(&self) -> usize {
        self.add.len() + self.reserve.len()
    }

    /// Leaves its newcomers for the next commit.
    pub(in crate::group) fn put_off_newcomers(&mut self) {
        self.add.clear();
        self.reserve.clear();
        self.intents.retain(|it| !self.additions.contains(it));
    }

    /// Whether its commit may go without a path (RFC 9420 §12.4). A path is encrypted to each member
    /// that the earlier batches added, so one in every batch would make the work quadratic.
    pub(in crate::group) fn may_omit_path(&self) -> bool {
        self.is_batch && !(self.rotate || self.takes_back)
    }

    /// What to ask for, removals apart.
    pub(in crate::group) fn need(&self) -> Need {
        let by_commit = self.policy.is_some() || self.rename.is_some() || self.must_commit;
        if !by_commit && self.add.is_empty() && !self.rotate {
            Need::Nothing
        } else if by_commit || self.is_batch || self.add.len() >= DEVICE_PROPOSALS || self.alone {
            Need::Turn
        } else {
            Need::Proposal
        }
    }
}
