//! The step from a device's batch to what a driver saves with it. Every driver takes it here.

use hawser_device::{Device, Event, GroupEvent};
use hawser_protocol::GroupId;

use crate::preferences::Continuation;
use crate::siblings::Siblings;
use crate::timeline::{Entry, Operations, TimelineWriter};

/// The parts of an app that must each hear of every batch, in this order.
pub struct Recorder<'a> {
    /// Turns events into entries.
    pub timeline_writer: &'a mut TimelineWriter,
    /// Says what a failure was a failure of.
    pub operations: &'a mut Operations,
    /// Save its [change](Siblings::take_change) with the batch.
    pub siblings: &'a mut Siblings,
}

/// What a batch comes to.
pub struct Recorded {
    /// To append to the timeline, in the batch's transaction.
    pub entries: Vec<Entry>,
    /// To apply to the preferences, in that transaction or before it.
    pub continuations: Vec<Continuation>,
    /// Each group whose queue has [moved](GroupEvent::Moved), and where to. They come before the entries.
    pub moves: Vec<(GroupId, GroupId)>,
}

impl Recorder<'_> {
    /// Takes the [events of a batch](hawser_device::Batch::events) that has just been taken. `now_ms` is by
    /// the device's clock, and `wall_ms` by one that counts what the device has slept.
    pub fn record(self, device: &Device, events: &[Event], now_ms: u64, wall_ms: u64) -> Recorded {
        let mut entries = self.timeline_writer.write(device, events, wall_ms);
        let moves = Vec::from_iter(events.iter().filter_map(|event| match *event {
            Event::Group(from, GroupEvent::Moved(to)) => Some((from, to)),
            _ => None,
        }));
        moves.iter().for_each(|&(from, to)| self.operations.note_move(from, to));
        entries.iter_mut().for_each(|entry| self.operations.explain(entry));
        entries.iter_mut().for_each(|entry| self.siblings.widen_decline(device, entry));
        self.siblings.note(device, events, &entries, now_ms);
        let restarted = events.iter().filter_map(|event| match event {
            Event::Group(_, GroupEvent::RestartChanged(Some(new))) => Some(*new),
            _ => None,
        });
        let continuations = restarted.flat_map(|it| Continuation::leading_to(device, it)).collect();
        Recorded { entries, continuations, moves }
    }
}
