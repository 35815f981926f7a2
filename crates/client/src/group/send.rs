//! The rules of sending, which know nothing of a group's state.

pub(super) mod permit;
