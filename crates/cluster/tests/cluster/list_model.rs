//! Every short history of the list of nodes, against the rules under which an image starts unaided.
//!
//! [The other model](crate::model) shows that a cold start of today's list loses nothing. This one
//! asks whether an earlier list could start beside it. A day passes in one step, and an entry
//! reaches only a bare majority, so that as few disks as possible must be put back to forget it.
//!
//! A minority of old disks must start nothing whatever their clocks show. Relays that have been
//! replaced are stopped by their list's expiry, which devices' clocks show if their own do not.
//!
//! The model is written apart from the code. Each of its rules is also taken away in turn.

use std::ops::Range;

use stateright::{Checker, HasDiscoveries, Model, Property};

const NODES: usize = 7;
const DAYS: u8 = 2;
const MINORITY: &str = "a minority of old disks starts no earlier list";
const STRANGERS: &str = "no list starts that does not know most of today's voters";

#[derive(Clone, Debug, Hash, PartialEq)]
struct List {
    voters: Range<usize>,
    /// The voters once the change is complete.
    next: Range<usize>,
    date: u8,
    /// Which of those have been listed only today.
    is_new: [bool; NODES],
    /// The lowest cap that has been given up since the last promise.
    earlier_cap: Option<usize>,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    today: u8,
    log: Vec<List>,
    /// How much of the log each disk has.
    known: [usize; NODES],
    /// The operator has promised to start no list before this place in the log.
    promised: usize,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Sleep,
    /// Each entry goes to the majority with the lowest ids, or to that with the highest.
    Renew(bool),
    Order(Range<usize>, bool),
    Promise(bool),
    Complete(bool),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    ListsExpire,
    WaitForAPromise,
    CapsNeverExpire,
    KeepTheLowestCap,
    NoCapWhileOutgrowingIt,
    WaitForNewNodes,
}

#[derive(Clone, Copy)]
struct Lists {
    nodes: usize,
    entries: usize,
    /// Whether the oldest nodes may leave, besides the newest.
    replaces: bool,
    without: Option<Rule>,
}

impl List {
    fn members(&self) -> impl Iterator<Item = usize> {
        (0..NODES).filter(|it| self.voters.contains(it) || self.next.contains(it))
    }
}

impl Lists {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn cap(&self, list: &List) -> Option<usize> {
        let most = 2 * (list.voters.len() / 2 + 1);
        (list.next.len() <= most || !self.keeps(Rule::NoCapWhileOutgrowingIt)).then_some(most)
    }

    /// The earlier lists that would start unaided if their clocks went back, each with how many disks
    /// must go back for that.
    fn images<'a>(&self, state: &'a State) -> impl Iterator<Item = (&'a List, usize)> {
        let earlier = state.log[..state.log.len() - 1].iter().enumerate();
        earlier
            .skip(state.promised)
            .filter(|(_, list)| self.cap(list).is_some())
            .map(|(at, list)| (list, list.members().filter(|it| state.known[*it] > at + 1).count()))
    }

    fn may_complete(&self, list: &List) -> bool {
        let new = list.next.clone().filter(|it| list.is_new[*it]).count();
        list.next != list.voters
            && (2 * new <= list.next.len() || !self.keeps(Rule::WaitForNewNodes))
            && (list.earlier_cap.is_none_or(|cap| list.next.len() <= cap)
                || !self.keeps(Rule::WaitForAPromise))
    }
}

impl Model for Lists {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let founded = |size| State {
            today: 0,
            log: vec![List {
                voters: 0..size,
                next: 0..size,
                date: 0,
                is_new: [false; NODES],
                earlier_cap: None,
            }],
            known: std::array::from_fn(|node| usize::from(node < size)),
            promised: 0,
        };
        (1..=4).map(founded).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let List { voters, next, .. } = &state.log[state.log.len() - 1];
        actions.extend((state.today < DAYS).then_some(Action::Sleep));
        for is_low in [true, false].into_iter().filter(|_| state.log.len() < self.entries) {
            actions.extend([Action::Renew, Action::Promise, Action::Complete].map(|it| it(is_low)));
            // A change that is under way can only be called off.
            let is_open = |it: &Range<usize>| it != next && (next == voters || it == voters);
            let lists = (voters.start..=if self.replaces { voters.end } else { 0 })
                .flat_map(|start| (start + 1..=self.nodes).map(move |end| start..end));
            actions.extend(lists.filter(is_open).map(|it| Action::Order(it, is_low)));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (mut state, old) = (last.clone(), last.log.last()?);
        let mut list = List { date: state.today, ..old.clone() };
        if old.date < state.today {
            list.is_new = [false; NODES];
            list.earlier_cap.take_if(|_| !self.keeps(Rule::CapsNeverExpire));
        }
        let is_low = match action {
            Action::Sleep => return Some(State { today: state.today + 1, ..state }),
            Action::Renew(is_low) => (old.date < state.today).then_some(is_low)?,
            Action::Order(next, is_low) => {
                next.clone()
                    .filter(|it| !old.voters.contains(it))
                    .for_each(|it| list.is_new[it] = true);
                list.next = next;
                is_low
            }
            Action::Promise(is_low) => {
                list.earlier_cap.take_if(|cap| list.next.len() > *cap)?;
                state.promised = state.log.len();
                is_low
            }
            Action::Complete(is_low) => {
                list.voters = self.may_complete(old).then(|| old.next.clone())?;
                is_low
            }
        };
        if let Some(cap) = self.cap(old).filter(|it| self.cap(&list) != Some(*it)) {
            let lowest = list.earlier_cap.filter(|_| self.keeps(Rule::KeepTheLowestCap));
            list.earlier_cap = Some(lowest.map_or(cap, |it| it.min(cap)));
        }
        for Range { start, end } in [old.voters.clone(), list.voters.clone()] {
            let majority = (end - start) / 2 + 1;
            let quorum = if is_low { start..start + majority } else { end - majority..end };
            state.known[quorum].fill(state.log.len() + 1);
        }
        state.log.push(list);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn voters(state: &State) -> Range<usize> {
            state.log[state.log.len() - 1].voters.clone()
        }
        vec![
            Property::always(MINORITY, |lists: &Self, state: &State| {
                lists.images(state).all(|(_, old_disks)| 2 * old_disks >= voters(state).len())
            }),
            Property::always(STRANGERS, |lists: &Self, state: &State| {
                let is_current =
                    |list: &List| list.date == state.today || !lists.keeps(Rule::ListsExpire);
                lists.images(state).filter(|(list, _)| is_current(list)).all(|(list, _)| {
                    let known = list.members().filter(|it| voters(state).contains(it));
                    2 * known.count() >= voters(state).len()
                })
            }),
            Property::sometimes("one node grows to the most", |lists: &Self, state: &State| {
                state.log[0].voters.len() == 1 && voters(state).len() == lists.nodes
            }),
            Property::sometimes("every founder is replaced", |lists: &Self, state: &State| {
                !lists.replaces || voters(state).start >= state.log[0].voters.end
            }),
        ]
    }
}

const REPLACING: Lists = Lists { nodes: 5, entries: 6, replaces: true, without: None };
const GROWING: Lists = Lists { nodes: NODES, entries: 7, replaces: false, without: None };

fn check(lists: Lists) -> impl Checker<Lists> {
    let checker = lists.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("without {:?}: {} states", lists.without, checker.unique_state_count());
    checker
}

#[test]
fn no_earlier_list_starts_unaided() {
    check(REPLACING).assert_properties();
    check(GROWING).assert_properties();
}

#[test]
fn each_rule_of_the_cap_is_needed() {
    use Rule::*;
    for rule in [WaitForAPromise, CapsNeverExpire, KeepTheLowestCap, NoCapWhileOutgrowingIt] {
        let checker = check(Lists { without: Some(rule), ..GROWING });
        println!("{:?}", checker.assert_any_discovery(MINORITY).into_actions());
    }
    for rule in [ListsExpire, WaitForNewNodes] {
        check(Lists { without: Some(rule), ..REPLACING }).assert_any_discovery(STRANGERS);
    }
}
