//! Calls from async code to the driver's thread.

use std::sync::{Arc, mpsc};

use hawser_protocol::GroupId;
use tokio::sync::{oneshot, watch};

use super::catch_up::OverdueWait;
use super::driver::{self, Input, Opening};
use super::session::{DeviceSession, Question, Reply};
use super::store::Store;
use super::{Error, State};

/// The driver stops when the last clone is dropped.
#[derive(Clone)]
pub(super) struct Handle {
    inputs: Arc<Inputs>,
    pub(super) state: watch::Receiver<State>,
}

struct Inputs(mpsc::Sender<Input>);

impl Drop for Inputs {
    fn drop(&mut self) {
        drop(self.0.send(Input::Stop));
    }
}

impl Handle {
    pub(super) async fn start(mut opening: Opening) -> Result<Self, Error> {
        // The program may change its directory while the device is open.
        opening.dir = std::path::absolute(&opening.dir).map_err(Error::file(&opening.dir))?;
        let (opened, answer) = oneshot::channel();
        let (inputs, state) = driver::spawn(opening, opened);
        let handle = Self { inputs: Inputs(inputs).into(), state };
        answer.await.unwrap_or(Err(Error::Stopped)).map(|()| handle)
    }

    /// Stops, but first catches up on what is overdue if it is connected. Cancelling ends that wait.
    pub(super) async fn stop(&self) {
        let _stop_on_drop = Inputs(self.inputs.0.clone());
        let is_connected = |it: &State| it.running && it.relay.is_some();
        if is_connected(&self.state.borrow()) {
            drop(self.catch_up_on_overdue().await);
        }
        self.stop_at_once().await;
    }

    pub(super) async fn catch_up_on_overdue(&self) -> Result<(), Error> {
        let wait = OverdueWait::default();
        self.ask(move |session, reply| {
            let now_ms = session.now_ms();
            Question::Overdue(wait.begin(&mut session.device, now_ms), reply)
        })
        .await
    }

    pub(super) async fn stop_at_once(&self) {
        drop(self.inputs.0.send(Input::Stop));
        self.stopped().await;
    }

    /// Uses the database, whichever process runs the device.
    pub(super) async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let (reply, answer) = oneshot::channel();
        drop(self.inputs.0.send(Input::Read(Box::new(|store| drop(reply.send(read(store)))))));
        match answer.await {
            Ok(result) => result,
            Err(_) => Err(self.stopped().await),
        }
    }

    /// The same for one group, which is given by the id that it has [now](hawser_device::Device::moved_to).
    pub(super) async fn read_in<T: Send + 'static>(
        &self,
        group: GroupId,
        read: impl FnOnce(&Store, GroupId) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        self.read(move |store| read(store, store.moved_to(group)?)).await
    }

    /// Reads again whenever the timeline grows or a backlog ends, until there is something.
    pub(super) async fn read_until<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<Option<T>, Error> + Copy + Send + 'static,
    ) -> Result<T, Error> {
        let mut state = self.state.clone();
        // One from before this call may be over.
        let known_faults = state.borrow().transient_faults;
        let is_failing = move |it: &State| {
            let is_news =
                |error: &Error| !error.is_transient() || it.transient_faults > known_faults;
            it.failure.as_ref().is_some_and(is_news)
        };
        loop {
            let before = state.borrow_and_update().clone();
            if let Some(found) = self.read(read).await? {
                return Ok(found);
            }
            before.failure.clone().filter(|_| is_failing(&before)).map_or(Ok(()), Err)?;
            let has_changed = |it: &State| {
                (it.newest, it.partial_backlogs) != (before.newest, before.partial_backlogs)
                    || is_failing(it)
            };
            // If the driver has stopped, the next read says why.
            drop(state.wait_for(has_changed).await);
        }
    }

    /// Uses the device, and returns once the effects are saved.
    pub(super) async fn command<T: Send + 'static>(
        &self,
        run: impl FnOnce(&mut DeviceSession, &Store) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let answer = self.submit(|session, store, reply| {
            let result = run(session, store);
            session.reply(reply, result);
        });
        match answer.await {
            Ok(result) => result,
            Err(_) => Err(self.stopped().await),
        }
    }

    /// Waits for the relay, and asks again if the device goes to another process meanwhile.
    pub(super) async fn ask<T: Send + 'static>(
        &self,
        ask: impl FnOnce(&mut DeviceSession, Reply<T>) -> Question + Clone + Send + 'static,
    ) -> Result<T, Error> {
        loop {
            let ask = ask.clone();
            let answer = self.submit(|session, _, reply| {
                let question = ask(session, reply);
                session.questions.push(question);
            });
            match answer.await {
                Ok(result) => return result,
                // This fails only if it was the whole driver that ended.
                Err(_) => self.read(|_| Ok(())).await?,
            }
        }
    }

    fn submit<T: Send + 'static>(
        &self,
        run: impl FnOnce(&mut DeviceSession, &Store, Reply<T>) + Send + 'static,
    ) -> oneshot::Receiver<Result<T, Error>> {
        let (reply, answer) = oneshot::channel();
        drop(self.inputs.0.send(Input::Command(Box::new(|device| match device {
            Ok((session, store)) => run(session, store, reply),
            Err(error) => drop(reply.send(Err(error))),
        }))));
        answer
    }

    /// Waits for the driver to end, and says why it did.
    async fn stopped(&self) -> Error {
        let mut state = self.state.clone();
        while state.changed().await.is_ok() {}
        state.borrow().failure.clone().unwrap_or(Error::Stopped)
    }
}

/// Waits on any executor. The bindings' callers have no Tokio runtime, and so no timers.
pub(super) async fn sleep(duration: std::time::Duration) {
    let (wake, woken) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        std::thread::sleep(duration);
        _ = wake.send(());
    });
    _ = woken.await;
}
