//! A group's newest messages, read ahead of a long backlog.

use std::collections::VecDeque;

use crate::event::Received;

/// How many of the last records of a backlog are read ahead of it.
pub const PREVIEW_RECORDS: usize = 128;

/// The messages among the last [`PREVIEW_RECORDS`] of a backlog, and any that have come since.
///
/// None of it is saved. Each message comes again in its turn, as [`Received`](crate::GroupEvent::Received)
/// or [`Saved`](crate::GroupEvent::Saved), and only then is it known that none before it is missing.
#[derive(Clone, Copy)]
pub struct Preview<'a> {
    pub(crate) messages: &'a VecDeque<Received>,
    pub(crate) is_current: bool,
}

impl<'a> Preview<'a> {
    /// Them, oldest first, with the device's own. Each is authentic.
    pub fn messages(&self) -> impl DoubleEndedIterator<Item = &'a Received> + use<'a> {
        self.messages.iter()
    }

    /// Whether it has reached the end of the log since the device last connected.
    pub fn is_current(&self) -> bool {
        self.is_current
    }
}
