//! Admission control for a shard's log, at its leader.
//!
//! A [`Window`] limits how many bytes of messages are uncommitted, so that commits take no longer than
//! a [`CommitTarget`], whether it is links, processors or disks that are short. Nothing else is held
//! to it, so a removal meets only short queues.
//!
//! Messages that do not fit wait in a [`PostQueue`], in which people take turns. They are not refused.
//! A sender whose messages have waited for long is told to send no more until they are logged, so
//! the rest of a backlog waits on the phones, and each message travels about once however large it is.
//!
//! See journal/decisions/one-limiter-for-each-resource.md.

mod commit_target;
mod post_queue;
mod window;

pub(super) use self::commit_target::CommitTarget;
pub(super) use self::post_queue::{PostQueue, QueueLimits, Verdict};
pub(super) use self::window::Window;
