//! Words reach a group as they were typed, pasted or given as arguments, or the user is told.

use std::fs::File;
use std::io::{Read, Write};
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::{Value, json};

use crate::fleet::{Fleet, eventually};
use crate::member::{Member, said, text};

/// `hawser chat` on a pseudoterminal.
struct Chat {
    child: Child,
    keys: File,
    screen: Arc<Mutex<Vec<u8>>>,
}

impl Chat {
    fn open(member: &Member, group: &str) -> Self {
        Self::run(member.plain(&["chat", group]))
    }

    fn run(command: Command) -> Self {
        let chat = Self::start(command);
        chat.shows("> ");
        chat
    }

    fn start(mut command: Command) -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keys = File::from(openpt(flags).unwrap());
        unlockpt(&keys).unwrap();
        let end = || ioctl_tiocgptpeer(&keys, flags).unwrap();
        let child = command.stdin(end()).stdout(end()).stderr(end()).spawn().unwrap();
        let (mut output, screen) = (keys.try_clone().unwrap(), Arc::<Mutex<Vec<u8>>>::default());
        let (shown, mut buffer) = (screen.clone(), [0; 4096]);
        std::thread::spawn(move || {
            while let Ok(length @ 1..) = output.read(&mut buffer) {
                shown.lock().unwrap().extend(&buffer[..length]);
            }
        });
        Self { child, keys, screen }
    }

    fn press(&self, text: &str) {
        (&self.keys).write_all(text.as_bytes()).unwrap();
    }

    /// As terminals do, it marks the text as pasted if the program has asked for that.
    fn paste(&self, text: &str) {
        let is_marked =
            String::from_utf8_lossy(&self.screen.lock().unwrap()).contains("\x1b[?2004h");
        self.press(&if is_marked { format!("\x1b[200~{text}\x1b[201~") } else { text.into() });
    }

    /// Waits for the question about this pasted line, and then answers it.
    #[track_caller]
    fn answer(&self, line: &str, key: &str) {
        let is_asked = || {
            let screen = String::from_utf8_lossy(&self.screen.lock().unwrap()).into_owned();
            screen.split_once(&format!("may be a command: {line}"))?.1.find("r: run it")
        };
        eventually(line, is_asked);
        self.press(key);
    }

    #[track_caller]
    fn shows(&self, text: &str) {
        let is_shown = || String::from_utf8_lossy(&self.screen.lock().unwrap()).contains(text);
        eventually(text, || is_shown().then_some(()));
    }
}

impl Drop for Chat {
    fn drop(&mut self) {
        drop((self.child.kill(), self.child.wait()));
        if std::thread::panicking() {
            eprintln!("The screen: {:?}", String::from_utf8_lossy(&self.screen.lock().unwrap()));
        }
    }
}

fn pair(fleet: &Fleet) -> [Member; 2] {
    let [ana, bram] = ["ana", "Bram de Vries"].map(|it| Member::enrol(fleet, it, 0));
    ana.ok(&["create", "Quay", "Bram de Vries"]);
    [ana, bram]
}

#[test]
fn chat_sends_the_words_that_were_typed() {
    let fleet = Fleet::start(1, "");
    let [ana, bram] = pair(&fleet);
    let chat = Chat::open(&ana, "Quay");
    chat.press("bay\t4\t12\rberth 4\n12 boxes\r\nഇത്\rകപ്പൽ വന്നു\rस्\x7fकल आना\r");
    let lines = ["bay\t4\t12", "berth 4", "12 boxes", "ഇത്", "കപ്പൽ വന്നു", "कल आना"];
    bram.expect("Quay", &lines.map(|it| format!("ana: {it}")));
}

#[test]
fn chat_goes_on_in_a_direct_conversations_next_group_and_starts_lifetimes_there() {
    let fleet = Fleet::init(1, "").with_movable_clock().launched();
    let [ana, bram] = pair(&fleet);
    let chat = Chat::open(&ana, "@Bram de Vries");
    chat.press("hello\r");
    chat.shows("ana: hello");
    bram.expect("@ana", &["ana: hello"]);
    bram.ok(&["leave", "@ana"]);
    bram.ok(&["send", "@ana", "--disappear=1h", "gate code"]);
    chat.shows("gate code");
    chat.press("thanks\r");
    bram.expect("@ana", &["Bram de Vries: gate code", "ana: thanks"]);
    drop(chat);
    fleet.skip_to(0.1);
    assert_eq!(ana.ok(&["search", "@Bram de Vries", "code"]).len(), 0);
}

#[test]
fn send_status_groups_read_and_chat_give_one_reason_for_a_wait() {
    let mut fleet = Fleet::start(1, "");
    let [ana, bram] = pair(&fleet);
    let group = ana.ok(&["groups"])[0]["group"].clone();
    fleet.end(0, "KILL");
    let words = "waits for a connection";
    ana.fails(&["send", "Quay", "hello", "--timeout=200ms"], 4, words);
    let stdout =
        |mut command: Command| String::from_utf8(command.output().unwrap().stdout).unwrap();
    assert!(stdout(ana.plain(&["status", "--timeout=200ms"])).contains(words));
    assert!(stdout(ana.plain(&["read", "Quay", "--timeout=200ms"])).contains(words));
    let status = stdout(ana.command(&["status", "--timeout=200ms"]));
    let status: Value = serde_json::from_str(status.lines().next().unwrap()).unwrap();
    assert_eq!(status["waits"], json!([{ "group": group, "wait": "offline" }]));
    let listed = ana.ok(&["groups", "--timeout=200ms"]).remove(0);
    assert_eq!((&listed["wait"], &listed["waiting_for"]), (&json!("offline"), &Value::Null));
    let chat = Chat::open(&ana, "Quay");
    chat.shows("Not sent yet: it waits for a connection");

    fleet.launch(0);
    bram.expect("Quay", &["ana: hello"]);
}

#[test]
fn chat_sends_all_of_a_long_paste_and_then_quits() {
    let fleet = Fleet::start(1, "");
    let [ana, bram] = pair(&fleet);
    let mut chat = Chat::open(&ana, "Quay");
    let lines = Vec::from_iter((0..100).map(|it| format!("{}{it}", "word ".repeat(12))));
    chat.press(&(lines.join("\r") + "\r\x04"));
    assert!(eventually("its end", || chat.child.try_wait().unwrap()).success());
    bram.expect("Quay", &Vec::from_iter(lines.iter().map(|it| format!("ana: {it}"))));
}

#[test]
fn chat_sends_pasted_lines_as_they_are_and_asks_before_it_obeys_one() {
    let fleet = Fleet::start(1, "");
    let [ana, bram] = pair(&fleet);
    let chat = Chat::open(&ana, "Quay");
    chat.paste("Run\r\n/opt/crane/reset\n// twice\r/leave\rand then\r/rename Dock\rhalf");
    chat.answer("/leave", "\rs");
    chat.answer("/rename Dock", "r");
    chat.press(" a line\r");
    chat.paste("/remove \"Bram de Vries\"\rnot for Bram\r");
    chat.answer("/remove", "d");
    chat.press("typed\r");
    let lines =
        ["Run", "/opt/crane/reset", "// twice", "/leave", "and then", "half a line", "typed"];
    let group = text(&ana.ok(&["groups"])[0]["group"]).to_owned();
    bram.expect(&group, &lines.map(|it| format!("ana: {it}")));
    bram.sees(&group, "name", "Dock");
}

#[test]
fn chat_sends_nothing_behind_a_removal_that_it_turned_down_until_that_is_seen() {
    let fleet = Fleet::start(1, "");
    let [ana, bram] = pair(&fleet);
    let chat = Chat::open(&ana, "Quay");
    chat.press("/remove Bram de Vries\r\rnot for Bram\r");
    chat.shows("brings it back: not for Bram");
    chat.press("for everybody\r");
    chat.shows("brings it back: for everybody");
    chat.press("\x1b[A\r");
    bram.expect("Quay", &["ana: for everybody"]);
}

#[test]
fn words_that_look_like_a_request_for_help_do_not_pass_for_sent() {
    let fleet = Fleet::start(1, "");
    let [ana, _] = pair(&fleet);
    for words in [&["-hatch 3 is open"][..], &["-h"], &["try", "--help", "first"]] {
        ana.fails(&[&["send", "Quay"], words].concat(), 2, "nothing was done");
        ana.fails(&[&["edit", "Quay", "1"], words].concat(), 2, "nothing was done");
    }
    for help in [&["send", "--help"][..], &["-h"], &["help", "send"], &["read", "Quay", "-h"]] {
        assert!(ana.plain(help).output().unwrap().status.success(), "{help:?}");
    }
    ana.ok(&["send", "Quay", "--", "-hatch 3 is open"]);
    assert_eq!(said(&ana.timeline("Quay")), ["ana: -hatch 3 is open"]);
}

/// Bug VB2.
#[test]
fn leaving_a_chat_tells_of_a_change_that_is_still_queued() {
    let mut fleet = Fleet::start(1, "");
    let [ana, _] = pair(&fleet);
    fleet.end(0, "KILL");
    let mut command = ana.plain(&["chat", "Quay"]);
    // It would wait for a relay for as long as it is allowed.
    command.env_remove("HAWSER_TIMEOUT");
    let chat = Chat::run(command);
    chat.press("/rotate\r");
    chat.press("\x04");
    chat.shows("not made yet: 1");
}

/// Bugs EE1 and EE5.
#[test]
fn a_terminal_is_asked_before_a_name_picks_a_request() {
    let fleet = Fleet::start(1, "");
    let [ana, bram] = pair(&fleet);
    let answer = |key| {
        let chat = Chat::start(bram.plain(&["chat", "Quay"]));
        chat.shows("is a request from ana. Do you mean that one?");
        chat.press(key);
        chat
    };
    answer("secret\n").shows("nothing was done");
    let chat = answer("y\n");
    chat.shows("> ");
    chat.press("hello\r");
    ana.expect("Quay", &["Bram de Vries: hello"]);
}

/// Bug KA15.
#[test]
fn a_terminal_is_asked_before_a_name_picks_a_contacts_group_that_she_has_not_written_in() {
    let fleet = Fleet::start(1, "");
    let [ana, bram] = pair(&fleet);
    bram.ok(&["accept", "Quay"]);
    ana.ok(&["create", "Payroll", "Bram de Vries"]);
    let chat = Chat::start(bram.plain(&["chat", "Payroll"]));
    chat.shows("is a group that ana added you to. Do you mean that one?");
    chat.press("secret\n");
    chat.shows("nothing was done");
    // Bug SP6.
    let laptop = crate::earlier::link(&fleet, &bram, "laptop");
    let chat = Chat::start(laptop.plain(&["chat", "Payroll"]));
    chat.shows("Do you mean that one?");
    chat.press("secret\n");
    chat.shows("nothing was done");
    bram.ok(&["send", "Payroll", "a script is not asked"]);
    Chat::start(bram.plain(&["chat", "Payroll"])).shows("> ");
}
