//! Each bug, planted once in a sound record, is caught and blamed on the right promise.

use std::time::Duration;

use hawser_checker::Promise::*;
use hawser_checker::{Attack, Commit, Content, Entry, Event, Promise, Report, Struck, Summary};
use hawser_workload::{ChangeKind, DeviceId, FaultKind, Part, RequestId, Time};

use crate::model::{DEALT_EPOCH, Line, digest};
use crate::{HALL, Run, broken};

const MOMENT: Duration = Duration::from_micros(1);

impl Run {
    #[track_caller]
    fn breaks(&self, whole: &[Promise], in_parts: &[Promise]) {
        let report = self.whole();
        assert_eq!(broken(&report), whole, "{:#?}", report.violations());
        let report = self.in_parts();
        assert_eq!(broken(&report), in_parts, "{:#?}", report.violations());
    }

    /// Whether two devices are in different parts, where only the merge can compare them.
    fn apart(a: DeviceId, b: DeviceId) -> bool {
        a.0 / 50 != b.0 / 50
    }

    /// A live delivery from a sender in another part, whose next message also arrives.
    fn delivery(&self) -> (usize, usize) {
        let next = |line: &Line| {
            let Event::Decrypted { sender, stamp, .. } = line.event else { return None };
            let live = stamp.at > Time::ZERO && self.plan.online(line.device, stamp.at, line.t);
            (live && Self::apart(sender, line.device)).then_some(())?;
            self.lines.iter().position(|next| {
                (next.device, next.group) == (line.device, HALL)
                    && matches!(next.event, Event::Decrypted { sender: s, stamp: t, .. }
                        if (s, t.n) == (sender, stamp.n + 1))
            })
        };
        let first = self.find(|line| next(line).is_some());
        (first, next(&self.lines[first]).unwrap())
    }

    /// Changes how every device of the first part saw one epoch, so that the part agrees with itself.
    fn split(&mut self, change: impl Fn(&mut Entry)) {
        let far = |line: &Line| line.device.0 >= 50 && matches!(line.event, Event::Committed(_));
        let Event::Committed(commit) = self.lines[self.find(far)].event.clone() else { panic!() };
        for line in self.lines.iter_mut().filter(|line| line.group == HALL && line.device.0 < 50) {
            match &mut line.event {
                Event::Entered(entry) if entry.epoch == commit.epoch => change(entry),
                _ => {}
            }
        }
    }

    /// A device that left the hall for good during the run, and the epoch.
    fn removal(&self) -> (Time, DeviceId, u64) {
        let gone =
            |line: &Line| !self.plan.seated(line.device, HALL, self.plan.end(), self.plan.end());
        let index =
            self.find(|l| matches!(l.event, Event::Removed { .. }) && l.t > Time::ZERO && gone(l));
        let Line { t, device, event: Event::Removed { epoch }, .. } = self.lines[index] else {
            panic!()
        };
        (t, device, epoch)
    }

    fn commit(&mut self, matches: impl Fn(&Commit) -> bool) -> &mut Commit {
        let index = self.find(|line| matches!(&line.event, Event::Committed(c) if matches(c)));
        let Event::Committed(commit) = &mut self.lines[index].event else { panic!() };
        commit
    }

    /// Where a request of this kind is done, by an asker that keeps its seat.
    fn done(&self, kind: ChangeKind) -> (usize, RequestId, u64) {
        let index = self.find(|line| {
            matches!(line.event, Event::Done { request, .. }
                if self.plan.request(request).change.kind() == kind && line.t > Time::ZERO)
                && self.plan.seated(line.device, HALL, Time::PAST, self.plan.end())
        });
        let Event::Done { request, epoch } = self.lines[index].event else { panic!() };
        (index, request, epoch)
    }
}

#[test]
fn a_fork() {
    let mut run = Run::sound(&[]);
    run.split(|entry| (entry.commit, entry.secret) = (digest("rival"), digest("other")));
    run.breaks(&[OneCommit, SameSecrets], &[OneCommit]);
}

#[test]
fn differing_secrets() {
    let mut run = Run::sound(&[]);
    run.split(|entry| entry.secret = digest("other"));
    run.breaks(&[SameSecrets], &[SameSecrets]);
}

#[test]
fn a_secret_that_does_not_change() {
    let mut run = Run::sound(&[]);
    for line in &mut run.lines {
        match &mut line.event {
            Event::Entered(entry) if line.group == HALL && entry.epoch < 4 => {
                entry.secret = digest(0)
            }
            _ => {}
        }
    }
    run.breaks(&[SameSecrets], &[SameSecrets]);
}

#[test]
fn two_commits_acknowledged_for_one_epoch() {
    let mut run = Run::sound(&[]);
    let rival = Commit { commit: digest("rival"), ..run.commit(|c| c.added == c.removed).clone() };
    let index = run.find(|line| matches!(&line.event, Event::Entered(e) if e.epoch == rival.epoch));
    run.add(run.lines[index].t, run.lines[index].device, Event::Committed(Box::new(rival)));
    run.breaks(&[OneCommit], &[OneCommit, SameSequence]);
}

#[test]
fn a_refused_commit_that_is_applied() {
    let mut run = Run::sound(&[]);
    let commit = run.commit(|_| true).commit;
    run.add(Time::ZERO, run.plan.groups()[HALL.index()].founders[0], Event::Refused { commit });
    run.breaks(&[OneCommit], &[OneCommit]);
}

#[test]
fn a_commit_that_nobody_has_owned_up_to_is_not_taken_for_differing_rosters() {
    let mut run = Run::sound(&[]);
    let adds = |line: &Line| matches!(&line.event, Event::Committed(c) if !c.added.is_empty());
    run.lines.remove(run.find(adds));
    let broken = broken(&run.whole());
    assert!(broken.contains(&OneCommit) && !broken.contains(&SameSecrets), "{broken:?}");
}

#[test]
fn a_skipped_epoch() {
    let mut run = Run::sound(&[]);
    run.lines.remove(run.find(|line| matches!(&line.event, Event::Entered(e) if e.epoch == 5)));
    for report in [run.whole(), run.in_parts()] {
        assert!(broken(&report).contains(&SameSequence));
    }
}

#[test]
fn a_device_left_behind() {
    let mut run = Run::sound(&[]);
    let device = run.lines[run.delivery().0].device;
    let seen = |event: &Event| matches!(event, Event::Entered(_) | Event::Decrypted { .. });
    run.lines.retain(|line| line.device != device || line.t < Time::ZERO || !seen(&line.event));
    for report in [run.whole(), run.in_parts()] {
        assert!(
            [SameSequence, EveryMessage, Partitions].iter().all(|p| broken(&report).contains(p))
        );
    }
}

#[test]
fn a_lost_welcome() {
    let mut run = Run::sound(&[]);
    let device = run.commit(|commit| !commit.added.is_empty()).added[0];
    run.lines.retain(|line| (line.device, line.group) != (device, HALL));
    assert!(broken(&run.whole()).contains(&Saved));
    assert!(broken(&run.in_parts()).contains(&SameSequence));
}

#[test]
fn a_lost_delivery() {
    let mut run = Run::sound(&[]);
    run.lines.remove(run.delivery().0);
    run.breaks(&[EveryMessage, SenderOrder, Partitions], &[EveryMessage, Partitions]);
    assert_eq!(run.whole().json()["owed_at_end"], 1);
    assert_eq!(run.in_parts().json()["owed_at_end"], 1);
}

#[test]
fn a_skipped_sync_when_a_minority_is_lost() {
    let mut run = Run::sound(&[]);
    let Event::Decrypted { stamp: lost, .. } = run.lines[run.delivery().0].event else { panic!() };
    let too_late = lost.at + Duration::from_millis(100);
    run.lines.retain(|line| {
        line.t < too_late || !matches!(line.event, Event::Decrypted { stamp, .. } if stamp == lost)
    });
    let nodes = vec!["a".into()];
    run.observations.faults.push(Struck {
        edges: Vec::new(),
        at: too_late,
        until: None,
        kind: FaultKind::PowerLoss,
        nodes,
    });
    run.breaks(
        &[Saved, AnyMinority, EveryMessage, SenderOrder, Partitions],
        &[AnyMinority, EveryMessage, Partitions],
    );
}

#[test]
fn a_delivery_after_the_limit() {
    let mut run = Run::sound(&[]);
    let last = run
        .lines
        .iter()
        .rposition(|l| l.group == HALL && matches!(l.event, Event::Decrypted { .. }));
    let late = run.lines.remove(last.unwrap());
    run.add(run.plan.limit() + MOMENT, late.device, late.event);
    assert_eq!(run.whole().json()["owed_at_end"], 1);
}

#[test]
fn a_duplicate() {
    let mut run = Run::sound(&[]);
    let line = run.lines[run.delivery().0].clone();
    run.add(line.t, line.device, line.event);
    run.breaks(&[SenderOrder], &[EveryMessage, SenderOrder]);
}

#[test]
fn a_reordering() {
    let mut run = Run::sound(&[]);
    let (first, second) = run.delivery();
    let (late, t) = (run.lines.remove(first), run.lines[second - 1].t);
    run.add(t, late.device, late.event);
    for report in [run.whole(), run.in_parts()] {
        assert!(broken(&report).contains(&SenderOrder));
    }
}

#[test]
fn altered_content() {
    let mut run = Run::sound(&[]);
    let Event::Decrypted { stamp: chosen, .. } = run.lines[run.delivery().0].event else {
        panic!()
    };
    for line in &mut run.lines {
        match &mut line.event {
            Event::Decrypted { sender, stamp, content, .. }
                if *stamp == chosen && Run::apart(*sender, line.device) =>
            {
                *content = Content(0)
            }
            _ => {}
        }
    }
    run.breaks(&[EveryMessage], &[EveryMessage]);
}

#[test]
fn a_delivery_to_the_wrong_device() {
    let mut run = Run::sound(&[]);
    let seats = run.plan.seats(HALL);
    let stranger = (0..).map(DeviceId).find(|&d| seats.iter().all(|s| s.device != d)).unwrap();
    let line = run.lines[run.delivery().0].clone();
    run.add(line.t, stranger, line.event);
    run.breaks(&[EveryMessage], &[EveryMessage]);
}

#[test]
fn a_removed_device_that_decrypts() {
    let mut run = Run::sound(&[]);
    let (t, device, removal) = run.removal();
    let later = run.find(|l| matches!(l.event, Event::Decrypted { epoch, .. } if epoch >= removal));
    run.add(t + MOMENT, device, run.lines[later].event.clone());
    run.breaks(&[RemovedCannotRead], &[RemovedCannotRead, EveryMessage]);
}

#[test]
fn an_attacker_that_succeeds_or_proves_nothing() {
    let mut run = Run::sound(&[]);
    let (_, device, epoch) = run.removal();
    for (control, opened, held) in [(true, 0, true), (true, 1, false), (false, 0, false)] {
        run.observations.attacks =
            vec![Attack { device, group: HALL, epoch, control, tried: 9, opened }];
        assert_eq!(broken(&run.whole()), [RemovedCannotRead][usize::from(held)..]);
    }
}

#[test]
fn a_stale_message_let_past_a_removal() {
    let mut run = Run::sound(&[]);
    let (_, _, removal) = run.removal();
    let first = run.find(|l| matches!(l.event, Event::Decrypted { epoch, .. } if epoch >= removal));
    let Event::Decrypted { sender, stamp: stale, .. } = run.lines[first].event else { panic!() };
    for line in run.lines.iter_mut().filter(|line| line.group == HALL) {
        match &mut line.event {
            Event::Decrypted { stamp, epoch, .. } if *stamp == stale => *epoch = removal - 1,
            Event::Acked { n, epoch } if (line.device, *n) == (sender, stale.n) => {
                *epoch = removal - 1
            }
            _ => {}
        }
    }
    let details = |run: &Run| format!("{:?}", run.whole().violations());
    assert!(details(&run).contains(&format!("after the removal at {removal}")));
    assert!(broken(&run.in_parts()).contains(&Immediately));

    // The clock alone catches it too, even if no device knew that the commit was a removal.
    for line in &mut run.lines {
        if let Event::Entered(entry) = &mut line.event {
            entry.removal = false;
        }
    }
    assert!(details(&run).contains(&format!("after the removal at epoch {removal} was seen")));
}

#[test]
fn a_removed_device_that_commits() {
    let mut run = Run::sound(&[]);
    let (_, device, removal) = run.removal();
    let index = run.find(|line| matches!(&line.event, Event::Committed(c) if c.epoch > removal));
    run.lines[index].device = device;
    assert_eq!(broken(&run.whole()), [Immediately]);
}

#[test]
fn a_gap_is_allowed_only_past_thirty_days() {
    for (days, held) in [("group.hall.past_days=29", false), ("group.hall.past_days=31", true)] {
        let mut run = Run::sound(&[days]);
        let device = run.plan.groups()[HALL.index()].founders.iter().copied();
        let device = device.into_iter().find(|d| run.plan.devices()[d.index()].kept_back.is_some());
        let (device, from, to) = (device.unwrap(), DEALT_EPOCH, DEALT_EPOCH + 10);
        run.lines.retain(|line| match line.event {
            _ if (line.device, line.group) != (device, HALL) => true,
            Event::Entered(ref entry) => !(from + 1..to).contains(&entry.epoch),
            Event::Decrypted { epoch, .. } => epoch >= to,
            _ => true,
        });
        assert!(broken(&run.whole()).contains(&Retention), "a silent gap is never allowed");
        run.add(Time::ZERO, device, Event::Gap { from, to });
        for report in [run.whole(), run.in_parts()] {
            assert_eq!((report.held(), broken(&report).contains(&Retention)), (held, !held));
        }
    }
}

#[test]
fn a_gap_excuses_only_what_has_expired_and_what_needs_an_expired_commit() {
    // Only the oldest message has expired.
    let gap = |lost: usize, to: u64| {
        let mut run = Run::sound(&["group.hall.past_days=29.901", "group.hall.past_messages=44"]);
        let mut founders = run.plan.groups()[HALL.index()].founders.iter().copied();
        let device = founders.find(|d| run.plan.devices()[d.index()].kept_back.is_some()).unwrap();
        let mut read = 0;
        run.lines.retain(|line| match line.event {
            _ if (line.device, line.group) != (device, HALL) => true,
            Event::Entered(ref entry) => !(DEALT_EPOCH + 1..to).contains(&entry.epoch),
            Event::Decrypted { epoch, .. } => {
                read += 1;
                epoch >= to || read > lost
            }
            _ => true,
        });
        let next = run.find(|line| {
            line.device == device && matches!(&line.event, Event::Entered(it) if it.epoch == to)
        });
        let event = Event::Gap { from: DEALT_EPOCH, to };
        run.lines.insert(next, Line { event, ..run.lines[next].clone() });
        broken(&run.whole())
    };
    assert_eq!(gap(1, DEALT_EPOCH + 1), []);
    assert!(gap(2, DEALT_EPOCH + 1).contains(&EveryMessage));
    assert!(gap(usize::MAX, DEALT_EPOCH + 10).contains(&Retention));
}

/// Bug LD3.
#[test]
fn a_second_gap_is_allowed_only_in_an_epoch_that_began_over_thirty_days_ago() {
    for (days, held) in [("group.hall.past_days=30.1", false), ("group.hall.past_days=60", true)] {
        let mut run = Run::sound(&[days]);
        let mut founders = run.plan.groups()[HALL.index()].founders.iter().copied();
        let device = founders.find(|d| run.plan.devices()[d.index()].kept_back.is_some()).unwrap();
        for to in [DEALT_EPOCH + 1, DEALT_EPOCH + 2] {
            let next = run.find(|line| {
                (line.device, line.group) == (device, HALL)
                    && matches!(&line.event, Event::Entered(it) if it.epoch == to)
            });
            let event = Event::Gap { from: to - 1, to };
            run.lines.insert(next, Line { event, ..run.lines[next].clone() });
        }
        assert_eq!(broken(&run.whole()), if held { vec![] } else { vec![Retention] });
    }
}

#[test]
fn a_costly_commit_in_a_full_tree() {
    let calm = ["churn.join=0", "churn.leave=0", "churn.remove=0", "group.hall.tree=full"];
    let mut run = Run::sound(&calm);
    run.commit(|commit| commit.epoch == 4).encryptions += 1;
    assert_eq!(broken(&run.whole()), [Logarithmic]);
}

#[test]
fn a_starved_request() {
    let mut run = Run::sound(&[]);
    run.lines.remove(run.done(ChangeKind::Rotate).0);
    run.breaks(&[Partitions, StormsEnd], &[Partitions, StormsEnd]);
}

#[test]
fn a_request_given_up_for_no_reason() {
    let mut run = Run::sound(&[]);
    let (index, request, _) = run.done(ChangeKind::Rotate);
    run.lines[index].event = Event::RequestMoot { request };
    run.breaks(&[StormsEnd], &[StormsEnd]);
}

#[test]
fn a_rotation_that_keeps_the_old_key() {
    let mut run = Run::sound(&[]);
    let device = run.lines[run.done(ChangeKind::Rotate).0].device;
    for line in run.lines.iter_mut().filter(|line| line.device == device) {
        if let Event::Entered(entry) = &mut line.event {
            entry.leaf = digest("old");
        }
    }
    run.breaks(&[StormsEnd], &[StormsEnd]);
}

#[test]
fn a_removal_called_done_too_soon() {
    let mut run = Run::sound(&[]);
    let (index, request, epoch) = run.done(ChangeKind::Remove);
    run.lines[index].event = Event::Done { request, epoch: epoch - 1 };
    assert_eq!(broken(&run.whole()), [StormsEnd]);
}

#[test]
fn a_send_that_is_dropped_at_any_stage() {
    let mut run = Run::sound(&[]);
    let stays = |device| run.plan.seated(device, HALL, Time::PAST, run.plan.end());
    let ack = run.find(|line| matches!(line.event, Event::Acked { .. }) && stays(line.device));
    let Line { device, event: Event::Acked { n, .. }, .. } = run.lines[ack] else { panic!() };
    run.lines[ack].event = Event::SendMoot { n };
    assert_eq!(broken(&run.whole()), [Saved], "given up, and yet delivered");

    run.lines.retain(|line| {
        line.group != HALL
            || !matches!(line.event, Event::Decrypted { sender, stamp, .. } if (sender, stamp.n) == (device, n))
    });
    run.breaks(&[EveryMessage], &[EveryMessage]);
    run.lines.retain(|line| !matches!(line.event, Event::SendMoot { .. }));
    run.breaks(&[Partitions], &[Partitions]);
    run.lines
        .remove(run.find(|line| line.device == device && matches!(line.event, Event::Sent { .. })));
    run.breaks(&[EveryMessage, Partitions], &[EveryMessage, Partitions]);
}

#[test]
fn a_repair_that_comes_after_the_end_is_owed_to_nobody() {
    let mut run = Run::sound(&[]);
    let last = |line: &&Line| line.group == HALL && matches!(line.event, Event::Entered(_));
    let Line { t, device, event: Event::Entered(entry), .. } =
        run.lines.iter().rfind(last).unwrap().clone()
    else {
        panic!()
    };
    let (commit, secret, t) = (digest("repair"), digest("fresh"), t + Duration::from_secs(5));
    let entry = Entry { epoch: entry.epoch + 1, commit, secret, removal: false, ..*entry };
    run.add(t, device, Event::Entered(Box::new(entry)));
    assert!(broken(&run.whole()).contains(&SameSequence));
    run.ended = t - MOMENT;
    assert_eq!(run.whole().violations(), []);
}

#[test]
fn a_run_that_ends_badly_is_behind_or_lost_or_forked() {
    let endings = |run: &Run| [run.whole(), run.in_parts()].map(|it| it.json()["ending"].clone());
    let mut run = Run::sound(&[]);
    run.observations.unsettled_devices = 1;
    assert!(endings(&run).iter().all(|it| it.is_null()), "a device may be at work on nothing owed");

    let last = |line: &Line| line.group == HALL && matches!(line.event, Event::Entered(_));
    let from = run.lines.iter().rposition(last).unwrap();
    let device = run.lines[from].device;
    run.lines.extract_if(from.., |line| line.device == device).for_each(drop);
    assert_eq!(endings(&run), ["behind"; 2]);
    run.breaks(&[Partitions], &[Partitions]);

    run.split(|entry| entry.secret = digest("another"));
    assert_eq!(endings(&run), ["forked"; 2]);

    let mut run = Run::sound(&[]);
    run.lines.remove(run.delivery().0);
    assert_eq!(endings(&run), ["lost"; 2]);
    run.observations.unsettled_devices = 1;
    assert_eq!(endings(&run), ["lost", "behind"], "only a whole record shows what was skipped");
}

#[test]
fn a_committer_that_is_behind_its_own_removal_is_not_a_fork() {
    let mut run = Run::sound(&[]);
    let is_removal =
        |line: &Line| matches!(&line.event, Event::Committed(it) if !it.removed.is_empty());
    run.lines.remove(run.find(is_removal));
    assert_eq!(run.whole().json()["ending"], "forked", "every device had come to rest");
    run.observations.unsettled_devices = 1;
    assert_eq!(run.whole().json()["ending"], "behind");
    run.split(|entry| entry.secret = digest("another"));
    assert_eq!(run.whole().json()["ending"], "forked");
}

#[test]
fn overtime_tells_a_device_that_was_behind_from_a_loss() {
    let mut run = Run::sound(&[]);
    let last = |line: &Line| line.group == HALL && matches!(line.event, Event::Entered(_));
    let from = run.lines.iter().rposition(last).unwrap();
    let (device, later) = (run.lines[from].device, run.plan.limit() + Duration::from_secs(5));
    let behind: Vec<Line> = run.lines.extract_if(from.., |line| line.device == device).collect();
    assert!(broken(&run.in_parts()).contains(&OneCommit));

    run.ended = later + Duration::from_secs(1);
    let mut lateness = (0..).map(Duration::from_micros);
    let delayed =
        behind.into_iter().map(|line| Line { t: later + lateness.next().unwrap(), ..line });
    run.lines.extend(delayed);
    let report = run.in_parts();
    assert!(broken(&report).contains(&Partitions) && !broken(&report).contains(&OneCommit));
    assert_eq!(report.json()["overtime"]["owed"], 0);

    run.lines.remove(run.find(|line| matches!(line.event, Event::Decrypted { .. })));
    let report = run.in_parts();
    assert!(broken(&report).contains(&EveryMessage));
    assert_eq!(report.json()["overtime"]["owed"], 1);
}

/// A sound run with overtime, at whose very end a device has no relay.
fn with_a_device_unsettled_after_overtime() -> Run {
    let mut run = Run::sound(&[]);
    run.ended = run.plan.limit() + Duration::from_secs(5);
    run.observations.unsettled_devices = 1;
    run
}

/// Bug XP5.
#[test]
fn books_that_cancel_after_overtime_are_not_blamed_for_another_violation() {
    let mut run = with_a_device_unsettled_after_overtime();
    assert_eq!(broken(&run.in_parts()), []);
    let Line { t, device, .. } = run.lines[run.find(|it| matches!(it.event, Event::Acked { .. }))];
    run.add(t + Duration::from_micros(1), device, Event::Failed { reason: "planted".into() });
    let report = run.in_parts().json();
    let violations = report["violations"].as_array().unwrap();
    assert!(
        matches!(&violations[..], [only] if only.to_string().contains("planted")),
        "{violations:?}"
    );
}

/// Bug XP5.
#[test]
fn a_loss_or_a_fork_between_parts_is_named_though_a_device_is_unsettled() {
    // With a part for each device, only the books can see either.
    let report = |run: &Run| {
        let parts = run.summaries(run.plan.devices().len() as u32);
        Report::new(&Summary::merge(parts).unwrap()).json()
    };
    let mut run = with_a_device_unsettled_after_overtime();
    run.lines.remove(
        run.lines.iter().rposition(|it| matches!(it.event, Event::Decrypted { .. })).unwrap(),
    );
    let lost = report(&run);
    assert_eq!(lost["ending"], "lost");
    assert!(lost["violations"].to_string().contains("1 deliveries are missing"), "{lost}");

    let mut run = with_a_device_unsettled_after_overtime();
    run.split(|entry| entry.secret = digest("another"));
    let forked = report(&run);
    assert_eq!(forked["ending"], "forked");
    assert!(forked["violations"].to_string().contains("mod 128, members differ on a secret"));
}

#[test]
fn with_a_part_lost_the_others_still_check_each_others_messages() {
    let mut run = Run::sound(&["churn.join=9000", "churn.remove=4000"]);
    let without_last = |run: &Run| {
        Report::new(&Summary::merge_some(run.summaries(4).into_iter().take(3)).unwrap())
    };
    assert_eq!(without_last(&run).violations(), []);
    let present = run.plan.devices_of(Part { index: 3, count: 4 }).start;
    let lost = run.lines.iter().position(|line| {
        let Event::Decrypted { sender, .. } = line.event else { return false };
        line.group != HALL
            && sender.0.max(line.device.0) < present
            && run.plan.seated(line.device, line.group, Time::PAST, run.plan.limit())
    });
    run.lines.remove(lost.unwrap());
    assert_eq!(broken(&without_last(&run)), [EveryMessage, Partitions]);
}
