//! A dealt group must be one that could have come about by commits.

use hawser_mls::dealer::Shape;
use hawser_mls::*;

use crate::crew::{commit, deal, rng};

#[test]
fn a_deal_of_any_size_validates_and_all_its_members_follow_a_commit() {
    for (size, shape) in (1..=19).flat_map(|size| [(size, Shape::Full), (size, Shape::Fresh)]) {
        let deal = deal(size, shape);
        let tree = deal.public().export_tree();
        let public = PublicGroup::new(&deal.group_info(), Some(&tree), &AnyCredential).unwrap();
        assert_eq!(public.member_count(), size);
        for author in [0, size as u32 / 2, size as u32 - 1].map(LeafIndex) {
            let mut member = deal.member(author);
            let valid = commit(&mut member, vec![], &mut rng(1));
            match shape {
                Shape::Full => assert!(valid.path_encryptions() <= public.depth() as usize),
                Shape::Fresh => assert_eq!(valid.path_encryptions(), size - 1),
            }
            for other in public.members().map(Member::leaf).filter(|&leaf| leaf != author) {
                let mut other = deal.member_with_own_tree(other);
                assert!(other.apply(&valid, Held::default()).unwrap());
                assert_eq!(other.agreement_hash(), member.agreement_hash());
            }
        }
    }
}

#[test]
fn a_deal_depends_only_on_its_arguments() {
    let [a, b] = [(); 2].map(|()| deal(13, Shape::Full));
    assert_eq!(a.group_info(), b.group_info());
    assert_eq!(a.member(LeafIndex(7)).agreement_hash(), b.member(LeafIndex(3)).agreement_hash());
}
