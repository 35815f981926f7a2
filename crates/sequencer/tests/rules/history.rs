//! Trees and Welcomes, long after.

use hawser_protocol::Versions;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::{Enter, Message, Reason, Retention};
use hawser_sequencer::{FORMAT_VERSION, Stream};

use crate::dock::Dock;
use crate::phone::GROUP;

/// Adds a phone that stays offline, between commits that span several checkpoints.
fn add_an_absentee(dock: &mut Dock) -> usize {
    let absent = dock.enrol();
    (0..10).for_each(|_| dock.commit(0, vec![]));
    dock.node.skip_days(0.4);
    let add = dock.add(absent);
    dock.commit(0, vec![add]);
    for _ in 0..200 {
        dock.commit(1, vec![]);
        // One person may commit twice a second.
        dock.node.wait(std::time::Duration::from_millis(500));
    }
    assert!(dock.node.host.history[&Stream::Checkpoints(GROUP)].len() > 1);
    absent
}

#[test]
fn a_device_added_while_offline_joins_29_days_later_through_any_node() {
    let mut dock = Dock::open(2);
    let absent = add_an_absentee(&mut dock);
    dock.node.skip_days(29.9);
    dock.node.fail_over();
    dock.join(absent);
    assert_eq!(dock.members(), [0, 1, absent]);
}

/// Bug FC2.
#[test]
fn a_welcome_just_after_an_upgrade_outlasts_the_earlier_releases_checkpoint() {
    let mut dock = Dock::open(1);
    dock.node.host.version = 10;
    dock.node.host.history.remove(&Stream::Trees(GROUP));
    dock.node.skip_days(1.0);
    dock.commit(0, vec![]);
    dock.node.host.version = 14;
    dock.node.fail_over();
    let absent = dock.enrol();
    let add = dock.add(absent);
    let has_tree = |dock: &Dock| dock.node.host.history.contains_key(&Stream::Trees(GROUP));
    assert!(!has_tree(&dock));
    dock.commit(0, vec![add]);
    assert!(has_tree(&dock), "the Welcome has no tree in key history");
    dock.node.skip_days(20.0);
    dock.commit(0, vec![]);
    dock.node.skip_days(70.0);
    dock.node.fail_over();
    dock.join(absent);
    assert_eq!(dock.members(), [0, absent]);
}

#[test]
fn a_group_that_was_founded_with_members_does_not_log_its_tree_again_with_its_first_commit() {
    let mut dock = Dock::dealt(2);
    let absent = dock.enrol();
    let add = dock.add(absent);
    dock.commit(0, vec![add]);
    assert_eq!(dock.node.host.history[&Stream::Checkpoints(GROUP)].len(), 1);
    dock.node.skip_days(759.0);
    dock.node.fail_over();
    dock.join(absent);
    assert_eq!(dock.members(), [0, 1, absent]);
}

/// Offers a commit of over 1 MiB that adds a new phone.
fn add_in_a_large_commit(dock: &mut Dock) -> usize {
    let absent = dock.enrol();
    let crowd = Vec::from_iter((0..2000).map(|_| dock.enrol()).chain([absent]));
    let adds = crowd.into_iter().map(|it| dock.add(it)).collect();
    let commit = dock.build(0, adds);
    assert!(commit.encoded_len() > 1 << 20);
    assert_eq!(dock.refusal(0, commit), None);
    absent
}

/// Bug SD1. Key history has no tree of the group, or one that is about to expire.
#[test]
fn a_welcome_in_a_large_commit_has_a_tree_for_as_long_as_it_is_kept() {
    for (version, quiet_days) in [(10, 1.0), (FORMAT_VERSION, 80.0)] {
        let mut dock = Dock::open(1);
        dock.node.host.version = version;
        dock.node.host.history.remove(&Stream::Trees(GROUP));
        dock.node.skip_days(1.0);
        dock.commit(0, vec![]);
        dock.node.host.version = FORMAT_VERSION;
        dock.node.fail_over();
        dock.node.skip_days(quiet_days);
        let absent = add_in_a_large_commit(&mut dock);
        dock.follow();
        dock.commit(0, vec![]);
        [40.0, 660.0].into_iter().for_each(|days| dock.node.skip_days(days));
        dock.node.fail_over();
        dock.join(absent);
        assert_eq!(dock.members(), [0, absent]);
    }
}

/// The archive takes each number of a stream once.
#[test]
fn a_large_commit_that_is_lost_after_its_checkpoint_leaves_one_tree_for_the_next_epoch() {
    let mut dock = Dock::open(2);
    dock.node.skip_days(1.0);
    let mut commit = dock.build(1, vec![]);
    commit.welcome = vec![0; 1 << 20].into();
    dock.node.host.stalled = true;
    dock.send(1, commit);
    assert!(dock.node.commit_one());
    dock.node.fail_over();
    dock.node.resume();
    let tree = |dock: &Dock| dock.node.host.history[&Stream::Trees(GROUP)][&2].clone();
    let first = tree(&dock);
    dock.node.skip_days(31.0);
    let absent = dock.enrol();
    let add = dock.add(absent);
    for proposals in [vec![add], vec![]] {
        dock.commit(0, proposals);
        dock.node.skip_days(40.0);
    }
    assert!(tree(&dock) == first);
    dock.node.fail_over();
    dock.join(absent);
    assert_eq!(dock.members(), [0, 1, absent]);
}

/// Bug SD4.
#[test]
fn an_upgrade_holds_what_an_earlier_releases_devices_may_have_left() {
    upgrade_and_wait(&[(10, 13.0), (FORMAT_VERSION, 13.0)], false);
    upgrade_and_wait(&[(10, 13.0)], true);
}

#[test]
fn it_does_so_even_if_they_had_left_it_for_four_weeks() {
    upgrade_and_wait(&[(10, 29.0)], false);
}

/// Bug SD4. Messages wait instead, and a relay does not upgrade such a disk unasked.
#[test]
fn it_holds_those_four_weeks_even_on_disks_that_are_filling() {
    upgrade_and_wait(&[(10, 29.0)], true);
}

fn upgrade_and_wait(cases: &[(u8, f64)], short_of_room: bool) {
    for &(version, upgrade_day) in cases {
        let mut dock = Dock::open(2);
        dock.node.host.version = version;
        dock.node.fail_over();
        dock.post(1, 1);
        [upgrade_day, 0.0].into_iter().for_each(|days| dock.node.skip_days(days));
        dock.node.host.version = FORMAT_VERSION;
        for days in [20.0, 10.0] {
            dock.node.fail_over();
            dock.node.host.sequencer.set_short_of_room(short_of_room);
            dock.node.skip_days(days);
        }
        assert_eq!(is_kept(&dock), version == 10, "upgraded on day {upgrade_day}");
        dock.node.skip_days(1.1);
        assert!(!is_kept(&dock));
    }
}

#[test]
fn key_history_alone_outlasts_retention_and_goes_737_days_later() {
    let mut dock = Dock::open(2);
    let absent = add_an_absentee(&mut dock);
    let kept = |dock: &Dock| {
        [Stream::Records, Stream::Epochs, Stream::Welcomes, Stream::Trees]
            .map(|stream| !dock.node.host.history[&stream(GROUP)].is_empty())
    };
    dock.node.skip_days(700.0);
    dock.node.fail_over();
    dock.join(absent);
    assert_eq!(kept(&dock), [false, true, true, true]);
    dock.node.skip_days(59.9);
    assert_eq!(kept(&dock)[1..], [true; 3]);
    dock.node.skip_days(9.0);
    assert_eq!(kept(&dock)[1..], [false; 3]);
}

#[test]
fn key_history_takes_a_tree_or_two_a_week_and_every_welcome_still_lasts_760_days() {
    for (version, trees) in [(14, 28..=29), (FORMAT_VERSION, 4..=8)] {
        let mut dock = Dock::open(2);
        dock.node.host.version = version;
        dock.node.fail_over();
        let mut absentees = Vec::new();
        for _ in 0..28 {
            dock.node.skip_days(0.6);
            absentees.push(dock.enrol());
            let add = dock.add(absentees[absentees.len() - 1]);
            dock.commit(0, vec![add]);
        }
        let kept = dock.node.host.history[&Stream::Trees(GROUP)].len();
        assert!(trees.contains(&kept), "{kept} trees in format {version}");
        dock.node.skip_days(743.0);
        dock.node.fail_over();
        absentees.into_iter().for_each(|absent| dock.join(absent));
    }
}

#[test]
fn history_is_freed_after_30_days_but_a_silent_group_still_works() {
    let mut dock = Dock::open(2);
    dock.node.host.keeps_key_history = false;
    let absent = add_an_absentee(&mut dock);
    dock.node.fail_over();
    dock.node.skip_days(90.0);
    let kept = dock.node.host.history.iter().filter(|(_, items)| !items.is_empty());
    let kept: Vec<_> = kept.map(|(stream, items)| (*stream, items.len())).collect();
    assert_eq!(kept, [(Stream::Checkpoints(GROUP), 1)]);

    dock.node.fail_over();
    let epoch = dock.node.host.sequencer.seats(dock.id(absent))[0].epoch;
    let enter = Enter { group: GROUP, epoch, rejoin: false };
    assert_eq!(dock.refusal(absent, enter), Some(Reason::Expired));
    dock.commit(0, vec![]);
    assert_eq!(dock.post(1, 1), None);
}

/// Whether the first message of a group of two is still in its history.
fn is_kept(dock: &Dock) -> bool {
    dock.node.host.history[&Stream::Records(GROUP)].contains_key(&2)
}

#[track_caller]
fn assert_kept_for_thirty_days_after(stops_days: &[f64]) {
    let mut dock = Dock::open(2);
    dock.node.host.stalled = true;
    dock.post(1, 1);
    stops_days.iter().for_each(|days| dock.node.skip_days(*days));
    dock.node.resume();
    dock.node.skip_days(29.9);
    assert!(is_kept(&dock));
    dock.node.skip_days(1.1);
    assert!(!is_kept(&dock));
}

#[test]
fn thirty_days_run_from_the_acknowledgement_of_a_message_that_a_long_stop_held_up() {
    assert_kept_for_thirty_days_after(&[40.0]);
}

#[test]
fn a_message_that_two_stops_in_a_row_held_up_is_kept_for_thirty_days_from_the_second() {
    assert_kept_for_thirty_days_after(&[9.0, 31.0]);
}

#[test]
fn a_message_acknowledged_while_a_leap_was_being_agreed_is_kept_for_thirty_days_from_it() {
    for leaps_in_doubt in [true, false] {
        let mut dock = Dock::open(2);
        dock.node.host.sequencer.doubt_time(dock.node.host.now, true);
        dock.post(1, 1);
        dock.node.host.sequencer.doubt_time(dock.node.host.now, leaps_in_doubt);
        dock.node.host.now.wall_ms += 40 * 86_400_000;
        dock.node.host.sequencer.doubt_time(dock.node.host.now, false);
        dock.node.skip_days(0.0);
        dock.node.skip_days(29.9);
        assert_eq!(is_kept(&dock), leaps_in_doubt);
        dock.node.skip_days(1.1);
        assert!(!is_kept(&dock));
    }
}

/// Bug XK2. The leaps are a wrong clock's, so the message's thirty days have hardly begun.
#[test]
fn time_for_which_only_a_clock_vouches_ages_no_message() {
    let mut dock = Dock::open(2);
    dock.post(1, 1);
    dock.node.skip_days(1.0);
    for days in [25, 40] {
        let from_ms = dock.node.host.now.wall_ms;
        dock.node.host.sequencer.skip_time(from_ms..from_ms + days * 86_400_000);
        dock.node.skip_days(days as f64);
        dock.node.fail_over();
        dock.node.skip_days(1.0);
    }
    dock.node.skip_days(26.9);
    assert!(is_kept(&dock));
    dock.node.skip_days(1.1);
    assert!(!is_kept(&dock));
}

/// Bug ZH5. No span can be logged, and each leader forgets what the last one skipped.
#[test]
fn nor_does_it_under_hawser_start_before_the_upgrade_is_finished() {
    let mut dock = Dock::open(2);
    let start = |dock: &mut Dock| {
        dock.node.host.fail_over();
        dock.node.host.sequencer.set_versions(Versions::default().following(6));
        dock.node.host.sequencer.skip_every_stop();
        dock.node.skip_days(0.0);
    };
    dock.post(1, 1);
    dock.node.skip_days(0.05);
    start(&mut dock);
    let next = |dock: &Dock| dock.node.host.now.wall_ms..dock.node.host.now.wall_ms + 40 * DAY_MS;
    let span = next(&dock);
    assert!(dock.node.host.sequencer.may_skip(&span));
    dock.node.host.sequencer.skip_time(span);
    dock.node.skip_days(40.0);
    start(&mut dock);
    assert!(!dock.node.host.sequencer.may_skip(&next(&dock)), "the first would be forgotten");
    (0..29 * 16).for_each(|_| dock.node.skip_days(1.0 / 16.0));
    assert!(is_kept(&dock));
    (0..2 * 16).for_each(|_| dock.node.skip_days(1.0 / 16.0));
    assert!(!is_kept(&dock));
}

/// A message is sent while the clocks disagree, which they do for six hours more, under two leaders.
/// The time then leaps by so many days, as they are put right.
fn send_in_doubt(leap_days: f64, meanwhile: impl Fn(&mut Dock)) -> Dock {
    let mut dock = Dock::open(2);
    let pass_three_hours = |dock: &mut Dock| {
        dock.node.host.sequencer.set_clocks_agree(false);
        (0..4).for_each(|_| dock.node.skip_days(1.0 / 32.0));
    };
    pass_three_hours(&mut dock);
    dock.post(1, 1);
    meanwhile(&mut dock);
    pass_three_hours(&mut dock);
    dock.node.fail_over();
    pass_three_hours(&mut dock);
    dock.node.host.sequencer.set_clocks_agree(true);
    dock.node.skip_days(leap_days);
    dock
}

#[track_caller]
fn assert_kept_for_its_thirty_days(mut dock: Dock) {
    dock.node.skip_days(29.7);
    assert!(is_kept(&dock));
    dock.node.skip_days(1.1);
    assert!(!is_kept(&dock));
}

#[test]
fn a_message_that_a_slow_clock_dated_is_kept_for_as_much_longer_as_that_was_behind() {
    for leap_days in [0.0, 5.0, 40.0] {
        assert_kept_for_its_thirty_days(send_in_doubt(leap_days, |_| {}));
    }
}

/// Bug SC1. If the other clock was fast instead, nothing is kept for longer than the doubt lasted.
#[test]
fn a_slow_clock_that_is_put_right_gradually_cuts_no_message_short() {
    for (lag_hours, gained_hours) in [(48, 48), (600_000, 0)] {
        let mut dock = Dock::open(2);
        dock.node.host.sequencer.set_clocks_agree(false);
        dock.post(1, 1);
        for hour in 0..=gained_hours {
            let sequencer = &mut dock.node.host.sequencer;
            sequencer.set_clocks_agree(false);
            sequencer.set_clock_lag(std::time::Duration::from_secs((lag_hours - hour) * 3600));
            dock.node.skip_days(1.0 / 24.0);
            if hour == 24 {
                dock.node.fail_over();
            }
        }
        dock.node.host.sequencer.set_clocks_agree(true);
        dock.node.skip_days(0.001);
        assert_kept_for_its_thirty_days(dock);
    }
}

#[test]
fn a_shortening_that_a_slow_clock_dated_does_not_cut_earlier_messages_short() {
    assert_kept_for_its_thirty_days(send_in_doubt(5.0, |dock| {
        let now = dock.node.host.now;
        let from_ms = now.wall_ms + 30 * 86_400_000;
        let week = Retention { serial: 1, days: 7, earlier_days: 30, from_ms, ..<_>::default() };
        dock.node.host.sequencer.change_retention(now, week);
    }));
}

/// Clocks that all leap together disagree for a moment, until each node has heard the others.
#[test]
fn a_doubt_in_which_nothing_was_dated_keeps_nothing_longer() {
    let mut dock = Dock::open(2);
    dock.node.skip_days(1.0);
    dock.post(1, 1);
    let two_seconds = 2.0 / 86_400.0;
    dock.node.skip_days(two_seconds);
    dock.node.host.sequencer.set_clocks_agree(false);
    dock.node.skip_days(two_seconds);
    dock.node.host.sequencer.set_clocks_agree(true);
    for days in [10.0, 19.7] {
        dock.node.skip_days(days);
    }
    assert!(is_kept(&dock));
    dock.node.skip_days(1.1);
    assert!(!is_kept(&dock));
}

/// An upgraded relay derives these again from its log, and stops if they differ from those stored.
#[test]
fn an_epochs_item_has_the_version_that_the_first_release_derived() {
    let dock = Dock::open(2);
    let items = &dock.node.host.history[&Stream::Epochs(GROUP)];
    let (_, item) = &items[&1];
    assert_eq!(item[0], 9);
}
