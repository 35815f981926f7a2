//! No device can make its account's list too long for a relay to serve.

use hawser_mls::SigningKey;
use hawser_mls::rand_core::SeedableRng;
use hawser_protocol::limits::{LIST_BYTES, PERSON_DEVICES};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{Federation, ListEntry, Renew};
use hawser_protocol::{Account, AccountId, Authority, Denial, Identity, Terms};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[test]
fn a_list_that_has_grown_as_fast_as_it_may_for_years_can_be_served_and_its_devices_revoked() {
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
    let authority = Authority::new(SigningKey::generate(rng));
    let (id, key) =
        (AccountId::from_seed("eve", &[]), authority.endorse(SigningKey::generate(rng)));
    let invitation =
        authority.invite(Federation::default(), Terms::new(id, "eve", 0), rng).unwrap();
    let append = |list: &mut Account, event: Event, time_ms| {
        let countersignature = match &event {
            Event::Amended(it) if it.needs_countersignature() => Some(key.countersign(it)),
            _ => None,
        };
        let entry = ListEntry { event: Some(event), countersignature, ..ListEntry::default() };
        list.append(entry, time_ms) == Ok(true)
    };
    let mut list = Account::new(id);
    let mut phones =
        vec![Identity::enrol_unchecked(&invitation, SigningKey::generate(rng)).unwrap()];
    assert!(append(&mut list, Event::Enrolled(phones[0].enrolment().clone()), 0));

    // Each day she links a phone and revokes her oldest, for as long as she is let.
    let mut now_ms = 0;
    while now_ms < 12 * 365 * DAY_MS {
        now_ms += DAY_MS;
        let sponsor = phones.last().unwrap();
        let link = sponsor.sponsor(Federation::default(), now_ms, list.head(), rng);
        let new = Identity::enrol_unchecked(&link, SigningKey::generate(rng)).unwrap();
        if !append(&mut list, Event::Enrolled(new.enrolment().clone()), now_ms) {
            break;
        }
        if phones.len() == PERSON_DEVICES - 1 {
            let revocation = new.amend(Action::Revoke(phones.remove(0).device()), list.head());
            assert!(append(&mut list, Event::Amended(revocation), now_ms));
        }
        phones.push(new);
    }
    assert!(now_ms > 8 * 365 * DAY_MS);
    // Then she renews them, for as long as she is let.
    for _ in 0..100 {
        let mut is_renewed = |phone: &&Identity| {
            let renewal = phone.amend(Action::Renew(Renew {}), list.head());
            append(&mut list, Event::Amended(renewal), now_ms + 200 * DAY_MS)
        };
        now_ms += 200 * DAY_MS * u64::from(phones.iter().filter(&mut is_renewed).count() > 0);
    }
    for phone in &phones {
        let revocation = phone.amend(Action::Revoke(phone.device()), list.head());
        assert!(append(&mut list, Event::Amended(revocation), now_ms));
    }
    let bytes: usize = list.entries().iter().map(|entry| entry.len()).sum();
    assert!(bytes <= LIST_BYTES, "a relay refuses every Lookup of {bytes} bytes");
}

/// A list that had only renewals for fifteen years, and its owner's phone. A thief has then linked and
/// revoked phones for as long as the relay let him, which the unused allowance permits all at once.
fn flooded_list() -> (Account, Identity) {
    let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(2);
    let authority = Authority::new(SigningKey::generate(rng));
    let (id, key) =
        (AccountId::from_seed("ana", &[]), authority.endorse(SigningKey::generate(rng)));
    let invitation =
        authority.invite(Federation::default(), Terms::new(id, "ana", 0), rng).unwrap();
    let owner = Identity::enrol_unchecked(&invitation, SigningKey::generate(rng)).unwrap();
    let mut list = Account::new(id);
    let enrol = |list: &mut Account, phone: &Identity, time_ms| {
        let event = Some(Event::Enrolled(phone.enrolment().clone()));
        list.append(ListEntry { event, ..ListEntry::default() }, time_ms) == Ok(true)
    };
    assert!(enrol(&mut list, &owner, 0));
    let mut now_ms = 0;
    while now_ms < 15 * 365 * DAY_MS {
        now_ms = renew(&mut list, &owner).unwrap();
    }
    loop {
        let link = owner.sponsor(Federation::default(), now_ms, list.head(), rng);
        let new = Identity::enrol_unchecked(&link, SigningKey::generate(rng)).unwrap();
        if !enrol(&mut list, &new, now_ms) {
            return (list, owner);
        }
        let revocation = new.amend(Action::Revoke(new.device()), list.head());
        let countersignature = Some(key.countersign(&revocation));
        let event = Some(Event::Amended(revocation));
        list.append(ListEntry { event, countersignature, ..ListEntry::default() }, now_ms).unwrap();
    }
}

/// Renews a phone when that is due, and returns when that was.
fn renew(list: &mut Account, phone: &Identity) -> Result<u64, Denial> {
    let due_ms = list.device(phone.device()).unwrap().renew_from_ms();
    let event = Some(Event::Amended(phone.amend(Action::Renew(Renew {}), list.head())));
    list.append(ListEntry { event, ..ListEntry::default() }, due_ms).map(|_| due_ms)
}

#[test]
fn a_thief_who_fills_a_list_with_links_leaves_its_owner_room_to_renew_for_a_century() {
    let (mut list, owner) = flooded_list();
    while renew(&mut list, &owner).unwrap() < 115 * 365 * DAY_MS {}
}

#[test]
fn a_device_can_still_revoke_long_after_its_list_had_room_for_a_renewal() {
    let (mut list, owner) = flooded_list();
    assert!((0..5000).any(|_| renew(&mut list, &owner).is_err()));
    let revocation = owner.amend(Action::Revoke(owner.device()), list.head());
    let entry = ListEntry { event: Some(Event::Amended(revocation)), ..ListEntry::default() };
    assert_eq!(list.append(entry, 5000 * 365 * DAY_MS), Ok(true), "a device in use has run out");
}
