//! What a captured relay can do with old evidence and dead credentials.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{KeyPackageSecrets, Lifetime, SigningKey, UnixTime};
use hawser_protocol::Identity;
use hawser_protocol::wire::notice::Kind;
use hawser_protocol::wire::{Revocation, Turn};

use super::*;

impl Dock {
    /// Has the relay alter every Turn of the present phones from now on.
    fn alter_turns(&mut self, alter: impl FnMut(&mut Turn) + Clone + 'static) {
        for phone in &mut self.world.phones {
            let mut alter = alter.clone();
            phone.tamper = Some(Box::new(move |notice| {
                if let Kind::Turn(turn) = notice {
                    alter(turn);
                }
            }));
        }
    }

    /// The Turns that are given meanwhile.
    fn record_turns(&mut self, meanwhile: impl FnOnce(&mut Self)) -> Vec<Turn> {
        let turns = Rc::new(RefCell::new(Vec::new()));
        let record = Rc::clone(&turns);
        self.alter_turns(move |turn| record.borrow_mut().push(turn.clone()));
        meanwhile(self);
        turns.take()
    }

    /// Whether a phone answers this Turn, which the leader never gave, with a commit.
    fn commits(&mut self, phone: usize, turn: Turn) -> bool {
        let (group, epoch) = (self.group, self.view(phone).unwrap().epoch().unwrap());
        let mut turn = Some(Turn { group, epoch, ..turn });
        let is_sent = Rc::new(RefCell::new(false));
        let note = Rc::clone(&is_sent);
        self.world.phones[phone].tamper = Some(Box::new(move |notice| {
            if let Some(turn) = turn.take_if(|_| matches!(notice, Kind::Found(_))) {
                (*notice, *note.borrow_mut()) = (Kind::Turn(turn), true);
            }
        }));
        let uploads = |world: &World| {
            seen(world, phone).filter(|it| matches!(it, GroupEvent::Uploaded(_))).count()
        };
        let before = uploads(&self.world);
        self.world.with_device(phone, |it, now_ms| it.device.lookup("nobody", false, now_ms));
        run_for(&mut self.world, 3000);
        assert!(is_sent.take());
        uploads(&self.world) > before
    }

    /// A Turn that seats a device which the holder of this invitation has just made up.
    fn forged_seating(&mut self, invitation: &Invitation) -> Turn {
        let rng = &mut rand_chacha::ChaCha20Rng::from_seed(self.world.dice.seed());
        let identity = Identity::enrol(invitation, SigningKey::generate(rng)).unwrap();
        let now = hawser_protocol::rules::unix_time(self.world.true_ms());
        let lifetime =
            Lifetime { not_before: UnixTime(now.0 - 3600), not_after: UnixTime(now.0 + 3600) };
        let secrets = KeyPackageSecrets::generate(&identity.mls(), lifetime, rng);
        Turn { seat: vec![secrets.key_package().to_bytes().into()], ..Turn::default() }
    }
}

#[test]
fn a_late_joiner_seats_neither_a_revoked_phone_nor_another_device_of_a_spent_invitation() {
    let (mut dock, lost) = Dock::with_ana(0);
    let used = dock.invite(2, false);
    let turns = dock.record_turns(|dock| _ = dock.enrol_with(used.clone(), 5000));
    [lost, lost + 1].into_iter().for_each(|phone| dock.revoke(phone, 3000));
    // It is an admin's, so it may add anybody, and it has seen neither revocation.
    let invitation = dock.world.invite_with("person0".into(), 1, false);
    let late = dock.enrol_with(invitation, 10_000);

    let seat = turns.into_iter().find(|it| !it.seat.is_empty()).unwrap().seat;
    assert!(!dock.commits(late, Turn { seat, ..Turn::default() }));
    let open = dock.invite(3, false);
    let [spent, unspent] = [used, open.clone()].map(|it| dock.forged_seating(&it));
    assert!(!dock.commits(late, spent));
    assert_eq!(dock.anas_place(), Some(vec![]));
    assert!(!dock.commits(late, unspent), "no node attests a device that never enrolled");

    let seat = Rc::new(RefCell::new(Vec::new()));
    let withheld = Rc::clone(&seat);
    dock.alter_turns(move |turn| withheld.borrow_mut().append(&mut turn.seat));
    dock.enrol_with(open, 5000);
    let enrolled = Turn { seat: seat.borrow()[..1].into(), ..Turn::default() };
    assert!(dock.commits(late, enrolled), "the forged Turns are of no use at all");
}

#[test]
fn an_old_removal_does_not_strike_someone_who_has_been_added_again() {
    let (mut dock, lost) = Dock::with_ana(0);
    dock.revoke(lost, 3000);
    dock.invite(2, false);
    // In a quiet group the removal would need no Turn.
    dock.ask(MEMBER, Intent::Rotate, 600);
    let turns = dock.record_turns(|dock| dock.ask(ADMIN, remove_ana(), 3000));
    dock.ask(ADMIN, add_ana(), 3000);
    let old = turns.into_iter().find(|it| !it.warrants.removals.is_empty()).unwrap();
    dock.commits(MEMBER, old);
    assert_eq!(dock.anas_place(), Some(vec![]));
}

#[test]
fn an_old_addition_does_not_bring_back_someone_who_has_been_removed() {
    let mut dock = Dock::new(0);
    let phone = dock.enrol(1, 3000);
    // The asker goes quiet as soon as the relay has its Addition.
    let turns = dock.record_turns(|dock| {
        dock.world.hold_frames(ADMIN, ms(1000));
        dock.ask(ADMIN, Intent::Add(ids(&dock.world, phone..phone + 1)), 200);
        dock.world.set_online(ADMIN, false);
        run_for(&mut dock.world, 5000);
    });
    dock.world.set_online(ADMIN, true);
    run_for(&mut dock.world, 3000);
    dock.ask(ADMIN, remove_ana(), 3000);
    let old = turns.into_iter().find(|it| !it.newcomers.is_empty()).unwrap();
    assert!(!dock.commits(1, old));
    assert_eq!(dock.anas_place(), None);
}

#[test]
fn a_made_up_revocation_does_not_save_the_place_of_someone_whose_last_device_is_removed() {
    let (mut dock, phone) = Dock::with_ana(0);
    let device = dock.world.phones[phone].device.id();
    dock.alter_turns(move |turn| {
        (turn.remove, turn.warrants) = Default::default();
        turn.warrants.revocations.push(Revocation { device, ..<_>::default() });
    });
    dock.ask(ADMIN, Intent::Remove(vec![device]), 5000);
    assert_eq!(dock.anas_place(), None);
}

#[test]
fn a_replacement_gets_in_although_its_welcome_is_spoilt_or_its_first_roll_is_altered() {
    for alters_roll in [false, true] {
        let (mut dock, lost) = Dock::with_ana(0);
        dock.revoke(lost, 3000);
        let (phone, mut is_first) = (dock.enrol(2, 0), true);
        dock.world.phones[phone].tamper = Some(Box::new(move |notice| {
            let Kind::Entry(entry) = notice else { return };
            if std::mem::take(&mut is_first) {
                // The roll's entries end the tree, and each ends with its handle.
                let part = if alters_roll { &mut entry.tree } else { &mut entry.welcome };
                assert_eq!(part.ends_with(b"ana"), alters_roll);
                let mut bytes = part.to_vec();
                *bytes.last_mut().unwrap() ^= 2;
                *part = bytes.into();
            }
        }));
        run_for(&mut dock.world, 60_000);
        let has_noticed = |it: &GroupEvent| match it {
            GroupEvent::Alarm { .. } => alters_roll,
            GroupEvent::Gap { .. } => !alters_roll,
            _ => false,
        };
        assert!(seen(&dock.world, phone).any(has_noticed));
        assert_eq!(dock.anas_place(), Some(vec![phone]));
    }
}
