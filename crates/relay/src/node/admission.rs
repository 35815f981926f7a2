//! Admission control for a shard's log, at its leader.
//!
//! A [`Window`] limits how many bytes of messages are uncommitted, so that commits take little more than
//! their [`BaseDelay`], whether it is links, processors or disks that are short. Nothing else is held
//! to it, so a removal meets only short queues.
//!
//! Messages that do not fit wait in a [`PostQueue`], in which people take turns. They are not refused.
//! A sender whose messages have waited for long is told to send no more until they are logged, so
//! the rest of a backlog waits on the phones, and each message travels about once however large it is.
//!
//! See journal/decisions/one-limiter-for-each-resource.md.

mod base_delay;
mod lag;
mod post_queue;
mod window;

pub(super) use self::base_delay::BaseDelay;
pub(super) use self::post_queue::{PostQueue, QueueLimits, Verdict};
pub(super) use self::window::{UsualRate, Window};
