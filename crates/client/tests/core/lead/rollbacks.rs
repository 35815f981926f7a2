//! The lead trusts saved commits only once the relay has shown that it still has them.

use hawser_client::Intent;
use hawser_protocol::wire::{Reason, request};

use super::{READER, behind, chatter, open, posts, release_backlog, stall_backlog};

/// Bug B17. Two worlds share a past, and then have different commits for one epoch.
#[test]
fn nothing_is_sent_under_a_saved_commit_that_the_relays_have_lost() {
    for (reason, posted) in [(Reason::RolledBack, 1), (Reason::Unavailable, 0)] {
        let (mut lost, group) = behind(3);
        lost.grant(0, group, Intent::Rotate);
        let lost_ms = lost.relay.records(group).pop().unwrap().time_ms;
        stall_backlog(&mut lost, |_| ());
        open(&mut lost, group);

        let (mut world, _) = behind(3);
        world.run(10_000);
        world.grant(2, group, Intent::Rotate);
        chatter(&mut world, group, 60);
        world.intercept = Box::new(move |request| {
            let Some(request::Kind::ReadRange(read)) = request.kind else { return None };
            let refusal = request.about().refuse(reason.because("not in this log"));
            (read.stamp.time_ms == lost_ms).then(|| vec![refusal])
        });
        world.phones[READER].disk = lost.phones[READER].disk.clone();
        world.crash(READER);
        stall_backlog(&mut world, |_| ());
        world.send(READER, group, "reply");
        open(&mut world, group);
        let posted_ahead = posts(&world);
        release_backlog(&mut world);
        world.go_online(READER);
        world.settle();
        assert_eq!(world.phones[0].heard(group), ["reply"], "{reason:?}");
        assert_eq!(posted_ahead, posted, "{reason:?}");
    }
}
