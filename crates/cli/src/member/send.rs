//! `hawser send`.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result};
use hawser_client::timeline::Kind;
use hawser_protocol::wire::Text;
use serde_json::json;
use tokio::sync::mpsc;

use super::groups::Which;
use super::habits::lifetime_s;
use super::session::Session;
use super::text::count;

/// Lines that are ready together share one synced write, up to this many.
const BATCH: usize = 256;

/// Send a message, and wait until the relays have saved it
///
/// It is on this device's disk first, so if no relay answers it goes out later, once and in order.
#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
    /// What to say. With none, each line of standard input is a message
    text: Vec<String>,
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

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    let (group, client) = (args.which.find(session).await?, &session.client);
    let (mut lines, mut tickets) = (lines(args.text), Vec::new());
    let lifetime_s = args.disappear.unwrap_or(client.habits(group).await?.lifetime_s);
    let reply_to = args.reply_to.unwrap_or(0);
    let payload = |body| Text { body, reply_to, lifetime_s }.into();
    let mut batch = Vec::new();
    while lines.recv_many(&mut batch, BATCH).await > 0 {
        let key = |number| args.once.as_ref().map(|key| format!("{key}/{number}"));
        let numbered = (tickets.len() + 1..).zip(batch.drain(..));
        let queueing = async {
            let messages = numbered.map(|(number, line)| Ok((key(number), payload(line?))));
            for ticket in client.send_all(group, messages.collect::<Result<_>>()?).await? {
                tickets.push(ticket?);
            }
            anyhow::Ok(())
        };
        match (queueing.await, tickets.len()) {
            (queued, 0) => queued?,
            (queued, done) => {
                queued.with_context(|| format!("stopped after {}", count(done, "message")))?
            }
        }
    }
    for ticket in tickets.into_iter().filter(|_| !args.no_wait) {
        if let Kind::Message(message) = session.finish(client.outcome(ticket)).await?.kind {
            let (record, epoch) = (message.record, message.epoch);
            session
                .say(json!({ "group": group.to_string(), "record": record, "epoch": epoch }), "")?;
        }
    }
    Ok(())
}

/// Standard input is read on a thread, so that earlier lines go out while it waits.
fn lines(words: Vec<String>) -> mpsc::Receiver<std::io::Result<String>> {
    let (sender, lines) = mpsc::channel(BATCH);
    std::thread::spawn(move || {
        if !words.is_empty() {
            return sender.blocking_send(Ok(words.join(" ")));
        }
        if stdin().is_terminal() {
            eprintln!("Each line is a message. End with Ctrl-D.");
        }
        let said = |line: &std::io::Result<String>| !line.as_ref().is_ok_and(String::is_empty);
        stdin().lines().filter(said).try_for_each(|line| sender.blocking_send(line))
    });
    lines
}
