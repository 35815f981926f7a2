//! A lost wake-up shows here as a crew that never ends, which `finish` turns into a failure.

use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use super::*;

const IDLE: Next = Next::Later(None);

struct Scripted<F>(Option<UnixStream>, F);

impl<F: FnMut(&mut Hand) -> Next + Send> Task for Scripted<F> {
    fn input(&self) -> Option<BorrowedFd<'_>> {
        self.0.as_ref().map(AsFd::as_fd)
    }

    fn round(&mut self, hand: &mut Hand) -> Result<Next, RelayError> {
        Ok(self.1(hand))
    }
}

fn task(round: impl FnMut(&mut Hand) -> Next + Send + 'static) -> Box<dyn Task> {
    Box::new(Scripted(None, round))
}

/// Runs the tasks until every thread has returned, and says how many panicked.
fn finish(tasks: Vec<Box<dyn Task>>) -> usize {
    let (crew, (ended, end)) = (Arc::new(Crew::new(tasks).unwrap()), mpsc::channel());
    let crews = std::iter::repeat_n(crew.clone(), crew.size());
    let threads: Vec<_> = crews.map(|crew| thread::spawn(move || crew.work().unwrap())).collect();
    thread::spawn(move || ended.send(threads.into_iter().filter_map(|it| it.join().err()).count()));
    end.recv_timeout(Duration::from_secs(120)).expect("the crew is stuck")
}

#[test]
fn a_task_that_is_called_runs_on_its_callers_thread_unless_that_is_shared() {
    for shares in [false, true] {
        let (tell, told) = mpsc::channel();
        let callee = task(move |_| {
            tell.send(thread::current().id()).unwrap();
            IDLE
        });
        let mut has_called = false;
        let caller = task(move |hand| {
            let me = thread::current().id();
            assert_eq!(told.try_recv(), Ok(me));
            if std::mem::replace(&mut has_called, true) {
                return Next::Never;
            }
            hand.call(0);
            if shares {
                hand.share();
                assert_ne!(told.recv().unwrap(), me);
                return Next::Never;
            }
            hand.call(1);
            IDLE
        });
        assert_eq!(finish(vec![callee, caller]), 0);
    }
}

#[test]
fn no_call_is_lost_whether_its_task_is_idle_running_or_being_put_back() {
    const TASKS: usize = 4;
    let finished = Arc::new(AtomicUsize::new(0));
    // Each task starts a ball, which counts its passes. The crew ends when all have made 5,000.
    let passes: Arc<[Mutex<Vec<usize>>; TASKS]> = Arc::new(std::array::from_fn(|_| vec![0].into()));
    let player = |me: usize| {
        let (passes, finished, mut to) = (passes.clone(), finished.clone(), me);
        task(move |hand| {
            let held = std::mem::take(&mut *lock(&passes[me]));
            for count in held {
                if count == 5_000 && finished.fetch_add(1, SeqCst) + 1 == TASKS {
                    return Next::Never;
                } else if count < 5_000 {
                    to = (to + 1) % TASKS;
                    lock(&passes[to]).push(count + 1);
                    hand.call(to);
                    if count % 3 == 0 {
                        hand.share();
                    }
                }
            }
            IDLE
        })
    };
    assert_eq!(finish((0..TASKS).map(player).collect()), 0);
    assert_eq!(finished.load(SeqCst), TASKS);
}

#[test]
fn input_and_deadlines_are_served_while_another_task_blocks() {
    let (mut near, mut far) = UnixStream::pair().unwrap();
    near.set_nonblocking(true).unwrap();
    let (input, (answer, answers)) = (near.try_clone().unwrap(), mpsc::channel());
    let blocking = task(move |hand| {
        hand.share();
        for _ in 0..200 {
            far.write_all(&[1, 2]).unwrap();
            answers.recv().unwrap();
        }
        Next::Never
    });
    let mut due = None;
    // It leaves input unread, and answers only at a deadline.
    let reading = move |_: &mut Hand| {
        let mut byte = [0];
        if matches!(near.read(&mut byte), Ok(1)) && byte == [2] {
            due = Some(Instant::now() + Duration::from_micros(200));
        } else if due.take_if(|due| *due <= Instant::now()).is_some() {
            answer.send(()).unwrap();
        }
        Next::Later(due)
    };
    assert_eq!(finish(vec![blocking, Box::new(Scripted(Some(input), reading))]), 0);
}

#[test]
fn a_panic_in_one_task_ends_every_thread() {
    assert_eq!(finish(vec![task(|_| IDLE), task(|_| IDLE), task(|_| panic!("a bug"))]), 1);
}
