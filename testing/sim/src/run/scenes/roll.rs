//! Scenes in which changes to a group's roll race with each other, and with changes to an account.
//!
//! Phones 0 and 1 are the admin's, and 2 and 3 another member's. The races are about Ana.

mod captured;
mod newcomers;
mod races;

use std::collections::BTreeSet;

use hawser_client::GroupView;
use hawser_protocol::AccountId;
use hawser_protocol::wire::{Invitation, Request, amendment};

use super::*;

const ADMIN: usize = 0;
const MEMBER: usize = 2;

/// A group in which only admins may add and remove.
struct Dock {
    world: World,
    group: GroupId,
}

fn ana() -> AccountId {
    AccountId::from_seed("ana", &[])
}

fn add_ana() -> Intent {
    Intent::AddPeople(vec!["ana".into()])
}

fn remove_ana() -> Intent {
    Intent::RemovePeople(vec!["ana".into()])
}

impl Dock {
    fn new(seed: u64) -> Self {
        let mut shape = shape(3, 4);
        shape.layout.shards_per_region = 2;
        let mut world = started(shape, seed);
        let admins = Who::Admins.into();
        let policy = Policy { add: admins, remove: admins, ..open_policy(&world, ADMIN) };
        let group = Users::new(&mut world).found(&mut world, ADMIN, policy);
        let mut dock = Self { world, group };
        dock.ask(ADMIN, Intent::Add(ids(&dock.world, 1..4)), 3000);
        (0..4).for_each(|phone| accept_requests(&mut dock.world, phone));
        dock
    }

    /// With Ana in it, on the phone that this returns.
    fn with_ana(seed: u64) -> (Self, usize) {
        let mut dock = Self::new(seed);
        let phone = dock.enrol(1, 3000);
        dock.ask(ADMIN, add_ana(), 3000);
        assert_eq!(dock.anas_place(), Some(vec![phone]));
        (dock, phone)
    }

    fn ask(&mut self, phone: usize, intent: Intent, then_ms: u64) {
        request_change(&mut self.world, phone, self.group, intent);
        run_for(&mut self.world, then_ms);
    }

    /// An order of the operator's.
    fn order(&mut self, request: impl Into<Request>, then_ms: u64) {
        let server = (0..3).find(|it| self.world.servers[*it].node().is_some()).unwrap();
        self.world.with_node(server, |node| node.submit_for_operator(request.into()));
        run_for(&mut self.world, then_ms);
    }

    fn invite(&mut self, serial: u64, is_recovery: bool) -> Invitation {
        let invitation = self.world.invite_with("ana".into(), serial, is_recovery);
        self.order(invitation.grant.clone(), 500);
        invitation
    }

    /// Ana enrols a phone with a new invitation.
    fn enrol(&mut self, serial: u64, then_ms: u64) -> usize {
        let invitation = self.invite(serial, false);
        self.enrol_with(invitation, then_ms)
    }

    fn enrol_with(&mut self, invitation: Invitation, then_ms: u64) -> usize {
        let phone = self.world.enrol(invitation);
        run_for(&mut self.world, then_ms);
        phone
    }

    fn revoke(&mut self, phone: usize, then_ms: u64) {
        let action = amendment::Action::Revoke(self.world.phones[phone].device.id());
        self.order(self.world.authority.amend(ana(), action), then_ms);
    }

    /// No Turn reaches this phone from now on.
    fn lose_turns(&mut self, phone: usize) {
        self.world.phones[phone].tamper = Some(Box::new(|notice| {
            if let hawser_protocol::wire::notice::Kind::Turn(turn) = notice {
                turn.group = GroupId::default();
            }
        }));
    }

    fn kill_leader(&mut self) {
        let shard = ShardId(self.world.shape.layout.group_shard(self.group));
        let leader = self.world.servers[0].cluster().unwrap().leader(shard).unwrap();
        self.world.stop(leader.0.into(), End::Killed);
    }

    fn view(&self, phone: usize) -> Option<GroupView<'_>> {
        let device = &self.world.phones[phone].device;
        device
            .group(self.group)
            .filter(|it| it.status() == Status::Member && device.rejection().is_none())
    }

    /// The phones in Ana's place, if she has one. All members must agree on the keys and the roll, and
    /// a new message must reach just the phones that they list.
    #[track_caller]
    fn anas_place(&mut self) -> Option<Vec<usize>> {
        let text = format!("at {:?}", self.world.elapsed());
        assert!(say(&mut self.world, MEMBER, self.group, &text, 3000), "the group is halted");
        let view = self.view(MEMBER).unwrap();
        let mut place = view.awaited().iter().any(|it| it.account == ana()).then(Vec::new);
        let mut rolls = BTreeSet::new();
        for (phone, id) in ids(&self.world, 0..self.world.phones.len()).into_iter().enumerate() {
            let member = view.member(id);
            let has_read =
                phone == MEMBER || read(&self.world, phone).contains(&text.clone().into());
            assert_eq!(has_read, member.is_some(), "phone {phone}");
            let Some(member) = member else { continue };
            let own = self.view(phone).unwrap();
            rolls.insert((
                own.agreement(),
                Vec::from_iter(own.awaited().into_iter().map(|it| it.account)),
            ));
            if member.account == ana() {
                place.get_or_insert_default().push(phone);
            }
        }
        assert_eq!(rolls.len(), 1);
        place
    }
}
