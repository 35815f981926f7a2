//! A newcomer whose adder has been revoked, behind a relay that lies about the directory.

use std::cell::Cell;
use std::rc::Rc;

use hawser_protocol::wire::Found;
use hawser_protocol::wire::notice::Kind;

use super::*;

impl Dock {
    /// Adds forty people who go offline and then Ana, who is offline too, and revokes their adder.
    fn with_orphan(seed: u64) -> (Self, usize) {
        let mut dock = Self::new(seed);
        for number in 0..40 {
            let invitation = dock.world.invite_with(format!("crew{number}"), 1, false);
            dock.enrol_with(invitation, 0);
        }
        let new = dock.enrol(1, 5000);
        (4..=new).for_each(|phone| dock.world.set_online(phone, false));
        dock.ask(ADMIN, Intent::Add(ids(&dock.world, 4..new + 1)), 10_000);
        (0..4).for_each(|phone| dock.world.set_online(phone, false));
        dock.revoke_admin();
        (dock, new)
    }

    fn revoke_admin(&mut self) {
        let device = &self.world.phones[ADMIN].device;
        let action = amendment::Action::Revoke(device.id());
        self.order(self.world.authority.amend(device.account(), action), 3000);
    }

    /// Has the relay alter the phone's answers. Returns how many of them have been batches.
    fn lie(&mut self, phone: usize, lie: fn(&mut Found)) -> Rc<Cell<usize>> {
        let batches = Rc::new(Cell::new(0));
        let count = Rc::clone(&batches);
        self.world.phones[phone].tamper = Some(Box::new(move |notice| {
            if let Kind::Found(found) = notice {
                count.set(count.get() + usize::from(found.lists.len() > 1));
                lie(found);
            }
        }));
        batches
    }

    fn has_sent(&self, phone: usize) -> bool {
        seen(&self.world, phone).any(|it| matches!(it, GroupEvent::Saved { .. }))
    }

    fn greet(&mut self, phone: usize) {
        self.world.set_online(phone, true);
        run_for(&mut self.world, 3000);
        accept_requests(&mut self.world, phone);
        say(&mut self.world, phone, self.group, "hello", 10_000);
    }
}

#[test]
fn a_newcomer_writes_only_once_the_relay_stops_altering_its_batches() {
    let lies: [fn(&mut Found); 2] = [
        |it| it.lists.truncate(9),
        |it| it.lists.iter_mut().skip(1).for_each(|it| it.entries.clear()),
    ];
    for (seed, lie) in (0..).zip(lies) {
        let (mut dock, new) = Dock::with_orphan(seed);
        let batches = dock.lie(new, lie);
        dock.greet(new);
        assert!(batches.get() > 0 && !dock.has_sent(new));
        dock.kill_leader();
        dock.lie(new, |_| {});
        run_for(&mut dock.world, 60_000);
        assert!(dock.has_sent(new));
    }
}

#[test]
fn a_newcomer_with_a_voucher_asks_for_no_batch_and_waits_for_the_daily_check() {
    let (mut dock, new) = Dock::with_orphan(0);
    // It commits the revoked device's removal.
    dock.world.set_online(MEMBER, true);
    run_for(&mut dock.world, 10_000);
    let batches = dock.lie(new, |it| {
        if it.lists.is_empty() {
            it.revoked.push(<_>::default());
        }
    });
    dock.greet(new);
    assert!(!dock.has_sent(new));
    dock.world.phones[new].tamper = None;
    run_for(&mut dock.world, 60_000);
    assert!(dock.has_sent(new) && batches.get() == 0);
}
