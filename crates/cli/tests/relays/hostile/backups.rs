//! A phone is put back as it was.

use std::collections::BTreeSet;

use hawser_client::{GapCause, Wish};
use hawser_protocol::wire::request::Kind;

use super::quay::Quay;

#[test]
fn a_restored_phone_rejoins_before_it_encrypts_and_its_new_messages_arrive() {
    let since_the_backup: [fn(&mut Quay); 2] =
        [|quay| quay.say(1, "forgotten", 0..1), |quay| drop(quay.grant(1, Wish::Rotate))];
    let mut quay = Quay::open(3);
    for (round, act) in since_the_backup.into_iter().enumerate() {
        quay.settle();
        let backup = quay.handsets[1].disk.clone();
        act(&mut quay);
        let used = quay.view(1).epoch().unwrap();
        quay.handsets[1].said.clear();
        quay.restore(1, backup);
        quay.say(1, &format!("new {round}"), [0, 2].into_iter());

        let epochs = quay.handsets[1].said.iter().filter_map(|request| match &request.kind {
            Some(Kind::Post(post)) => Some(post.header()?.epoch),
            _ => None,
        });
        assert!(BTreeSet::from_iter(epochs).first().unwrap() > &used, "no old key is used again");
    }
    assert_eq!(quay.gaps(1), [GapCause::Restored; 2]);
    assert_eq!(quay.heard(0), ["forgotten", "new 0", "new 1"]);
    assert!(quay.lies(0).is_empty());
}

#[test]
fn a_phone_that_knows_it_is_a_copy_does_not_reuse_the_key_of_a_message_that_never_arrived() {
    let mut quay = Quay::open(3);
    quay.grant(0, Wish::Rotate);
    quay.agree(0..3);
    let backup = quay.handsets[1].disk.clone();
    let posts = |quay: &Quay| -> Vec<u64> {
        let kinds = quay.handsets[1].said.iter().flat_map(|request| &request.kind);
        kinds
            .filter_map(|it| if let Kind::Post(it) = it { Some(it.header()?.epoch) } else { None })
            .collect()
    };
    quay.handsets[1].passes = |request| !matches!(request.kind, Some(Kind::Post(_)));
    quay.send(1, "lost on the way");
    quay.run_until("a post", |quay| !posts(quay).is_empty());
    let used = posts(&quay).pop();

    quay.handsets[1].passes = |_| true;
    quay.handsets[1].said.clear();
    quay.restore(1, backup);
    quay.handsets[1].device.mark_copied();
    quay.say(1, "new", [0, 2].into_iter());
    assert!(posts(&quay).into_iter().min() > used);
    assert!(quay.gaps(1).is_empty());
}

#[test]
fn the_command_line_knows_a_copy_of_its_store() {
    let fleet = crate::fleet::Fleet::start(1, "");
    let [ada, bram] = ["ada", "bram"].map(|name| crate::member::Member::enrol(&fleet, name, 0));
    ada.ok(&["create", "Quay", "bram"]);
    bram.ok(&["rotate", "Quay"]);
    bram.ok(&["send", "Quay", "first"]);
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
