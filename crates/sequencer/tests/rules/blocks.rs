//! A blocked person's addition is refused, however he comes by the key package.

use hawser_protocol::AccountId;
use hawser_protocol::wire::{Block, BlockList, Claim, Create, Need, Reason, notice::Kind};

use crate::dock::Dock;
use crate::node::Node;
use crate::phone::GROUP;

fn account(dock: &Dock, phone: usize) -> AccountId {
    dock.phones[phone].identity.account()
}

pub(crate) fn block(dock: &mut Dock, phone: usize, other: usize) {
    let entries = vec![Block { account: account(dock, other), ..Block::default() }];
    assert_eq!(dock.refusal(phone, BlockList { entries, ..BlockList::default() }), None);
}

#[test]
fn only_a_blocked_persons_claim_is_refused() {
    let mut dock = Dock::open(3);
    let sibling = dock.sponsor(1);
    [1, 0].into_iter().for_each(|other| block(&mut dock, 0, other));
    let claim = Claim { id: 1, device: dock.id(0), ..<_>::default() };
    let is_refused =
        [0, 1, sibling, 2].map(|it| dock.refusal(it, claim.clone()) == Some(Reason::Blocked));
    assert_eq!(is_refused, [false, true, true, false]);
}

#[test]
fn a_refused_commit_names_its_blockers_and_its_author_is_excused_once_in_an_epoch() {
    let mut dock = Dock::open(3);
    let newcomers = [(); 3].map(|()| dock.enrol());
    newcomers[..2].iter().for_each(|it| block(&mut dock, *it, 1));
    let mut expected = [0, 1].map(|at| account(&dock, newcomers[at]));
    expected.sort();
    dock.ask(1, Need::Turn);
    assert_eq!(dock.only_turn().0, 1);
    for next in [1, 2] {
        let additions = newcomers.map(|it| dock.add(it)).into();
        let commit = dock.build(1, additions);
        // Another member has the next turn, and gives it back once both have asked for the one after.
        dock.ask(0, Need::Turn);
        let answers = dock.send(1, commit);
        let [Kind::Refusal(refusal)] = &answers[..] else { panic!("{answers:?}") };
        assert_eq!((refusal.reason(), &refusal.blockers[..]), (Reason::Blocked, &expected[..]));
        assert_eq!(dock.only_turn().0, 0);
        [1, 2].into_iter().for_each(|it| dock.ask(it, Need::Turn));
        dock.ask(0, Need::Nothing);
        assert_eq!(dock.only_turn().0, next);
        dock.ask(2, Need::Nothing);
    }
    assert_eq!(dock.members(), [0, 1, 2]);
}

#[test]
fn a_group_cannot_be_founded_with_a_blocker_in_it() {
    for (blocked, expected) in [(0, Some(Reason::Blocked)), (2, None)] {
        let mut dock = Dock::open(3);
        dock.node = Node::new(&dock.authority);
        (0..3).for_each(|phone| assert_eq!(dock.refusal(phone, dock.hello(phone)), None));
        block(&mut dock, 1, blocked);
        let group = dock.phones[0].mls();
        let (group_info, tree) = (group.group_info().to_bytes(), group.public().export_tree());
        let create = Create {
            group: GROUP,
            group_info: group_info.into(),
            tree: tree.into(),
            ..<_>::default()
        };
        assert_eq!(dock.refusal(0, create), expected);
    }
}
