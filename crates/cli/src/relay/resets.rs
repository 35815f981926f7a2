//! A second process, which outlives a relay just long enough to reset its QUIC connections.
//!
//! Its standard input is a pipe that closes when the relay ends, and its output is the table.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::process::{Child, Command, Stdio};

use hawser_relay::Relay;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// The process acts when the result is dropped, or when this one dies.
///
/// Call this before the relay starts. The process would inherit the log's open files, and their
/// space would never be freed.
pub(super) fn start() -> io::Result<Child> {
    Command::new(std::env::current_exe()?)
        .arg("reset-connections")
        .env_clear()
        .stdin(Stdio::piped())
        .stdout(Relay::reset_table()?)
        .stderr(Stdio::null())
        .spawn()
}

pub(crate) fn run() -> anyhow::Result<()> {
    // A service manager signals this process as soon as the relay has gone.
    let _ignored = Signals::new([SIGTERM, SIGINT, SIGHUP])?;
    let table = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    io::copy(&mut io::stdin(), &mut io::sink())?;
    Ok(hawser_relay::send_resets(&table)?)
}
