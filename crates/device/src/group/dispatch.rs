//! Takes each of a group's inputs to the owners that it concerns, and acts on what they return.
//!
//! A rule that needs only one owner's state belongs in that owner.

mod answers;
mod backlog;
mod consent;
mod direct;
mod records;
mod seats;
mod sending;
