//! A relay's log, which never makes the relay wait.
//!
//! Whatever reads standard error may stall. So one thread does all the writing, and lines that do
//! not fit in its queue are dropped and counted. See journal/decisions/diagnostics-never-block.md.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write, stderr};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use hawser_relay::config::Log;
use tracing::Level;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// A few megabytes.
const QUEUED_LINES: usize = 10_000;
/// How long a process that is ending is given to write its last lines.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);
static DROPPED: OnceLock<ErrorCounter> = OnceLock::new();

/// Standard error, for the writing thread, which flushes whenever it has emptied its queue.
#[derive(Default)]
struct Output {
    reported_drops: usize,
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        stderr().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        let dropped = DROPPED.get().map_or(0, ErrorCounter::dropped_lines);
        let lines = dropped - std::mem::replace(&mut self.reported_drops, dropped);
        if lines > 0 {
            tracing::error!(lines, "part of this log was dropped, as it was not being read");
        }
        Ok(())
    }
}

/// Sends events and panics to the log. Call [`finish`] before the process ends.
pub(crate) fn start(log: &Log) -> Result<()> {
    let level: Level = log.level.parse()?;
    let filter = Targets::new().with_default(level.min(Level::WARN)).with_target("hawser", level);
    // It calls a sound log corrupt after every kill. The cluster says when more than zeros was cut.
    let filter = filter.with_target("raft_engine::file_pipe_log::pipe_builder", Level::ERROR);
    let queue = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(QUEUED_LINES);
    let (queue, writer) = queue.thread_name("logging").finish(Output::default());
    DROPPED.get_or_init(|| queue.error_counter());
    *WRITER.lock().expect("nothing has used it yet") = Some(writer);
    // Its own errors would go straight to standard error.
    let lines = tracing_subscriber::fmt::layer().with_writer(queue).log_internal_errors(false);
    let lines = match log.json {
        true => lines.json().flatten_event(true).boxed(),
        false => lines.with_ansi(stderr().is_terminal()).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(filter).try_init()?;
    std::panic::set_hook(Box::new(|panic| {
        let stack =
            Some(Backtrace::capture()).filter(|it| it.status() == BacktraceStatus::Captured);
        let (current, stack) = (thread::current(), stack.map(tracing::field::display));
        tracing::error!(thread = current.name(), stack, "{panic}");
    }));
    Ok(())
}

/// Writes out what is queued. If that or any later write hangs, the process ends with `code`.
pub(crate) fn finish(code: i32) {
    _ = thread::Builder::new().spawn(move || {
        thread::sleep(EXIT_TIMEOUT);
        std::process::exit(code);
    });
    _ = WRITER.lock().map(|mut writer| *writer = None);
}
