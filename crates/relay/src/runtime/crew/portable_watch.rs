//! Where idle threads wait, on systems other than Linux: one in `poll`, and the rest behind it.
//! That keeps the same contract, and saves no wake-ups.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;

pub(super) enum Wake {
    /// It has input, or its deadline has come.
    Task(usize),
    Bell,
    End,
}

pub(super) struct Watch {
    inputs: Vec<Option<OwnedFd>>,
    /// Held by the thread that polls. It becomes readable when `state` changes.
    changes: Mutex<UnixStream>,
    changed: UnixStream,
    state: Mutex<State>,
}

struct State {
    /// For each task that is armed, its deadline.
    armed: Vec<Option<Option<Instant>>>,
    rung: bool,
    ended: bool,
}

impl Watch {
    pub(super) fn new<'a>(
        inputs: impl Iterator<Item = Option<BorrowedFd<'a>>>,
    ) -> io::Result<Self> {
        let inputs = inputs.map(|input| input.map(|it| it.try_clone_to_owned()).transpose());
        let inputs = inputs.collect::<io::Result<Vec<_>>>()?;
        let (changes, changed) = UnixStream::pair()?;
        changes.set_nonblocking(true).and(changed.set_nonblocking(true))?;
        let state = State { armed: vec![None; inputs.len()], rung: false, ended: false }.into();
        Ok(Self { inputs, changes: changes.into(), changed, state })
    }

    pub(super) fn wait(&self) -> io::Result<Wake> {
        let changes = lock(&self.changes);
        let mut readable = Vec::new();
        loop {
            while let Ok(1..) = (&*changes).read(&mut [0; 64]) {}
            let (mut state, now) = (lock(&self.state), Instant::now());
            if state.ended {
                return Ok(Wake::End);
            } else if std::mem::take(&mut state.rung) {
                return Ok(Wake::Bell);
            }
            let armed: Vec<_> =
                (0..).zip(&state.armed).filter_map(|(n, it)| Some((n, (*it)?))).collect();
            let is_due = |due: &Option<Instant>| due.is_some_and(|due| due <= now);
            if let Some(&(task, _)) =
                armed.iter().find(|(n, due)| readable.contains(n) || is_due(due))
            {
                state.armed[task] = None;
                return Ok(Wake::Task(task));
            }
            drop(state);

            let watched =
                armed.iter().filter_map(|(n, _)| Some((*n, self.inputs[*n].as_ref()?.as_fd())));
            let sources = watched.clone().map(|(_, input)| input).chain([changes.as_fd()]);
            let mut sources: Vec<_> =
                sources.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
            let wait = armed
                .iter()
                .filter_map(|(_, due)| (*due)?.duration_since(now).try_into().ok())
                .min();
            match rustix::event::poll(&mut sources, wait.as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
            let ready = watched.zip(&sources).filter(|(_, source)| !source.revents().is_empty());
            readable = ready.map(|((task, _), _)| task).collect();
        }
    }

    /// Has one thread woken once the task has input, or at its deadline.
    pub(super) fn arm(&self, task: usize, deadline: Option<Instant>) -> io::Result<()> {
        self.change(|state| state.armed[task] = Some(deadline));
        Ok(())
    }

    /// Wakes one thread.
    pub(super) fn ring(&self) {
        self.change(|state| state.rung = true);
    }

    /// Wakes every thread, from now on.
    pub(super) fn end(&self) {
        self.change(|state| state.ended = true);
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        change(&mut lock(&self.state));
        // If it is full, it is readable already.
        let _ = (&self.changed).write(&[0]);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
