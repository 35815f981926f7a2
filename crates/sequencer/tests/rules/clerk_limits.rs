//! What a stolen clerk's key can make the relays keep, and do.

use std::time::Duration;

use hawser_mls::rand_core::SeedableRng;
use hawser_protocol::limits::FREE_LIST_ENTRIES;
use hawser_protocol::wire::amendment::Action;
use hawser_protocol::wire::{Federation, Invitation, Lookup, Reason, notice::Kind};
use hawser_protocol::{Account, AccountId, Clerk, Terms};
use hawser_sequencer::sim::steps;
use rand_chacha::ChaCha20Rng;

use crate::dock::Dock;

/// Phone 0 sends what the clerk signs.
struct Office {
    dock: Dock,
    clerk: Clerk,
    rng: ChaCha20Rng,
}

impl Office {
    fn new() -> Self {
        let (dock, mut rng) = (Dock::open(1), ChaCha20Rng::seed_from_u64(7));
        Self { clerk: Clerk::new(&dock.authority, "dock-", u64::MAX, &mut rng), dock, rng }
    }

    fn invite(&mut self, handle: &str, term_ms: u64) -> Invitation {
        let authority_key = self.dock.authority.public_key();
        let now_ms = self.dock.node.host.now.wall_ms;
        let terms =
            Terms { term_ms, ..Terms::new(AccountId::from_seed(handle, &[]), handle, now_ms) };
        let federation = Federation { authority_key, ..Default::default() };
        self.clerk.invite(federation, terms, None, &mut self.rng).unwrap()
    }

    fn register(&mut self, handle: &str) -> Option<Reason> {
        let grant = self.invite(handle, 1 << 36).grant;
        self.dock.refusal(0, grant)
    }

    fn look_up(&mut self, handle: &str) -> Vec<Account> {
        let lookup = Lookup { id: 1, handle: handle.into(), ..Lookup::default() };
        let [Kind::Found(found)] = &self.dock.send(0, lookup)[..] else { panic!() };
        found.lists.iter().map(|it| Account::replay(it.account, &it.entries).unwrap()).collect()
    }
}

/// Bug Z12.
#[test]
fn a_lookup_visits_no_handle_that_differs_only_in_accents_or_dots() {
    let mut office = Office::new();
    let handle = |letters: [&str; 2], n: usize| {
        format!("dock-{}", String::from_iter((0..9).map(|bit| letters[n >> bit & 1])))
    };
    for letters in [["a", "á"], ["i", "İ"]] {
        (0..512).for_each(|n| assert_eq!(office.register(&handle(letters, n)), None));
        for wanted in [0, 300, 511].map(|n| handle(letters, n)) {
            let before = steps();
            let found = office.look_up(&wanted);
            assert_eq!(Vec::from_iter(found.iter().map(Account::handle)), [&wanted]);
            assert!(steps() - before < 20, "{} steps", steps() - before);
        }
    }
}

/// Bug Z11.
#[test]
fn only_a_key_can_be_cancelled() {
    let mut office = Office::new();
    let grant = office.invite("dock-ada", 1 << 36).grant;
    assert_eq!(office.dock.refusal(0, grant.clone()), None);
    for (key, refusal) in [(vec![1; 1700].into(), Some(Reason::Invalid)), (grant.key, None)] {
        let cancellation = office.clerk.amend(grant.account, Action::Cancel(key));
        assert_eq!(office.dock.refusal(0, cancellation), refusal);
    }
}

/// Bug Z3.
#[test]
fn a_clerks_device_with_a_short_term_cannot_fill_a_list() {
    let mut office = Office::new();
    let invitation = office.invite("dock-ada", 1000);
    let phone = office.dock.unbox(&invitation);
    assert_eq!(office.dock.refusal(phone, office.dock.hello(phone)), None);
    let renewals = (0..4 * FREE_LIST_ENTRIES).take_while(|_| {
        office.dock.node.wait(Duration::from_millis(500));
        let seen = office.look_up("dock-ada")[0].head();
        let renewal = office.dock.phones[phone].identity.amend(Action::Renew(<_>::default()), seen);
        office.dock.refusal(phone, renewal).is_none()
    });
    assert_eq!(renewals.count() as u64, 3 * FREE_LIST_ENTRIES - 1);
    assert_eq!(office.register("dock-ada"), None);
}
