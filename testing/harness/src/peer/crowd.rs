//! A child process that plays a share of the devices as NATS clients, on the conductor's cues.

use std::io::{self, BufReader};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use anyhow::bail;
use hawser_checker::{Digest, Entry, Event, Record, Recorder};
use hawser_workload::{DeviceId, GroupId, Part};

use super::board::{Board, Order, Setting};
use super::site::Site;
use super::subscriber::Subscriber;
use crate::cue::{self, Answer, Casting, Cue, Findings, Word};
use crate::lag::Lag;
use crate::script::Zero;

/// Serves the conductor until it says that the run is over.
pub(crate) fn serve() -> anyhow::Result<()> {
    let mut cues = BufReader::new(io::stdin());
    let casting: Casting = cue::read(&mut cues)?;
    let (plan, site) = (casting.script.plan()?, Site::load(&casting.federation)?);
    let part = Part { index: casting.part.0, count: casting.part.1 };
    let record = Record::create(&casting.out, &plan, part)?;
    let (first, count) = (plan.devices_of(part).start, casting.cores.div_ceil(2));
    let find = |device: DeviceId| {
        let offset = (device.0 - first) as usize;
        (offset % count, offset / count)
    };
    let setting = Arc::new(Setting {
        tls: crate::tls::trusting(&site.certificate)?,
        lag: Lag::new(),
        plan,
        site,
    });

    let mut shares: Vec<Vec<_>> = (0..count).map(|_| Vec::new()).collect();
    for subscriber in seat(&setting, part, record.recorder()?)? {
        shares[find(subscriber.number).0].push(subscriber);
    }
    let mut scripts = vec![Vec::new(); count];
    for action in setting.plan.actions(part) {
        let (board, place) = find(action.device);
        scripts[board].push((place, action));
    }
    let (mut boards, mut threads) = (Vec::new(), Vec::new());
    for share in shares {
        let (setting, recorder) = (setting.clone(), record.recorder()?);
        let (board, orders) = mpsc::channel();
        boards.push(board);
        threads.push(thread::spawn(move || {
            Board::run(setting, share, recorder, &orders)
                .expect("a board has the sockets it needs");
        }));
    }

    let say = |answer| cue::write(&mut io::stdout().lock(), &Word::Answer(answer));
    let mut zero = Zero(Instant::now());
    say(Answer::Done)?;
    loop {
        match cue::read(&mut cues)? {
            Cue::Play(moment) => {
                zero = Zero(moment.into());
                for (board, script) in boards.iter().zip(scripts.drain(..)) {
                    board.send(Order::Play(zero, script))?;
                }
                say(Answer::Done)?;
            }
            Cue::Count => {
                let (answer, answers) = mpsc::channel();
                boards.iter().try_for_each(|board| board.send(Order::Count(answer.clone())))?;
                say(Answer::Counted(answers.iter().take(count).collect()))?;
            }
            Cue::Stop { ended } => {
                boards.iter().try_for_each(|board| board.send(Order::Stop))?;
                threads.drain(..).for_each(|thread| thread.join().expect("none panics"));
                record.finish(zero.0, ended.into())?;
                say(Answer::Done)?;
            }
            Cue::Finish => {
                let findings = Findings { lag_p99: setting.lag.p99(), ..Findings::default() };
                return Ok(say(Answer::Finished(findings))?);
            }
            _ => bail!("a peer has no keys to set up"),
        }
    }
}

/// Makes the part's devices. The checker knows members by their epochs, so each is put on record as
/// being in its groups' epoch 0, which never ends.
fn seat(setting: &Setting, part: Part, mut recorder: Recorder) -> anyhow::Result<Vec<Subscriber>> {
    let Setting { plan, site, .. } = setting;
    let own = plan.devices_of(part);
    let mut seats = vec![Vec::new(); own.len()];
    for (id, group) in (0..).map(GroupId).zip(plan.groups()) {
        let (name, roster) = (Digest::of(&id.0.to_le_bytes()), group.founders.iter().copied());
        let roster = roster.collect();
        let entry =
            Entry { epoch: 0, commit: name, secret: name, roster, removal: false, leaf: name };
        let entered = Event::Entered(Box::new(entry));
        for &member in group.founders.iter().filter(|member| own.contains(&member.0)) {
            recorder.record(Instant::now(), member, id, &entered);
            seats[(member.0 - own.start) as usize].push((id, site.stream(plan, id)));
        }
    }
    recorder.finish()?;
    let devices = own.map(DeviceId).zip(seats);
    Ok(devices.map(|(number, seats)| Subscriber::new(number, seats.into_iter())).collect())
}
