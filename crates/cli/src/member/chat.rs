//! `hawser chat`: a group's timeline, with a line to type in below it.
//!
//! Typing never waits for the relays. What is typed is queued, and shows once the log has it.

use std::io::{IsTerminal, Write, stdin, stdout};

use anyhow::Result;
use hawser_client::native::{Error, Preference, State};
use hawser_client::timeline::{Entry, Kind, Operation};
use hawser_client::{CommandError, Intent};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Text;
use rustyline_async::{Readline, ReadlineEvent, SharedWriter};

use super::follow::Follower;
use super::groups::{Which, describe};
use super::session::{Session, progress};
use super::text::{self, ALERT, BOLD, DIM};
use super::{changes, devices, preferences, read, verify};
use crate::exit::usage;

const HISTORY: usize = 30;
const HELP: &str = "\
/members           who is here, and the rules
/add PERSON...     /remove PERSON...     /leave
                   put a handle that has spaces in \"quotation marks\"
/verify            the code to read to another member
/rotate            replace this device's key
/rename NAME
/mute              /unmute
/quit              or Ctrl-D. To begin a message with a slash, type two";

/// Talk in a group
///
/// Messages in your other groups are told of too, unless those are muted.
/// Other hawser commands can be used on the same device meanwhile.
#[derive(clap::Args)]
#[command(after_help = HELP)]
pub(crate) struct Args {
    #[command(flatten)]
    which: Which,
}

struct Chat<'a> {
    session: &'a Session,
    group: GroupId,
    screen: SharedWriter,
    /// What was asked for here and has not ended, each with what to say when it is done.
    pending: Vec<(Operation, &'static str)>,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    if session.options.json || !stdin().is_terminal() || !stdout().is_terminal() {
        return Err(usage("chat is for a terminal; scripts have `send` and `read --follow`"));
    }
    let (group, client) = (args.which.find(session).await?, &session.client);
    let look = |it: hawser_client::GroupView| {
        (text::title(it), it.unsent().map(|(id, _)| (Operation::Message(id), "")).collect())
    };
    client.erase_expired_in(group).await?;
    let end = client.newest().await?;
    // It marks all as read, so it leaves out nothing that is unread.
    let start =
        read::back(client, group, end, HISTORY).await?.min(client.preferences(group).await?.read);
    let mut reader = Follower::new(session, group, start);
    let mut alerts = client.alerts(end).await?;
    let (name, pending) = session.view(group, look).await?;
    session.options.say_aside(format!("{BOLD}{name}{BOLD:#}  {DIM}/help lists commands{DIM:#}"))?;
    let (mut editor, screen) = Readline::new("> ".into())?;
    editor.should_print_line_on(false, false);
    let (mut chat, mut state) = (Chat { session, group, screen, pending }, client.state());
    let mut aside = chat.screen.clone();
    let warn = move |text| drop(writeln!(aside, "! {text}"));
    let mut outages = std::pin::pin!(super::offline::watch(client, warn));
    loop {
        editor.update_prompt(&prompt(&state.borrow_and_update(), group, chat.pending.len()))?;
        tokio::select! {
            biased;
            typed = editor.readline() => match typed? {
                ReadlineEvent::Line(line) if line.trim() != "/quit" => {
                    editor.add_history_entry(line.clone());
                    if let Err(error) = chat.obey(line.trim()).await {
                        chat.show(format!("{ALERT}! {}{ALERT:#}", text::line(&format!("{error:#}"))))?;
                    }
                }
                _ => break,
            },
            next = reader.next() => {
                let (position, entry) = next?;
                chat.hear(&entry)?;
                let has_failed = !matches!(entry.kind, Kind::Done { .. });
                if has_failed && matches!(entry.ends, Some(Operation::Intent(_))) {
                    client.dismiss_failed_removal(group).await?;
                }
                if !reader.has_more() || entry.has_lifetime() {
                    editor.flush()?;
                    client.set_preference(group, Preference::Read(position)).await?;
                }
            }
            next = alerts.next() => {
                let (there, alert) = next?;
                if there != group {
                    let name = session.view(there, text::title).await?;
                    chat.show(format!("      {}", preferences::line(&name, &alert)))?;
                }
                if there != group || alert.mention {
                    preferences::ring();
                }
            }
            never = &mut outages => match never {},
            Ok(()) = state.changed() => {
                if state.borrow().announcements > 0 {
                    devices::announce(client, |text| chat.show(format!("{ALERT}! {text}{ALERT:#}"))).await?;
                }
            }
        }
        editor.flush()?;
    }
    editor.update_prompt("")?;
    drop(editor);
    if !chat.pending.is_empty() {
        session.flush().await?;
        read::unsent(session, group)
            .await?
            .iter()
            .try_for_each(|it| session.options.say_aside(it))?;
    }
    Ok(())
}

impl Chat<'_> {
    async fn obey(&mut self, line: &str) -> Result<()> {
        let (session, group, client) = (self.session, self.group, &self.session.client);
        let Some(command) = line.strip_prefix('/').filter(|rest| !rest.starts_with('/')) else {
            let words = line.strip_prefix('/').unwrap_or(line);
            if !words.is_empty() {
                let lifetime_s = client.preferences(group).await?.lifetime_s;
                let text = Text { body: words.into(), lifetime_s, ..Text::default() };
                let operation = client.send(group, &text.into()).await?.operation;
                self.pending.push((operation, ""));
                if let Operation::Message(id) = operation
                    && let Some(hold) = session.view(group, move |it| it.hold(id)).await?
                {
                    self.show(format!("{DIM}      * Not sent yet: {}{DIM:#}", text::hold(hold)))?;
                }
            }
            return Ok(());
        };
        let (verb, rest) = command.split_once(' ').unwrap_or((command, ""));
        let people = super::targets::split(rest);
        let (ticket, done) = match (verb, people.is_empty()) {
            ("help", _) => return self.show(HELP),
            ("members", true) => return self.show(session.view(group, describe).await?),
            ("verify", true) => {
                let current = session.view(group, verify::current).await?;
                let (epoch, agreement) = current.ok_or(Error::Command(CommandError::NotAMember))?;
                return self.show(format!("The code for {}\n", verify::display(epoch, &agreement)));
            }
            ("mute" | "unmute", true) => {
                client.set_preference(group, Preference::Muted(verb == "mute")).await?;
                return self.show(preferences::muting(verb == "mute"));
            }
            ("add", false) => (client.request_change(group, Intent::AddPeople(people)).await?, ""),
            ("remove", false) => {
                let people = changes::respell(group, people, session).await?;
                changes::check_others(&people, session).await?;
                let members = changes::not_being_added(group, &people, session).await?;
                changes::check_members(group, &members, session).await?;
                (client.request_change(group, Intent::RemovePeople(people)).await?, "")
            }
            ("leave", true) => (client.request_change(group, Intent::Leave).await?, ""),
            ("rotate", true) => {
                (client.request_change(group, Intent::Rotate).await?, "This device has a new key")
            }
            ("rename", false) => {
                (changes::relabel(group, Some(rest.trim()), None, session).await?, "")
            }
            _ => return Err(usage("that is not a command; /help lists them")),
        };
        self.pending.push((ticket.operation, done));
        Ok(())
    }

    fn hear(&mut self, entry: &Entry) -> Result<()> {
        let ended =
            self.pending.extract_if(.., |(operation, _)| entry.ends == Some(*operation)).next();
        let remark = match (&entry.kind, ended) {
            (Kind::Done { epoch: None }, Some(_)) => "There was nothing to do",
            (Kind::Done { .. }, Some((_, done))) => done,
            _ => "",
        };
        let remark = (!remark.is_empty()).then(|| format!("{DIM}      * {remark}{DIM:#}"));
        text::entry(entry).or(remark).map_or(Ok(()), |line| self.show(line))
    }

    fn show(&mut self, text: impl AsRef<str>) -> Result<()> {
        let text = match anstream::stdout().current_choice() {
            anstream::ColorChoice::Never => anstream::adapter::strip_str(text.as_ref()).to_string(),
            _ => text.as_ref().into(),
        };
        Ok(self.screen.write_all((text + "\n").as_bytes())?)
    }
}

fn prompt(state: &State, group: GroupId, pending: usize) -> String {
    let (done, total) = progress(state, Some(group));
    let notes = [
        (state.running && state.relay.is_none()).then(|| "connecting".into()),
        state.relays_full.then(|| "the relays' disks are full".into()),
        (total > 0).then(|| format!("catching up: {done} of {total}")),
        state.troubled.get(&group).map(|trouble| text::line(&trouble.to_string())),
        (pending > 0).then(|| format!("{pending} waiting")),
    ];
    let notes: Vec<String> = notes.into_iter().flatten().collect();
    if notes.is_empty() { "> ".into() } else { format!("({}) > ", notes.join(", ")) }
}
