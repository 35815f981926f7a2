//! Reaching the nodes, and answering the operator.

use std::collections::BTreeSet;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_relay::admin::{Decree, NodeState, Operator, Order, OrderError, Status};
use hawser_relay::federation::{Directory, Federation, Member};
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::reconcile;
use crate::exit::{Stop, usage};

/// The time between two looks at a change.
const PAUSE: Duration = Duration::from_millis(300);

pub(super) struct Console {
    pub(super) directory: Directory,
    pub(super) operator: Operator,
    json: bool,
    /// Nodes that surveys leave out, since each would wait for their timeout.
    silent: Vec<String>,
    /// When to give up waiting.
    deadline: Option<Instant>,
    /// Whether the directory's conflict was first met in an outage, and so has been let pass.
    tolerates_conflict: bool,
}

/// What each node said when all were asked at once.
pub(super) struct Survey(pub(super) Vec<(Member, Result<Status, OrderError>)>);

impl Console {
    pub(super) fn new(directory: Directory, json: bool) -> Result<Self> {
        let operator = Operator::load(&directory).context("cannot act as the operator")?;
        Ok(Self::acting_as(operator, directory, json))
    }

    pub(super) fn acting_as(operator: Operator, directory: Directory, json: bool) -> Self {
        let (silent, deadline, tolerates_conflict) = Default::default();
        Self { directory, operator, json, silent, deadline, tolerates_conflict }
    }

    pub(super) fn with_timeout(self, timeout: Option<Duration>) -> Self {
        Self { deadline: timeout.and_then(|it| Instant::now().checked_add(it)), ..self }
    }

    /// Waits before the next look, unless the operator's time is up.
    pub(super) fn pause(&self) -> Result<()> {
        self.check_deadline()?;
        thread::sleep(PAUSE);
        Ok(())
    }

    /// Fails if the operator's time is up.
    pub(super) fn check_deadline(&self) -> Result<()> {
        ensure!(self.deadline.is_none_or(|it| Instant::now() < it), Stop::GaveUp);
        Ok(())
    }

    /// Notes what the cluster has made of a node. A directory that is read-only does not undo that.
    pub(super) fn set_listed(&mut self, name: &str, listed: bool) {
        if let Err(error) = self.directory.set_listed(name, listed) {
            eprintln!("federation.toml is out of date: {error}.");
        }
    }

    pub(super) fn operator_expires_s(&self) -> u64 {
        self.operator.expires_s()
    }

    pub(super) fn order<T: DeserializeOwned>(
        &self,
        node: &Member,
        order: &Order,
    ) -> Result<T, OrderError> {
        self.operator.order(node, order)
    }

    /// Gives a decree to shard 0's leader until it is saved.
    pub(super) fn decree(&self, decree: Decree) -> Result<()> {
        let order = Order::Decree(decree);
        loop {
            let survey = self.survey(&[]);
            let leaders = survey.statuses().filter_map(|it| it.shards.first()?.leader.as_ref());
            let leaders = BTreeSet::from_iter(leaders);
            for leader in leaders.into_iter().filter_map(|it| self.directory.federation.node(it)) {
                match self.order(leader, &order) {
                    Ok(true) => return Ok(()),
                    Err(refusal @ OrderError::Refused(_)) => return Err(refusal.into()),
                    Ok(false) | Err(OrderError::Unanswered(_)) => {}
                }
            }
            self.pause()?;
        }
    }

    /// Surveys the cluster, and brings the directory up to date with it.
    pub(super) fn reconcile(&mut self, others: &[String]) -> Result<Survey> {
        loop {
            let survey = self.survey(others);
            let Ok((_, view)) = survey.best() else { return Ok(survey) };
            let federation = &self.directory.federation;
            let updates = reconcile::updates(federation, view, |it| survey.of(&it.name).is_some());
            if updates.is_empty() {
                return Ok(survey);
            }
            self.directory.update(&updates)?;
            let news = updates.iter().map(|it| it.name.clone()).filter(|it| !others.contains(it));
            match (self.directory.save(), Vec::from_iter(news).join(", ")) {
                (Ok(()), news) if news.is_empty() => {}
                (Ok(()), news) => eprintln!("Updated federation.toml from the cluster: {news}."),
                // A directory that is read-only must not keep an operator from the cluster.
                (Err(error), _) => eprintln!("federation.toml is out of date: {error}."),
            }
        }
    }

    /// Like [`Console::reconcile`], but a conflict is an error. Changes are ordered only after this.
    /// One that is not about these nodes must not keep an operator from ending an outage.
    pub(super) fn checked_survey(&mut self, others: &[String]) -> Result<Survey> {
        let survey = self.reconcile(others)?;
        let view = survey.best().ok().map(|(_, view)| view);
        let federation = &self.directory.federation;
        if let Some(view) = view
            && let Some(conflict) = reconcile::conflict(federation, view)
        {
            let is_named =
                reconcile::clashing(federation, view).any(|it| others.contains(&it.name));
            if is_named || view.ready && !self.tolerates_conflict {
                return Err(usage(conflict));
            }
            if !std::mem::replace(&mut self.tolerates_conflict, true) {
                eprintln!("Warning: {conflict}");
            }
        }
        Ok(survey)
    }

    /// Leaves out of the next surveys the nodes that did not answer this one, and that the cluster
    /// does not hear from either. Calling this after each survey takes them back when they return.
    pub(super) fn skip_silent(&mut self, survey: &Survey) {
        let view = survey.best().ok().map(|(_, view)| view).filter(|view| view.ready);
        let down = view.iter().flat_map(|view| &view.nodes).filter(|node| !node.live);
        let silent = down.filter(|node| survey.of(&node.name).is_none());
        self.silent = silent.map(|node| node.name.clone()).collect();
    }

    /// Asks the listed nodes, and these others, for their status. If none is ready, it adds any of
    /// the rest that is: the cluster may have completed their addition after the command had ended.
    pub(super) fn survey(&self, others: &[String]) -> Survey {
        let nodes = self.directory.federation.nodes.iter();
        let nodes = nodes.filter(|node| !self.silent.contains(&node.name));
        let is_wanted = |node: &&Member| node.listed || others.contains(&node.name);
        let mut survey = self.ask(nodes.clone().filter(is_wanted));
        if !survey.statuses().any(|it| it.ready) {
            survey.add_ready(self.ask(nodes.filter(|node| !is_wanted(node))));
        }
        survey
    }

    /// Asks just these nodes for their status, at the addresses given.
    pub(super) fn ask<'a>(&self, nodes: impl Iterator<Item = &'a Member>) -> Survey {
        thread::scope(|scope| {
            let ask = |node: &Member| (node.clone(), self.status(node));
            let asked: Vec<_> = nodes.map(|node| scope.spawn(move || ask(node))).collect();
            Survey(asked.into_iter().map(|it| it.join().expect("asking does not panic")).collect())
        })
    }

    fn status(&self, node: &Member) -> Result<Status, OrderError> {
        let status: Status = self.order(node, &Order::Status)?;
        match status.uid == node.uid {
            true => Ok(status),
            false => Err(OrderError::Refused("another node of that name answers there".into())),
        }
    }

    /// A node that is up to date.
    pub(super) fn ready_node(&self) -> Result<Member> {
        let survey = self.survey(&[]);
        let (node, status) = survey.best()?;
        ensure!(status.takes_devices(), "no node is ready; see `hawser admin status`");
        Ok(node.clone())
    }

    pub(super) fn say(&self, json: Value, text: impl AsRef<str>) -> Result<()> {
        crate::output::say(self.json, json, text)
    }
}

impl Survey {
    /// Adds those of another survey's nodes that take devices.
    pub(super) fn add_ready(&mut self, other: Self) {
        self.0.extend(other.0.into_iter().filter(|(_, it)| it.as_ref().is_ok_and(|it| it.ready)));
    }

    pub(super) fn is_edge_revoked(&self, name: &str) -> bool {
        self.statuses().any(|it| it.revoked_edges.contains(name))
    }

    pub(super) fn of(&self, name: &str) -> Option<&Status> {
        self.0.iter().find(|(node, _)| node.name == name)?.1.as_ref().ok()
    }

    pub(super) fn statuses(&self) -> impl Iterator<Item = &Status> + Clone {
        self.0.iter().filter_map(|(_, status)| status.as_ref().ok())
    }

    /// Whether any node knows that some history cannot be read.
    pub(super) fn finds_history_unreadable(&self) -> bool {
        self.statuses().any(Status::is_history_unreadable)
    }

    /// Two nodes that take devices but have different lists of nodes, the older list's first.
    pub(super) fn disagreement(&self) -> Option<[&Status; 2]> {
        let list = |view: &Status| {
            let nodes = view.nodes.iter().map(|node| (node.entry.uid, node.standing));
            (view.list_version, Vec::from_iter(nodes))
        };
        let ready = || self.statuses().filter(|it| it.takes_devices());
        let newest = ready().max_by_key(|view| view.list_version)?;
        let other = ready().filter(|view| list(view) != list(newest));
        Some([other.min_by_key(|view| view.list_version)?, newest])
    }

    /// Whether some node holds an order that declares this one dead, which the list has yet to show.
    pub(super) fn is_declared_dead(&self, name: &String) -> bool {
        self.statuses().any(|it| it.declared_dead.contains(name))
    }

    /// The node whose view is most to be trusted.
    pub(super) fn best(&self) -> Result<(&Member, &Status)> {
        let answers =
            self.0.iter().filter_map(|(node, status)| Some((node, status.as_ref().ok()?)));
        // A node that was never added knows only its own configuration, and can pass no order on.
        let answers = answers.filter(|(node, status)| node.listed || status.list_version > 0);
        let best = answers.max_by_key(|(node, status)| {
            let applied: u64 = status.shards.iter().map(|shard| shard.applied).sum();
            (
                status.ready,
                status.serving,
                node.listed,
                status.list_version,
                status.spare_nodes,
                applied,
            )
        });
        best.ok_or_else(|| {
            let why = self
                .0
                .iter()
                .filter_map(|(node, it)| Some(format!("{}: {}", node.name, it.as_ref().err()?)));
            anyhow::Error::from(Stop::Offline).context(why.take(3).collect::<Vec<_>>().join("; "))
        })
    }
}

/// The nodes that are joining. They are members, though the directory does not list them yet.
pub(super) fn joiners<'a>(
    federation: &'a Federation,
    view: &Status,
) -> impl Iterator<Item = &'a Member> {
    let joining = || view.nodes.iter().filter(|node| node.standing == NodeState::Joining);
    federation.nodes.iter().filter(move |it| !it.listed && joining().any(|n| n.entry.uid == it.uid))
}

pub(super) fn member<'a>(federation: &'a Federation, name: &str) -> Result<&'a Member> {
    federation.node(name).ok_or_else(|| usage(format!("no node is named {name}")))
}
