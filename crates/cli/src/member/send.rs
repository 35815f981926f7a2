//! `hawser send`.

use std::io::{IsTerminal, stdin};

use anyhow::Result;
use hawser_client::native::{Error, Ticket};
use hawser_client::timeline::Kind;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Text;
use serde_json::json;
use tokio::sync::mpsc;

use super::naming::Which;
use super::preferences::lifetime_s;
use super::session::Session;
use super::text::{count, line};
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
    // This keeps the words from lasting on members' devices. The gain was not measured. It is off
    // because they are then gone for good. Give it for words that should not be kept. See
    // journal/decisions/conversations-are-folds.md.
    #[arg(long, value_name = "TIME", value_parser = lifetime_s)]
    disappear: Option<u32>,
    /// Make the command safe to repeat: a repeat with the same key sends nothing twice
    // With this, a script that was killed and repeated lost and doubled nothing
    // (docs/reliability.md). No other gain was measured. It is off because only the caller knows
    // which commands are repeats. Give it in a script that may be killed. No journal entry covers
    // it.
    #[arg(long, value_name = "KEY")]
    pub(super) once: Option<String>,
    /// Only queue it, for the next command that connects
    // This returns without waiting for a relay. It is off because success then does not mean that
    // the message is saved. Give it when offline, or to queue many messages. The gain was not
    // measured, and no journal entry covers it.
    #[arg(long)]
    pub(super) no_wait: bool,
}

impl Manner {
    /// A message with no words yet.
    pub(super) async fn blank(&self, group: GroupId, session: &Session) -> Result<Text> {
        let lifetime_s =
            self.disappear.unwrap_or(session.client.preferences(group).await?.lifetime_s);
        Ok(Text { reply_to: self.reply_to.unwrap_or(0), lifetime_s, ..Text::default() })
    }

    /// Waits until a message is saved, if that is wanted.
    pub(super) async fn see_off(&self, ticket: Ticket, session: &Session) -> Result<()> {
        if self.no_wait {
            return Ok(());
        }
        let outcome = session.finish(session.outcome(ticket)).await;
        if outcome.as_ref().is_err_and(is_queued) {
            session.explain_wait(ticket.group);
        }
        let (record, epoch) = match outcome.map_err(|it| if_unsaved(it, Stop::Stranded))?.kind {
            Kind::Message(message) => (message.record, message.epoch),
            Kind::Disappeared { record, epoch } => (record, epoch),
            _ => (None, None),
        };
        session
            .say(json!({ "group": ticket.group.to_string(), "record": record, "epoch": epoch }), "")
    }
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let group = args.which.find_seat_to_send(!args.manner.no_wait, session).await?;
    let (mut lines, mut tickets) = (lines(args.text, args.manner.once.is_some()), Vec::new());
    let (mut batch, mut failure) = (Vec::new(), None);
    while failure.is_none() && lines.recv_many(&mut batch, BATCH).await > 0 {
        let key = |number| args.manner.once.as_ref().map(|key| format!("{key}/{number}"));
        let numbered = (tickets.len() + 1..).zip(batch.drain(..));
        let queueing = async {
            // `disappear` may have been run since the last line.
            let blank = args.manner.blank(group, session).await?;
            let payload = |body| Text { body, ..blank.clone() }.into();
            let mut messages = Vec::new();
            let reading = numbered.into_iter().try_for_each(|(number, body)| {
                body.map(|body| messages.push((key(number), payload(body))))
            });
            for ticket in session.client.send_all(group, messages).await? {
                tickets.push(ticket?);
            }
            anyhow::Ok(reading?)
        };
        failure = queueing.await.err().map(|error| match tickets.len() {
            0 => error,
            done => error.context(format!("stopped after {}", count(done, "message"))),
        });
    }
    if let Some(first) = tickets.first() {
        // If the device has failed, the wait below says what that means for these messages.
        drop(session.warn(group).await.and(session.explain_hold(*first).await));
    }
    let say_queued = || session.say(json!({ "group": group.to_string(), "queued": true }), "");
    if args.manner.no_wait && failure.is_some() {
        tickets.iter().try_for_each(|_| say_queued())?;
    }
    // Each message has its own fate: one may be refused, and the next saved.
    let (several, total) = (tickets.len() > 1, tickets.len());
    for (number, ticket) in (1..).zip(tickets) {
        let Err(error) = args.manner.see_off(ticket, session).await else { continue };
        let Some(Error::Refused(reason)) = error.downcast_ref() else {
            // Exit code 4 would say that every line is queued.
            let Some(failure) = failure.filter(|_| is_queued(&error)) else { return Err(error) };
            (number..=total).try_for_each(|_| say_queued())?;
            let waiting = count(total + 1 - number, "message");
            return Err(failure.context(format!("{waiting} will go out later, but not the rest")));
        };
        let text = several.then(|| format!("Message {number} was refused: {}", line(reason)));
        let group = group.to_string();
        session.say(json!({ "group": group, "refused": reason }), text.unwrap_or_default())?;
        failure.get_or_insert(error);
    }
    failure.map_or(Ok(()), Err)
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
