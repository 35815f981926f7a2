//! Clusters of real `hawser relay` processes, spoken to by the letter of `docs/protocol.md`.

mod bad_input;
mod faults;
mod fleet;
mod line;
mod load;
mod operating;
mod phone;
mod talking;
