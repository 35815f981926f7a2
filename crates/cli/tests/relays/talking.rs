//! The main job, with every relay up.

use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Follow, Ping, Reason, notice::Kind};
use hawser_relay::federation::load_authority;

use crate::fleet::{Fleet, eventually};
use crate::line::Line;
use crate::phone::{GROUP, Phone, texts};

#[test]
fn devices_on_different_relays_talk_and_a_removed_one_reads_only_what_came_before() {
    let fleet = Fleet::start(3, "");
    let [mut ana, mut ben, mut cho] = Phone::crew(&fleet, [1, 2, 0]);
    let before = texts("before", 50, 100);
    ana.say(&before);
    assert_eq!(ben.hear(50), before);

    ben.remove(cho.id());
    ben.say(&["after"]);
    assert_eq!(ana.hear(1), ["after"]);
    assert_eq!(ana.mls().agreement_hash(), ben.mls().agreement_hash());

    let late = cho.seal("too late");
    cho.reconnect(&fleet, 1);
    cho.read_until(|cho| cho.group.is_none());
    assert_eq!(cho.heard, before);
    assert_eq!(cho.refusal(late), Reason::NotAMember);
    let end = cho.cursor.unwrap();
    cho.ask(Follow { group: GROUP, next: end, ..Follow::default() }, |it| {
        matches!(it, Kind::Head(it) if it.next == end).then_some(())
    });
    cho.ask(Ping {}, |it| matches!(it, Kind::Pong(_)).then_some(()));
}

#[test]
fn one_relay_alone_serves_a_device_that_was_added_while_offline() {
    let fleet = Fleet::start(1, "");
    let [mut ana, mut ben] = ["ana", "ben"].map(|person| Phone::enrol(&fleet, 0, person));
    ben.line.socket.close(None).unwrap();
    ana.create();
    ana.say(&["before ben"]);
    ana.add(&[ben.id()]);
    ana.commit(Vec::new());
    ana.say(&["for ben"]);
    ben.reconnect(&fleet, 0);
    ben.join();
    assert_eq!(ben.hear(1), ["for ben"]);
    assert_eq!(ana.mls().agreement_hash(), ben.mls().agreement_hash());
}

#[test]
fn a_device_that_does_not_read_holds_up_no_other_and_catches_up_later() {
    // One group takes an eighth of this rate.
    let limits = "[limits]\nrequest_kib_per_s = 16384";
    let fleet = Fleet::start(1, &format!("{limits}\n[archive]\nseal_kib = 1024\nrecent_mib = 1"));
    let [mut ana, mut ben, mut asleep] = Phone::crew(&fleet, [0; 3]);
    ana.say(&["awake?"]);
    asleep.hear(1);
    let flood = texts("flood", 200, 100_000);
    for (round, batch) in flood.chunks(10).enumerate() {
        ana.say(batch);
        ben.hear(1 + 10 * (round + 1));
    }
    assert!(asleep.hear(201)[1..] == flood && ben.heard[1..] == flood);
    eventually("history to be counted", || {
        (fleet.metric(0, "history_deliveries_total") > 50).then_some(())
    });
}

#[test]
fn a_revoked_device_is_cut_off_on_every_relay() {
    let fleet = Fleet::start(3, "");
    let [mut ana, mut lost] = [0, 1].map(|node| Phone::enrol(&fleet, node, "ana"));
    let authority = load_authority(fleet.dir.path(), &fleet.federation).unwrap();
    let revocation = authority.amend(lost.identity.account(), Action::Revoke(lost.id()));
    ana.ask(revocation, |it| matches!(it, Kind::Revoked(_)).then_some(()));
    assert_eq!(lost.line.dismissal(), Reason::Revoked);
    for node in 0..3 {
        let mut line = Line::dial(&fleet, node).unwrap();
        // A relay that has not applied the revocation yet closes the line once it has.
        let reason =
            line.greet(&lost.identity, Vec::new()).map_or_else(|it| it, |()| line.dismissal());
        assert_eq!(reason, Reason::Revoked);
    }
}
