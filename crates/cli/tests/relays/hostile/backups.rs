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
