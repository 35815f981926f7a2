//! A terminal in raw mode, with lines that scroll above one that is being typed.

use std::io::{Result, Write, stdout};
use std::time::Instant;

use crossterm::event::{Event, KeyCode, KeyModifiers};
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
    /// Esc or Up was pressed at this time. No paste has those, so somebody is watching.
    Attention(Instant),
    End,
}

pub(super) struct Terminal {
    events: mpsc::UnboundedReceiver<(Result<Event>, Instant)>,
    prompt: String,
    input: Input,
    history: Vec<String>,
    /// The lines that Up has passed, the last of which Down brings back.
    later: Vec<String>,
}

impl Terminal {
    pub(super) fn open() -> Result<Self> {
        terminal::enable_raw_mode()?;
        let (sender, events) = mpsc::unbounded_channel();
        std::thread::spawn(move || {
            while sender.send((crossterm::event::read(), Instant::now())).is_ok() {}
        });
        let (prompt, input, history, later) = Default::default();
        Ok(Self { events, prompt, input, history, later })
    }

    /// Shows this prompt, and edits the line until there is something to tell. It may be dropped.
    pub(super) async fn read(&mut self, prompt: String) -> Result<Typed> {
        self.prompt = prompt;
        loop {
            if self.events.is_empty() {
                self.draw()?;
            }
            let Some((event, at)) = self.events.recv().await else { return Ok(Typed::End) };
            if let Some(typed) = self.edit(&event?, at) {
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

    fn edit(&mut self, event: &Event, at: Instant) -> Option<Typed> {
        let key = event.as_key_press_event()?;
        match (key.code, key.modifiers == KeyModifiers::CONTROL) {
            // Ctrl-J is a line feed.
            (KeyCode::Enter, _) | (KeyCode::Char('j'), true) => {
                let line = self.input.value_and_reset();
                self.later.clear();
                self.history.extend(Some(line.clone()).filter(|it| !it.is_empty()));
                return Some(Typed::Line(line));
            }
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
        drop((Self::erase(), stdout().flush(), terminal::disable_raw_mode()));
    }
}
