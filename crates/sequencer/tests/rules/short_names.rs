//! A message goes by a short name only if every replica will find its own group and sender by that.

use hawser_protocol::GroupId;
use hawser_protocol::wire::Who;

use crate::dock::Dock;
use crate::phone::GROUP;

fn may_shorten(dock: &Dock, group: GroupId, phone: usize) -> bool {
    dock.node.host.sequencer.may_shorten(group, dock.id(phone))
}

#[test]
fn a_group_that_may_take_anothers_name_ends_its_use_as_soon_as_it_is_proposed() {
    let mut dock = Dock::open(2);
    let (rival, phone) = (GroupId { low: 0, ..GROUP }, dock.enrol());
    assert!(may_shorten(&dock, GROUP, 1) && !may_shorten(&dock, GROUP, phone));

    dock.node.host.stalled = true;
    let create = dock.phones[phone].found(rival, Who::Anyone);
    assert_eq!(dock.refusal(phone, create), None);
    assert!(!may_shorten(&dock, GROUP, 1) && !may_shorten(&dock, rival, phone));
    dock.node.resume();
    assert!(!may_shorten(&dock, GROUP, 1) && may_shorten(&dock, rival, phone));
}

#[test]
fn no_member_is_named_shortly_while_a_commit_is_on_its_way() {
    let mut dock = Dock::open(2);
    dock.node.host.stalled = true;
    let commit = dock.build(0, vec![]);
    assert_eq!(dock.refusal(0, commit), None);
    assert!(!may_shorten(&dock, GROUP, 1));
    dock.node.resume();
    assert!(may_shorten(&dock, GROUP, 1));
}
