//! Starts this machine's crowds, and cues them all together.

use std::io::BufReader;
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, bail};
use hawser_checker::Record;
use hawser_workload::{GroupId, Part, Plan};

use crate::census::Census;
use crate::cores::Cores;
use crate::cue::{self, Answer, Casting, Cue, Findings, Word};
use crate::process::{self, Process, Usage};
use crate::progress::Phase;

/// Leaves descriptors for phones that are trying a second relay.
const PHONES_PER_100_DESCRIPTORS: u64 = 65;

/// Lets a fault wait for a phone to send a commit.
#[derive(Clone, Default)]
pub(crate) struct CommitWatch(Arc<Mutex<Vec<Watcher>>>);

type Watcher = (GroupId, mpsc::Sender<()>);

impl CommitWatch {
    /// Hears of the group's next commit.
    pub(crate) fn next(&self, group: GroupId) -> mpsc::Receiver<()> {
        let (sender, receiver) = mpsc::channel();
        self.0.lock().expect("a panic ends the process").push((group, sender));
        receiver
    }

    fn announce(&self, group: GroupId) {
        let mut waiting = self.0.lock().expect("a panic ends the process");
        for (_, sender) in waiting.extract_if(.., |(watched, _)| *watched == group) {
            let _ = sender.send(());
        }
    }
}

pub(crate) struct Conductor {
    crowds: Vec<(Process, ChildStdin)>,
    /// `None` when a crowd has died.
    answers: mpsc::Receiver<Option<Answer>>,
    pub(crate) commits: CommitWatch,
    /// How long a cue may take.
    timeout: Duration,
}

impl Conductor {
    /// Shares out the devices of `casting.part`, and waits until their phones are made.
    pub(crate) fn start(plan: &Plan, casting: &Casting, cores: &Cores) -> anyhow::Result<Self> {
        let _phase = Phase::begin("Dealing keys");
        Self::start_as("crowd", plan, casting, cores)
    }

    /// Likewise, with crowds that run this subcommand.
    pub(crate) fn start_as(
        role: &str,
        plan: &Plan,
        casting: &Casting,
        cores: &Cores,
    ) -> anyhow::Result<Self> {
        Record::clear(&casting.out)?;
        let _ = fs::remove_dir_all(casting.out.join("wire"));
        fs::create_dir_all(casting.out.join("wire"))?;

        let (index, parts) = casting.part;
        let devices = plan.devices_of(Part { index, count: parts }).len() as u64;
        let online = (devices as f64 * plan.workload().population.online) as u64;
        let connected = casting.shift.map_or(devices, |shift| devices.min(online + shift as u64));
        let each = process::descriptor_allowance() * PHONES_PER_100_DESCRIPTORS / 100;
        let count = connected.div_ceil(each).max(1) as u32;
        let (answer, answers) = mpsc::channel();
        let timeout = Duration::from_secs(120 + plan.devices().len() as u64 / 200);
        let mut conductor =
            Self { crowds: Vec::new(), answers, commits: Default::default(), timeout };
        for crowd in 0..count {
            let mut command = Command::new("/proc/self/exe");
            command.arg(role).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut process = Process::spawn(command, cores).context("starting a crowd")?;
            let mut cues = process.child.stdin.take().expect("it is piped");
            let mut words = BufReader::new(process.child.stdout.take().expect("it is piped"));
            let part = (index * count + crowd, parts * count);
            let cores = casting.cores.div_ceil(count as usize);
            let shift = casting.shift.map(|size| size.div_ceil(count as usize));
            cue::write(&mut cues, &Casting { part, cores, shift, ..casting.clone() })?;
            conductor.crowds.push((process, cues));

            let (answer, commits) = (answer.clone(), conductor.commits.clone());
            thread::spawn(move || {
                loop {
                    match cue::read(&mut words) {
                        Ok(Word::Commit(group)) => commits.announce(group),
                        Ok(Word::Answer(last @ Answer::Finished(_))) => {
                            return answer.send(Some(last)).ok();
                        }
                        Ok(Word::Answer(next)) => answer.send(Some(next)).ok()?,
                        Err(_) => return answer.send(None).ok(),
                    }
                }
            });
        }
        conductor.collect()?;
        Ok(conductor)
    }

    fn collect(&self) -> anyhow::Result<Vec<Answer>> {
        let one = |_| match self.answers.recv_timeout(self.timeout) {
            Ok(Some(answer)) => Ok(answer),
            Err(RecvTimeoutError::Timeout) => bail!("not done after {:?}", self.timeout),
            _ => bail!("a process of phones died"),
        };
        self.crowds.iter().map(one).collect()
    }

    fn broadcast(&mut self, value: &Cue) -> anyhow::Result<()> {
        let sent = self.crowds.iter_mut().try_for_each(|(_, cues)| cue::write(cues, value));
        sent.context("a process of phones died")
    }

    /// Waits until every crowd has carried it out.
    pub(crate) fn cue(&mut self, cue: &Cue) -> anyhow::Result<Vec<Answer>> {
        self.broadcast(cue)?;
        self.collect()
    }

    pub(crate) fn count(&mut self) -> anyhow::Result<Census> {
        let answers = self.cue(&Cue::Count)?.into_iter();
        let census =
            |answer| if let Answer::Counted(census) = answer { Some(census) } else { None };
        Ok(answers.filter_map(census).collect())
    }

    /// What the load generator has used so far, this process included.
    pub(crate) fn usage(&self) -> Usage {
        self.crowds.iter().map(|(process, _)| process.usage()).chain([Usage::own()]).sum()
    }

    pub(crate) fn finish(mut self) -> anyhow::Result<Findings> {
        let mut all = Findings::default();
        for answer in self.cue(&Cue::Finish)? {
            if let Answer::Finished(findings) = answer {
                all.merge(findings);
            }
        }
        Ok(all)
    }
}
