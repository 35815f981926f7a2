//! What false reports of poison can do to an honest person.

use hawser_client::Wish;

use crate::poison::accuse;
use crate::world::World;

/// Bug H18.
#[test]
#[should_panic(expected = "the honest person is still suspended")]
fn false_reports_by_many_people_delay_an_honest_persons_changes_by_seconds() {
    let (mut world, group) = World::with_group(12);
    accuse(&mut world, 1..9, group);
    let wish = world.wish(0, group, Wish::Rotate);
    world.run(8_000);
    assert!(world.phones[0].outcome(group, wish).is_some(), "the honest person is still suspended");
}
