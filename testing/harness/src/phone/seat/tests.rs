//! A seat, given its device's events by hand.

use std::time::Duration;

use hawser_client::Config;
use hawser_mls::SigningKey;
use hawser_protocol::wire::Federation;
use hawser_protocol::{AccountId, Authority, Terms};
use hawser_workload::{Plan, Time, Workload};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;

use super::*;
use crate::lag::Lag;
use crate::phone::link::Directory;
use crate::phone::pool::Pool;
use crate::phone::surroundings::{Clock, Counters, News};

/// A device that never connects, in a plan that has removals.
fn scene() -> (Device, Surroundings) {
    let workload = "seed = 1\nduration_s = 60\npopulation = { devices = 99, groups = 3 }
        traffic.rate = 9\nchurn.remove = 600";
    let plan = Arc::new(Plan::new(Workload::parse(workload, &[]).unwrap()));
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let authority = Authority::new(SigningKey::generate(rng));
    let root = rcgen::generate_simple_self_signed(["relay".into()]).unwrap().cert;
    let (authority_key, tls_root) = (authority.public_key(), root.der().to_vec().into());
    let federation = Federation { authority_key, tls_root, ..Federation::default() };
    let around = Surroundings {
        names: Default::default(),
        transport: crate::script::Transport::Quic,
        directory: Directory::new(&federation).unwrap(),
        clock: Clock::new(Duration::ZERO),
        counters: Counters::new(&plan),
        distant: false.into(),
        shift: None,
        measured: Default::default(),
        lag: Lag::new(),
        decrypted_by_tier: Default::default(),
        down_bytes: Vec::new(),
        news: News::new(),
        stand_in: false,
        brisk: Pool::start("brisk", 0, 0).unwrap(),
        slow: Pool::start("slow", 0, 0).unwrap(),
        deep: Pool::start("deep", 0, 0).unwrap(),
        capture: tempfile::tempfile().unwrap().into(),
        poison: None,
        siege: None,
        on_commit: Box::new(drop),
        plan,
    };
    let terms = Terms::new(AccountId::random("ana", rng), "ana", around.clock.now_ms());
    let invitation = authority.invite(federation, terms, rng).unwrap();
    (Device::enrol(&invitation, Config::default(), [1; 32]).unwrap(), around)
}

#[test]
fn only_messages_that_were_refused_with_their_removal_are_sent_again() {
    let (device, around) = scene();
    let mut requests = around.plan.requests().iter();
    let removal = requests.position(|it| matches!(it.change, Change::Remove(_))).unwrap();
    let why = || Reason::WrongEpoch.because("it has been added since");
    for is_removal_refused in [true, false] {
        let (mut seat, mut notes) = (Seat::new(GroupId(0), Default::default()), Notes::new());
        let stamp = |n| Stamp { n, at: Time::PAST };
        seat.intents.push_back((1, RequestId(removal as u32)));
        seat.sends.extend([(1, stamp(1)), (2, stamp(2))]);
        seat.held.push_back((Operation::Send(stamp(3)), 0));
        let refusal = GroupEvent::Ended { intent: 1, outcome: Outcome::Refused(why()) };
        let failures = [1, 2].map(|id| GroupEvent::Failed { id, failure: Failure::Refused(why()) });
        for event in is_removal_refused.then_some(refusal).into_iter().chain(failures) {
            seat.witness(event, DeviceId(0), &device, &around, &mut notes);
            seat.resume(false);
        }
        let to_send = seat.held.iter().filter_map(|(operation, _)| match operation {
            Operation::Send(stamp) => Some(stamp.n),
            _ => None,
        });
        let faults = notes.iter().filter(|(_, _, it)| matches!(it, Event::Failed { .. }));
        let expected = if is_removal_refused { (vec![1, 2, 3], 0) } else { (vec![3], 2) };
        assert_eq!((Vec::from_iter(to_send), faults.count()), expected);
    }
}
