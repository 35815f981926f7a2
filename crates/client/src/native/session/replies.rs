//! The results of calls, which are held until what those did is durable.

use super::Reply;
use crate::native::Error;

/// Sends a call's result, or else the fault that kept it from being saved.
type Answer = Box<dyn FnOnce(Result<(), Error>)>;

#[derive(Default)]
pub(super) struct Replies {
    answers: Vec<Answer>,
    /// How many of them, from the first, are of calls that have been saved.
    saved: usize,
}

impl Replies {
    pub(super) fn push<T: 'static>(&mut self, reply: Reply<T>, result: Result<T, Error>) {
        self.answers.push(Box::new(|saving| drop(reply.send(saving.and(result)))));
    }

    pub(super) fn note_saved(&mut self) {
        self.saved = self.answers.len();
    }

    /// Answers them all, given how the saving of the rest has ended.
    pub(super) fn send(&mut self, rest: Result<(), &Error>) {
        let Self { answers, saved } = std::mem::take(self);
        for (index, answer) in answers.into_iter().enumerate() {
            answer(if index < saved { Ok(()) } else { rest.map_err(Error::clone) });
        }
    }
}
