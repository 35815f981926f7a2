//! What people do about each other and their devices: answering requests, blocking, linking,
//! recovering, hiring and off-boarding. [`oracles`] holds the outcome to what they asked for.

mod direct;
mod oracles;
mod seating;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use hawser_client::{Device, GroupView, Intent, IntentId, MessageId, PushStatus, Status};
use hawser_protocol::wire::{
    Invitation, Payload, Policy, PushSubscription, Request, Who, amendment,
};
use hawser_protocol::{AccountId, GroupId};

use crate::dice::{DAY_MS, ms};
use crate::users::{is_stocked, open_policy};
use crate::world::World;

const GROUPS: usize = 6;
const PHONES: usize = 16;
/// A recovery code's serial is a multiple of this.
const RECOVERY_STEP: u64 = 1024;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Deed {
    Talk,
    Create,
    Add,
    Remove,
    Leave,
    Accept,
    Decline,
    Block,
    Unblock,
    Link,
    Recover,
    Hire,
    Enrol,
    Sleep,
    Wake,
    /// Opens a direct conversation, and writes there.
    Write,
}

/// Each deed, and its weights in different runs.
const HABITS: [(Deed, [usize; 3]); 15] = [
    (Deed::Talk, [10, 20, 30]),
    (Deed::Create, [4, 6, 8]),
    (Deed::Add, [8, 12, 16]),
    (Deed::Remove, [0, 0, 3]),
    (Deed::Leave, [0, 0, 2]),
    (Deed::Accept, [2, 5, 10]),
    (Deed::Decline, [0, 1, 4]),
    (Deed::Block, [0, 2, 5]),
    (Deed::Unblock, [0, 2, 5]),
    (Deed::Link, [0, 2, 4]),
    (Deed::Recover, [0, 1, 3]),
    (Deed::Hire, [0, 2, 3]),
    (Deed::Enrol, [1, 2, 3]),
    (Deed::Sleep, [0, 3, 6]),
    (Deed::Wake, [4, 8, 12]),
];

/// All that people have asked for, whether or not it came about.
#[derive(Default)]
struct Wishes {
    /// The people who were to be removed from a group, or have declined it as a request.
    exits: BTreeSet<(GroupId, AccountId)>,
    /// The phones that were to leave a group by themselves.
    leaves: BTreeSet<(GroupId, usize)>,
    /// The phones on which a request was declined.
    declines: BTreeSet<(GroupId, usize)>,
    /// Who has ever blocked whom, and who has ever unblocked whom.
    blocks: BTreeSet<(AccountId, AccountId)>,
    unblocks: BTreeSet<(AccountId, AccountId)>,
    /// Who has founded each group.
    founders: BTreeSet<(GroupId, AccountId)>,
    /// For each group and person: who has asked to add her, and whether the relays had her block of him then.
    additions: BTreeMap<(GroupId, AccountId), Vec<(AccountId, bool)>>,
    /// The two people of each direct conversation that has been opened.
    pairs: BTreeMap<GroupId, [AccountId; 2]>,
    /// The intents by which a phone was to add the other person to a direct conversation.
    starts: BTreeSet<(usize, GroupId, IntentId)>,
    /// Each phone's messages. A crash can undo one, whose id is then used again.
    messages: BTreeMap<(usize, GroupId, MessageId), bytes::Bytes>,
}

pub(crate) struct People {
    pub(crate) next_at: Instant,
    deeds: Vec<Deed>,
    handles: BTreeSet<String>,
    /// A clerk's invitations that are still to be used.
    hires: Vec<Invitation>,
    groups: usize,
    /// Makes messages, handles and serials differ.
    counter: u64,
    wishes: Wishes,
    /// The phones that have finished enrolling, and have been written to at once.
    greeted: BTreeSet<usize>,
    writings: BTreeMap<(usize, GroupId, MessageId), seating::Writing>,
}

impl People {
    pub(crate) fn new(world: &mut World) -> Self {
        let direct = (Deed::Write, [10, 25, 40]);
        let habits = HABITS.into_iter().chain(world.shape.direct.then_some(direct));
        let weighted = |(deed, weights)| std::iter::repeat_n(deed, world.dice.of(weights));
        Self {
            deeds: habits.flat_map(weighted).collect(),
            next_at: world.now(),
            handles: world.phones.iter().map(|it| it.device.person().into()).collect(),
            hires: Vec::new(),
            groups: 0,
            counter: 0,
            wishes: Wishes::default(),
            greeted: (0..world.phones.len()).collect(),
            writings: BTreeMap::new(),
        }
    }

    /// Has somebody do something.
    pub(crate) fn act(&mut self, world: &mut World) {
        let gap = if world.dice.one_in(4) { ms(10) } else { ms(400) };
        self.next_at = world.now() + world.dice.up_to(gap);
        self.greet_newcomers(world);
        let able = Vec::from_iter(valid_phones(world).filter(|it| is_stocked(world, *it)));
        if let (Some(phone), Some(&deed)) = (world.dice.pick(able), world.dice.pick(&self.deeds))
            && let Some(object) = self.perform(world, phone, deed)
        {
            let person = world.phones[phone].device.person();
            world.narrate(format_args!("phone {phone} of {person}: {deed:?} {object}"));
            world.coverage.hit(&format!("people: {deed:?}"));
        }
    }

    /// Returns what the deed was done to, if it could be done.
    fn perform(&mut self, world: &mut World, phone: usize, deed: Deed) -> Option<String> {
        self.counter += 1;
        let me = world.phones[phone].device.account();
        let other = self.pick_other(world, phone, deed)?;
        let device = &world.phones[phone].device;
        let wants_request = matches!(deed, Deed::Accept | Deed::Decline);
        let fits = |it: &GroupView| {
            it.status() != Status::Removed
                && it.request().is_some() == wants_request
                && !(it.id().is_direct() && matches!(deed, Deed::Add | Deed::Remove))
        };
        let mut group = world.dice.pick(device.groups().filter(fits).map(|it| it.id()));
        let blocked =
            world.dice.pick(device.blocks().iter().map(|it| (it.account, it.handle.clone())));
        let ask = |world: &mut World, group, intent| {
            world
                .with_device(phone, |it, now_ms| it.device.request_change(group, intent, now_ms))
                .ok()
        };
        match deed {
            Deed::Talk => self.talk(world, phone, group?)?,
            Deed::Write => return self.write_directly(world, phone, &other),
            Deed::Create if self.groups == GROUPS => return None,
            Deed::Create | Deed::Add => {
                if deed == Deed::Create {
                    let policy = Policy {
                        remove: Who::AnyoneSparingAdmins.into(),
                        ..open_policy(world, phone)
                    };
                    self.groups += 1;
                    group = world.with_device(phone, |it, now_ms| {
                        it.device.create_shared_group("dock", policy, now_ms).ok()
                    });
                    self.wishes.founders.insert((group?, me));
                }
                let (them, is_blocked) = (account(&other), has_confirmed_block(world, &other, me));
                self.wishes.additions.entry((group?, them)).or_default().push((me, is_blocked));
                ask(world, group?, Intent::AddPeople(vec![other.clone()]))?;
            }
            Deed::Remove => {
                self.wishes.exits.insert((group?, account(&other)));
                ask(world, group?, Intent::RemovePeople(vec![other.clone()]))?;
            }
            Deed::Leave => {
                self.wishes.leaves.insert((group?, phone));
                ask(world, group?, Intent::Leave)?;
            }
            Deed::Accept => {
                world.with_device(phone, |it, now_ms| it.device.accept(group?, now_ms).ok())?
            }
            Deed::Decline => {
                self.wishes.exits.insert((group?, me));
                self.wishes.declines.insert((group?, phone));
                world.phones[phone].diary.declined.insert(group?);
                world.with_device(phone, |it, now_ms| it.device.decline(group?, now_ms).ok())?;
            }
            Deed::Block => {
                self.wishes.blocks.insert((me, account(&other)));
                world.with_device(phone, |it, now_ms| {
                    it.device.block(account(&other), &other, now_ms).ok()
                })?;
                return Some(other);
            }
            Deed::Unblock => {
                let (account, handle) = blocked?;
                self.wishes.unblocks.insert((me, account));
                world.with_device(phone, |it, now_ms| it.device.unblock(account, now_ms).ok())?;
                return Some(handle);
            }
            Deed::Sleep | Deed::Wake => {
                world.set_online(phone, deed == Deed::Wake);
                return Some(String::new());
            }
            Deed::Hire => {
                let hire = format!("hand{}", self.counter);
                let invitation = world.invite_as_clerk(&hire, me);
                order(world, invitation.grant.clone());
                self.hires.push(invitation);
                self.handles.insert(hire.clone());
                return Some(hire);
            }
            Deed::Link | Deed::Recover | Deed::Enrol => return self.unbox(world, phone, deed),
        }
        let is_about_other = matches!(deed, Deed::Create | Deed::Add | Deed::Remove);
        Some(format!("{} {}", group?, if is_about_other { &other } else { "" }))
    }

    /// Whom a deed is about. People often block those who have asked them, and those often try again.
    fn pick_other(&self, world: &mut World, phone: usize, deed: Deed) -> Option<String> {
        let device = &world.phones[phone].device;
        let is_likely = |handle: &&String| match deed {
            Deed::Block => {
                device.groups().filter_map(|it| it.request()).any(|it| it.adder.person == **handle)
            }
            _ => self.wishes.blocks.contains(&(account(handle), device.account())),
        };
        let others = self.handles.iter().filter(|it| *it != device.person());
        let likely = world.dice.pick(others.clone().filter(is_likely));
        likely.filter(|_| world.dice.one_in(2)).or_else(|| world.dice.pick(others)).cloned()
    }

    fn unbox(&mut self, world: &mut World, phone: usize, deed: Deed) -> Option<String> {
        let invitation = match deed {
            _ if world.phones.len() == PHONES => return None,
            Deed::Link => world.with_device(phone, |it, now_ms| {
                let invitation = it.device.sponsor(DAY_MS, now_ms);
                it.device.share_with_invited(invitation.key(), now_ms);
                invitation
            }),
            Deed::Recover => {
                let person = world.phones[phone].device.person().into();
                world.invite_with(person, self.counter * RECOVERY_STEP, true)
            }
            _ => self.hires.pop()?,
        };
        Some(format!("phone {}", world.enrol(invitation)))
    }

    fn talk(&mut self, world: &mut World, phone: usize, group: GroupId) -> Option<()> {
        self.counter += 1;
        let padding = ".".repeat(world.dice.of([0, 0, 2000]));
        let payload = Payload::text(format!("m{}{padding}", self.counter)).to_bytes();
        let writing = seating::Writing::new(world, phone, group);
        let (id, start) = world.with_device(phone, |it, now_ms| {
            let last_intent = |it: &Device| it.group(group).and_then(|it| it.intents().last());
            let before = last_intent(&it.device);
            it.device.dismiss_failed_removal(group);
            let id = it.device.send(group, payload.clone(), now_ms).ok()?;
            Some((id, last_intent(&it.device).filter(|it| Some(*it) > before)))
        })?;
        self.wishes.starts.extend(start.map(|intent| (phone, group, intent)));
        self.writings.insert((phone, group, id), writing);
        self.wishes.messages.insert((phone, group, id), payload);
        Some(())
    }

    /// Has each phone that is online write in each of its ordinary groups.
    pub(crate) fn all_talk(&mut self, world: &mut World) {
        for phone in Vec::from_iter(valid_phones(world).filter(|it| world.phones[*it].online)) {
            for group in ordinary_groups(world, phone) {
                self.talk(world, phone, group);
            }
        }
    }
}

/// Does what an app does by itself: subscribes to pushes, and gives up once it is turned away.
pub(crate) fn attend(world: &mut World) {
    for phone in 0..world.phones.len() {
        let is_rejected = world.phones[phone].device.rejection().is_some();
        world.phones[phone].diary.revoked = is_rejected;
        if is_rejected {
            let now_ms = world.true_ms();
            world.phones[phone].diary.revoked_ms.get_or_insert(now_ms);
        }
        if !is_rejected && world.phones[phone].device.push_status() == PushStatus::Off {
            let subscription = PushSubscription {
                endpoint: format!("https://push.invalid/{phone}"),
                p256dh: vec![4; 65].into(),
                auth: vec![0; 16].into(),
                app_url: String::new(),
            };
            _ = world
                .with_device(phone, |it, now_ms| it.device.subscribe_push(subscription, now_ms));
        }
    }
}

/// Has users stop waiting for their departures. A member for whom the group is a paused request commits none.
pub(crate) fn walk_out(world: &mut World) {
    for phone in Vec::from_iter(valid_phones(world)) {
        let device = &world.phones[phone].device;
        let departing = device.groups().filter(|it| it.is_departing(device.id()));
        for group in Vec::from_iter(departing.map(|it| it.id())) {
            world.phones[phone].diary.declined.insert(group);
            _ = world.with_device(phone, |it, now_ms| it.device.decline(group, now_ms));
        }
    }
}

/// A group's only admin, who is off-boarded, and the member who is named to succeed her.
pub(crate) struct Succession {
    group: GroupId,
    admin: AccountId,
    successor: String,
}

impl Succession {
    pub(crate) fn draw(world: &mut World) -> Option<Self> {
        let mut options = Vec::new();
        for phone in valid_phones(world) {
            let device = &world.phones[phone].device;
            for group in ordinary_groups(world, phone) {
                if let [admin] = &device.group(group)?.admins()[..]
                    && admin != device.person()
                {
                    options.push(Self {
                        group,
                        admin: account(admin),
                        successor: device.person().into(),
                    });
                }
            }
        }
        world.dice.pick(options)
    }

    pub(crate) fn order(&self, world: &mut World) {
        let successors = account(&self.successor).to_bytes().to_vec().into();
        let action = amendment::Action::CloseWithSuccessors(successors);
        order(world, world.authority.amend(self.admin, action));
    }
}

/// An order of the operator's or a clerk's, which is lost if its node is down.
fn order(world: &mut World, request: impl Into<Request>) {
    let is_serving = |it: &usize| world.servers[*it].node().is_some_and(|it| it.is_serving());
    let serving = Vec::from_iter((0..world.servers.len()).filter(is_serving));
    if let Some(server) = world.dice.pick(serving) {
        world.with_node(server, |node| node.submit_for_operator(request.into()));
    }
}

/// Whether one of a person's phones has heard from the relays that they have this block.
fn has_confirmed_block(world: &World, person: &str, blocked: AccountId) -> bool {
    valid_phones(world).map(|it| &world.phones[it].device).any(|it| {
        it.person() == person
            && it.is_account_settled()
            && it.blocks().iter().any(|it| it.account == blocked)
    })
}

fn account(handle: &str) -> AccountId {
    AccountId::from_seed(handle, &[])
}

fn valid_phones(world: &World) -> impl Iterator<Item = usize> {
    (0..world.phones.len()).filter(|it| world.phones[*it].device.rejection().is_none())
}

/// The groups that a phone is in, and that are no requests there.
fn ordinary_groups(world: &World, phone: usize) -> Vec<GroupId> {
    let groups = world.phones[phone].device.groups();
    groups
        .filter(|it| it.status() == Status::Member && it.request().is_none())
        .map(|it| it.id())
        .collect()
}
