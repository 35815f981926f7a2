//! What one more member costs when it shares the public tree, and each validated commit, with
//! another in the same process. It does the same work as the member that is timed.

use hawser_mls::{
    Group, GroupInfo, Held, Identity, KeyPackageSecrets, Lifetime, NO_PROPOSALS, PublicGroup,
    SigningKey, TreeSource, UnixTime, Welcome,
};
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;

use crate::model::Model;
use crate::model::commit::Draft;
use crate::model::leaf::KeyPackage;
use crate::model::proposal::Proposal;
use crate::model::welcome::Invitation;
use crate::peer::{Outcome, Registry};
use crate::work::{conversation, far, rotations};

/// Two members at one leaf are brought up side by side. Returns what dropping one of them frees.
pub(crate) fn heap_of_each(group: &Model, members: u32) -> Outcome<usize> {
    let (now, rng) = (UnixTime(group.now), &mut ChaCha8Rng::seed_from_u64(0));
    let identity = Identity::new(SigningKey::generate(rng), "member under test");
    let secrets = KeyPackageSecrets::generate(&identity, Lifetime::starting(now, 3600), rng);
    let package = KeyPackage::from_message(&secrets.key_package().to_bytes());
    let added = group.commit(&Draft::of([Proposal::Add(package)]));
    let welcome = Welcome::from_bytes(&added.welcome(&Invitation::default()))?;
    let mut group = added.next;
    let info = GroupInfo::from_bytes(&group.group_info(0).to_message())?;
    let public = PublicGroup::new(&info, Some(&group.tree.encode()), &Registry)?;
    let join = || {
        let (key, tree) = (identity.signing_key.clone(), TreeSource::Shared(&public));
        Group::join(&welcome, &secrets, key, tree, &[], &Registry).map(|(group, _)| Box::new(group))
    };
    let (mut first, mut further) = (join()?, join()?);

    for commit in [rotations(&mut group, far(members)), rotations(&mut group, 0)].concat() {
        let commit = first.public().validate_commit(&commit, NO_PROPOSALS, now, &Registry)?;
        first.apply(&commit, Held::default())?;
        further.apply(&commit, Held::default())?;
    }
    for message in conversation(&group, members) {
        further.decrypt(&message)?;
    }
    Ok(-allocation_counter::measure(|| drop(further)).bytes_current as usize)
}
