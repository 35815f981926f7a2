//! Whose turn it is, and who loses messages when memory is short.

use hawser_protocol::wire::Post;

use super::*;

const ROOMY: QueueLimits = QueueLimits { bytes: 16 << 20, flow_messages: 256 };

/// Queues these messages of a person's device, each of so many bytes.
fn push(
    queue: &mut PostQueue,
    (person, device): (u64, u64),
    sequences: impl IntoIterator<Item = u64>,
    bytes: usize,
    limits: QueueLimits,
) {
    let (owner, device) =
        (AccountId { high: 0, low: person }, DeviceId { high: person, low: device });
    let origin = Origin { node: 0, session: 0, device, near: true };
    for number in sequences {
        let post = Post { ciphertext: vec![number as u8; bytes].into(), ..Post::default() };
        let about = About { number, ..About::subject(Subject::Post) };
        queue.push(Instant::now(), (owner, origin), (about, post.into()), limits);
    }
}

/// The person, sequence and size of each message, in the order of their turns.
fn drain(queue: &mut PostQueue) -> Vec<(u64, u8, usize)> {
    let all = Vec::from_iter(std::iter::from_fn(|| queue.pop()).map(|(origin, request)| {
        let Some(hawser_protocol::wire::request::Kind::Post(post)) = request.kind else { panic!() };
        (origin.device.high, post.ciphertext[0], post.ciphertext.len())
    }));
    assert!(queue.is_empty() && queue.bytes == 0 && queue.by_bytes.is_empty());
    all
}

/// Each verdict's person, with the last message kept or else the first refused.
fn verdicts(queue: &mut PostQueue) -> Vec<(u64, Result<u64, u64>)> {
    Vec::from_iter(std::iter::from_fn(|| queue.poll_verdict()).map(|(to, verdict)| match verdict {
        Verdict::Queued(queued) => (to.device.high, Ok(queued.sequence)),
        Verdict::Refused(about) => (to.device.high, Err(about.number)),
    }))
}

#[test]
fn a_person_gets_no_more_turns_for_having_more_devices() {
    let queue = &mut PostQueue::default();
    (0..64).for_each(|device| push(queue, (1, device), 1..=100, 100, ROOMY));
    push(queue, (2, 0), 1..=10, 100, ROOMY);
    let theirs = drain(queue).into_iter().take(20).filter(|it| it.0 == 2).map(|it| it.1);
    assert!(theirs.eq(1..=10));
}

#[test]
fn a_repeat_takes_its_originals_place_and_pays_for_any_more_bytes() {
    let queue = &mut PostQueue::default();
    push(queue, (1, 0), [2], 100, ROOMY);
    push(queue, (2, 0), 1..=100, 100, ROOMY);
    push(queue, (1, 0), [1, 2], 3600, ROOMY);
    let turns = drain(queue).into_iter().enumerate().filter(|(_, it)| it.0 == 1);
    assert_eq!(Vec::from_iter(turns), [(1, (1, 1, 3600)), (18, (1, 2, 3600))]);
}

#[test]
fn when_memory_is_short_whoever_has_most_loses_their_latest_and_is_told() {
    let (queue, limits) = (&mut PostQueue::default(), QueueLimits { bytes: 10_500, ..ROOMY });
    push(queue, (1, 0), 1..=8, 1000, limits);
    push(queue, (2, 0), 1..=2, 1000, limits);
    push(queue, (1, 0), [9], 1000, limits);
    assert_eq!(verdicts(queue), [(1, Ok(4))]);
    (3..=10).for_each(|person| push(queue, (person, 0), [1], 1000, limits));
    let told = [(1, Ok(2)), (2, Ok(1)), (1, Ok(1)), (9, Err(1)), (10, Err(1))];
    assert_eq!(verdicts(queue), told);
    assert!(drain(queue).into_iter().eq((1..=8).map(|person| (person, 1, 1000))));
}

#[test]
fn a_sender_that_waits_is_told_once_and_again_only_if_it_repeats() {
    let (queue, timeout) = (&mut PostQueue::default(), Duration::from_secs(100));
    for _ in 0..2 {
        push(queue, (1, 0), 5..=7, 100, ROOMY);
        queue.review(Instant::now(), timeout);
        assert_eq!(verdicts(queue), []);
        (0..3).for_each(|_| queue.review(Instant::now() + timeout, timeout));
        assert_eq!(verdicts(queue), [(1, Ok(7))]);
    }
}
