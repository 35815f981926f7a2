//! A phone is put back as it was.

use hawser_client::{GapCause, GroupEvent, Intent};
use hawser_protocol::wire::{notice, request::Kind};

use super::quay::Quay;
use crate::fleet::Fleet;
use crate::member::Member;

/// The epoch of each message that handset 1 has posted.
fn posted(quay: &Quay) -> Vec<u64> {
    let kinds = quay.handsets[1].said.iter().flat_map(|request| &request.kind);
    let epoch = |it: &Kind| if let Kind::Post(it) = it { Some(it.header()?.epoch) } else { None };
    kinds.filter_map(epoch).collect()
}

/// Handset 1 uses a key for a message that never arrives. Returns that key's epoch.
fn lose_a_post(quay: &mut Quay) -> Option<u64> {
    quay.handsets[1].passes = |request| !matches!(request.kind, Some(Kind::Post(_)));
    quay.send(1, "lost on the way");
    quay.run_until("a post", |quay| !posted(quay).is_empty());
    let used = posted(quay).pop();
    quay.handsets[1].passes = |_| true;
    quay.handsets[1].said.clear();
    used
}

/// A group of two, in which the second has just changed its key.
fn at_the_command_line() -> (Fleet, [Member; 2]) {
    let fleet = Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["rotate", &bram.id("Quay")]);
    (fleet, [ada, bram])
}

#[test]
fn a_restored_phone_rejoins_before_it_encrypts_and_its_new_messages_arrive() {
    let since_the_backup: [fn(&mut Quay); 2] =
        [|quay| quay.say(1, "forgotten", 0..1), |quay| drop(quay.grant(1, Intent::Rotate))];
    let mut quay = Quay::open(3);
    for (round, act) in since_the_backup.into_iter().enumerate() {
        quay.settle();
        let backup = quay.handsets[1].disk.clone();
        act(&mut quay);
        let used = quay.view(1).epoch().unwrap();
        quay.handsets[1].said.clear();
        quay.restore(1, backup);
        quay.say(1, &format!("new {round}"), [0, 2].into_iter());
        assert!(posted(&quay).into_iter().min() > Some(used), "no old key is used again");
    }
    assert_eq!(quay.gaps(1), [GapCause::Restored; 2]);
    assert_eq!(quay.heard(0), ["forgotten", "new 0", "new 1"]);
    assert!(quay.lies(0).is_empty());
}

#[test]
fn a_phone_that_is_rolled_back_does_not_reuse_the_key_of_a_message_that_never_arrived() {
    let mut quay = Quay::open(3);
    quay.grant(0, Intent::Rotate);
    quay.agree(0..3);
    let backup = quay.handsets[1].disk.clone();
    let used = lose_a_post(&mut quay);
    quay.restore(1, backup);
    quay.say(1, "new", [0, 2].into_iter());
    assert!(posted(&quay).into_iter().min() > used);
    assert!(quay.gaps(1).is_empty());
}

#[test]
fn the_command_line_knows_a_copy_of_its_store() {
    let (_fleet, [ada, bram]) = at_the_command_line();
    bram.ok(&["send", &bram.id("Quay"), "first"]);
    let code = ada.ok(&["verify", "Quay"]);
    bram.ok(&["send", "Quay", "second"]);
    assert_eq!(ada.ok(&["verify", "Quay"]), code);

    let store = bram.home.join("device.db");
    let copy = store.with_extension("copy");
    std::fs::copy(&store, &copy).and_then(|_| std::fs::rename(&copy, &store)).unwrap();
    bram.ok(&["send", "Quay", "third"]);
    assert_ne!(ada.ok(&["verify", "Quay"]), code, "it should have changed keys first");
    ada.expect("Quay", &["bram: first", "bram: second", "bram: third"]);
}

#[test]
fn the_command_line_knows_a_store_that_is_overwritten_in_place() {
    let (_fleet, [ada, bram]) = at_the_command_line();
    for files in [&["device.db"][..], &["device.db", "device.mark"]] {
        let read = |file| (bram.home.join(file), std::fs::read(bram.home.join(file)).unwrap());
        let (backup, code) = (Vec::from_iter(files.iter().map(read)), ada.ok(&["verify", "Quay"]));
        // The original does something that leaves no trace in the log.
        ada.ok(&["send", "Quay", "hello"]);
        bram.ok(&["status"]);
        backup.into_iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
        bram.ok(&["send", &bram.id("Quay"), "restored"]);
        assert_ne!(ada.ok(&["verify", "Quay"]), code, "it should have changed keys first");
    }
}

#[test]
fn a_copy_does_not_follow_its_original_into_keys_that_both_can_derive() {
    let into_a_later_epoch: [fn(&mut Quay); 2] = [
        |quay| drop(quay.grant(0, Intent::Rotate)),
        |quay| {
            quay.grant(0, Intent::Remove(vec![quay.id(1)]));
            quay.grant(0, Intent::Add(vec![quay.id(1)]));
        },
    ];
    for act in into_a_later_epoch {
        let mut quay = Quay::open(3);
        let backup = quay.handsets[1].disk.clone();
        act(&mut quay);
        quay.agree(0..3);
        let used = lose_a_post(&mut quay);
        // The relay says that the log ends where the backup does, and only then shows the rest.
        quay.handsets[1].tamper = Box::new(|mut notice| {
            if let notice::Kind::Head(head) = &mut notice {
                head.next = 0;
            }
            vec![notice]
        });
        quay.restore(1, backup);
        quay.run_until("its epoch", |quay| quay.view(1).epoch() == used);
        quay.say(1, "new", [0, 2].into_iter());
        assert!(posted(&quay).into_iter().min() > used);
    }
}

#[test]
fn messages_that_were_queued_in_a_backup_arrive_once_and_new_ones_are_not_taken_for_them() {
    let mut quay = Quay::open(3);
    let before = quay.handsets[1].disk.clone();
    quay.set_online(1, false);
    let queued = ["one", "two"].map(|text| quay.send(1, text));
    quay.set_online(1, false);
    let backup = quay.handsets[1].disk.clone();
    quay.set_online(1, true);
    quay.say(1, "three", [0, 2].into_iter());

    quay.handsets[1].events.clear();
    quay.restore(1, backup);
    quay.say(1, "four", [0, 2].into_iter());
    let saved = |it: &_| if let &GroupEvent::Saved { id, .. } = it { Some(id) } else { None };
    assert!(Vec::from_iter(quay.events(1).filter_map(saved)).starts_with(&queued));

    // The same words, id and place in the queue, and in the store at a start, yet a new message.
    quay.restore(1, before);
    quay.set_online(1, false);
    quay.send(1, "one");
    quay.set_online(1, false);
    quay.restore(1, quay.handsets[1].disk.clone());
    quay.say(1, "five", [0, 2].into_iter());
    assert_eq!(quay.heard(0), ["one", "two", "three", "four", "one", "five"]);
    assert!(quay.lies(0).is_empty());
}
