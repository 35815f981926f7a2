//! The thread on which other languages are told that a call can go on.
//!
//! Waking a foreign future runs foreign code: Python first waits for its interpreter's lock, and a
//! Kotlin coroutine with no dispatcher goes on in the waking thread. Neither may hold up a device.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, LazyLock, mpsc};
use std::task::{Context, Wake, Waker};

use hawser_client::native::Error;

use crate::error::HawserError;

static WAKEUPS: LazyLock<mpsc::Sender<Waker>> = LazyLock::new(|| {
    let (sender, wakers) = mpsc::channel();
    std::thread::spawn(|| wakers.into_iter().for_each(Waker::wake));
    sender
});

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
    let mut future = pin!(future);
    let deferring = poll_fn(|context| {
        let waker = Waker::from(Arc::new(Deferred(context.waker().clone())));
        future.as_mut().poll(&mut Context::from_waker(&waker))
    });
    Ok(deferring.await?)
}
