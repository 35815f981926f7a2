//! What a relay takes from an edge that lies. Bugs XG5 and KA9.

use std::iter::from_fn;
use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::tags::Tags;
use hawser_protocol::wire::{
    Amendment, Ask, BlockList, Challenge, Claim, Commit, Create, DatedPost, Enter, Fetch, Grant,
    Hello, Hold, LastKnown, Lookup, OfferSeats, PostGapNote, Propose, PushReport, ReadGapAnswer,
    ReadRange, Ready, Request, Sleep, Stock, Upload,
};
use hawser_protocol::{Identity, V7};
use hawser_relay::edge::Action;
use hawser_relay::link::{Caller, Command, SessionId, Update};

use crate::edges::{Pair, passed_on, post};

fn caller(who: &Identity, id: u64) -> Caller {
    Caller { session: SessionId(id), device: who.device() }
}

/// The Hellos of a device that tags its requests, and of one that does not, as an edge passes them on.
fn hellos(who: &Identity, challenge: &Challenge) -> [Hello; 2] {
    [who.greet(challenge).0, who.hello(challenge)].map(|it| passed_on(challenge, it))
}

impl Pair {
    /// Whether a request reaches the node. If not, its session must have been ended.
    fn passes(&mut self, from: Caller, command: Command) -> bool {
        let is_sleep =
            |it: &Command| matches!(it, Command::Request(_, it) if *it == Sleep {}.into());
        assert!(!is_sleep(&command), "a forged Sleep would go unseen");
        let mut passed = self.command(command);
        // The relay says that by itself, as it ends the session of a device that uses push.
        passed.retain(|it| !is_sleep(it));
        let dismissals = Vec::from_iter(passed.is_empty().then_some(Update::Dismiss(from)));
        assert_eq!(self.exchange(), dismissals);
        if let [Command::Request(far, _)] = passed[..] {
            self.update(Update::Notify(far, Box::new(Ready::default().into())));
        }
        !passed.is_empty()
    }

    fn opens(&mut self, from: Caller, hello: Hello) -> bool {
        self.passes(from, Command::Request(from, hello.into()))
    }

    fn open_tagging(&mut self, who: &Identity, id: u64) -> (Caller, Tags) {
        let (from, challenge) = (caller(who, id), self.challenge(id));
        let (hello, tags) = who.greet(&challenge);
        assert!(self.opens(from, passed_on(&challenge, hello)));
        (from, tags.unwrap())
    }

    /// Returns the sessions that the relay ends meanwhile.
    fn pass_minutes(&mut self, minutes: u32) -> Vec<Update> {
        let mut told = Vec::new();
        for _ in 0..minutes * 60 {
            self.now += Duration::from_secs(1);
            self.uplink.handle_timeout(self.now);
            told.extend(self.exchange());
            self.feeder.handle_timeout(self.now);
        }
        told.retain(|it| matches!(it, Update::Dismiss(_)));
        told
    }
}

fn tagged(tags: &mut Tags, request: impl Into<Request>) -> Bytes {
    Tags::frame(Some(tags), vec![request.into()]).into()
}

#[test]
fn an_edge_opens_no_session_without_the_devices_answer_to_this_links_challenge() {
    let mut pair = Pair::new();
    let (ana, mallory) = (pair.rig.device_of("ana"), pair.rig.device_of("mallory"));
    let (from, own) = (caller(&ana, 1), pair.challenge(1));
    let as_ana = |hello| Hello { certificate: ana.encoded().clone(), ..hello };
    let mut forged = vec![as_ana(Hello::default()), as_ana(passed_on(&own, Hello::default()))];
    forged.extend(hellos(&mallory, &own).map(as_ana));
    // Her true answers to another link, to another edge, and to a nonce with no key.
    forged.extend(hellos(&ana, &Pair::with(V7, [1; 32]).challenge(1)));
    forged.extend(hellos(&ana, &Challenge { node: "pier.edge.invalid".into(), ..own.clone() }));
    forged.extend(hellos(&ana, &Challenge { nonce: own.nonce.slice(..32), ..own.clone() }));
    for (case, hello) in forged.into_iter().enumerate() {
        assert!(!pair.opens(from, hello), "case {case}");
    }
    assert_eq!(pair.feeder.figures(pair.edge).unwrap().sessions, 0);
}

#[test]
fn a_proof_opens_one_session_and_only_for_a_few_minutes() {
    for kind in 0..2 {
        let mut pair = Pair::new();
        let ana = pair.rig.device_of("ana");
        let [first, slow, late] =
            [1, 2, 3].map(|id| hellos(&ana, &pair.challenge(id))[kind].clone());
        // The second is a gateway's repeat.
        assert!((0..2).all(|_| pair.opens(caller(&ana, 1), first.clone())));
        assert!(!pair.opens(caller(&ana, 9), first.clone()));
        pair.command(Command::Closed(SessionId(1)));
        assert!(!pair.opens(caller(&ana, 1), first));

        pair.pass_minutes(3);
        assert!(pair.opens(caller(&ana, 2), slow));
        pair.pass_minutes(2);
        assert!(!pair.opens(caller(&ana, 3), late));
        pair.open_tagging(&ana, 4);
    }
}

#[test]
fn an_edge_cannot_pass_a_device_off_as_one_that_tags_nothing() {
    let mut pair = Pair::new();
    let ana = pair.rig.device_of("ana");
    let challenge = Challenge { version: 6, ..pair.challenge(1) };
    let (hello, _) = ana.greet(&challenge);
    let signature = Hello { version: 6, proof: hello.proof.slice(..64), ..hello };
    assert!(!pair.opens(caller(&ana, 1), passed_on(&challenge, signature)));
}

#[test]
fn no_kind_of_request_that_could_change_anything_passes_without_its_tag() {
    let mut pair = Pair::new();
    let ana = pair.rig.device_of("ana");
    macro_rules! each {
        ($($kind:ident),+) => { [$(Request::from($kind::default())),+, post(9)] };
    }
    let requests = each!(
        Amendment,
        Ask,
        BlockList,
        Claim,
        Commit,
        Create,
        DatedPost,
        Enter,
        Fetch,
        Grant,
        Hold,
        LastKnown,
        Lookup,
        OfferSeats,
        PostGapNote,
        Propose,
        PushReport,
        ReadGapAnswer,
        ReadRange,
        Stock,
        Upload
    );
    for (request, id) in requests.into_iter().zip(0..) {
        let (from, mut tags) = pair.open_tagging(&ana, id);
        assert!(pair.passes(from, Command::Tagged(from, tagged(&mut tags, request.clone()))));
        assert!(!pair.passes(from, Command::Request(from, request.clone())), "{request:?}");
    }
}

#[test]
fn an_edge_may_leave_a_request_out_but_not_alter_repeat_reorder_or_move_one() {
    let mut pair = Pair::new();
    let ana = pair.rig.device_of("ana");
    let hold = |tags: &mut Tags, is_wanted| tagged(tags, Hold { is_wanted });
    let (_, mut others) = pair.open_tagging(&ana, 0);
    let length = hold(&mut others, true).len();
    for case in 0..3 + length {
        let (from, mut tags) = pair.open_tagging(&ana, 1 + case as u64);
        let [first, second, third] = [true, false, true].map(|it| hold(&mut tags, it));
        assert!(pair.passes(from, Command::Tagged(from, second.clone())));
        let forged = match case {
            0 => first,
            1 => second,
            2 => (0..3).map(|_| hold(&mut others, true)).last().unwrap(),
            _ => {
                let mut altered = third.to_vec();
                altered[case - 3] ^= 1;
                altered.into()
            }
        };
        assert!(!pair.passes(from, Command::Tagged(from, forged)), "case {case}");
    }
}

#[test]
fn an_edge_cannot_keep_a_session_for_long_after_its_device_must_have_left() {
    let mut pair = Pair::new();
    let ana = pair.rig.device_of("ana");
    let (from, _) = pair.open_tagging(&ana, 1);
    assert_eq!(pair.pass_minutes(59), []);
    assert_eq!(pair.pass_minutes(3), [Update::Dismiss(from)]);
}

#[test]
fn a_crowds_proofs_hold_up_no_request_and_are_all_checked() {
    let mut pair = Pair::new();
    let ana = pair.rig.device_of("ana");
    let (from, mut tags) = pair.open_tagging(&ana, 0);
    for id in 1..=200 {
        let (who, challenge) = (pair.rig.device_of(&format!("person{id}")), pair.challenge(id));
        let hello = passed_on(&challenge, who.greet(&challenge).0);
        pair.uplink.handle_command(Command::Request(caller(&who, id), hello.into()), None);
    }
    pair.uplink.handle_command(Command::Closed(SessionId(200)), None);
    let first = pair.command(Command::Tagged(from, tagged(&mut tags, post(9))));
    assert!(matches!(&first[0], Command::Request(_, it) if *it == post(9)) && first.len() < 50);
    // However late its next round is, the feeder keeps to 10,000 a second.
    assert!(pair.feeder.deadline() <= pair.now);
    pair.feeder.handle_timeout(pair.now + Duration::from_millis(20));
    assert_eq!(first.len() + from_fn(|| pair.feeder.poll_command()).count(), 200);
}

#[test]
fn an_edge_of_version_6_is_served_until_the_upgrade_is_finished_and_then_gets_nothing() {
    let mut pair = Pair::with(6, [0; 32]);
    pair.update(Update::Version(6));
    let ana = pair.rig.device_of("ana");
    let unproved = Hello { certificate: ana.encoded().clone(), ..Hello::default() };
    assert!(pair.link.1.is_empty() && pair.opens(caller(&ana, 1), unproved.clone()));

    // This edge does not leave, and greets again.
    pair.feeder.handle_update(pair.now, &Update::Version(V7));
    pair.uplink.handle_command(Command::Request(caller(&ana, 1), post(9)), None);
    pair.uplink.handle_command(Command::Request(caller(&ana, 2), unproved.into()), None);
    let frames = Vec::from_iter(from_fn(|| pair.uplink.poll_frame()));
    let again = pair.feeder.open(pair.now, "pier.edge.invalid", 6);
    pair.feeder.handle_update(pair.now, &Update::Serving(true));
    for edge in [pair.edge, again] {
        frames.iter().for_each(|frame| pair.feeder.handle_frame(pair.now, edge, frame));
        assert!(pair.feeder.is_outdated(edge) && pair.feeder.poll_command().is_none());
        assert_eq!(pair.feeder.figures(edge).unwrap().sessions, 0);
    }
    pair.exchange();
    assert_eq!(pair.uplink.poll_action(), Some(Action::Dial("two".into())));
}
