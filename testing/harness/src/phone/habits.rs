//! What a real phone asks of the relays besides the plan's operations: display names, the day's check
//! of a group's members, and a new key after a page load.

use std::time::Instant;

use hawser_client::{Device, GroupEvent};
use hawser_workload::{DeviceId, GroupId, Preparation};

use super::surroundings::Surroundings;

/// Does whatever the plan has a phone do after this event. Set-up and the drain have none of it.
pub(super) fn follow_habits(
    event: &GroupEvent,
    (me, group): (DeviceId, GroupId),
    device: &mut Device,
    around: &Surroundings,
) {
    let is_measured = || around.measured.get().is_some_and(|span| span.contains(&Instant::now()));
    match event {
        GroupEvent::Received(message)
            if around.plan.looks_up_name(me, group, message.record) && is_measured() =>
        {
            device.lookup_names(vec![message.author.person.clone()], around.clock.now_ms());
        }
        GroupEvent::Saved { record: Some(record), .. } => {
            let preparation = around.plan.preparation(me, group, *record);
            if preparation != Preparation::default() && is_measured() {
                let id = around.names.group_id(group);
                device.feign_absence(id, preparation.is_new_page, preparation.is_new_day);
                device.prepare_to_send(id, around.clock.now_ms()).expect("it knows the group");
            }
        }
        _ => {}
    }
}
