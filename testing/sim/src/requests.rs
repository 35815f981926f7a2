//! What users do about the groups that attackers put them in, and the bound on what those may cost.
//!
//! While an attack lasts, users accept a few such groups and ignore the rest. Afterwards they accept
//! some more, which must then be read from the addition on, and decline the others.

use hawser_adversary::is_hostile_group;
use hawser_protocol::GroupId;
use hawser_protocol::limits::DEFAULT_RETENTION_MS;

use crate::check::is_stranded;
use crate::violation::{Verdict, ensure};
use crate::world::World;

/// The most of attackers' requests that one user accepts.
const ACCEPTED: usize = 3;
/// What may still arrive once requests have paused: the credit that a phone has given, what it gives
/// before the relay hears of the pause, and a record that overdraws that.
const IN_FLIGHT_CREDITS: usize = 3;
/// A phone joins so many times as many requests once some have waited this long for a place.
const AFTER_WAITING: usize = 8;
const WAITING_MS: u64 = 24 * 60 * 60 * 1000;

/// Has a user accept one of the attackers' requests, unless they have accepted enough.
pub(crate) fn accept_one(world: &mut World, phone: usize) {
    if world.phones[phone].diary.accepted.len() < ACCEPTED
        && let Some(group) = world.dice.pick(hostile_requests(world, phone))
    {
        world.narrate(format_args!("phone {phone} accepts {group}"));
        world.coverage.hit("attack: a request is accepted");
        world.phones[phone].diary.accepted.insert(group);
        world
            .with_device(phone, |it, now_ms| it.device.accept(group, now_ms))
            .expect("it is known");
    }
}

/// Has every user answer all the attackers' requests, and give up waiting for attackers to commit
/// their leaving.
pub(crate) fn answer_all(world: &mut World) {
    for phone in 0..world.phones.len() {
        if !hostile_requests(world, phone).is_empty() && world.dice.one_in(2) {
            accept_one(world, phone);
        }
        let watched =
            world.phones.iter().map(|it| (!it.diary.revoked).then_some((&it.diary, &it.device)));
        let watched = Vec::from_iter(watched);
        let is_attacked = |view: &hawser_client::GroupView| {
            view.members().iter().any(|member| world.ledger.hostile.contains(&member.device))
        };
        let groups = world.phones[phone].device.groups();
        let stuck = groups.filter(|it| is_stranded(&watched, phone, it.id()) && is_attacked(it));
        let stuck = Vec::from_iter(stuck.map(|it| it.id()));
        world.coverage.add("attack: a user stops waiting to leave", stuck.len() as u64);
        for group in stuck.into_iter().chain(hostile_requests(world, phone)) {
            world.narrate(format_args!("phone {phone} declines {group}"));
            world.phones[phone].diary.declined.insert(group);
            world
                .with_device(phone, |it, now_ms| it.device.decline(group, now_ms))
                .expect("it is known");
        }
    }
}

/// Checks that the attackers' groups which nobody has accepted keep within each phone's quota,
/// but for any that is so old that the phone must fetch it or lose it.
pub(crate) fn check_share(world: &World) -> Verdict {
    for (index, phone) in world.phones.iter().enumerate() {
        let (quota, mut requests) = (world.shape.quota(index), hostile_requests(world, index));
        let is_older = |id: &GroupId, age_ms| {
            world.ledger.may_have_expired(*id, 0, world.latest_ms() + DEFAULT_RETENTION_MS - age_ms)
        };
        requests.retain(|id| !is_older(id, DEFAULT_RETENTION_MS / 2));
        let is_joined =
            |id: &&GroupId| phone.device.group(**id).is_some_and(|it| it.epoch().is_some());
        let joined = requests.iter().filter(is_joined);
        let recent = joined.clone().filter(|id| !is_older(id, WAITING_MS)).count();
        let joined = joined.count();
        ensure!(
            recent <= quota.requests.total && joined <= quota.requests.total * AFTER_WAITING,
            Unstoppable,
            "phone {index} is in {joined} requests, of which {recent} are under a day old"
        );
        let bytes: usize = requests.iter().filter_map(|id| phone.diary.downloaded.get(id)).sum();
        let most = quota.bytes.total + IN_FLIGHT_CREDITS * world.shape.credit_bytes as usize;
        ensure!(bytes <= most, Unstoppable, "phone {index} has fetched {bytes} bytes of requests");
    }
    Ok(())
}

fn hostile_requests(world: &World, phone: usize) -> Vec<GroupId> {
    let groups = world.phones[phone].device.groups();
    groups
        .filter(|it| is_hostile_group(it.id()) && it.request().is_some())
        .map(|it| it.id())
        .collect()
}
