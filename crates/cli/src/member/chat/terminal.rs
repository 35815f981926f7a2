//! A terminal in raw mode, with lines that scroll above one that is being typed.

use std::collections::VecDeque;
use std::io::{Result, Write, stdout};
use std::time::Instant;

use crossterm::event::{DisableBracketedPaste, EnableBracketedPaste, Event, KeyCode, KeyModifiers};
use crossterm::terminal::{self, Clear, ClearType};
use crossterm::{cursor, queue};
use tokio::sync::mpsc;
use tui_input::backend::crossterm::EventHandler;
use tui_input::{Input, InputRequest};
use unicode_truncate::UnicodeTruncateStr;

use crate::member::text;

/// The width of a terminal that gives none.
const COLUMNS: u16 = 80;

pub(super) enum Typed {
    Line(String),
    /// A line of which some or all came from the clipboard.
    Pasted(String),
    /// The key that was pressed in answer to a [question](Terminal::ask).
    Answer(char),
    /// Esc or Up was pressed at this time. No paste has those, so somebody is watching.
    Attention(Instant),
    End,
}

pub(super) struct Terminal {
    events: mpsc::UnboundedReceiver<(Result<Event>, Instant)>,
    /// What comes before `events`: the rest of a paste, and whatever was entered behind a question.
    ahead: VecDeque<(Event, Instant)>,
    /// When the question was put that has yet to be answered.
    asked: Option<Instant>,
    prompt: String,
    input: Input,
    is_pasted: bool,
    history: Vec<String>,
    /// The lines that Up has passed, the last of which Down brings back.
    later: Vec<String>,
}

impl Terminal {
    pub(super) fn open() -> Result<Self> {
        terminal::enable_raw_mode()?;
        crossterm::execute!(stdout(), EnableBracketedPaste)?;
        let (sender, events) = mpsc::unbounded_channel();
        std::thread::spawn(move || {
            while sender.send((crossterm::event::read(), Instant::now())).is_ok() {}
        });
        let (ahead, asked, prompt, input, is_pasted, history, later) = Default::default();
        Ok(Self { events, ahead, asked, prompt, input, is_pasted, history, later })
    }

    /// Takes the next character that is typed from now on as a [`Typed::Answer`]. Other input waits.
    pub(super) fn ask(&mut self) {
        self.asked = Some(Instant::now());
    }

    /// Forgets the input that has waited behind a question.
    pub(super) fn discard_waiting(&mut self) {
        self.ahead.clear();
    }

    /// Shows this prompt, and edits the line until there is something to tell. It may be dropped.
    pub(super) async fn read(&mut self, prompt: String) -> Result<Typed> {
        self.prompt = prompt;
        loop {
            let waiting = if self.asked.is_none() { self.ahead.pop_front() } else { None };
            if waiting.is_none() && self.events.is_empty() {
                self.draw()?;
            }
            let (event, at) = match waiting {
                Some(waiting) => waiting,
                None => match self.events.recv().await {
                    Some((event, at)) => (event?, at),
                    None => return Ok(Typed::End),
                },
            };
            let typed = match (self.asked, event) {
                (Some(asked), event) => self.answer(event, at, asked),
                (None, Event::Paste(text)) => self.paste(&text, at),
                (None, event) => self.edit(&event, at),
            };
            if let Some(typed) = typed {
                return Ok(typed);
            }
        }
    }

    /// Prints lines above the one that is being typed, which is back at the next [`Self::read`].
    pub(super) fn show(text: impl AsRef<str>) -> Result<()> {
        Self::erase()?;
        write!(anstream::stdout(), "{}\r\n", text.as_ref().replace('\n', "\r\n"))?;
        stdout().flush()
    }

    fn answer(&mut self, event: Event, at: Instant, asked: Instant) -> Option<Typed> {
        let Some(key) = event.as_key_press_event().filter(|_| asked < at) else {
            self.ahead.push_back((event, at));
            return None;
        };
        match (key.code, key.modifiers == KeyModifiers::CONTROL) {
            (KeyCode::Char('c' | 'd'), true) => Some(Typed::End),
            (KeyCode::Char(key), false) => self.asked.take().map(|_| Typed::Answer(key)),
            _ => None,
        }
    }

    /// Takes the first line of a paste, and leaves the rest for later.
    fn paste(&mut self, text: &str, at: Instant) -> Option<Typed> {
        let mut lines = text.split_inclusive(['\r', '\n']);
        let first = lines.next()?;
        lines.rev().for_each(|line| self.ahead.push_front((Event::Paste(line.into()), at)));
        let words = first.trim_end_matches(['\r', '\n']);
        let before = self.input.value().chars().take(self.input.cursor());
        let before = String::from_iter(before);
        let line = [&before, words, &self.input.value()[before.len()..]].concat();
        self.input = Input::new(line).with_cursor(self.input.cursor() + words.chars().count());
        self.is_pasted |= !words.is_empty();
        (words != first).then(|| self.end_line())
    }

    fn end_line(&mut self) -> Typed {
        let line = self.input.value_and_reset();
        self.later.clear();
        self.history.extend(Some(line.clone()).filter(|it| !it.is_empty()));
        if std::mem::take(&mut self.is_pasted) { Typed::Pasted(line) } else { Typed::Line(line) }
    }

    fn edit(&mut self, event: &Event, at: Instant) -> Option<Typed> {
        let key = event.as_key_press_event()?;
        match (key.code, key.modifiers == KeyModifiers::CONTROL) {
            // Ctrl-J is a line feed.
            (KeyCode::Enter, _) | (KeyCode::Char('j'), true) => return Some(self.end_line()),
            (KeyCode::Char('c' | 'd'), true) => return Some(Typed::End),
            (KeyCode::Char('l'), true) => {
                drop(queue!(stdout(), Clear(ClearType::All), cursor::MoveTo(0, 0)));
            }
            (KeyCode::Esc, _) => return Some(Typed::Attention(at)),
            (KeyCode::Up, _) => {
                if let Some(earlier) = self.history.iter().nth_back(self.later.len()) {
                    self.later.push(self.input.value_and_reset());
                    self.input = earlier.as_str().into();
                }
                return Some(Typed::Attention(at));
            }
            (KeyCode::Down, _) => self.input = self.later.pop()?.into(),
            (KeyCode::Tab, _) => drop(self.input.handle(InputRequest::InsertChar('\t'))),
            _ => drop(self.input.handle_event(event)),
        }
        None
    }

    /// A line that is too long for one row scrolls sideways.
    fn draw(&self) -> Result<()> {
        let columns = terminal::window_size().ok().map(|it| it.columns).filter(|it| *it > 1);
        let columns = usize::from(columns.unwrap_or(COLUMNS) - 1);
        let (prompt, prompt_width) = self.prompt.unicode_truncate_start(columns - columns / 4);
        let line = text::line(self.input.value());
        let at = line.char_indices().nth(self.input.cursor()).map_or(line.len(), |it| it.0);
        let (before, before_width) = line[..at].unicode_truncate_start(columns - prompt_width);
        let column = prompt_width + before_width;
        let (after, _) = line[at..].unicode_truncate(columns - column);
        Self::erase()?;
        write!(stdout(), "{prompt}{before}{after}")?;
        crossterm::execute!(stdout(), cursor::MoveToColumn(column as u16))
    }

    fn erase() -> Result<()> {
        queue!(stdout(), cursor::MoveToColumn(0), Clear(ClearType::FromCursorDown))
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        drop((Self::erase(), crossterm::execute!(stdout(), DisableBracketedPaste)));
        drop(terminal::disable_raw_mode());
    }
}
