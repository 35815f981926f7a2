//! A region in which each relay's lag follows from its devices, and news takes a review to arrive.

use super::*;

const REVIEW: Duration = Duration::from_millis(250);

/// The devices at each relay after each review of five minutes. A relay's lag is 30 ms at its
/// `capacity`, and grows with the square. Referred devices take half a second to move.
fn play<const N: usize>(mut devices: [usize; N], capacity: [usize; N]) -> Vec<[usize; N]> {
    let (start, mut nodes) = (Instant::now(), [(); N].map(|()| Balance::default()));
    let mut moving = VecDeque::from([Vec::new(), Vec::new()]);
    let review = |review| {
        let (now, mut moves, mut reports) = (start + REVIEW * review, Vec::new(), Vec::new());
        for (at, node) in nodes.iter_mut().enumerate() {
            let strain = devices[at] as f64 / capacity[at] as f64;
            let lag = Duration::from_millis(30).mul_f64(strain * strain);
            node.observe(Load { devices: devices[at], limit: 10_000, lag });
            let Some(own) = node.review(now, true) else { continue };
            reports.push((NodeId(at as u16), own));
            moves.extend(node.referrals(now, own).into_iter().map(|it| (at, it)));
        }
        for (from, report) in reports {
            let others = nodes.iter_mut().zip(0..).filter(|(_, id)| *id != from.0);
            others.for_each(|(node, _)| node.hear(now, from, report));
        }
        moving.push_back(moves);
        for (from, (to, count)) in moving.pop_front().unwrap() {
            let count = count.min(devices[from]);
            devices[from] -= count;
            devices[usize::from(to.0)] += count;
        }
        devices
    };
    (0..1200).map(review).collect()
}

#[test]
fn a_slow_relay_loses_devices_until_it_is_not_and_never_gets_them_back() {
    let course = play([4000; 4], [1000, 20_000, 20_000, 20_000]);
    assert!(course.is_sorted_by(|before, after| after[0] <= before[0]));
    assert!((817..1155).contains(&course[80][0]), "{:?}", course[80]);
    assert_eq!(course[80], course[1199]);
}

#[test]
fn an_empty_relay_fills_gently_however_many_are_fuller_and_then_nothing_moves() {
    let mut devices = [4000; 14];
    devices[0] = 0;
    let course = play(devices, [20_000; 14]);
    assert!(course.is_sorted_by(|before, after| (0..=26).contains(&(after[0] - before[0]))));
    assert!((2900..4000).contains(&course[240][0]), "{:?}", course[240]);
    assert_eq!(course[240], course[1199]);
}

#[test]
fn the_one_quick_relay_is_not_made_slow_or_full_by_all_the_others() {
    let mut capacity = [2000; 14];
    capacity[0] = 6000;
    assert!(play([4000; 14], capacity).iter().all(|devices| devices[0] < 6000));
    capacity[0] = 1_000_000;
    assert!(play([4000; 14], capacity).iter().all(|devices| devices[0] < 10_000));
}

#[test]
fn nothing_moves_when_all_are_about_as_slow_or_when_they_differ_by_chance() {
    for (devices, capacity) in [([5000, 4000, 3000], 1000), ([4400, 4000, 3600], 20_000)] {
        assert!(play(devices, [capacity; 3]).iter().all(|it| *it == devices));
    }
}

#[test]
fn among_relays_that_are_all_late_one_that_is_far_later_loses_devices() {
    let course = play([4000; 5], [400, 2000, 2000, 2000, 2000]);
    // With 2,010 devices, its lag is five times the others'.
    assert!((1700..2020).contains(&course[80][0]), "{:?}", course[80]);
    assert_eq!(course[80], course[1199]);
}

#[test]
fn among_relays_that_are_all_late_devices_move_one_way_and_then_no_more() {
    let course = play([9000, 4000, 3000], [1000; 3]);
    assert!(course.is_sorted_by(|before, after| after[0] <= before[0]));
    assert!(course[1199][0] > course[1199][1].max(course[1199][2]), "{:?}", course[1199]);
    assert_eq!(course[80], course[1199]);
}

#[test]
fn one_pause_is_not_slowness_and_a_silent_relay_is_sent_nobody() {
    let (now, mut balance) = (Instant::now(), Balance::default());
    balance.hear(now, NodeId(1), Report { devices: 4000, lag_ms: 0, welcomes: true });
    let mut refers = |lag_ms, now| {
        balance.observe(Load { devices: 4000, limit: 10_000, lag: Duration::from_millis(lag_ms) });
        balance.review(now, true).is_some_and(|own| !balance.referrals(now, own).is_empty())
    };
    assert!([0, 0, 0, 0, 0, 900, 900, 0].into_iter().all(|lag_ms| !refers(lag_ms, now)));
    assert!(refers(900, now));
    assert!(!refers(900, now + FRESH));
}
