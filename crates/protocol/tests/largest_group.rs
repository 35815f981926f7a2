//! A group of 32,768 seats is within every limit on the way to a newcomer.

use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::rand_core::SeedableRng;
use hawser_mls::{Epoch, PublicGroup, SigningKey};
use hawser_protocol::fields::notices;
use hawser_protocol::limits::HANDLE_BYTES;
use hawser_protocol::roll::Roll;
use hawser_protocol::rules::judge_group;
use hawser_protocol::wire::{Entry, Federation, Message, Policy, RelayFrame, notice::Kind};
use hawser_protocol::{AccountId, Authority, GroupId, Identity, Terms};
use rand_chacha::ChaCha20Rng;

#[test]
fn the_tree_of_a_full_group_of_long_handles_comes_in_one_notice_and_is_sound() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let (authority, group) = (Authority::new(SigningKey::generate(rng)), GroupId::random(0, rng));
    let enrol = |number: u32| {
        let handle = format!("{number:p>HANDLE_BYTES$}");
        let terms = Terms::new(AccountId::from_seed(&handle, &[]), &handle, 1_800_000_000_000);
        let federation = Federation { authority_key: authority.public_key(), ..<_>::default() };
        let invitation = authority.invite(federation, terms, rng).unwrap();
        Identity::enrol(&invitation, SigningKey::generate(rng)).unwrap().mls()
    };
    let order = Order {
        group_id: &group.to_bytes(),
        epoch: Epoch(1),
        extensions: Policy::open().to_extensions(),
        members: &Vec::from_iter((0..32_768).map(enrol)),
        shape: Shape::Full,
    };
    let deal = Deal::new(&order, &authority.trust(), rng).unwrap();

    let entry = Entry { group, tree: deal.public().export_tree().into(), ..Entry::default() };
    let frame = RelayFrame { notices: vec![entry.into()] }.encode_to_vec().into();
    let notice = notices(&frame).next().unwrap().ok().and_then(|it| it.kind);
    let Some(Kind::Entry(entry)) = notice else { panic!("{} bytes are refused", frame.len()) };
    let public =
        PublicGroup::new(&deal.group_info(), Some(&entry.tree), &authority.trust()).unwrap();
    assert_eq!((judge_group(&public).unwrap().0, Roll::of(&public).room()), (group, Some(0)));
}
