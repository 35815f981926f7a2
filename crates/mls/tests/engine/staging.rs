//! Racing commits, and what a member must bring to follow one.

use hawser_mls::dealer::Shape;
use hawser_mls::wire::{Psk, PskId};
use hawser_mls::*;

use crate::crew::{NOW, POLICY, commit, deal, identity, key_package, rng};

fn build(author: &Group, request: CommitRequest<'_>, seed: u64) -> (BuiltCommit, ValidatedCommit) {
    let cited = request.cited.clone();
    let built = author.commit(request, NOW, &AnyCredential, &mut rng(seed)).unwrap();
    let valid = author.public().validate_commit(&built.commit, &cited, NOW, &AnyCredential);
    (built, valid.unwrap())
}

#[test]
fn only_one_of_several_staged_commits_can_be_merged() {
    let mut member = deal(4, Shape::Full).member(LeafIndex(0));
    let [(first, winner), (second, loser)] =
        [1, 2].map(|seed| build(&member, CommitRequest::default(), seed));
    let commits = [second.pending, first.pending];
    let missing = member.stage(&winner, Held { commits: &commits[..1], ..Held::default() });
    assert_eq!(missing.unwrap_err(), Missing::PendingCommit.into());

    let held = Held { commits: &commits, ..Held::default() };
    let Ok(Staged::Member(lost)) = member.stage(&loser, held) else { panic!("it stays") };
    let mut fork = member.clone();
    member.apply(&winner, held).unwrap();
    assert_eq!(member.merge(lost), Err(Error::WrongEpoch { current: 2, found: 1 }));

    fork.apply(&loser, held).unwrap();
    let on_the_fork = commit(&mut fork, vec![], &mut rng(3));
    assert_eq!(member.apply(&on_the_fork, held), Err(Error::WrongGroup));
}

#[test]
fn an_update_needs_its_secret_and_an_external_psk_its_key() {
    let deal = deal(4, Shape::Full);
    let [author, mut proposer] = [0, 3].map(|leaf| deal.member(LeafIndex(leaf)));
    let (update, secret) = proposer.propose_update(None, b"", &mut rng(1));
    let psks = &[ExternalPsk { id: b"pier".into(), secret: vec![7; 16].into() }];
    let psk = Proposal::PreSharedKey(PskId::new(Psk::External(b"pier".into()), &mut rng(2)));
    let request = CommitRequest {
        proposals: vec![psk],
        cited: vec![&update],
        psks,
        ..CommitRequest::default()
    };
    let (_, valid) = build(&author, request, 3);

    let held = Held { updates: &[secret], psks, commits: &[] };
    assert_eq!(proposer.apply(&valid, Held { psks: &[], ..held }), Err(Missing::Psk.into()));
    assert_eq!(
        proposer.apply(&valid, Held { updates: &[], ..held }),
        Err(Missing::UpdateSecret.into())
    );
    assert_eq!(proposer.apply(&valid, held), Ok(true));
}

#[test]
fn an_author_skips_the_cited_proposals_that_cannot_go_in() {
    let deal = deal(6, Shape::Full);
    let [author, one, two] = [0, 1, 2].map(|leaf| deal.member(LeafIndex(leaf)));
    let update = |member: &Group, seed| member.propose_update(None, b"", &mut rng(seed)).0;
    let mut bad_tag = one.propose(Proposal::Remove(LeafIndex(5)), b"");
    *bad_tag.last_mut().unwrap() ^= 1;
    let unsupported = Extensions::default().with(POLICY + 1, []);
    let cited = [
        update(&one, 1),
        update(&one, 2),
        update(&two, 3),
        one.propose(Proposal::Remove(LeafIndex(2)), b""),
        one.propose(Proposal::Remove(LeafIndex(0)), b""),
        bad_tag,
        one.propose(Proposal::GroupContextExtensions(unsupported), b""),
        vec![0, 1, 0, 1],
    ];
    let request = CommitRequest {
        cited: cited[..7].iter().map(Vec::as_slice).collect(),
        ..CommitRequest::default()
    };
    let (built, valid) = build(&author, request, 4);
    assert_eq!((&built.used[..], valid.cited()), (&[1, 3][..], &[1, 3][..]));
    let reasons: [(usize, Error); 5] = [
        (0, Violation::LeafChangedTwice.into()),
        (2, Violation::LeafChangedTwice.into()),
        (4, Violation::RemovesCommitter.into()),
        (5, Unreadable::MembershipTag.into()),
        (6, Violation::MissingCapability.into()),
    ];
    assert_eq!(built.skipped, reasons);

    let request = CommitRequest { cited: vec![&cited[7]], ..CommitRequest::default() };
    let built = author.commit(request, NOW, &AnyCredential, &mut rng(5)).unwrap();
    assert_eq!(built.skipped, [(0, Malformed::Truncated.into())]);
}

#[test]
fn a_bad_membership_tag_fails_for_every_member_that_shares_the_commit() {
    let deal = deal(3, Shape::Full);
    let (mut built, _) = build(&deal.member(LeafIndex(0)), CommitRequest::default(), 1);
    *built.commit.last_mut().unwrap() ^= 1;
    let valid =
        deal.public().validate_commit(&built.commit, NO_PROPOSALS, NOW, &AnyCredential).unwrap();
    for leaf in [1, 2] {
        let staged = deal.member(LeafIndex(leaf)).stage(&valid, Held::default());
        assert_eq!(staged.unwrap_err(), Unreadable::MembershipTag.into());
    }
}

#[test]
fn welcome_extensions_reach_the_joiner_alone() {
    let (author, joiner) = (deal(2, Shape::Full).member(LeafIndex(0)), identity(2));
    let package = key_package(&joiner, &mut rng(1));
    let request = CommitRequest {
        proposals: vec![Proposal::Add(package.key_package().clone())],
        welcome_extensions: Extensions::default().with(0xF00D, *b"night shift"),
        ..CommitRequest::default()
    };
    let (built, valid) = build(&author, request, 2);
    assert_eq!(GroupInfo::from_bytes(&built.group_info).unwrap().extensions.get(0xF00D), None);
    let welcome = Welcome::from_bytes(&built.welcome.unwrap()).unwrap();
    assert!(welcome.key_package_refs().eq([valid.added()[0].key_package]));
    let tree = TreeSource::Shared(valid.next());
    let (_, info) =
        Group::join(&welcome, &package, joiner.signing_key, tree, &[], &AnyCredential).unwrap();
    assert_eq!(info.extensions.get(0xF00D), Some(&b"night shift"[..]));
}
