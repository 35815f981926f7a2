//! Clusters of real `hawser relay` processes, used through the command line and spoken to by the
//! letter of `docs/protocol.md`.

mod bad_input;
mod commands;
mod crashes;
mod faults;
mod fleet;
mod foreign;
mod hostile;
mod line;
mod load;
mod member;
mod operating;
mod phone;
mod talking;
