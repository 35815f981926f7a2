//! What an operator may see of groups and accounts. All of it is public to the relay anyway.

use std::collections::BTreeSet;

use foldhash::HashMap;
use hawser_protocol::{
    Account, AccountId, DeviceId, Ending, GroupId, InvitationState, ListedDevice, ListedInvitation,
    handle,
};
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::halts::{HaltReport, NamedDevice};
use super::loading::Operation;
use super::lookups::accounts_from;
use crate::layout::ShardId;
use crate::origin::Now;
use crate::state::Group;
use crate::state::{Span, State};

/// A group, as far as one node has applied its log.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct GroupReport {
    /// The shard that orders it.
    pub shard: ShardId,
    /// Its present epoch.
    pub epoch: u64,
    /// How many records it has ever had.
    pub records: u64,
    /// Removed devices that no member has committed out yet. While there are any, it is halted.
    pub departing: usize,
    /// Why it is halted, if it is and this node leads it.
    pub halt: Option<HaltReport>,
    /// The devices whose owners may not commit, each with the milliseconds that are left.
    pub suspended: Vec<(NamedDevice, u64)>,
    /// `None` until the tree has been loaded from history.
    pub tree: Option<TreeReport>,
}

/// The health of a group's ratchet tree.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TreeReport {
    /// The epoch described, which may trail a busy group's.
    pub epoch: u64,
    /// How many devices it holds.
    pub members: usize,
    /// The encryptions that a commit would cost if no node were blank.
    pub depth: u32,
    /// The encryptions that a commit costs, on average over the members.
    pub mean_path_cost: f64,
}

/// A device, as the directory has it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceReport {
    /// Which.
    pub device: DeviceId,
    /// Whose it is.
    pub account: AccountId,
    /// That account's handle.
    pub handle: String,
    /// The device that linked it, unless the authority invited it.
    pub sponsor: Option<DeviceId>,
    /// The public key of the invitation or link that it used.
    pub invitation: Vec<u8>,
    /// The public key of the clerk who invited it or its sponsor, if one did.
    pub clerk: Option<Vec<u8>>,
    /// When it enrolled.
    pub enrolled_ms: u64,
    /// When it expires, unless it renews.
    pub valid_until_ms: u64,
    /// How it ended, if it has.
    pub ended: Option<Ending>,
    /// Whether the relays refuse it for a revocation that was lost, although its list has it as valid.
    #[serde(default)]
    pub is_barred: bool,
    /// The groups of which it is still a member, as far as the answer has room.
    pub groups: Vec<GroupId>,
    /// Whether it may be in others too.
    pub more_groups: bool,
    /// Whether it has ended, none of those takes a message that it could read, and no other will add it.
    /// For a device with many groups this is found out a slice at a time, so ask again until it is.
    pub is_shut_out: bool,
}

/// An account, as the directory has it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountReport {
    /// Which.
    pub account: AccountId,
    /// Its unique name.
    pub handle: String,
    /// The name that its owner has chosen, or nothing.
    pub display_name: String,
    /// Whether the authority has closed it.
    pub is_closed: bool,
    /// Every device that has ever enrolled in it.
    pub devices: Vec<DeviceReport>,
    /// The invitations that the authority has registered.
    pub invitations: Vec<InvitationReport>,
    /// If it was asked for by id: the groups that would need a successor to it, as far as there is room.
    pub only_admin_of: Vec<GroupId>,
    /// The serial for its next invitation.
    pub next_serial: u64,
    /// The serial for its next recovery code.
    pub next_recovery_serial: u64,
}

/// An invitation of the authority's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvitationReport {
    /// Its grant key.
    pub key: Vec<u8>,
    /// It must be used by this time.
    pub enrol_by_ms: u64,
    /// What has become of it.
    pub state: InvitationState,
    /// Whether it is a recovery code.
    pub is_recovery: bool,
    /// The public key of the clerk who made it, if one did.
    pub clerk: Option<Vec<u8>>,
}

/// Which accounts to describe. A list is given a page at a time, and ends with an empty one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountQuery {
    /// The one with this id.
    Id(AccountId),
    /// The one with this device. Only that device's groups are listed.
    Device(DeviceId),
    /// The one whose handle is this, or looks like it.
    Handle(String),
    /// Those whose handles come after this one, or all.
    After(Option<String>),
    /// Those that have lately had an open invitation, and whose ids come after this one.
    InvitingAfter(Option<AccountId>),
}

/// How many barred devices are named at once.
const BARRED: usize = 32;
/// How many accounts are described at once.
const PAGE: usize = 200;
/// The most groups that are listed for an account's valid devices, and again for its others. A page
/// ends with the account that brings it to this many, so no account makes an answer too large to send.
const GROUPS: usize = 1 << 14;
/// A device, or an invitation, takes the room of this many groups.
const DEVICE_ROOM: usize = 16;
/// How many memberships are visited for each group that there is room for, as most may have ended.
const VISITS: usize = 8;
/// How many memberships one answer checks to see whether ended devices are shut out.
const CHECKS: usize = 1 << 15;

/// For each ended device that has been asked about, the last of its memberships that is known to
/// take no message. Once its ending is acknowledged it gets no new one, so none needs a second look.
#[derive(Default)]
pub(super) struct ShutOutChecks(HashMap<DeviceId, Span>);

impl ShutOutChecks {
    /// Whether the device is known to be shut out, after at most `left` more checks.
    fn advance(&mut self, state: &State, device: DeviceId, left: &mut usize) -> bool {
        if !state.is_ending_acknowledged(device) {
            return false;
        }
        let passed = self.0.get(&device).copied();
        state.spans_from(device, passed).filter(|span| Some(*span) != passed).all(|span| {
            let is_closed = || {
                span.last_record.is_some()
                    || state.group(span.group).is_none_or(|group| group.has_expelled(device))
            };
            let passes = *left > 0 && is_closed();
            if passes {
                *left -= 1;
                self.0.insert(device, span);
            }
            passes
        })
    }

    fn forget_if_many(&mut self) {
        if self.0.len() > 2 * CHECKS {
            self.0.clear();
        }
    }
}

impl Sequencer {
    /// Whether this node leads the group, and waits for a commit that removes somebody from it.
    pub fn has_pending_removal(&self, group: GroupId) -> bool {
        let leadership =
            self.leaderships[usize::from(self.state.layout.group_shard(group))].as_ref();
        let scheduler = leadership.and_then(|leadership| leadership.schedulers.get(&group));
        scheduler.is_some_and(|scheduler| {
            !scheduler.removals.is_empty() || scheduler.tip.has_departure()
        })
    }

    /// Describes a group, and starts loading its latest tree for the next call.
    pub fn inspect_group(&mut self, now: Now, id: GroupId) -> Option<GroupReport> {
        self.now = now;
        let group = self.state.group(id)?.clone();
        self.with_tree(id, group.epoch(), Operation::Inspect);
        let tree = self.trees.nearest(id, group.epoch(), now.instant).map(|tree| TreeReport {
            epoch: tree.epoch(),
            members: tree.public.member_count(),
            depth: tree.public.depth(),
            mean_path_cost: tree.public.mean_path_cost(),
        });
        let suspended = group.reseats().suspended.into_iter().filter_map(|(device, until_ms)| {
            Some((self.name_device(device), until_ms.checked_sub(now.wall_ms)?))
        });
        Some(GroupReport {
            shard: self.state.layout.group_shard(id),
            epoch: group.epoch(),
            records: group.next_record,
            departing: group.departure.devices.len(),
            halt: self.inspect_halt(id),
            suspended: suspended.collect(),
            tree,
        })
    }

    /// The first few of the devices that are [barred](DeviceReport::is_barred).
    pub fn barred_devices(&self) -> Vec<DeviceId> {
        self.state.directories().flat_map(|it| it.barred()).take(BARRED).collect()
    }

    /// Describes accounts.
    pub fn inspect_accounts(&mut self, now: Now, query: &AccountQuery) -> Vec<AccountReport> {
        self.now = now;
        let state = &self.state;
        let ids: Vec<AccountId> = match query {
            AccountQuery::Id(id) => vec![*id],
            AccountQuery::Device(device) => state.person(*device).into_iter().collect(),
            AccountQuery::Handle(name) => {
                let skeleton = handle::skeleton(name);
                let next = accounts_from(state, &skeleton, 1).into_iter();
                next.filter(|(other, _)| *other == skeleton).map(|(_, id)| id).collect()
            }
            AccountQuery::After(name) => {
                // No skeleton has a NUL, so this is the least that is greater.
                let from = name.as_ref().map_or(String::new(), |it| handle::skeleton(it) + "\0");
                accounts_from(state, &from, PAGE).into_iter().map(|(_, id)| id).collect()
            }
            AccountQuery::InvitingAfter(last) => {
                let each = state.directories().flat_map(|directory| {
                    let ids = directory.inviting_from(last.unwrap_or_default());
                    ids.filter(|id| Some(*id) != *last).take(PAGE)
                });
                BTreeSet::from_iter(each).into_iter().take(PAGE).collect()
            }
        };
        let accounts = ids.into_iter().map(|id| state.account(id));
        let (mut page, mut size, mut checks) = (Vec::new(), 0, CHECKS);
        self.shut_out.forget_if_many();
        for account in accounts.filter(|it| !it.entries().is_empty()) {
            let share = GROUPS / account.valid_devices().count().max(1);
            let mut report = self.describe(&account, |device| match query {
                AccountQuery::Device(asked) if *asked == device.id => GROUPS,
                AccountQuery::Device(_) => 0,
                _ if device.ended.is_none() => share,
                _ => GROUPS / account.devices().len(),
            });
            for it in &mut report.devices {
                it.is_shut_out =
                    !it.is_barred && self.shut_out.advance(state, it.device, &mut checks);
            }
            if matches!(query, AccountQuery::Id(_)) && !report.is_closed {
                report.only_admin_of = self.only_admin_of(&report);
            }
            size += DEVICE_ROOM * (report.devices.len() + report.invitations.len());
            size += report.devices.iter().map(|device| device.groups.len()).sum::<usize>();
            // An earlier release took keys of any length.
            size += report.invitations.iter().map(|it| it.key.len() / 32).sum::<usize>();
            page.push(report);
            if size >= GROUPS {
                break;
            }
        }
        page
    }

    fn only_admin_of(&self, report: &AccountReport) -> Vec<GroupId> {
        let (state, id) = (&self.state, report.account);
        let shards = (0..state.layout.shards()).map(|shard| state.shard(shard));
        let vacant = shards.flat_map(|it| it.roll_index.vacancies(id, GroupId::default()));
        let seated = report.devices.iter().flat_map(|it| it.groups.iter().copied());
        let is_going = |admin: AccountId, group: &Group| {
            let account = state.account(admin);
            let removals = group.departure.warrants.removals.iter();
            let stays =
                |it: &ListedDevice| group.find_seat(it.id).is_some() && !group.is_departing(it.id);
            let mut dismissed = removals.flat_map(|it| group.dismissals(it));
            account.is_closed()
                || group.is_striking(admin)
                || (dismissed.any(|it| account.device(it).is_some())
                    && !account.devices().iter().any(stays))
        };
        let needs_successor = |group: &GroupId| {
            state.group(*group).is_some_and(|it| {
                it.policy.is_admin(id)
                    && it.policy.admins.iter().all(|admin| *admin == id || is_going(*admin, it))
            })
        };
        BTreeSet::from_iter(seated.chain(vacant.take(GROUPS)))
            .into_iter()
            .filter(needs_successor)
            .collect()
    }

    /// At most this many of a device's groups, and whether it may have more.
    fn list_groups(&self, device: DeviceId, room: usize) -> (Vec<GroupId>, bool) {
        let mut spans = self.state.spans(device);
        let current = spans.by_ref().take(VISITS * room).filter(|it| it.last_record.is_none());
        let groups = current.map(|span| span.group).take(room).collect();
        (groups, spans.next().is_some())
    }

    /// `room` gives the most groups to list for a device.
    fn describe(&self, account: &Account, room: impl Fn(&ListedDevice) -> usize) -> AccountReport {
        let device = |listed: &ListedDevice| {
            let (groups, more_groups) = self.list_groups(listed.id, room(listed));
            DeviceReport {
                device: listed.id,
                account: account.id(),
                handle: account.handle().into(),
                sponsor: listed.sponsor,
                invitation: listed.invitation.to_vec(),
                clerk: listed.certificate.grant.clerk.as_ref().map(|it| it.key.to_vec()),
                enrolled_ms: listed.enrolled_ms,
                valid_until_ms: listed.valid_until_ms,
                ended: listed.ended.map(|(ending, _)| ending),
                is_barred: self.state.directory(account.id()).is_barred(listed.id),
                groups,
                more_groups,
                is_shut_out: false,
            }
        };
        let invitation = |(listed, state): (&ListedInvitation, _)| InvitationReport {
            key: listed.key.to_vec(),
            enrol_by_ms: listed.enrol_by_ms,
            is_recovery: listed.is_recovery,
            clerk: listed.clerk.as_ref().map(|key| key.to_vec()),
            state,
        };
        AccountReport {
            account: account.id(),
            handle: account.handle().into(),
            display_name: account.display_name().into(),
            is_closed: account.is_closed(),
            devices: account.devices().iter().map(device).collect(),
            invitations: account.invitations(self.now.wall_ms).map(invitation).collect(),
            only_admin_of: Vec::new(),
            next_serial: account.next_serial(self.now.wall_ms),
            next_recovery_serial: account.next_recovery_serial(),
        }
    }
}
