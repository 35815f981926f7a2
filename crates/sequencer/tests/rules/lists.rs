//! One person with the longest device list, in the most groups, while others go on.
//!
//! Work is counted in [`steps`], and the wait of others in the bytes that are ahead of them in the log.

use std::collections::BTreeSet;

use bytes::Bytes;
use hawser_protocol::limits::{FREE_LIST_ENTRIES, GROUP_MEMBERS, PERSON_DEVICES, PERSON_GROUPS};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Claim, ListHead, Request, notice::Kind, record::Body};
use hawser_protocol::{DeviceId, GroupId};
use hawser_sequencer::sim::{Entries, steps};
use hawser_sequencer::{Layout, Origin, Output};

use crate::dock::Dock;

const EVE: usize = 3;
/// The most entries in her list.
const LIST: usize = 2 * FREE_LIST_ENTRIES as usize + 1;
/// About two slices: one of departures, and one of confirmations.
const STEPS: usize = 10_000;
const BACKLOG_BYTES: usize = 1 << 20;

/// Links all but one of the devices that an account may on its first day, and revokes all but the
/// last few. Phones 0 to 2 are bystanders in the dock's own group.
fn with_long_list(spares: usize) -> (Dock, Vec<usize>) {
    let (mut dock, mut linked) = (Dock::open(3), Vec::new());
    assert_eq!(dock.enrol(), EVE);
    for _ in 1..FREE_LIST_ENTRIES {
        if linked.len() == spares {
            let revocation = dock.phones[EVE].identity.revoke(dock.id(linked.remove(0)));
            assert_eq!(dock.refusal(EVE, revocation), None);
        }
        linked.push(dock.sponsor(EVE));
    }
    (dock, linked)
}

/// The same, with all her devices in as many groups as she may make.
fn with_many_groups() -> (Dock, Vec<usize>) {
    let (mut dock, spares) = with_long_list(PERSON_DEVICES - 1);
    let members = Vec::from_iter([EVE].iter().chain(&spares).map(|phone| dock.id(*phone)));
    let host = &mut dock.node.host;
    let log =
        Entries { layout: Layout { regions: 1, shards_per_region: 1 }, time_ms: host.now.wall_ms };
    host.sequencer.resign(0);
    for low in 0..PERSON_GROUPS as u64 {
        let (shard, entry) = log.create(GroupId { high: 0, low }, members.clone());
        host.sequencer.apply(host.now, shard, &entry).unwrap();
        while host.sequencer.poll().is_some() {}
    }
    dock.node.fail_over();
    dock.node.wait(std::time::Duration::from_millis(1));
    dock.node.host.stalled = true;
    (dock, spares)
}

/// Gives the node one input, and holds it to the bounds.
#[track_caller]
fn bounded<T>(dock: &mut Dock, input: impl FnOnce(&mut Dock) -> T) -> T {
    let before = steps();
    let result = input(dock);
    assert!(steps() - before <= STEPS, "one input took {} steps", steps() - before);
    let backlog: usize = dock.node.host.uncommitted.iter().map(Bytes::len).sum();
    assert!(backlog <= BACKLOG_BYTES, "{backlog} bytes are ahead of others' messages");
    result
}

/// Does what is due, and commits all that is then in the log. Returns whether there was anything.
fn round(dock: &mut Dock) -> bool {
    let host = &dock.node.host;
    let is_due = host.sequencer.deadline() <= host.now.instant;
    bounded(dock, |dock| dock.node.tick());
    let entries = dock.node.host.uncommitted.len();
    (0..entries).for_each(|_| _ = bounded(dock, |dock| dock.node.commit_one()));
    is_due || entries > 0
}

fn revoke_all(dock: &mut Dock, spares: &[usize]) {
    for spare in spares {
        let revocation = dock.phones[EVE].identity.revoke(dock.id(*spare));
        bounded(dock, |dock| dock.node.request(dock.id(EVE), revocation));
    }
}

fn confirmations(dock: &mut Dock, phone: usize) -> BTreeSet<DeviceId> {
    let notices = dock.node.notices(dock.id(phone)).into_iter();
    notices
        .filter_map(|it| if let Kind::Revoked(it) = it { Some(it.device) } else { None })
        .collect()
}

#[test]
fn a_person_who_revokes_their_own_devices_hangs_no_relay() {
    let (mut dock, spares) = with_many_groups();
    revoke_all(&mut dock, &spares);
    let (mut halted, mut confirmed) = (BTreeSet::new(), BTreeSet::new());
    for number in 0.. {
        if number == 20 {
            // The next leader finishes the work, and she asks again.
            dock.node.fail_over();
            dock.node.host.stalled = true;
            revoke_all(&mut dock, &spares);
        }
        let is_busy = round(&mut dock);
        for record in dock.node.records.drain(..) {
            if let Some(Body::Departure(warrants)) = record.body {
                halted.extend(warrants.revocations.iter().map(|it| (it.device, record.group)));
            }
        }
        for device in confirmations(&mut dock, EVE) {
            let groups =
                halted.range((device, GroupId::default())..).take_while(|it| it.0 == device);
            assert_eq!(groups.count(), PERSON_GROUPS, "it was confirmed too early");
            confirmed.insert(device);
        }
        if !is_busy {
            break;
        }
    }
    assert_eq!(confirmed, spares.iter().map(|spare| dock.id(*spare)).collect());
}

#[test]
fn revoking_ones_own_devices_holds_up_no_other_group() {
    for is_off_boarded in [false, true] {
        let (mut dock, spares) = with_many_groups();
        let close = Action::Close(Default::default());
        let close = dock.authority.amend(dock.phones[EVE].identity.account(), close);
        match is_off_boarded {
            true => dock.node.request(dock.id(0), close),
            false => revoke_all(&mut dock, &spares),
        }
        round(&mut dock);
        assert_eq!(dock.post(1, 1), None);
        dock.node.request(dock.id(0), dock.revocation(2));
        round(&mut dock);
        assert_eq!(dock.messages(), [1]);
        (0..2).for_each(|_| _ = round(&mut dock));
        assert_eq!(confirmations(&mut dock, 0), [dock.id(2)].into());
        assert!(round(&mut dock), "her own groups have yet to halt");
    }
}

#[test]
fn futile_amendments_hold_up_no_other_group() {
    let (mut dock, spares) = with_long_list(8);
    let (before, mut entries) = (steps(), 0);
    dock.node.host.stalled = true;
    for _ in 0..500 {
        for &spare in &spares {
            let (identity, seen) = (&dock.phones[spare].identity, ListHead::default());
            let futile: [Request; 3] = [
                // The account has no such device.
                identity.revoke(DeviceId::default()).into(),
                identity.revoke(dock.id(EVE + 1)).into(),
                identity.amend(Action::DisplayName(String::new()), seen).into(),
            ];
            futile.into_iter().for_each(|it| dock.node.request(dock.id(spare), it));
        }
        entries += std::iter::from_fn(|| dock.node.commit_one().then_some(())).count();
    }
    assert!(entries <= 64, "{entries} entries");
    assert!(steps() - before <= 64 * LIST, "{} steps", steps() - before);

    // The flood keeps the owner neither from revoking the thief's devices, nor from linking one.
    dock.node.resume();
    confirmations(&mut dock, EVE);
    revoke_all(&mut dock, &spares);
    assert_eq!(confirmations(&mut dock, EVE).len(), spares.len());
    dock.sponsor(EVE);
}

#[test]
fn rivals_to_an_entry_in_flight_do_not_enter_the_log_without_limit() {
    let mut dock = Dock::open(2);
    let [spare, thief] = [(); 2].map(|()| dock.sponsor(1));
    dock.node.host.stalled = true;
    for number in 0..1000 {
        let (identity, seen) = (&dock.phones[thief].identity, ListHead::default());
        let rename = identity.amend(Action::DisplayName(format!("{number}")), seen);
        let revocation = identity.revoke(dock.id(spare));
        [rename, revocation].into_iter().for_each(|it| dock.node.request(dock.id(thief), it));
    }
    assert!(dock.node.host.uncommitted.len() <= 64, "{}", dock.node.host.uncommitted.len());
    dock.node.request(dock.id(1), dock.phones[1].identity.revoke(dock.id(thief)));
    dock.node.resume();
    assert_eq!(confirmations(&mut dock, 1), [dock.id(thief)].into());
}

#[test]
fn a_thiefs_amendments_take_only_a_share_of_the_workers_and_not_the_owners_place() {
    let mut dock = Dock::open(2);
    let thief = dock.sponsor(1);
    // The workers are busy, so no job is run.
    let mut jobs_for = |phone: usize, target: usize, copies: usize| {
        let origin = Origin { node: 0, session: 1, device: dock.id(phone), near: true };
        let revocation = Request::from(dock.phones[phone].identity.revoke(dock.id(target)));
        let host = &mut dock.node.host;
        (0..copies)
            .for_each(|_| host.sequencer.handle_request(host.now, origin, revocation.clone()));
        std::iter::from_fn(|| host.sequencer.poll())
            .filter(|it| matches!(it, Output::Job(_)))
            .count()
    };
    assert_eq!([jobs_for(thief, 0, 19_000), jobs_for(1, thief, 1)], [64, 1]);
}

#[test]
fn one_persons_claims_enter_the_log_at_a_bounded_rate_whatever_their_devices() {
    let mut dock = Dock::open(2);
    let devices = Vec::from_iter((0..4).map(|_| dock.sponsor(1)));
    dock.node.host.stalled = true;
    let mut logged = |phone: usize, count: u64| {
        let (before, device) = (dock.node.host.uncommitted.len(), dock.id(0));
        (0..count).for_each(|id| {
            dock.node.request(dock.id(phone), Claim { id, device, ..<_>::default() })
        });
        dock.node.host.uncommitted.len() - before
    };
    let entries: usize = devices.into_iter().map(|phone| logged(phone, 10_000)).sum();
    assert_eq!((entries, logged(0, 1)), (GROUP_MEMBERS + 1, 1));
}

#[test]
fn registers_from_a_device_take_only_a_share_of_the_workers() {
    let mut dock = Dock::open(1);
    let origin = Origin { node: 0, session: 1, device: dock.id(0), near: true };
    let used = Request::from(dock.phones[0].identity.certificate().grant.clone());
    let host = &mut dock.node.host;
    (0..19_000).for_each(|_| host.sequencer.handle_request(host.now, origin, used.clone()));
    let outputs = std::iter::from_fn(|| host.sequencer.poll());
    assert_eq!(outputs.filter(|it| matches!(it, Output::Job(_))).count(), 64);
}
