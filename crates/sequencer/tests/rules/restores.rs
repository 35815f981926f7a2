//! A cluster's phases, from awaiting a restore until it is open.

use hawser_protocol::wire::{Reason, Request, RestoreStep, Who};
use hawser_sequencer::Phase;

use crate::dock::Dock;

/// Bugs XO4 and KA30.
#[test]
fn until_a_cluster_is_open_it_logs_no_request_and_gives_no_backup() {
    let mut dock = Dock::new(2, Who::Admins);
    let steps = dock.lose();
    for (taken, step) in steps.iter().enumerate() {
        let phase = if taken == 0 { Phase::AwaitingRestore } else { Phase::Restoring };
        assert_eq!(dock.node.host.sequencer.phase(), phase);
        let (grant, revocation) = (dock.invite().grant, dock.revocation(1));
        for request in [Request::from(grant), revocation.into(), dock.hello(0).into()] {
            assert_eq!(dock.refusal(0, request), Some(Reason::Unavailable));
        }
        assert!(dock.node.host.sequencer.backup_page(0, <_>::default()).is_err());
        assert_eq!(dock.node.restore_step(step), Ok(true));
        dock.node.fail_over();
    }
    dock.node.host.sequencer.await_restore();
    assert_eq!(dock.node.host.sequencer.phase(), Phase::Open);
    assert_eq!(dock.refusal(1, dock.hello(1)), None);
}

/// Bug WO5.
#[test]
fn a_node_that_was_never_told_to_await_a_restore_learns_that_from_the_log() {
    let mut dock = Dock::new(2, Who::Admins);
    let (steps, now) = (dock.lose(), dock.node.host.now);
    dock.node.host.sequencer.log_awaited_restore(now);
    dock.node.tick();
    dock.node.fail_over();
    assert_eq!(dock.node.host.sequencer.phase(), Phase::AwaitingRestore);
    assert_eq!(dock.refusal(0, dock.hello(0)), Some(Reason::Unavailable));
    steps.iter().for_each(|step| assert_eq!(dock.node.restore_step(step), Ok(true)));
    assert_eq!(dock.refusal(1, dock.hello(1)), None);
}

/// Bug RR3.
#[test]
fn a_restore_begins_no_earlier_than_it_is_told_and_moves_the_time_only_a_little() {
    let mut dock = Dock::new(2, Who::Admins);
    let (begin, now_ms) = (dock.lose().remove(0), dock.node.host.now.wall_ms);
    let begin = |ahead_ms| RestoreStep {
        not_before_ms: now_ms + ahead_ms,
        clock_ms: now_ms + ahead_ms,
        ..begin.clone()
    };
    let refusal = dock.node.restore_step(&begin(3_600_000)).unwrap_err();
    assert_eq!(refusal.reason, Reason::Invalid);
    assert_eq!(dock.node.host.sequencer.phase(), Phase::AwaitingRestore);
    assert_eq!(dock.node.restore_step(&begin(300_000)), Ok(true));
    assert_eq!(dock.node.host.sequencer.logged_ms(), now_ms + 300_000);
    assert_eq!(dock.node.restore_step(&begin(3_600_000)), Ok(true), "it can always be repeated");
    assert_eq!(dock.node.host.sequencer.logged_ms(), now_ms + 300_000);
}

#[test]
fn a_backup_of_a_restored_cluster_is_the_same_in_whatever_order_the_pages_came() {
    let mut dock = Dock::new(3, Who::Admins);
    dock.lose_and_restore();
    let first = dock.node.host.steps_to_restore();
    for turn in 0..first.len() - 2 {
        let mut steps = dock.lose();
        let pages = &mut steps[1..first.len() - 1];
        pages.rotate_left(turn);
        pages.reverse();
        steps.iter().for_each(|step| assert_eq!(dock.node.restore_step(step), Ok(true)));
        assert_eq!(dock.node.host.steps_to_restore(), first);
    }
}
