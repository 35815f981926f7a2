//! A phone that has left its event loop, to do some long work in a pool.

use std::sync::{Arc, Mutex};

use super::handset::Phone;
use super::input::{Backlog, Input, Load};
use super::surroundings::Surroundings;

type Parcel = Arc<Mutex<Option<(Box<Phone>, Vec<Input>)>>>;

pub(super) struct Loan {
    parcel: Parcel,
    pub(super) load: Load,
}

impl Loan {
    /// Has the phone handle its inbox, and then be given to `done`.
    pub(super) fn new(
        phone: Box<Phone>,
        inbox: Vec<Input>,
        load: Load,
        backlog: Option<Backlog>,
        around: &Surroundings,
        done: impl FnOnce(Box<Phone>) + Send + 'static,
    ) -> Self {
        let loan = Self { parcel: Arc::new(Mutex::new(Some((phone, inbox)))), load };
        let parcel = loan.parcel.clone();
        load.pool(backlog, around).run(load.due(backlog), move || {
            if let Some((mut phone, inbox)) = take(&parcel) {
                phone.handle(inbox);
                done(phone);
            }
        });
        loan
    }

    /// Takes the phone and its inbox back, unless the work has begun.
    pub(super) fn recall(&self) -> Option<(Box<Phone>, Vec<Input>)> {
        take(&self.parcel)
    }
}

fn take(parcel: &Parcel) -> Option<(Box<Phone>, Vec<Input>)> {
    parcel.lock().expect("a panic ends the process").take()
}
