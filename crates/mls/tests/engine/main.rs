//! The engine against itself: histories, saving, messages, and what each costs.

mod crew;
mod dealing;
mod history;
mod messages;
mod outsider;
mod saving;
mod staging;
