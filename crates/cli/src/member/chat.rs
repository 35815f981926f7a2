//! `hawser chat`: a group's timeline, with a line to type in below it.
//!
//! Typing never waits for the relays. What is typed is queued, and shows once the log has it.

mod terminal;
mod waiting;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{IsTerminal, stdin, stdout};
use std::ops::ControlFlow;
use std::time::Instant;

use anyhow::{Result, ensure};
use hawser_client::native::{Error, Preference, State, Ticket};
use hawser_client::timeline::{Entry, Kind, Operation};
use hawser_client::{CommandError, Intent};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Text;

use self::terminal::{Terminal, Typed};
use self::waiting::Waiting;
use super::follow::Follower;
use super::groups::describe;
use super::naming::Which;
use super::pages::Pages;
use super::session::{Session, progress};
use super::text::{self, ALERT, BOLD, DIM};
use super::{changes, devices, preferences, read, showing, verify};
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
/quit              or Ctrl-D. To begin a message with a slash, type two

Pasted lines are sent as they are. If one looks like a command, you are asked";
const CHOICES: &str = "r: run it, s: send it as words, d: drop it and the rest";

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
    /// When the user was told that what may have been a removal was turned down. Words that were typed
    /// or pasted behind it were not meant for those people, so none go until somebody has seen that.
    turned_down: Option<Instant>,
    /// A pasted line that looks like a command, while the user is asked what to do with it.
    pasted_command: Option<String>,
    /// What was asked for here and has not ended, each with what to say when it is done.
    pending: Vec<(Ticket, &'static str)>,
}

pub(super) async fn run(args: Args, session: &Session) -> Result<()> {
    if session.options.json || !stdin().is_terminal() || !stdout().is_terminal() {
        return Err(usage("chat is for a terminal; scripts have `send` and `read --follow`"));
    }
    let group = args.which.find_to_chat(session).await?;
    session.hear_siblings_if_online().await?;
    let client = &session.client;
    let look = |it: hawser_client::GroupView| {
        let ticket = |id| Ticket { group: it.id(), operation: Operation::Message(id) };
        (text::title(it), it.unsent().map(|(id, _)| (ticket(id), "")).collect())
    };
    let end = client.newest().await?;
    let mut pages = Pages::new(client, group, args.which.names_conversation(group), end);
    pages.erase_expired().await?;
    // It marks all as read, so it leaves out nothing that is unread.
    let recent = read::back(client, group, end, HISTORY).await?;
    let mut groups = BTreeSet::from_iter(pages.groups().await?);
    let mut marks = BTreeMap::new();
    for &it in &groups {
        let read = client.preferences(it).await?.read;
        marks.insert(it, read);
        pages.start_after(it, if it == group { read.min(recent) } else { read });
    }
    let mut reader = Follower::new(session, pages);
    let mut alerts = client.alerts(end).await?;
    let (name, pending) = session.view(group, look).await?;
    session.options.say_aside(format!("{BOLD}{name}{BOLD:#}  {DIM}/help lists commands{DIM:#}"))?;
    let mut terminal = Terminal::open()?;
    let (mut chat, mut state) =
        (Chat { session, group, turned_down: None, pasted_command: None, pending }, client.state());
    let warn = |text| drop(Terminal::show(format!("! {text}")));
    let mut outages = std::pin::pin!(super::offline::watch(client, warn));
    let mut waiting = Waiting::new(client, group);
    loop {
        let prompt = chat.prompt(&state.borrow_and_update());
        tokio::select! {
                   biased;
                   typed = terminal.read(prompt) => match chat.take(typed?, &mut terminal).await {
                       Ok(ControlFlow::Continue(())) => {}
                       Ok(ControlFlow::Break(())) => break,
                       Err(error) => alert(&format!("{error:#}"))?,
                   },
                   next = reader.next() => {
                       let (position, entry) = next?;
                       if groups.insert(entry.group) {
                           chat.move_on().await?;
                           waiting = Waiting::new(client, chat.group);
                       }
                       chat.hear(&entry)?;
                       showing::note_printed(session, position, &entry).await?;
                       let has_failed = !matches!(entry.kind, Kind::Done { .. });
                       if has_failed && matches!(entry.ends, Some(Operation::Intent(_))) {
                           client.dismiss_failed_removal(entry.group).await?;
                       }
                       if !reader.has_more() || entry.has_lifetime() {
                           let known = marks.get(&entry.group).copied().unwrap_or(end);
        client.move_read_mark(entry.group, known, position).await?;
                       }
                   }
                   next = alerts.next() => {
                       let (there, alert) = next?;
                       let is_here = groups.contains(&there)
                           || (args.which.names_conversation(group) && group.generations().contains(&there));
                       if !is_here {
                           let name = session.view(there, text::title).await?;
                           show(format!("      {}", preferences::line(&name, &alert)))?;
                       }
                       if !is_here || alert.mention {
                           preferences::ring();
                       }
                   }
                   wait = waiting.next() => {
                       show(format!("{DIM}      * Not sent yet: it waits {wait}{DIM:#}"))?;
                   }
                   never = &mut outages => match never {},
                   Ok(()) = state.changed() => {
                       if state.borrow().announcements > 0 {
                           devices::announce(client, |text| show(format!("{ALERT}! {text}{ALERT:#}"))).await?;
                       }
                   }
               }
    }
    drop(terminal);
    let group = chat.group;
    if !chat.pending.is_empty() {
        session.flush().await?;
        read::unsent(session, group)
            .await?
            .iter()
            .try_for_each(|it| session.options.say_aside(it))?;
    }
    match session.view(group, |it| it.intents().count()).await? {
        0 => Ok(()),
        count => session.options.say_aside(format!(
            "{ALERT}Changes to this group that are not made yet: {count}.{ALERT:#} They stay queued for your next command."
        )),
    }
}

impl Chat<'_> {
    /// The conversation has a new group, in which what is typed may have to go from now on.
    async fn move_on(&mut self) -> Result<()> {
        let old = self.group;
        self.group = self.session.client.inspect(move |it| it.current_group(old)).await?;
        self.session.named.set(Some(self.group));
        Ok(())
    }

    /// Acts on the user's input, and says whether the chat goes on.
    async fn take(&mut self, typed: Typed, terminal: &mut Terminal) -> Result<ControlFlow<()>> {
        match typed {
            Typed::Line(line) => return self.enter(line.trim()).await,
            Typed::Pasted(line) if looks_like_command(&line) => {
                alert(&format!("this was pasted, and may be a command: {}", line.trim()))?;
                self.pasted_command = Some(line);
                terminal.ask();
            }
            Typed::Pasted(line) => self.send(line.trim()).await?,
            Typed::Answer(key) => match (key.to_ascii_lowercase(), self.pasted_command.take()) {
                ('r', Some(line)) => return self.enter(line.trim()).await,
                ('s', Some(line)) => self.send(line.trim()).await?,
                ('d', _) => terminal.discard_waiting(),
                (_, line) => {
                    self.pasted_command = line;
                    terminal.ask();
                }
            },
            Typed::Attention(at) => _ = self.turned_down.take_if(|told| *told < at),
            Typed::End => return Ok(ControlFlow::Break(())),
        }
        Ok(ControlFlow::Continue(()))
    }

    async fn enter(&mut self, line: &str) -> Result<ControlFlow<()>> {
        match line.strip_prefix('/') {
            Some("quit") => return Ok(ControlFlow::Break(())),
            Some(command) if !command.starts_with('/') => self.obey(command).await?,
            escaped => self.send(escaped.unwrap_or(line)).await?,
        }
        Ok(ControlFlow::Continue(()))
    }

    async fn send(&mut self, words: &str) -> Result<()> {
        let (group, client) = (self.group, &self.session.client);
        if words.is_empty() {
            return Ok(());
        }
        self.check_seen(words)?;
        let text = Text { body: words.into(), ..Text::default() };
        self.pending.push((client.send(group, &text.into()).await?, ""));
        Ok(())
    }

    async fn obey(&mut self, command: &str) -> Result<()> {
        let (session, group, client) = (self.session, self.group, &self.session.client);
        let (verb, rest) = command.split_once(' ').unwrap_or((command, ""));
        let people = super::targets::split(rest);
        let (ticket, done) = match (verb, people.is_empty()) {
            ("help", _) => return show(HELP),
            ("members", true) => return show(session.view(group, describe).await?),
            ("verify", true) => {
                let current = session.view(group, verify::current).await?;
                let (epoch, agreement) = current.ok_or(Error::Command(CommandError::NotAMember))?;
                return show(format!("The code for {}\n", verify::display(epoch, &agreement)));
            }
            ("mute" | "unmute", true) => {
                client.set_preference(group, Preference::Muted(verb == "mute")).await?;
                return show(preferences::muting(verb == "mute"));
            }
            ("add", false) => (client.request_change(group, Intent::AddPeople(people)).await?, ""),
            ("remove", false) => match self.remove(people).await {
                Ok(ticket) => (ticket, ""),
                Err(error) => return self.turn_down(&format!("{error:#}")),
            },
            ("leave", true) => (client.request_change(group, Intent::Leave).await?, ""),
            ("rotate", true) => {
                (client.request_change(group, Intent::Rotate).await?, "This device has a new key")
            }
            ("rename", false) => {
                self.check_seen(&format!("/{command}"))?;
                (changes::relabel(group, Some(rest.trim()), None, session).await?, "")
            }
            _ => return self.turn_down("that is not a command; /help lists them"),
        };
        self.pending.push((ticket, done));
        Ok(())
    }

    async fn remove(&self, people: Vec<String>) -> Result<Ticket> {
        let Self { session, group, .. } = *self;
        let people = changes::respell(group, people, session).await?;
        changes::check_others(&people, session).await?;
        let members = changes::not_being_added(group, &people, session).await?;
        changes::check_members(group, &members, session).await?;
        Ok(session.client.request_change(group, Intent::RemovePeople(people)).await?)
    }

    fn turn_down(&mut self, why: &str) -> Result<()> {
        self.turned_down = Some(Instant::now());
        alert(why)
    }

    fn check_seen(&self, words: &str) -> Result<()> {
        ensure!(
            self.turned_down.is_none(),
            "not sent, as a command before it was turned down; Up brings it back: {words}"
        );
        Ok(())
    }

    fn hear(&mut self, entry: &Entry) -> Result<()> {
        let ticket = entry.ends.map(|operation| Ticket { group: entry.group, operation });
        let ended = self.pending.extract_if(.., |(it, _)| Some(*it) == ticket).next();
        let remark = match (&entry.kind, ended) {
            (Kind::Done { epoch: None }, Some(_)) => "There was nothing to do",
            (Kind::Done { .. }, Some((_, done))) => done,
            _ => "",
        };
        let remark = (!remark.is_empty()).then(|| format!("{DIM}      * {remark}{DIM:#}"));
        text::entry(entry).or(remark).map_or(Ok(()), show)
    }

    fn prompt(&self, state: &State) -> String {
        if self.pasted_command.is_some() {
            return format!("({CHOICES}) ");
        }
        let (group, pending) = (self.group, self.pending.len());
        let (done, total) = progress(state, Some(group));
        let notes = [
            (state.running && state.relay.is_none()).then(|| "connecting".into()),
            state.relays_full.then(|| "the relays' disks are full".into()),
            (total > 0).then(|| format!("catching up: {done} of {total}")),
            state.troubled.get(&group).map(|trouble| text::line(&trouble.to_string())),
            (pending > 0).then(|| format!("{pending} waiting")),
            self.turned_down.map(|_| "press Esc to go on".into()),
        ];
        let notes: Vec<String> = notes.into_iter().flatten().collect();
        if notes.is_empty() { "> ".into() } else { format!("({}) > ", notes.join(", ")) }
    }
}

/// A misspelt command counts, and a path does not.
fn looks_like_command(line: &str) -> bool {
    let verb = line.split_whitespace().next().and_then(|word| word.strip_prefix('/'));
    verb.is_some_and(|verb| !verb.is_empty() && verb.chars().all(char::is_alphabetic))
}

fn show(text: impl AsRef<str>) -> Result<()> {
    Ok(Terminal::show(text)?)
}

fn alert(problem: &str) -> Result<()> {
    show(format!("{ALERT}! {}{ALERT:#}", text::line(problem)))
}
