//! Which messages enter the log.

use std::time::Duration;

use hawser_protocol::limits::MESSAGE_BYTES;
use hawser_protocol::wire::{Post, Reason, Who};
use hawser_protocol::{GroupId, Window};

use crate::dock::Dock;
use crate::phone::GROUP;

#[test]
fn pipelined_messages_are_taken_once_and_in_order() {
    let mut dock = Dock::open(2);
    dock.node.host.stalled = true;
    let answers = [1, 2, 2, 4, 1, 3, 4].map(|sequence| dock.post(1, sequence));
    assert_eq!(answers, [None, None, None, Some(Reason::OutOfOrder), None, None, None]);
    assert_eq!(dock.messages(), [0; 0], "nothing is shown before it is committed");
    dock.node.resume();
    assert_eq!(dock.messages(), [1, 2, 3, 4]);
}

#[test]
fn a_new_leader_knows_repeats_and_forgets_what_was_never_committed() {
    let mut dock = Dock::open(2);
    dock.post(1, 1);
    dock.node.host.stalled = true;
    dock.post(1, 2);
    dock.node.fail_over();
    assert_eq!([3, 1, 2].map(|n| dock.post(1, n)), [Some(Reason::OutOfOrder), None, None]);
    assert_eq!(dock.messages(), [1, 2]);
}

#[test]
fn a_message_that_lost_to_a_removal_never_reaches_the_log() {
    let mut dock = Dock::open(3);
    let removal = dock.phones[0].remove(dock.id(2));
    let commit = dock.build(0, vec![removal]);
    dock.node.host.stalled = true;
    dock.send(0, commit);
    assert_eq!(dock.post(1, 1), Some(Reason::WrongEpoch));
    assert_eq!(dock.post(2, 1), Some(Reason::NotAMember));
    assert_eq!(dock.node.host.uncommitted.len(), 1, "only the commit");
    dock.node.resume();
    dock.follow();
    assert_eq!(dock.post(1, 1), None);
}

#[test]
fn a_message_that_lost_to_a_rotation_is_taken_for_a_while() {
    let mut dock = Dock::open(2);
    let [prompt, late] = [1, 2].map(|sequence| dock.phones[1].post(sequence));
    dock.commit(0, vec![]);
    assert_eq!(dock.refusal(1, prompt), None);
    dock.node.wait(Duration::from_millis(Window::SPAN_MS + 1));
    assert_eq!(dock.refusal(1, late), Some(Reason::WrongEpoch));
}

#[test]
fn a_senders_epochs_never_go_back_even_under_a_new_leader() {
    let mut dock = Dock::open(3);
    let (stale, anothers) = (dock.phones[1].post(2), dock.phones[2].post(1));
    dock.commit(0, vec![]);
    assert_eq!(dock.post(1, 1), None);
    assert_eq!(dock.refusal(1, stale.clone()), Some(Reason::WrongEpoch));
    dock.node.fail_over();
    assert_eq!(dock.refusal(1, stale), Some(Reason::WrongEpoch));
    assert_eq!(dock.refusal(2, anothers), None);
    assert_eq!(dock.post(1, 2), None);
}

#[test]
fn only_admins_post_where_the_policy_says_so() {
    let mut dock = Dock::new(2, Who::Admins);
    assert_eq!([dock.post(0, 1), dock.post(1, 1)], [None, Some(Reason::Forbidden)]);
}

#[test]
fn bad_messages_are_refused_by_name_and_change_nothing() {
    let mut dock = Dock::open(2);
    let (good, stranger) = (dock.phones[1].post(1), dock.enrol());
    let with = |ciphertext: Vec<u8>| Post {
        group: GROUP,
        ciphertext: ciphertext.into(),
        ..Default::default()
    };
    let elsewhere = Post { group: GroupId::default(), ..good.clone() };
    assert_eq!(dock.refusal(1, with(vec![0; MESSAGE_BYTES + 1])), Some(Reason::TooLarge));
    assert_eq!(dock.refusal(1, with(good.ciphertext[..40].to_vec())), Some(Reason::Malformed));
    assert_eq!(dock.refusal(1, elsewhere), Some(Reason::Malformed));
    assert_eq!(dock.refusal(stranger, good.clone()), Some(Reason::NotAMember));
    assert_eq!(dock.refusal(1, good), None);
    assert_eq!(dock.messages(), [1]);
}
