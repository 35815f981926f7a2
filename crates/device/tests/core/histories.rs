//! Random histories of honest requests, with each outcome held against the log.
//!
//! `HAWSER_SEED` is the first seed, and `HAWSER_SEEDS` how many to run. One alone prints its history.
//! From seed 100,000 on, nodes fail too.

mod moments;

use std::collections::{BTreeMap, BTreeSet};

use hawser_device::{Event, GroupEvent, Intent, Outcome, PolicyEdit, Quota, Status};
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Policy, Reason, Removal, Who, record::Body, request};

use crate::world::{Crash, Health, World, account};
use moments::{Asked, is_edit_overtaken, is_overtaken, moments};

const PEOPLE: usize = 5;

fn person(world: &World, phone: usize) -> String {
    world.phones[phone].device.person().into()
}

fn play(seed: u64, trace: bool) -> Vec<String> {
    let mut world = World::new(seed);
    if seed.is_multiple_of(2) {
        world.config.unaccepted = Some(Quota::default());
    }
    let admins = vec![account("p0"), account("p1")];
    let remove = if seed.is_multiple_of(3) { Who::Anyone } else { Who::Admins }.into();
    for n in 0..PEOPLE {
        world.config.region = (n % 3) as _;
        world.enrol(&format!("p{n}"));
    }
    world.settle();
    for n in 1..PEOPLE {
        world.enrol_sibling(n);
    }
    let policy = Policy { remove, admins, ..Policy::open() };
    let group =
        world.phones[0].device.create_group("dock 7", policy.clone(), world.now_ms).unwrap();
    world.grant(0, group, Intent::Add([1, 2, 3, 6].map(|it| world.id(it)).into()));
    world.run(10_000);
    let (mut asked, mut revoked, mut declines) = (Vec::new(), BTreeSet::new(), Vec::new());
    let first = world.relay.records(group).len();
    // A request that is declined on one device takes its owner's others out too.
    let mut declined_requests = Vec::new();
    let (mut faults, mut silent) = (Vec::new(), BTreeSet::new());
    let mut log = Vec::new();
    let phones = world.phones.len();
    let pace = [30, 200, 1500, 5000][seed as usize / 6 % 4];
    let mut restarts = Vec::new();
    for step in 0..40 {
        restarts.push((world.now_ms, Vec::from_iter(world.phones.iter().map(|it| it.crashes))));
        let (phone, other) = (world.below(phones), world.below(phones));
        let (now_ms, me) = (world.now_ms, person(&world, phone));
        let kin: Vec<usize> =
            (0..phones).filter(|it| *it != phone && person(&world, *it) == me).collect();
        let known = world.phones[phone].device.group(group).is_some();
        let dice = world.below(if seed >= 100_000 { 40 } else { 34 });
        let intent = match dice {
            0..=4 => Some(Intent::AddPeople(vec![person(&world, other)])),
            5 | 6 => kin.first().map(|it| Intent::Add(vec![world.id(*it)])),
            7..=9 if person(&world, other) != me => {
                Some(Intent::RemovePeople(vec![person(&world, other)]))
            }
            10 if other != phone => Some(Intent::Remove(vec![world.id(other)])),
            11 | 12 => Some(Intent::Leave),
            13 => Some(Intent::Rotate),
            14 if known => {
                let (flip, who) = (world.below(4), vec![person(&world, other)]);
                let other =
                    |rule| Some(if rule == Who::Anyone { Who::Admins } else { Who::Anyone });
                let none = PolicyEdit::default();
                world.view(phone, group).policy().map(|policy| {
                    Intent::EditPolicy(match flip {
                        0 => PolicyEdit { promote: who, ..none },
                        1 => PolicyEdit { demote: who, ..none },
                        2 => PolicyEdit { add: other(policy.add()), ..none },
                        _ => PolicyEdit { remove: other(policy.remove()), ..none },
                    })
                })
            }
            _ => None,
        };
        if revoked.contains(&phone) {
            continue;
        }
        let mut what = String::new();
        if let Some(intent) = intent {
            if let Ok(id) = world.phones[phone].device.request_change(group, intent.clone(), now_ms)
            {
                let devices = match &intent {
                    Intent::Add(list) | Intent::Remove(list) => list.clone(),
                    Intent::AddPeople(it) | Intent::RemovePeople(it) => (0..phones)
                        .filter(|n| person(&world, *n) == it[0])
                        .map(|n| world.id(n))
                        .collect(),
                    _ => vec![world.id(phone)],
                };
                let named: Vec<_> =
                    (0..phones).filter(|n| devices.contains(&world.id(*n))).collect();
                what = format!(
                    "wish {id} {} {named:?}",
                    format!("{intent:?}").split('(').next().unwrap()
                );
                let at_record = world.relay.records(group).len();
                let (unread, crashes) =
                    (world.view(phone, group).cursor(), world.phones[phone].crashes);
                asked.push(Asked {
                    phone,
                    id,
                    intent,
                    at_ms: now_ms,
                    at_record,
                    devices,
                    unread,
                    crashes,
                    offline_ms: world.phones[phone].device.relay().is_none().then_some(now_ms),
                });
            }
        } else {
            match dice {
                15 if known && world.below(2) == 0 => {
                    if world.view(phone, group).request().is_some() {
                        declined_requests.push((phone, now_ms));
                    }
                    world.phones[phone].device.decline(group, now_ms).unwrap();
                    declines.push((phone, now_ms));
                    what = "decline".into();
                }
                16 if known => {
                    _ = world.phones[phone].device.accept(group, now_ms);
                    what = "accept".into()
                }
                17 => {
                    _ = world.phones[phone].device.rename(group, &format!("name {step}"), now_ms);
                    what = "rename".into()
                }
                18..=20 => {
                    _ = world.phones[phone].device.send(group, format!("m{step}").into(), now_ms);
                    what = "send".into()
                }
                21..=24 => {
                    world.go_offline(phone);
                    what = "offline".into()
                }
                25..=29 => {
                    world.go_online(phone);
                    what = "online".into()
                }
                30 => {
                    world.crash(phone);
                    what = "crash".into()
                }
                31 => {
                    world.relay.fail_over();
                    what = "failover".into()
                }
                32 if world.below(3) == 0 && !kin.is_empty() && !revoked.contains(&kin[0]) => {
                    let id = world.id(kin[0]);
                    world.phones[phone].device.revoke(id, now_ms);
                    revoked.insert(kin[0]);
                    what = format!("revoke {}", kin[0]);
                }
                33 => {
                    let disk = world.phones[phone].disk.clone();
                    world.restore(phone, disk);
                    what = "reboot".into()
                }
                34 | 35 => {
                    let (node, late) = (world.below(9), world.below(3000) as u64);
                    let health = [
                        Health::Up,
                        Health::Up,
                        Health::Silent,
                        Health::Busy(late),
                        Health::Dead,
                        Health::Stalled(1000),
                    ][world.below(6)];
                    let node = world.phones[phone].device.relay().unwrap_or(node);
                    // A link that has dropped frames does not carry on.
                    if silent.remove(&node) {
                        world.set_health(node, Health::Dead);
                    }
                    silent.extend((health == Health::Silent).then_some(node));
                    world.set_health(node, health);
                    what = format!("node {node} {health:?}");
                }
                36 => {
                    world.phones[phone].crash_at =
                        Some((world.phones[phone].writes + world.below(5), Crash::After));
                    what = "will crash".into()
                }
                37 => {
                    world.phones[phone].crash_at =
                        Some((world.phones[phone].writes + 1 + world.below(5), Crash::After));
                    what = "will crash".into()
                }
                38 => {
                    (0..phones).filter(|it| *it != phone).for_each(|it| world.go_offline(it));
                    what = "all others offline".into()
                }
                39 => {
                    std::mem::take(&mut silent)
                        .into_iter()
                        .for_each(|it| world.set_health(it, Health::Dead));
                    (0..9).for_each(|it| world.set_health(it, Health::Up));
                    (0..phones).for_each(|it| world.go_online(it));
                    what = "all up".into()
                }
                _ => {}
            }
        }
        if !what.is_empty() {
            log.push((now_ms, format!("phone {phone}: {what}")));
        }
        world.pump(phone);
        if world.below(6) == 0 {
            let wait = world.below(400) as u64;
            world.run(wait);
            world.go_offline(phone);
            log.push((world.now_ms, format!("phone {phone}: offline")));
        }
        let wait = world.below(pace) as u64;
        world.run(wait);
    }
    log.push((world.now_ms, "all online".into()));
    std::mem::take(&mut silent).into_iter().for_each(|it| world.set_health(it, Health::Dead));
    (0..9).for_each(|it| world.set_health(it, Health::Up));
    for round in 0..4 {
        for phone in 0..phones {
            if round == 2 {
                world.go_offline(phone);
            }
            world.go_online(phone);
            let unverified_rejoin =
                world.phones[phone].device.group(group).and_then(|it| it.unverified_rejoin());
            if let Some(unverified_rejoin) = unverified_rejoin {
                world.phones[phone]
                    .device
                    .confirm(group, unverified_rejoin.number, world.now_ms)
                    .unwrap();
            }
        }
        world.run(60_000);
    }
    let moments = moments(&world, group, policy);
    let records = world.relay.records(group);
    let index = |device: &DeviceId| (0..phones).find(|n| world.id(*n) == *device).unwrap();
    let dead: BTreeSet<DeviceId> = revoked.iter().map(|it| world.id(*it)).collect();
    let owned_by = |owner: &str| {
        Vec::from_iter((0..phones).filter(|n| person(&world, *n) == owner).map(|n| world.id(n)))
    };
    let kin = |device: &DeviceId| owned_by(&person(&world, index(device)));
    for it in &mut asked {
        let mut shown = world.phones[it.phone].shown.iter().filter(|(ms, _)| *ms >= it.at_ms);
        let lost = shown.find(|(_, event)| *event == Event::Disconnected);
        it.offline_ms = it.offline_ms.or(lost.map(|(ms, _)| *ms));
    }
    let mut spans = Vec::new();
    for it in &asked {
        let ended = world.phones[it.phone].shown.iter().find_map(|(ms, event)| match event {
            Event::Group(_, GroupEvent::Ended { intent, outcome }) if *intent == it.id => {
                Some((*ms, outcome.clone()))
            }
            _ => None,
        });
        let ended = ended.or_else(|| {
            Some((world.now_ms, world.phones[it.phone].outcome(group, it.id)?.clone()))
                .filter(|it| it.1 != Outcome::Moot)
        });
        if ended.is_none() && world.phones[it.phone].outcome(group, it.id).is_some() {
            spans.push(u64::MAX);
            continue;
        }
        spans.push(ended.as_ref().map_or(u64::MAX, |it| it.0));
        let name = format!("phone {} wish {}", it.phone, it.id);
        let Some((end_ms, outcome)) = ended else {
            if !revoked.contains(&it.phone) {
                faults.push(format!("never-ends: {name}"));
            }
            continue;
        };
        log.push((end_ms, format!("   {name} ends {outcome:?}")));
        // A crash can keep saved events from being shown, so this goes by their order on the disk.
        let before_end = world.phones[it.phone].events(group).take_while(
            |event| !matches!(event, GroupEvent::Ended { intent, .. } if *intent == it.id),
        );
        let lost_seat = before_end.fold(false, |is_out, event| match event {
            GroupEvent::Removed { .. } | GroupEvent::Declined { .. } => true,
            GroupEvent::Entered(_) => false,
            _ => is_out,
        });
        let declined = declines
            .iter()
            .any(|(phone, ms)| *phone == it.phone && (it.at_ms..=end_ms).contains(ms));
        let mut during = moments[it.at_record - 1..]
            .iter()
            .enumerate()
            .filter(|(n, m)| *n == 0 || m.time_ms <= end_ms)
            .map(|it| it.1);
        let live: Vec<_> = it.devices.iter().filter(|d| !dead.contains(d)).collect();
        let kind = if outcome == Outcome::Moot { "moot" } else { "done" };
        match (&it.intent, &outcome) {
            (_, Outcome::Unknown) if declined => {}
            (_, Outcome::Unknown) => faults.push(format!("unknown: {name}")),
            (_, Outcome::Refused(denial) | Outcome::Partial(denial)) => {
                let is_edit = matches!(it.intent, Intent::EditPolicy(_));
                // A restart after the step in which the intent ended excuses nothing.
                let next_step = restarts.iter().find(|(time_ms, _)| *time_ms > end_ms);
                let crashes = next_step.map_or(world.phones[it.phone].crashes, |at| at.1[it.phone]);
                let later = it.later(&moments, crashes, end_ms);
                let is_just = match denial.reason {
                    Reason::NotAMember => lost_seat,
                    Reason::WrongEpoch if is_edit => is_edit_overtaken(it, later, &owned_by),
                    Reason::WrongEpoch => is_overtaken(it, &asked, later, &kin),
                    Reason::Forbidden => denial.detail.contains("admin"),
                    Reason::UnknownDevice if is_edit => true,
                    _ => denial.detail.contains("revoked"),
                };
                if !is_just {
                    faults.push(format!("refused: {name} {denial:?}"));
                }
            }
            // Declining does not wait for the log. That the seat does end is checked below.
            (Intent::Leave, _) if declined => {}
            (Intent::Leave, _) if !during.any(|m| m.is_out(&it.devices[0])) => {
                faults.push(format!("leave-{kind}-never-out: {name}"));
            }
            (Intent::Add(_) | Intent::AddPeople(_), _) => {
                let during: Vec<_> = during.collect();
                let recent = moments[..it.at_record]
                    .iter()
                    .rev()
                    .take(1)
                    .any(|m| m.time_ms + 300 > it.at_ms);
                if !live.iter().all(|d| during.iter().any(|m| m.seated.contains(d))) {
                    faults.push(format!(
                        "add-{kind}-never-seated{}: {name}",
                        if recent { "-lag" } else { "" }
                    ));
                } else if !live.iter().all(|d| {
                    during.iter().any(|m| m.seated.contains(d) && !m.departing.contains(d))
                }) {
                    faults.push(format!("add-{kind}-departing: {name}"));
                } else if !(0..during.len()).any(|at| {
                    // A commit's additions may be taken to come before its removals.
                    let around = &during[at.saturating_sub(1)..=at];
                    live.iter().all(|d| around.iter().any(|m| m.seated.contains(d)))
                }) {
                    faults.push(format!("add-{kind}-never-together: {name}"));
                }
            }
            (Intent::Remove(_) | Intent::RemovePeople(_), _)
                if !during.any(|m| it.devices.iter().all(|d| m.is_out(d))) =>
            {
                faults.push(format!("remove-{kind}-never-out: {name}"));
            }
            _ => {}
        }
    }
    // Each change needs a request that was open at the time.
    for (number, record) in records.iter().enumerate().skip(first) {
        match &record.body {
            Some(Body::Commit(commit)) => {
                let list = |it: &[DeviceId]| Vec::from_iter(it.iter().map(index));
                log.push((
                    record.time_ms,
                    format!(
                        "      #{number} epoch {} by {} +{:?} -{:?}",
                        commit.epoch,
                        index(&commit.committer),
                        list(&commit.added),
                        list(&commit.removed)
                    ),
                ));
                let open =
                    |n: &usize| asked[*n].at_ms <= record.time_ms && record.time_ms <= spans[*n];
                for device in &commit.added {
                    let adds = |n: &usize| {
                        matches!(asked[*n].intent, Intent::Add(_) | Intent::AddPeople(_))
                            && asked[*n].devices.contains(device)
                    };
                    let askers: Vec<usize> = (0..asked.len()).filter(open).filter(adds).collect();
                    // A removal counts from the first record that tells of it.
                    let removed_since = |n: &usize| {
                        let it = &asked[*n];
                        let is_own = |other: &Asked| {
                            (other.phone == it.phone && other.id < it.id)
                                && other.is_removal()
                                && other.devices.contains(device)
                        };
                        let mut steps = moments[it.at_record - 1..number].windows(2);
                        !asked.iter().any(is_own)
                            && steps.any(|m| m[0].stays(device) && !m[1].stays(device))
                    };
                    let declined = |n: &usize| {
                        declines.iter().any(|(p, ms)| *p == asked[*n].phone && *ms == spans[*n])
                    };
                    let is_unknown = |n: &usize| {
                        let Asked { phone, id, .. } = asked[*n];
                        declined(n)
                            && world.phones[phone].outcome(group, id) == Some(&Outcome::Unknown)
                    };
                    if askers.is_empty() {
                        if !(0..asked.len()).filter(adds).any(|n| is_unknown(&n)) {
                            faults.push(format!("unasked-add: #{number} {}", index(device)));
                        }
                    } else if askers.iter().all(removed_since) {
                        faults.push(format!("stale-add: #{number} {}", index(device)));
                    }
                }
                for device in commit.removed.iter().filter(|it| !dead.contains(it)) {
                    let removes = |n: &usize| {
                        matches!(
                            asked[*n].intent,
                            Intent::Remove(_) | Intent::RemovePeople(_) | Intent::Leave
                        ) && asked[*n].devices.contains(device)
                    };
                    let declined = |n: &usize| {
                        declines.iter().any(|(p, ms)| *p == asked[*n].phone && *ms == spans[*n])
                    };
                    let phone = &world.phones[index(device)];
                    // Its Removal names this device, and does not predate this seat.
                    let seated = records[..number].iter().rev().find_map(|it| match &it.body {
                        Some(Body::Commit(it)) => it.added.contains(device).then_some(it.epoch),
                        _ => None,
                    });
                    let covers =
                        |it: &Removal| it.targets.contains(device) && Some(it.epoch) >= seated;
                    let by_owner = declined_requests.iter().any(|&(decliner, time_ms)| {
                        let mut sent = world.requests.iter().filter(|it| it.0 == decliner);
                        world.phones[decliner].device.account() == phone.device.account()
                            && time_ms <= record.time_ms
                            && sent.any(|it| matches!(&it.1.kind, Some(request::Kind::Ask(it)) if it.removals.iter().any(covers)))
                    });
                    let by_decline = by_owner
                        || declines
                            .iter()
                            .any(|(p, ms)| *p == index(device) && *ms <= record.time_ms)
                        || (0..asked.len()).filter(removes).any(|n| declined(&n));
                    if !by_decline && (0..asked.len()).filter(open).filter(removes).count() == 0 {
                        faults.push(format!("unasked-remove: #{number} {}", index(device)));
                    }
                }
            }
            Some(Body::Departure(_)) => log.push((
                record.time_ms,
                format!(
                    "      #{number} departing {:?}",
                    Vec::from_iter(moments[number].departing.iter().map(index))
                ),
            )),
            Some(Body::Message(m)) => log.push((
                record.time_ms,
                format!("      #{number} message by {} epoch {}", index(&m.sender), m.epoch),
            )),
            _ => {}
        }
    }
    let last = moments.last().unwrap();
    let over = last.seated == last.departing;
    if !over && !last.departing.is_empty() {
        faults.push("halted: at the end".into());
    }
    let mut names = BTreeSet::new();
    for phone in (0..phones).filter(|it| !revoked.contains(it)) {
        let view = world.phones[phone].device.group(group);
        let status = view.map(|it| it.status());
        let seated = !over && last.seated.contains(&world.id(phone));
        if seated != (status == Some(Status::Member))
            || !matches!(status, None | Some(Status::Member | Status::Removed))
        {
            faults.push(format!("status: phone {phone} seated {seated} {status:?}"));
        }
        if let Some(view) = view.filter(|_| seated) {
            names.insert(view.unverified_name().unwrap_or(view.name()).to_owned());
            if view.unsent().next().is_some() {
                faults.push(format!("unsent: phone {phone}"));
            }
        }
        if !world.phones[phone].device.is_settled() {
            faults.push(format!("unsettled: phone {phone}"));
        }
        for event in world.phones[phone].events(group) {
            // A newcomer can be revoked while its commit is on the way.
            if matches!(event, GroupEvent::CommitRefused { denial, .. } if denial.reason == Reason::Revoked)
            {
                continue;
            }
            if matches!(
                event,
                GroupEvent::Alarm { .. }
                    | GroupEvent::Gap { .. }
                    | GroupEvent::Undecryptable { .. }
                    | GroupEvent::Troubled(_)
                    | GroupEvent::CommitRefused { .. }
            ) {
                faults.push(format!(
                    "{}: phone {phone} {event:?}",
                    format!("{event:?}").split([' ', '(']).next().unwrap()
                ));
            }
        }
        if !declines.iter().any(|it| it.0 == phone) {
            let me = world.id(phone);
            let heard: BTreeSet<u64> = world.phones[phone]
                .events(group)
                .filter_map(|e| if let GroupEvent::Received(m) = e { Some(m.record) } else { None })
                .collect();
            let mut since = None;
            for record in &records {
                match &record.body {
                    Some(Body::Creation(_)) if phone == 0 => since = Some(0),
                    Some(Body::Commit(c)) if c.added.contains(&me) => since = Some(c.epoch),
                    Some(Body::Commit(c)) if c.removed.contains(&me) => since = None,
                    Some(Body::Message(m))
                        if m.sender != me
                            && since.is_some_and(|e| e <= m.epoch)
                            && !heard.contains(&record.number) =>
                    {
                        let is_text = world.phones.iter().any(|p| p.events(group).any(|e| matches!(e, GroupEvent::Received(r) if r.record == record.number)));
                        if is_text {
                            faults.push(format!("missed: phone {phone} #{}", record.number));
                        }
                    }
                    _ => {}
                }
            }
        }
    }
    if names.len() > 1 {
        faults.push(format!("names: {names:?}"));
    }
    if trace {
        log.sort_by_key(|it| it.0);
        log.iter().for_each(|(ms, line)| println!("{:>7} {line}", ms - log[0].0));
    }
    faults
}

#[test]
fn every_outcome_agrees_with_the_log() {
    let number =
        |name: &str, default: u64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (from, count) = (number("HAWSER_SEED", 0), number("HAWSER_SEEDS", 100));
    let mut kinds = BTreeMap::<String, Vec<u64>>::new();
    for seed in from..from + count {
        let faults =
            std::panic::catch_unwind(|| play(seed, count == 1)).unwrap_or(vec!["panic: ".into()]);
        for fault in faults {
            if count == 1 {
                println!("{fault}");
            }
            let seeds = kinds.entry(fault.split(':').next().unwrap().into()).or_default();
            if seeds.last() != Some(&seed) {
                seeds.push(seed);
            }
        }
    }
    for (kind, seeds) in &kinds {
        println!("{kind}: {} of {count}, {:?}", seeds.len(), &seeds[..seeds.len().min(8)]);
    }
    assert!(kinds.is_empty());
}
