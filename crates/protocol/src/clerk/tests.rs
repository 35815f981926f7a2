//! The bounds of a clerk's key, with statements that [`Clerk`] itself would not sign.

use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{
    CommitRequest, Epoch, KeyPackageSecrets, LeafIndex, Lifetime, NO_PROPOSALS, Proposal,
};
use rand_chacha::ChaCha20Rng;

use super::*;
use crate::limits::{DAY_MS, FREE_LIST_ENTRIES};
use crate::roll::Roll;
use crate::rules::{judge_commit, unix_time};
use crate::wire::list_entry::Event;
use crate::wire::{Close, ListEntry, Policy, Reason, Revocation};
use crate::{Account, Identity};

fn cast() -> (Authority, Clerk, ChaCha20Rng) {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let authority = Authority::new(SigningKey::generate(&mut rng));
    let clerk = Clerk::new(&authority, "dock-", 10 * DAY_MS, &mut rng);
    (authority, clerk, rng)
}

fn terms(handle: &str) -> Terms {
    Terms { serial: 1, ..Terms::new(AccountId::from_seed(handle, &[]), handle, 0) }
}

fn unchecked(clerk: &Clerk, terms: Terms, rng: &mut ChaCha20Rng) -> Identity {
    let delegation = Some(clerk.delegation.clone());
    let invitation = terms.sign(&clerk.key, delegation, None, Federation::default(), rng).unwrap();
    Identity::enrol_unchecked(&invitation, SigningKey::generate(rng)).unwrap()
}

#[test]
fn a_clerks_certificate_holds_only_within_its_scope_and_term() {
    let (authority, clerk, mut rng) = cast();
    let mut holds = |clerk: &Clerk, terms| {
        authority.trust().verify(unchecked(clerk, terms, &mut rng).encoded().clone()).is_ok()
    };
    assert!(holds(&clerk.to_code().parse().unwrap(), terms("Dock-ana")));
    assert!(!holds(&clerk, terms("ana")));
    assert!(!holds(&clerk, Terms { issued_ms: 4 * DAY_MS, ..terms("dock-ana") }));
    let (mut wider, mut longer) = (clerk.clone(), clerk.clone());
    wider.delegation.prefix.clear();
    longer.delegation.until_ms += 1;
    assert!(!holds(&wider, terms("dock-ana")) && !holds(&longer, terms("dock-ana")));
    let code = clerk.to_code();
    assert!((0..code.len()).all(|end| code[..end].parse::<Clerk>().is_err()));
}

#[test]
fn members_believe_a_clerks_revocation_only_in_scope_and_countersigned() {
    let (authority, clerk, mut rng) = cast();
    let relay = authority.endorse(SigningKey::generate(&mut rng));
    let [inside, outside] = ["dock-ana", "bram"].map(|it| unchecked(&clerk, terms(it), &mut rng));
    let holds = |target: &Identity, action, is_countersigned: bool| {
        let amendment = clerk.amend(target.account(), action);
        let countersignature = is_countersigned.then(|| relay.countersign(&amendment));
        let evidence =
            Revocation { amendment: Some(amendment), countersignature, ..<_>::default() };
        authority.trust().verify_revocation(&evidence, target.certificate(), 0).is_ok()
    };
    assert!(holds(&inside, Action::Revoke(inside.device()), true));
    assert!(!holds(&inside, Action::Revoke(inside.device()), false));
    assert!(!holds(&outside, Action::Revoke(outside.device()), true));
    assert!(!holds(&inside, Action::Close(Close {}), true));
}

#[test]
fn a_clerk_cannot_take_an_outsiders_place_under_a_handle_of_its_own() {
    let (authority, _, mut rng) = cast();
    let invitation = authority.invite(Federation::default(), terms("bram"), &mut rng).unwrap();
    let bram = Identity::enrol_unchecked(&invitation, SigningKey::generate(&mut rng)).unwrap();
    let order = Order {
        group_id: &[1; 16],
        epoch: Epoch(1),
        extensions: Policy::open().to_extensions(),
        members: &[bram.mls()],
        shape: Shape::Fresh,
    };
    let deal = Deal::new(&order, &authority.trust(), &mut rng).unwrap();
    for (handle, is_due) in [("bram", true), ("dock-bram", false)] {
        let terms = Terms { account: bram.account(), serial: 2, ..terms(handle) };
        let clerk = Clerk::new(&authority, handle, 10 * DAY_MS, &mut rng);
        let (device, trust) = (unchecked(&clerk, terms, &mut rng), authority.trust());
        assert_eq!(Roll::of(deal.public()).is_due(&device.certificate().grant, 0), is_due);
        // Nor can a member add it by hand.
        let lifetime = Lifetime::starting(unix_time(DAY_MS), 3600);
        let package = KeyPackageSecrets::generate(&device.mls(), lifetime, &mut rng);
        let proposals = vec![Proposal::Add(package.key_package().clone())];
        let request = CommitRequest { proposals, ..<_>::default() };
        let built =
            deal.member(LeafIndex(0)).commit(request, unix_time(DAY_MS), &trust, &mut rng).unwrap();
        let judged = judge_commit(&trust, deal.public(), &built.commit, NO_PROPOSALS, DAY_MS);
        let why = judged.err().map(|it| it.detail);
        assert_eq!(why.as_deref(), (!is_due).then_some("it gives one account two handles"));
    }
}

#[test]
fn a_device_list_bounds_what_a_clerk_appends() {
    let (authority, clerk, mut rng) = cast();
    let other = Clerk::new(&authority, "yard-", DAY_MS, &mut rng);
    let id = terms("dock-ana").account;
    let mut account = Account::new(id);
    let mut append = |event, time_ms| {
        let entry = ListEntry { event: Some(event), ..ListEntry::default() };
        account.append(entry, time_ms).map_err(|it| it.reason)
    };
    let mut invited = |serial| {
        let device = unchecked(&clerk, Terms { serial, ..terms("dock-ana") }, &mut rng);
        Event::Invited(device.certificate().grant.clone())
    };
    let named = |by: &Clerk, it: &str| Event::Amended(by.amend(id, Action::DisplayName(it.into())));
    assert_eq!(append(invited(1), 0), Ok(true));
    assert_eq!(append(invited(u64::MAX), 0), Err(Reason::Invalid));
    assert_eq!(append(named(&other, "Ana"), 0), Err(Reason::Forbidden));
    assert_eq!(append(named(&clerk, "Ana"), 11 * DAY_MS), Err(Reason::Forbidden));
    assert_eq!(append(named(&clerk, "Ana"), 0), Ok(true));
    assert_eq!(append(named(&clerk, "Anna"), 0), Err(Reason::Invalid));
    for serial in 2..FREE_LIST_ENTRIES {
        assert_eq!(append(invited(serial), 0), Ok(true));
    }
    assert_eq!(append(invited(1), 0), Err(Reason::TooLarge));
}
