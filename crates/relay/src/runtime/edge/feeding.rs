//! The thread that feeds a relay's edges. To the node it is one more gateway.

use std::collections::BTreeMap;
use std::io;
use std::sync::PoisonError;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use hawser_protocol::Versions;
use mio::{Events, Poll, Token};

use super::control::{FromEdge, FromRelay, Hello, Member, Report};
use crate::admin::EdgeStatus;
use crate::edge::{EdgeId, Feeder};
use crate::federation::{Federation, check_edge, edge_name};
use crate::link::Update;
use crate::runtime::edge_post::{Credential, Mail, Post};
use crate::runtime::mailbox;
use crate::runtime::pipe::{Frame, Pipe};
use crate::runtime::shared::Shared;

/// How often the edges' figures are published.
const REVIEW: Duration = Duration::from_millis(100);
/// An edge reports ten times a second, so one that is silent for this long is gone.
const SILENCE: Duration = Duration::from_secs(3);

pub(in crate::runtime) struct Thread {
    poll: Poll,
    feeder: Feeder,
    versions: Versions,
    federation: Federation,
    push: (Vec<u8>, Vec<String>),
    members: Vec<Member>,
    /// By their sockets' tokens, which are never used again.
    links: BTreeMap<Token, Link>,
    next_token: usize,
    next_review: Instant,
}

struct Link {
    credential: Credential,
    pipe: Pipe,
    /// Once it has said hello.
    greeted: Option<(EdgeId, Hello)>,
    report: Report,
    heard: Instant,
}

impl Link {
    /// Tells the edge why its link ends, if the socket has room.
    fn refuse(&mut self, why: String) -> io::Error {
        self.pipe.say(&FromRelay::Refused(why.clone()));
        drop(self.pipe.flush(|| None));
        io::Error::other(why)
    }
}

impl Thread {
    pub(in crate::runtime) fn new(
        poll: Poll,
        federation: Federation,
        push: (Vec<u8>, Vec<String>),
    ) -> Self {
        let (now, (members, links)) = (Instant::now(), Default::default());
        let feeder = Feeder::new(now, rand::random());
        Self {
            poll,
            feeder,
            versions: Versions::default(),
            federation,
            push,
            members,
            links,
            next_token: 0,
            next_review: now,
        }
    }

    pub(in crate::runtime) fn run(mut self, shared: &Shared) -> io::Result<()> {
        let (mut events, mut mail, mut commands) =
            (Events::with_capacity(256), Vec::new(), Vec::new());
        let (post, mut began) = (&shared.edges, Instant::now());
        while !shared.is_stopped() {
            let is_busy = self.links.values().any(|it| it.pipe.is_readable);
            if !is_busy {
                std::thread::sleep(shared.rest().saturating_sub(began.elapsed()));
            }
            let deadline = Some(self.feeder.deadline().min(self.next_review)).filter(|_| !is_busy);
            mailbox::wait(&mut self.poll, &mut events, &post.mailbox, deadline)?;
            let now = Instant::now();
            began = now;
            for event in
                events.iter().filter(|it| it.is_readable() || it.is_read_closed() || it.is_error())
            {
                self.links.entry(event.token()).and_modify(|it| it.pipe.is_readable = true);
            }
            post.mailbox.collect(&mut mail);
            mail.drain(..).for_each(|mail| self.open(now, mail));
            post.has_edges.store(!self.links.is_empty(), Relaxed);

            self.feeder.set_pressure(now, &shared.backpressure);
            self.for_each_link(|this, link| this.receive(now, link));
            if self.feeder.deadline() <= now {
                self.feeder.handle_timeout(now);
            }
            commands.extend(std::iter::from_fn(|| self.feeder.poll_command()));
            shared.command(now, &mut commands);
            while let Some((id, fault)) = self.feeder.poll_cut_off() {
                self.for_each_link(|_, link| {
                    match link.greeted.as_ref().is_some_and(|it| it.0 == id) {
                        true => Err(link.refuse(fault.to_string())),
                        false => Ok(()),
                    }
                });
            }
            self.for_each_link(|this, Link { pipe, greeted, .. }| {
                pipe.flush(|| this.feeder.poll_frame(greeted.as_ref()?.0))
            });
            if self.next_review <= now {
                self.review(now, post);
            }
        }
        Ok(())
    }

    /// Closes those for which the work fails.
    fn for_each_link(&mut self, mut work: impl FnMut(&mut Self, &mut Link) -> io::Result<()>) {
        let mut links = std::mem::take(&mut self.links);
        links.retain(|_, link| {
            let Err(error) = work(self, link) else { return true };
            if link.report.is_serving {
                tracing::info!(edge = link.credential.name, %error, "an edge has gone");
            }
            link.greeted.iter().for_each(|(id, _)| self.feeder.close(*id));
            false
        });
        self.links = links;
    }

    fn open(&mut self, now: Instant, mail: Mail) {
        match mail {
            Mail::Update(update) => {
                if let Update::Version(version) = update {
                    self.versions = self.versions.following(version);
                }
                self.feeder.handle_update(now, &update);
            }
            Mail::Link(mut pipe, credential) => {
                // So one certificate never holds more than one link's worth of memory.
                self.for_each_link(|_, link| match link.credential.name == credential.name {
                    true => Err(io::Error::other("it has dialled again")),
                    false => Ok(()),
                });
                self.next_token += 1;
                if pipe.register(self.poll.registry(), Token(self.next_token)).is_ok() {
                    let link = Link {
                        credential,
                        pipe: *pipe,
                        greeted: None,
                        report: Report::default(),
                        heard: now,
                    };
                    self.links.insert(Token(self.next_token), link);
                }
            }
            Mail::Members(members) => {
                self.members = members.iter().map(Member::from).collect();
                let news = FromRelay::Members(self.members.clone());
                let greeted = self.links.values_mut().filter(|it| it.greeted.is_some());
                greeted.for_each(|it| it.pipe.say(&news));
            }
        }
    }

    fn receive(&mut self, now: Instant, link: &mut Link) -> io::Result<()> {
        if !link.pipe.is_readable {
            return Ok(());
        }
        let mut frames = Vec::new();
        let outcome = link.pipe.receive(&mut frames);
        for frame in frames {
            link.heard = now;
            match (frame, &link.greeted) {
                (Frame::Core(frame), Some((id, _))) => self.feeder.handle_frame(now, *id, &frame),
                (Frame::Control(FromEdge::Report(report)), Some(_)) => {
                    if report.is_serving && !link.report.is_serving {
                        tracing::info!(edge = link.credential.name, "feeding an edge");
                    }
                    link.report = report;
                    link.pipe.say(&FromRelay::Echo);
                }
                (Frame::Control(FromEdge::Hello(hello)), None) => self.greet(now, link, hello)?,
                _ => return Err(io::Error::other("a frame is out of turn")),
            }
        }
        outcome
    }

    fn greet(&mut self, now: Instant, link: &mut Link, hello: Hello) -> io::Result<()> {
        let edge = &link.credential.name.clone();
        let protocol = judge(&self.federation, self.versions, edge, &hello)
            .inspect_err(|why| tracing::debug!(edge, why, "refused an edge"))
            .map_err(|why| link.refuse(why))?;
        let (push_key, push_hosts) = self.push.clone();
        link.pipe.say(&FromRelay::Welcome { protocol, push_key, push_hosts });
        if !self.members.is_empty() {
            link.pipe.say(&FromRelay::Members(self.members.clone()));
        }
        let id = self.feeder.open(now, &edge_name(edge), hello.protocol);
        if self.feeder.is_outdated(id) {
            let why = "the relays' upgrade is finished, so this edge must be upgraded";
            link.pipe.say(&FromRelay::Refused(why.into()));
        }
        link.greeted = Some((id, hello));
        Ok(())
    }

    fn review(&mut self, now: Instant, post: &Post) {
        self.next_review = now + REVIEW;
        let now_s = crate::runtime::shared::now().wall_ms / 1000;
        self.for_each_link(|_, link| match now - link.heard > SILENCE {
            true => Err(io::Error::other("it is silent")),
            false if now_s > link.credential.expires_s => {
                Err(io::Error::other("its certificate has expired"))
            }
            false => Ok(()),
        });
        let status = |Link { credential, greeted, report, .. }: &Link| {
            let (id, hello) = greeted.as_ref()?;
            let figures = self.feeder.figures(*id)?;
            Some(EdgeStatus {
                name: credential.name.clone(),
                region: hello.region.clone(),
                address: hello.address.clone(),
                version: hello.version.clone(),
                newest_version: hello.protocol,
                certificate_expires_s: report.certificate_expires_s,
                web_warning: report.web_warning.clone().filter(is_printable),
                serving: report.is_serving,
                draining: report.is_draining,
                connections: report.connections.into(),
                room: report.room.into(),
                delay_ms: report.delay_ms.into(),
                groups: figures.groups as u64,
                unsent_bytes: figures.unsent_bytes as u64,
            })
        };
        let edges = Vec::from_iter(self.links.values().filter_map(status));
        *post.edges.lock().unwrap_or_else(PoisonError::into_inner) = edges;
    }
}

/// Whether an edge's words may reach the operator's terminal.
fn is_printable(text: &impl AsRef<str>) -> bool {
    text.as_ref().len() <= 300
        && text.as_ref().bytes().all(|it| it.is_ascii_graphic() || it == b' ')
}

/// The version for an edge's link, or why it may not have one.
fn judge(
    federation: &Federation,
    versions: Versions,
    edge: &str,
    hello: &Hello,
) -> Result<u32, String> {
    let is_plain = |text: &&String| is_printable(text) && !text.contains(' ');
    let link = versions.accept(hello.protocol.min(versions.in_force)).map_err(|it| it.detail)?;
    if ![&hello.version, &hello.address].iter().all(is_plain) {
        return Err("its `address` and its version must be plain ASCII".into());
    }
    check_edge(federation, edge, &hello.region, &hello.address).map(|()| link.in_force)
}

#[cfg(test)]
mod tests {
    use hawser_protocol::VERSION;

    use super::*;
    use crate::federation::{NodePlan, Plan, found};

    #[test]
    fn an_edge_is_refused_if_it_is_too_old_or_what_it_says_of_itself_is_unsound() {
        let nodes = vec![NodePlan::new("n0", "east", "127.0.0.1", [1, 2, 3])];
        let (name, regions) = ("harbor".into(), vec!["east".into()]);
        let (plan, dir) =
            (Plan { name, regions, shards_per_region: None, nodes }, tempfile::tempdir());
        let federation = found(dir.unwrap().path(), &plan).unwrap().federation;
        let is_taken = |protocol, texts: [&str; 3]| {
            let [version, region, address] = texts.map(String::from);
            judge(
                &federation,
                Versions::up_to(VERSION).following(VERSION),
                "quay",
                &Hello { protocol, version, region, address },
            )
            .is_ok()
        };
        let sound = ["0.2.0", "east", "quay.example:7400"];
        assert_eq!(
            [VERSION - 2, VERSION - 1, VERSION, VERSION + 1].map(|it| is_taken(it, sound)),
            [false, true, true, true]
        );
        for (place, text) in [(0, "\x1b[2J"), (1, "west"), (2, "quay.example"), (2, "a\nb:7400")] {
            let mut texts = sound;
            texts[place] = text;
            assert!(!is_taken(VERSION, texts), "{text:?}");
        }
    }
}
