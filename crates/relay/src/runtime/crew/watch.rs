//! Where idle threads wait, on Linux: all in one `epoll`, which wakes one of them for each event.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

const BELL: u64 = u64::MAX;
const END: u64 = u64::MAX - 1;
const EDGE: EventFlags = EventFlags::IN.union(EventFlags::ET);
const ONCE: EventFlags = EventFlags::IN.union(EventFlags::ONESHOT);
/// A deadline that moves by less than this keeps its alarm, which is dear to set on a VM.
const PRECISION: Duration = Duration::from_micros(20);

pub(super) enum Wake {
    /// It has input, or its deadline has come.
    Task(usize),
    Bell,
    End,
}

pub(super) struct Watch {
    epoll: OwnedFd,
    bell: OwnedFd,
    end: OwnedFd,
    tasks: Vec<Watched>,
}

struct Watched {
    input: Option<OwnedFd>,
    alarm: OwnedFd,
    set_for: Mutex<Option<Instant>>,
}

impl Watch {
    pub(super) fn new<'a>(
        inputs: impl Iterator<Item = Option<BorrowedFd<'a>>>,
    ) -> io::Result<Self> {
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let add = |source: OwnedFd, key, flags| {
            epoll::add(&epoll, &source, EventData::new_u64(key), flags).map(|()| source)
        };
        let bell = add(eventfd(0, EventfdFlags::CLOEXEC)?, BELL, EDGE)?;
        let end = add(eventfd(0, EventfdFlags::CLOEXEC)?, END, EventFlags::IN)?;
        let mut tasks = Vec::new();
        for (input, key) in inputs.zip(0..) {
            let input = input.map(|it| it.try_clone_to_owned()).transpose()?;
            let input = input.map(|it| add(it, key, ONCE)).transpose()?;
            let alarm = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
            tasks.push(Watched { input, alarm: add(alarm, key, EDGE)?, set_for: None.into() });
        }
        Ok(Self { epoll, bell, end, tasks })
    }

    pub(super) fn wait(&self) -> io::Result<Wake> {
        // One at a time, so that other events wake other threads.
        let mut events = [Event { flags: EventFlags::empty(), data: EventData::new_u64(0) }];
        loop {
            match epoll::wait(&self.epoll, &mut events, None).map(|n| (n, { events[0].data }.u64()))
            {
                Ok((0, _)) | Err(Errno::INTR) => {}
                Ok((_, BELL)) => return Ok(Wake::Bell),
                Ok((_, END)) => return Ok(Wake::End),
                Ok((_, task)) => return Ok(Wake::Task(task as usize)),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Has one thread woken once the task has input, or at its deadline.
    pub(super) fn arm(&self, task: usize, deadline: Option<Instant>) -> io::Result<()> {
        let (Watched { input, alarm, set_for }, now) = (&self.tasks[task], Instant::now());
        let mut set_for = set_for.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(due) = deadline
            && !set_for.is_some_and(|at| at > now && at.max(due) - at.min(due) < PRECISION)
        {
            // Zero would mean never.
            let wait = due.saturating_duration_since(now).max(Duration::from_nanos(1));
            let it_value = wait.try_into().map_err(io::Error::other)?;
            let setting = Itimerspec { it_interval: Timespec::default(), it_value };
            time::timerfd_settime(alarm, TimerfdTimerFlags::empty(), &setting)?;
            *set_for = deadline;
        }
        let key = EventData::new_u64(task as u64);
        Ok(input.iter().try_for_each(|input| epoll::modify(&self.epoll, input, key, ONCE))?)
    }

    /// Wakes one thread.
    pub(super) fn ring(&self) {
        raise(&self.bell);
    }

    /// Wakes every thread, from now on.
    pub(super) fn end(&self) {
        raise(&self.end);
    }
}

fn raise(flag: &OwnedFd) {
    // An eventfd takes 2^64 of these.
    let _ = rustix::io::write(flag, &1u64.to_ne_bytes());
}
