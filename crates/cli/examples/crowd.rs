//! A group of 8,000, or of any size, in which to measure the web app. `web/tests/speed.measure.ts` runs it.
//!
//! Usage: `crowd FEDERATION_DIR [MEMBERS]`, with relays that have `web.plain` set. The group is dealt whole,
//! less the one member who is to join, and 25 of its members stay connected. They obey `add PERSON`, `rotate COUNT` and `say COUNT`, one a
//! line, and a line is printed when each is done.

use std::collections::BTreeMap;
use std::io::ErrorKind::WouldBlock;
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use hawser_client::{Action, Config, Device, Event, GroupEvent, Intent, LinkId, Outcome, Shared};
use hawser_mls::dealer::{Deal, Order, Shape};
use hawser_mls::{Epoch, LeafIndex, SigningKey};
use hawser_protocol::wire::{Payload, Policy};
use hawser_protocol::{AccountId, GroupId, Identity, PATH, Terms};
use hawser_relay::federation::{self, Federation};
use tungstenite::{Error, Message, WebSocket};

const MEMBERS: usize = 8000;
const AWAKE: usize = 25;

struct Member {
    device: Device,
    links: BTreeMap<LinkId, WebSocket<TcpStream>>,
}

struct Crowd {
    group: GroupId,
    members: Vec<Member>,
}

fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let dir = args.next().context("name a federation")?;
    let size = args.next().map_or(Ok(MEMBERS), |it| it.parse())?;
    anyhow::ensure!(size >= 2 * AWAKE, "a crowd has at least {} members", 2 * AWAKE);
    let mut crowd = Crowd::found(dir.into(), size)?;
    let (sender, orders) = mpsc::channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    println!("founded");
    loop {
        crowd.turn()?;
        match orders.try_recv() {
            Ok(order) => crowd.obey(&order).map(|()| println!("{order}"))?,
            Err(mpsc::TryRecvError::Empty) => std::thread::sleep(Duration::from_millis(20)),
            Err(mpsc::TryRecvError::Disconnected) => return Ok(()),
        }
    }
}

impl Crowd {
    fn found(dir: PathBuf, size: usize) -> Result<Self> {
        let (file, rng) = (Federation::load(&dir.join(federation::FILE))?, &mut rand::rng());
        let (authority, federation) =
            (federation::load_authority(&dir, &file)?, file.for_devices());
        let enrol = |n| {
            let person = format!("docker-{n:04}");
            let terms = Terms::new(AccountId::random(&person, rng), &person, now_ms());
            let invitation = authority.invite(federation.clone(), terms, rng)?;
            Ok(Identity::enrol(&invitation, SigningKey::generate(rng))?)
        };
        let identities = (1..size).map(enrol).collect::<Result<Vec<_>>>()?;
        let group = GroupId::random(0, rng);
        let order = Order {
            group_id: &group.to_bytes(),
            epoch: Epoch(1),
            extensions: Policy::open().to_extensions(),
            members: &Vec::from_iter(identities.iter().map(Identity::mls)),
            shape: Shape::Full,
        };
        let deal = Deal::new(&order, &authority.trust(), rng)?;
        let config = Config {
            shared: Some(Shared::new()),
            persistent: false,
            unaccepted: None,
            ..Config::default()
        };
        let (mut crowd, federation) = (Self { group, members: Vec::new() }, Arc::new(federation));
        for batch in identities.chunks(100) {
            let config = Config { key_packages: None, ..config.clone() };
            for identity in batch {
                let (identity, federation) = (identity.clone(), federation.clone());
                crowd.connect(Device::new(identity, federation, config.clone(), rand::random()));
            }
            crowd.settle()?;
            crowd.members.clear();
        }
        for leaf in (0..identities.len()).step_by(size / AWAKE) {
            let (identity, keys) = (identities[leaf].clone(), deal.member(LeafIndex(leaf as u32)));
            let mut device =
                Device::new(identity, federation.clone(), config.clone(), rand::random());
            if leaf == 0 { device.found(keys, now_ms()) } else { device.adopt(keys, now_ms()) }?;
            crowd.connect(device);
            crowd.settle()?;
        }
        crowd.members[0].device.rename(group, "All hands", now_ms())?;
        crowd.finish(1)?;
        Ok(crowd)
    }

    fn connect(&mut self, mut device: Device) {
        device.go_online(now_ms());
        self.members.push(Member { device, links: BTreeMap::new() });
    }

    fn settle(&mut self) -> Result<()> {
        while !self.members.iter().all(|member| member.device.is_settled()) {
            self.turn()?;
        }
        Ok(())
    }

    fn obey(&mut self, order: &str) -> Result<()> {
        match order.split_once(' ') {
            Some(("add", person)) => self.request_change(0, Intent::AddPeople(vec![person.into()])),
            Some(("rotate", count)) => {
                (0..count.parse()?).try_for_each(|n| self.request_change(n % AWAKE, Intent::Rotate))
            }
            Some(("say", count)) => {
                for batch in Vec::from_iter(0..count.parse()?).chunks(20 * AWAKE) {
                    for n in batch {
                        let text =
                            format!("Box {n} is ashore{}", ", and all is well".repeat(n % 7));
                        let device = &mut self.members[n % AWAKE].device;
                        device.send(self.group, Payload::text(text).to_bytes(), now_ms())?;
                    }
                    self.finish(batch.len())?;
                }
                Ok(())
            }
            _ => bail!("\"{order}\" is not an order"),
        }
    }

    fn request_change(&mut self, member: usize, intent: Intent) -> Result<()> {
        self.members[member].device.request_change(self.group, intent, now_ms())?;
        self.finish(1)
    }

    fn finish(&mut self, mut operations: usize) -> Result<()> {
        while operations > 0 {
            operations -= self.turn()?;
        }
        Ok(())
    }

    /// Returns how many operations have ended.
    fn turn(&mut self) -> Result<usize> {
        let mut ended = 0;
        for member in &mut self.members {
            member.exchange()?;
            while let Some(event) = member.device.poll_event() {
                let Event::Group(_, event) = event else { continue };
                match event {
                    GroupEvent::Saved { .. }
                    | GroupEvent::Ended { outcome: Outcome::Done { .. }, .. } => ended += 1,
                    GroupEvent::Failed { .. }
                    | GroupEvent::Ended { .. }
                    | GroupEvent::NotCreated(_) => {
                        bail!("{event:?}")
                    }
                    _ => {}
                }
            }
        }
        std::thread::sleep(Duration::from_millis(1));
        Ok(ended)
    }
}

impl Member {
    fn exchange(&mut self) -> Result<()> {
        let Self { device, links } = self;
        links.retain(|link, socket| {
            loop {
                match socket.read() {
                    Ok(frame) if frame.is_binary() => {
                        device.handle_frame(*link, frame.into_data(), now_ms())
                    }
                    Ok(_) => {}
                    Err(Error::Io(error)) if error.kind() == WouldBlock => return true,
                    Err(_) => break,
                }
            }
            device.handle_closed(*link, now_ms());
            false
        });
        if device.poll_timeout().is_some_and(|due_ms| due_ms <= now_ms()) {
            device.handle_timeout(now_ms());
        }
        while let Some(action) = device.poll_action() {
            match action {
                Action::Dial { link, to, .. } => {
                    let url = format!("ws://{}{PATH}", to.address);
                    let (socket, _) = tungstenite::client(url, TcpStream::connect(to.address)?)?;
                    socket.get_ref().set_nodelay(true)?;
                    socket.get_ref().set_nonblocking(true)?;
                    links.insert(link, socket);
                }
                // What the socket will not take yet is kept, and a broken one says so when read.
                Action::Send { link, frame } => {
                    drop(links.get_mut(&link).map(|socket| socket.write(Message::Binary(frame))))
                }
                Action::Close { link } => drop(links.remove(&link)),
            }
        }
        links.values_mut().for_each(|socket| drop(socket.flush()));
        Ok(())
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
