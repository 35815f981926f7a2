//! Asking for a share in the next commit, and answering the relay's invitations.
//!
//! Nothing is built until the relay invites it, so a storm costs each device one proposal or one
//! commit. An invitation that is repeated gets the same bytes again.

use bytes::Bytes;
use hawser_mls::{BuiltCommit, CommitRequest, Extensions, GroupInfo, Proposal, hash};
use hawser_protocol::rules::{judge_proposal, unix_time};
use hawser_protocol::wire::{Ask, Commit, CommitBody, Message, Need, Propose, Reason, Turn};
use hawser_protocol::{Denial, DeviceId};

use super::agenda::Agenda;
use super::content::NAME_EXTENSION;
use super::offers::{Offer, Offers};
use super::{Group, Member, Standing};
use crate::context::Scope;
use crate::event::{Lie, Upload};
use crate::repeat::Repeat;
use crate::roster::Roster;
use crate::wish::WishId;

#[derive(Debug, Default)]
pub(super) struct Turns {
    /// What the relay has been asked for in this epoch: a need, and the removals of these wishes.
    asked: Option<(Need, Vec<WishId>)>,
    /// Invitations, held until their epoch begins.
    collect: Option<u64>,
    turn: Option<Box<Turn>>,
    pub(super) repeat: Repeat,
}

/// Why a Turn yielded no commit.
enum Pass {
    /// There is nothing that this device can do with it.
    Idle,
    /// These devices' key packages are unfit.
    Unfit(Vec<(DeviceId, Denial)>),
    Failed(Denial),
}

impl Turns {
    pub(super) fn is_asking(&self) -> bool {
        self.asked.is_some()
    }

    pub(super) fn rewind(&mut self) {
        self.asked = None;
    }

    pub(super) fn next_epoch(&mut self) {
        self.rewind();
        self.repeat.reset();
    }

    /// Asks, unless the relay has been asked for just this.
    fn ask(&mut self, need: Need, agenda: &Agenda, epoch: u64, cx: &mut Scope) {
        if need == Need::Nothing && agenda.remove.is_empty() {
            return self.next_epoch();
        }
        if self.asked.as_ref().is_none_or(|asked| (asked.0, &asked.1) != (need, &agenda.removals)) {
            let targets: Vec<_> = agenda.remove.iter().copied().collect();
            let removal =
                (!targets.is_empty()).then(|| cx.device.identity.removal(cx.group, epoch, targets));
            let ask = Ask { group: cx.group, need: need.into(), removals: Vec::from_iter(removal) };
            cx.device.outlet.request(ask.into());
            self.asked = Some((need, agenda.removals.clone()));
        }
        cx.device.arm(&mut self.repeat);
    }

    /// Takes the invitations for this epoch, and drops those for earlier ones.
    fn invitations(&mut self, epoch: u64) -> (bool, Option<Box<Turn>>) {
        let collect = self.collect.take_if(|invited| *invited <= epoch);
        let turn = self.turn.take_if(|turn| turn.epoch <= epoch);
        (collect == Some(epoch), turn.filter(|turn| turn.epoch == epoch))
    }
}

impl Group {
    pub(crate) fn handle_collect(&mut self, epoch: u64) {
        self.turns.collect = Some(epoch);
    }

    pub(crate) fn handle_turn(&mut self, turn: Turn) {
        self.turns.turn = Some(Box::new(turn));
    }

    /// Answers an invitation, and asks for whatever is still wanted.
    pub(super) fn take_turns(&mut self, cx: &mut Scope) {
        let Standing::Member(member) = &self.standing else { return self.rejoin(cx) };
        let epoch = member.roster.epoch();
        let (collect, turn) = self.turns.invitations(epoch);
        let due = member.rotate_ms.is_some_and(|time_ms| time_ms <= cx.device.now_ms);
        let agenda = Agenda::new(cx.device.id, &self.wishes, &self.claims, due);
        if let Some(turn) = turn {
            match member.commit(&self.name, &agenda, &turn, &mut self.offers, cx) {
                // The commit says all that an Ask would, but for a leave.
                Ok(()) if agenda.remove.contains(&cx.device.id) => {}
                Ok(()) => self.turns.asked = Some((agenda.need(), agenda.removals.clone())),
                Err(Pass::Idle) => pass(cx),
                Err(Pass::Unfit(devices)) => return self.commit_without(devices, turn, cx),
                Err(Pass::Failed(denial)) => {
                    let carried = agenda.wishes;
                    pass(cx);
                    self.wishes.strike(&carried, &denial, cx);
                    return self.advance(cx);
                }
            }
        } else if collect && agenda.need() == Need::Proposal {
            member.propose(&agenda, &mut self.offers, cx);
        } else if collect {
            // This leaves the queue, so whatever needs a turn of its own is asked for again.
            cx.device
                .outlet
                .request(Propose { group: cx.group, epoch, proposals: Vec::new() }.into());
            self.turns.rewind();
        }
        self.turns.ask(agenda.need(), &agenda, epoch, cx);
    }

    /// Gives up adding these devices, and takes the same turn again.
    fn commit_without(
        &mut self,
        devices: Vec<(DeviceId, Denial)>,
        turn: Box<Turn>,
        cx: &mut Scope,
    ) {
        for (device, denial) in devices {
            if matches!(denial.reason, Reason::BadCredential) {
                cx.alarm(self.feed.cursor, Lie::WrongKeyPackage { device });
            }
            self.wishes.give_up(device, &denial, cx);
            self.claims.spend(&[device]);
        }
        self.turns.turn = Some(turn);
        self.advance(cx);
    }

    fn rejoin(&mut self, cx: &mut Scope) {
        let Standing::Watching { roster, blind } = &mut self.standing else { return };
        if let (_, Some(turn)) = self.turns.invitations(roster.epoch()) {
            match external_commit(roster, &turn, &mut self.offers, cx) {
                Ok(()) if std::mem::take(blind) => {
                    self.outbox.taken_unseen(
                        turn.sequence.saturating_sub(1),
                        cx.device.log_ms(),
                        cx,
                    );
                }
                Ok(()) => {}
                Err(_) => pass(cx),
            }
        }
        self.turns.ask(Need::Rejoin, &Agenda::default(), roster.epoch(), cx);
    }
}

impl Member {
    /// Answers a Collect.
    fn propose(&self, agenda: &Agenda, offers: &mut Offers, cx: &mut Scope) {
        let (group, epoch) = (cx.group, self.roster.epoch());
        let basis = basis(agenda, None);
        if offers.proposals.as_ref().is_none_or(|offer| offer.basis != basis) {
            let add = |package: &&hawser_mls::KeyPackage| Proposal::Add((*package).clone());
            let additions = agenda.add.values().map(|package| self.keys.propose(add(package), &[]));
            let mut proposals: Vec<Bytes> = additions.map(Bytes::from).collect();
            if agenda.rotate {
                let (update, secret) = self.keys.propose_update(None, &[], cx.device.chance.rng());
                offers.hold_update(secret, cx);
                proposals.push(update.into());
            }
            let wishes = agenda.wishes.iter().filter(|wish| !agenda.removals.contains(wish));
            let wishes = wishes.copied().collect();
            let upload = Upload { epoch: epoch + 1, commit: None, wishes, repair: false };
            let request = Propose { group, epoch, proposals }.into();
            offers.proposals = Some(Box::new(Offer { basis, request, upload }));
        }
        offers.proposals.iter().for_each(|offer| offer.send(cx));
    }

    /// Answers a Turn.
    fn commit(
        &self,
        name: &str,
        agenda: &Agenda,
        turn: &Turn,
        offers: &mut Offers,
        cx: &mut Scope,
    ) -> Result<(), Pass> {
        let me = cx.device.id;
        let own =
            agenda.need() != Need::Nothing || agenda.remove.iter().any(|device| *device != me);
        let asked = turn.repair || !turn.remove.is_empty() || !turn.proposals.is_empty();
        if !(own || asked) || turn.remove.contains(&me) {
            return Err(Pass::Idle);
        }
        let basis = basis(agenda, Some(turn));
        if offers.commit.as_ref().is_none_or(|offer| offer.basis != basis) {
            let cited = if agenda.alone { &[][..] } else { &turn.proposals };
            let built = match self.build(name, agenda, turn, cited, cx) {
                // The engine leaves out what breaks MLS. Only now is the policy worth checking too.
                Err(Pass::Failed(_)) if !cited.is_empty() => {
                    let (trust, public) = (&cx.device.trust, self.roster.public());
                    let fit =
                        |p: &&Bytes| judge_proposal(trust, public, p, cx.device.log_ms()).is_ok();
                    let cited: Vec<Bytes> = cited.iter().filter(fit).cloned().collect();
                    self.build(name, agenda, turn, &cited, cx)
                }
                built => built,
            };
            built?.offer(basis, agenda.wishes.clone(), turn, offers, cx);
        }
        offers.commit.iter().for_each(|offer| offer.send(cx));
        Ok(())
    }

    fn build(
        &self,
        name: &str,
        agenda: &Agenda,
        turn: &Turn,
        cited: &[Bytes],
        cx: &mut Scope,
    ) -> Result<Draft, Pass> {
        let mut going = agenda.remove.clone();
        going.extend(&turn.remove);
        going.remove(&cx.device.id);
        let additions = agenda.add.values().map(|package| Proposal::Add((*package).clone()));
        let removals = going.iter().filter_map(|device| self.roster.member(*device));
        let policy = agenda.policy.map(|new| Proposal::GroupContextExtensions(new.to_extensions()));
        let warrants = turn.warrants.encode_to_vec();
        let request = CommitRequest {
            proposals: additions
                .chain(removals.map(|m| Proposal::Remove(m.leaf())))
                .chain(policy)
                .collect(),
            cited: cited.iter().map(|proposal| &proposal[..]).collect(),
            authenticated_data: &warrants,
            skip_invalid_proposals: true,
            welcome_extensions: Extensions::default().with(NAME_EXTENSION, name),
            ..CommitRequest::default()
        };
        let (now, device) = (unix_time(cx.device.log_ms()), &mut *cx.device);
        let built = self.keys.commit(request, now, &device.trust, device.chance.rng());
        let built = built.map_err(|error| Pass::Failed(error.into()))?;
        if let Some((_, error)) = built.refused.iter().find(|(at, _)| *at >= agenda.add.len()) {
            return Err(Pass::Failed((*error).into()));
        }
        if !built.refused.is_empty() {
            let devices: Vec<DeviceId> = agenda.add.keys().copied().collect();
            let unfit = built.refused.iter().map(|(at, error)| (devices[*at], (*error).into()));
            return Err(Pass::Unfit(unfit.collect()));
        }
        let proposals = built.used.iter().map(|at| cited[*at].clone()).collect();
        Draft::check(built, proposals, &self.roster, cx).map_err(Pass::Failed)
    }
}

/// A commit that this device would accept if it found it in the log.
struct Draft {
    built: BuiltCommit,
    body: CommitBody,
    name: [u8; 32],
}

impl Draft {
    fn check(
        mut built: BuiltCommit,
        proposals: Vec<Bytes>,
        roster: &Roster,
        cx: &Scope,
    ) -> Result<Self, Denial> {
        let commit = std::mem::take(&mut built.commit).into();
        let body = CommitBody { commit, proposals, ..CommitBody::default() };
        let name = roster.judge(&body, cx.device.log_ms(), &cx.device.trust)?.name;
        Ok(Self { built, body, name })
    }

    fn offer(
        self,
        basis: [u8; 32],
        wishes: Vec<WishId>,
        turn: &Turn,
        offers: &mut Offers,
        cx: &mut Scope,
    ) {
        let Self { built, body, name } = self;
        let request = Commit {
            group: cx.group,
            epoch: turn.epoch,
            commit: body.commit,
            proposals: body.proposals,
            welcome: built.welcome.unwrap_or_default().into(),
            group_info: built.group_info.into(),
        };
        let upload =
            Upload { epoch: turn.epoch + 1, commit: Some(name), wishes, repair: turn.repair };
        offers.hold_commit(built.pending, cx);
        offers.commit = Some(Box::new(Offer { basis, request: request.into(), upload }));
    }
}

fn external_commit(
    roster: &Roster,
    turn: &Turn,
    offers: &mut Offers,
    cx: &mut Scope,
) -> Result<(), Denial> {
    let basis = hash(&[&turn.group_info]);
    if offers.commit.as_ref().is_none_or(|offer| offer.basis != basis) {
        let info = GroupInfo::from_bytes(&turn.group_info)?;
        let (now, device) = (unix_time(cx.device.log_ms()), &mut *cx.device);
        let (me, trust, rng) = (device.identity.mls(), &device.trust, device.chance.rng());
        let built =
            hawser_mls::Group::external_commit(roster.public(), &info, &me, &[], now, trust, rng)?;
        Draft::check(built, Vec::new(), roster, cx)?.offer(basis, Vec::new(), turn, offers, cx);
    }
    offers.commit.iter().for_each(|offer| offer.send(cx));
    Ok(())
}

/// Gives back a turn. Whatever the device still needs, it asks for again after a while.
fn pass(cx: &mut Scope) {
    cx.device.outlet.request(Ask { group: cx.group, ..Ask::default() }.into());
}

/// A digest of all that an offer depends on, within one epoch.
fn basis(agenda: &Agenda, turn: Option<&Turn>) -> [u8; 32] {
    let counts = [agenda.rotate.into(), agenda.alone.into(), agenda.add.len() as u64];
    let own: Vec<u8> = counts.iter().chain(&agenda.wishes).flat_map(|n| n.to_be_bytes()).collect();
    let turn = turn.map(|turn| Turn { lease_ms: 0, ..turn.clone() }.encode_to_vec());
    hash(&[&hash(&[&own]), &turn.unwrap_or_default()])
}
