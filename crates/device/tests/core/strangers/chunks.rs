//! What comes in chunks counts against the quota as it comes.

use hawser_protocol::wire::{Chunk, notice};

use super::{QUOTA, VICTIM, add_to_new, is_paused, scene};

/// Bug K8. Each record is replaced by the start of a download that never ends.
#[test]
fn downloads_that_are_never_finished_use_up_a_strangers_share() {
    let (mut world, _) = scene(1);
    let group = add_to_new(&mut world, 2, 1)[0];
    let bytes = vec![0; QUOTA.bytes.each / 4].into();
    let start = Chunk { group, size: 1 << 20, bytes, ..Chunk::default() };
    world.tamper = Box::new(move |phone, notice| match notice.kind {
        Some(notice::Kind::Record(_)) if phone == VICTIM => vec![start.clone().into()],
        _ => vec![notice],
    });
    for _ in 0..4 {
        assert!(!is_paused(&world, group));
        world.send(2, group, "junk");
        world.run(200);
    }
    assert!(is_paused(&world, group));
}
