//! The thread on which other languages are told that a call can go on.
//!
//! Waking a foreign future runs foreign code: Python first waits for its interpreter's lock, and a
//! Kotlin coroutine with no dispatcher goes on in the waking thread. Neither may hold up a device.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, LazyLock, OnceLock, mpsc};
use std::task::{Context, Wake, Waker};

use hawser_client::native::Error;

use crate::error::HawserError;

static WAKEUPS: LazyLock<mpsc::Sender<Waker>> = LazyLock::new(|| {
    let (sender, wakers) = mpsc::channel();
    std::thread::spawn(|| {
        let _stay = StayUntilExit;
        wakers.into_iter().for_each(Waker::wake);
    });
    sender
});

/// The process that has the library's threads. A child of `fork` has none of them.
static PROCESS: OnceLock<u32> = OnceLock::new();

/// Python ends a thread that asks for its lock while it exits, by unwinding that thread's stack. If
/// that reached the thread's start, the process would abort. This stops it on the way.
struct StayUntilExit;

impl Drop for StayUntilExit {
    fn drop(&mut self) {
        loop {
            std::thread::park();
        }
    }
}

struct Deferred(Waker);

impl Wake for Deferred {
    fn wake(self: Arc<Self>) {
        drop(WAKEUPS.send(self.0.clone()));
    }
}

/// Awaits a call to the library on behalf of foreign code.
pub(crate) async fn call<T>(
    future: impl Future<Output = Result<T, Error>>,
) -> Result<T, HawserError> {
    if *PROCESS.get_or_init(std::process::id) != std::process::id() {
        let why =
            "this process was forked from one that had used Hawser; start it with `spawn` instead";
        return Err(HawserError::Stopped(why.into()));
    }
    let mut future = pin!(future);
    let deferring = poll_fn(|context| {
        let waker = Waker::from(Arc::new(Deferred(context.waker().clone())));
        future.as_mut().poll(&mut Context::from_waker(&waker))
    });
    Ok(deferring.await?)
}
