//! `hawser send`.

use std::io::{IsTerminal, stdin};

use anyhow::Result;
use hawser_client::native::{Draft, Error, Ticket};
use hawser_client::timeline::{Entry, Kind};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Text;
use serde_json::{Value, json};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;

use super::naming::Which;
use super::preferences::lifetime_s;
use super::session::Session;
use super::text::{count, line};
use super::{direct, offline};
use crate::exit::{Stop, if_unsaved, is_queued, usage};

/// Lines that are ready together share one synced write, up to this many.
const BATCH: usize = 256;
/// A pipe takes a shorter write than this whole or not at all.
const PIPE_BUF: usize = 4096;

/// Send a message, and wait until the relays have saved it
///
/// It is on this device's disk first, so if no relay answers it goes out later, once and in order.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// What to say. With none, each line of standard input is a message
    text: Vec<String>,
    #[command(flatten)]
    manner: Manner,
}

/// How a message is sent.
#[derive(clap::Args)]
pub(super) struct Manner {
    /// Answer the message with this number, which `hawser search` shows
    #[arg(long, value_name = "NUMBER")]
    reply_to: Option<u64>,
    /// Have every member erase it after this long
    #[arg(long, value_name = "TIME", value_parser = lifetime_s)]
    disappear: Option<u32>,
    /// Make the command safe to repeat: a repeat with the same key sends nothing twice
    #[arg(long, value_name = "KEY")]
    once: Option<String>,
    /// Only queue it, for the next command that connects
    #[arg(long)]
    no_wait: bool,
}

/// Where a command's messages go.
pub(super) struct Destination<'a> {
    which: &'a Which,
    pub(super) group: GroupId,
    /// Whether the command has so far only repeated what was sent to a person, and so has yet to
    /// open their conversation. That would start a new one if it has ended.
    is_repeat: bool,
}

impl<'a> Destination<'a> {
    pub(super) async fn find(which: &'a Which, manner: &Manner, session: &Session) -> Result<Self> {
        if let Some(key) = manner.key(1)
            && let Some(person) = direct::person_in(&which.group, session).await?
            && let Some(group) = direct::known(person, session).await?
            && session.client.has_sent(group, vec![key]).await?
        {
            return Ok(Self { which, group, is_repeat: true });
        }
        Self::find_anew(which, manner, session).await
    }

    async fn find_anew(which: &'a Which, manner: &Manner, session: &Session) -> Result<Self> {
        let group = which.find_seat_to_send(!manner.no_wait, session).await?;
        if let Some(number) = manner.reply_to {
            which.check_number((group, number), false, session).await?;
        }
        Ok(Self { which, group, is_repeat: false })
    }

    /// Makes ready for messages with these keys.
    async fn prepare(
        &mut self,
        keys: Vec<String>,
        manner: &Manner,
        session: &Session,
    ) -> Result<()> {
        if self.is_repeat && !session.client.has_sent(self.group, keys).await? {
            *self = Self::find_anew(self.which, manner, session).await?;
        }
        Ok(())
    }
}

impl Manner {
    pub(super) fn draft(&self, text: Text) -> Draft {
        let text = Text { reply_to: self.reply_to.unwrap_or(0), ..text };
        Draft { text, lifetime_s: self.disappear, file: None }
    }

    /// The key of the command's message with this number, counted from 1.
    pub(super) fn key(&self, number: usize) -> Option<String> {
        self.once.as_ref().map(|key| format!("{key}/{number}"))
    }

    /// Waits until a message is saved, if that is wanted.
    pub(super) async fn see_off(&self, ticket: Ticket, session: &Session) -> Result<()> {
        if self.no_wait {
            return Ok(());
        }
        let outcome = direct::finish(ticket.group, session.outcome(ticket), session).await;
        if outcome.as_ref().is_err_and(is_queued) {
            session.explain_wait(ticket.group);
        }
        session.say(saved(outcome.map_err(|it| if_unsaved(it, Stop::Stranded))?), "")
    }
}

fn saved(entry: Entry) -> Value {
    let (record, epoch) = match entry.kind {
        Kind::Message(message) => (message.record, message.epoch),
        Kind::Disappeared { record, epoch } => (record, epoch),
        _ => (None, None),
    };
    json!({ "group": entry.group.to_string(), "record": record, "epoch": epoch })
}

/// The text names the message only if there may be several, and it is given a `number`.
fn refused(group: GroupId, number: Option<usize>, reason: &str) -> (Value, String) {
    let text = number.map(|number| format!("Message {number} was refused: {}", line(reason)));
    (json!({ "group": group.to_string(), "refused": reason }), text.unwrap_or_default())
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let Args { which, text, manner } = args;
    let mut destination = Destination::find(&which, &manner, session).await?;
    let (queued, mut tickets) = mpsc::unbounded_channel();
    let (is_open, input) = watch::channel(());
    let mut total = 0;
    let queueing = async {
        let _until_the_end = is_open;
        let lines = lines(text, manner.once.is_some());
        let note = |ticket| {
            total += 1;
            _ = queued.send(ticket);
        };
        let outages = offline::watch(&session.client, |text| eprintln!("hawser: {text}"));
        tokio::select! {
            outcome = queue(lines, &mut destination, &manner, note, session) => outcome,
            never = outages => match never {},
        }
    };
    let (outcome, told) = tokio::join!(queueing, tell(&mut tickets, input, &manner, session));
    let (Told { mut untold, refusal }, group) = (told?, destination.group);
    untold.extend(std::iter::from_fn(|| tickets.try_recv().ok()));
    let mut failure = outcome.err().map(|error| match total {
        0 => error,
        done => error.context(format!("stopped after {}", count(done, "message"))),
    });
    let say_queued = || session.say(json!({ "group": group.to_string(), "queued": true }), "");
    if manner.no_wait && failure.is_some() {
        (0..total).try_for_each(|_| say_queued())?;
    }
    failure = failure.or(refusal);
    // Each message has its own fate: one may be refused, and the next saved.
    for (number, ticket) in (total + 1 - untold.len()..).zip(untold) {
        let Err(error) = manner.see_off(ticket, session).await else { continue };
        let Some(Error::Refused(reason)) = error.downcast_ref() else {
            // Exit code 4 would say that every line is queued.
            let Some(failure) = failure.filter(|_| is_queued(&error)) else { return Err(error) };
            (number..=total).try_for_each(|_| say_queued())?;
            let waiting = count(total + 1 - number, "message");
            return Err(failure.context(format!("{waiting} will go out later, but not the rest")));
        };
        let (object, text) = refused(group, (total > 1).then_some(number), reason);
        session.say(object, text)?;
        failure.get_or_insert(error);
    }
    failure.map_or(Ok(()), Err)
}

/// Queues each line, and passes its ticket to `note`, until the input ends or one cannot be queued.
async fn queue(
    mut lines: mpsc::Receiver<Result<String>>,
    destination: &mut Destination<'_>,
    manner: &Manner,
    mut note: impl FnMut(Ticket),
    session: &Session,
) -> Result<()> {
    let (mut batch, mut done) = (Vec::new(), 0);
    while lines.recv_many(&mut batch, BATCH).await > 0 {
        let mut drafts = Vec::new();
        let reading = (done + 1..).zip(batch.drain(..)).try_for_each(|(number, body)| {
            let draft = |body| manner.draft(Text { body, ..Text::default() });
            body.map(|body| drafts.push((manner.key(number), draft(body))))
        });
        destination
            .prepare(drafts.iter().filter_map(|it| it.0.clone()).collect(), manner, session)
            .await?;
        let group = destination.group;
        for ticket in session.client.send_drafts(group, drafts).await? {
            let ticket = ticket?;
            if done == 0 {
                // If the device has failed, the wait for this message says what that means for it.
                drop(session.warn(group).await.and(session.explain_hold(ticket).await));
            }
            note(ticket);
            done += 1;
        }
        reading?;
    }
    Ok(())
}

/// What [`tell`] leaves for the end of the input.
#[derive(Default)]
struct Told {
    /// The latest messages, whose fates are not on standard output.
    untold: Vec<Ticket>,
    /// The first refusal that is.
    refusal: Option<anyhow::Error>,
}

/// Tells how each message has fared until the `input` closes, which a feed's may never do.
async fn tell(
    tickets: &mut mpsc::UnboundedReceiver<Ticket>,
    mut input: watch::Receiver<()>,
    manner: &Manner,
    session: &Session,
) -> Result<Told> {
    let mut told = Told::default();
    for number in 1.. {
        let next = async {
            let ticket = tickets.recv().await?;
            told.untold.push(ticket);
            Some(match manner.no_wait {
                true => (ticket, session.client.outcome(ticket).await),
                false => (ticket, session.outcome(ticket).await),
            })
        };
        let (ticket, outcome) = tokio::select! {
            biased;
            _ = input.changed() => break,
            Some(next) = next => next,
        };
        // Standard output has a line for each message in order, so none follows a gap.
        let is_next = !manner.no_wait && told.untold.len() == 1;
        let (object, text) = match outcome {
            Ok(entry) if is_next => (saved(entry), String::new()),
            Err(Error::Refused(reason)) if is_next => {
                let report = refused(ticket.group, Some(number), &reason);
                told.refusal.get_or_insert(Error::Refused(reason).into());
                report
            }
            Ok(_) => continue,
            Err(error) => {
                eprintln!("hawser: message {number}: {}", line(&error.to_string()));
                continue;
            }
        };
        told.untold.clear();
        // The program that feeds the input may read nothing until it has written all.
        let options = session.options.clone();
        spawn_blocking(move || options.say(object, text)).await??;
    }
    Ok(told)
}

/// Standard input is read on a thread, so that earlier lines go out while it waits.
fn lines(words: Vec<String>, is_keyed: bool) -> mpsc::Receiver<Result<String>> {
    let (sender, lines) = mpsc::channel(BATCH);
    std::thread::spawn(move || {
        if !words.is_empty() {
            return sender.blocking_send(Ok(words.join(" ")));
        }
        if stdin().is_terminal() {
            eprintln!("Each line is a message. End with Ctrl-D.");
        }
        let said = |line: &Result<String>| !line.as_ref().is_ok_and(String::is_empty);
        input_lines(is_keyed && is_piped())
            .filter(said)
            .try_for_each(|line| sender.blocking_send(line))
    });
    lines
}

/// A pipe ends in the same way whether its writer has finished or been killed. If the input
/// `may_be_cut`, only a newline shows that a line is whole, unless one write has carried all of it.
fn input_lines(may_be_cut: bool) -> impl Iterator<Item = Result<String>> {
    (0_u64..).map_while(move |earlier| {
        let mut line = String::new();
        match stdin().read_line(&mut line) {
            Err(error) => Some(Err(error.into())),
            Ok(bytes @ 1..) if may_be_cut && !line.ends_with('\n') && (earlier > 0 || bytes >= PIPE_BUF) => Some(Err(usage(
                "the last line has no newline, so it may have been cut short, and --once does not send it",
            ))),
            Ok(_) => line.lines().next().map(|line| Ok(line.to_owned())),
        }
    })
}

/// Whether another program writes the standard input.
fn is_piped() -> bool {
    !stdin().is_terminal() && !std::fs::metadata("/dev/stdin").is_ok_and(|it| it.is_file())
}
