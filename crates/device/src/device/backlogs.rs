//! The order in which a device that is far behind takes its groups' backlogs.
//!
//! Every answer waits behind the records that are on their way. So once the relay has suspended any
//! group, every group's missing commits are fetched before the suspended ones are followed again.
//! The commits that are nearest to expiring go first, since the connection may end at any moment.
//! A group's backlog also waits for the answer to a leave, which tells the application whether to store it.
//!
//! The relays keep commits for years, so none of that is worth a user's wait. While an *open* group has
//! a backlog, commits are fetched only for a lookahead, and the relay is told to serve that group first.
//! A group is open if the user is looking at it, or has queued something in it, however little it lacks.

use hawser_protocol::GroupId;
use hawser_protocol::limits::OPEN_GROUPS;

use super::Device;
use super::window::Backlog;

/// How many groups fetch commits at once. A relay refuses a person more ranged reads than this.
const FETCHES_AT_ONCE: usize = 4;
/// A backlog is old after this fraction of the retention period: two days of 30.
const OLD_DIVISOR: u64 = 15;

impl Device {
    /// Says which group the user is looking at, if any. Its backlog then comes before all others',
    /// still in order. The relay learns which it is, but only while it has a backlog.
    pub fn set_open_group(&mut self, group: Option<GroupId>, now_ms: u64) {
        self.set_time(now_ms);
        self.work.set_opened(group);
        if let Some(id) = group {
            self.tell(id, |group, _| group.follow_from(0));
        }
        self.settle();
    }

    /// Has each group with a long backlog learn its [latest name](crate::GroupView::latest_name) from
    /// its commits alone. That applies them twice, so ask only when a name is needed and not known.
    pub fn look_ahead(&mut self, now_ms: u64) {
        self.set_time(now_ms);
        self.groups.values_mut().for_each(|it| it.look_ahead(self.cx.connected));
        self.work.set_awaits_commits(true);
        self.size_pages();
        self.settle();
    }

    /// The greatest age that an unread record of a group may have, or `None` if there is nothing to read.
    /// It is lost once it is as old as the [retention period](Self::retention).
    pub fn unread_age_ms(&self, group: GroupId) -> Option<u64> {
        self.groups.get(&group)?.unread_age_ms(&self.cx)
    }

    /// How long the relays keep a record at present.
    pub fn kept_ms(&self) -> u64 {
        self.retention().kept_ms(self.cx.log_ms())
    }

    pub(super) fn may_have_old_backlog(&self) -> bool {
        let old_ms = self.kept_ms() / OLD_DIVISOR;
        let mut followed = self.groups.values().filter(|it| !it.is_paused());
        followed.any(|it| it.unread_age_ms(&self.cx) > Some(old_ms))
    }

    /// Divides the receive window among the groups that fetch commits at once.
    pub(super) fn size_pages(&mut self) {
        if !self.work.awaits_commits() {
            return;
        }
        let unsettled = self.work.unsettled().iter().filter_map(|id| self.groups.get(id));
        let sharers =
            unsettled.filter(|it| it.lacks_commits()).take(FETCHES_AT_ONCE).count().max(1);
        self.cx.link.page_bytes = self.window.size_bytes() / sharers as u64;
    }

    /// Credit waits for the disk like any request, so a slow disk slows the relay.
    pub(super) fn give_credit(&mut self) {
        let group = |id: &GroupId| self.groups.get(id);
        let mut unsettled = self.work.unsettled().iter().filter_map(group);
        let mut busy = self.work.operations().iter().filter_map(group);
        let backlog = unsettled.any(|it| it.may_have_backlog()).then(|| {
            if self.work.awaits_commits() {
                Backlog::BehindCommits
            } else if busy.any(|it| it.has_message_behind_backlog()) {
                Backlog::Awaited
            } else {
                Backlog::Plain
            }
        });
        let open = self.open_groups();
        let bytes = self.window.take_credit(self.cx.config.credit_bytes, backlog);
        if let Some(credit) = self.window.announce(bytes, open, self.push.is_asleep()) {
            self.cx.output.request(credit.into());
        }
    }

    /// The open groups to list: the one in view, and then those that lack least. Each stays listed for
    /// the reply, whose answer would wait behind other backlogs. Beside a long backlog, so would that of
    /// a group which lacks nothing, as a record that finds no credit is served as history.
    fn open_groups(&self) -> Vec<GroupId> {
        let waiting = self.work.open().filter_map(|id| Some((id, self.groups.get(&id)?)));
        let mut waiting = Vec::from_iter(waiting.filter(|(_, it)| it.is_user_waiting()));
        let mut unsettled = self.work.unsettled().iter().filter_map(|id| self.groups.get(id));
        let has_rival = !waiting.is_empty() && unsettled.any(|it| it.is_far_behind());
        let is_queued = |id: &GroupId| self.work.operations().contains(id);
        waiting.retain(|(id, it)| {
            it.lacks() > 0 || self.window.has_listed(*id) || (has_rival && is_queued(id))
        });
        waiting.sort_by_key(|(id, it)| (Some(*id) != self.work.opened(), it.lacks()));
        let mut open = Vec::from_iter(waiting.into_iter().take(OPEN_GROUPS).map(|(id, _)| id));
        open.sort_unstable();
        open
    }

    pub(super) fn advance_backlogs(&mut self) {
        if !self.work.awaits_commits() {
            return;
        }
        self.work.set_awaits_commits(false);
        // A stranger's group waits for the accepted ones, and never they for it.
        let mut fetching = 0;
        let is_awaited = |id: GroupId| self.groups.get(&id).is_some_and(|it| it.may_have_backlog());
        let is_user_waiting = self.work.open().any(is_awaited);
        for is_accepted in [true, false] {
            let is_due = |id: &_| {
                self.groups.get(id).is_some_and(|it| it.consent.request().is_none() == is_accepted)
            };
            let mut due = Vec::from_iter(self.work.unsettled().iter().copied().filter(is_due));
            due.sort_by_cached_key(|id| self.groups[id].commits_kept_until_ms());
            let mut fetchers = due.clone();
            if is_user_waiting {
                fetchers.retain(|id| !self.groups.get_mut(id).is_some_and(|it| it.stop_prefetch()));
            }
            fetching += fetchers.iter().filter(|id| self.groups[id].is_prefetching()).count();
            for id in &fetchers {
                if fetching < FETCHES_AT_ONCE
                    && self.groups.get_mut(id).is_some_and(|it| it.begin_prefetch())
                {
                    fetching += 1;
                    self.advance_group(*id);
                }
            }
            for id in due {
                let Some(group) = self.groups.get_mut(&id).filter(|it| it.is_feed_suspended())
                else {
                    continue;
                };
                if fetching == 0 && !group.awaits_leave() {
                    group.resume_feed();
                    self.advance_group(id);
                }
            }
        }
        self.work.set_awaits_commits(fetching > 0);
    }
}
