//! No device can make its account's list too long for a relay to serve.

use hawser_mls::SigningKey;
use hawser_mls::rand_core::SeedableRng;
use hawser_protocol::limits::{LIST_BYTES, PERSON_DEVICES};
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{Federation, ListEntry, Renew};
use hawser_protocol::{Account, AccountId, Authority, Identity, Terms};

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
