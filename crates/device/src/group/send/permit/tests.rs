//! Every class of message against every reason.

use super::*;

const PLAIN: UserMessage =
    UserMessage { id: 3, after: 5, is_being_edited: false, awaits_file: false, needs_admin: false };
/// The columns of [`RULES`].
const CLASSES: [Class; 7] = [
    Class::User(PLAIN),
    Class::Label { is_queued: false },
    Class::Answer,
    Class::Label { is_queued: true },
    Class::Evidence,
    Class::Want,
    Class::WithdrawnAnswer,
];

type Rule = (fn(&mut SendFacts), Wait, &'static str);

/// Each fact, the reason that it gives, and an `x` for each class that it stops.
const RULES: [Rule; 19] = [
    (|it| it.has_revoked_member = true, Wait::Revocation, "xxx...."),
    (|it| it.has_departing_member = true, Wait::Removal, "xxx...."),
    (|it| it.first_removal = Some(5), Wait::Removal, "xxx...."),
    (|it| it.first_removal = Some(6), Wait::Removal, ".xx...."),
    (|it| it.first_addition = Some((5, 2)), Wait::Addition, "xxx...."),
    (|it| it.first_addition = Some((5, 3)), Wait::Addition, ".xx...."),
    (|it| it.first_addition = Some((6, 3)), Wait::Addition, ".xx...."),
    (|it| it.is_unconfirmed = true, Wait::Unconfirmed, "xxxxxxx"),
    (|it| it.is_rolled_back = true, Wait::RolledBack, "xxxxxxx"),
    (|it| it.is_paused = true, Wait::Paused, "xxxxxxx"),
    (|it| it.is_offline = true, Wait::Offline, "xxxxxxx"),
    (|it| it.is_creating = true, Wait::Creation, "xxxxxxx"),
    (|it| it.lacks_keys = true, Wait::NoKeys, "xxxxxxx"),
    (|it| it.has_backlog = true, Wait::Backlog, "xxxxxxx"),
    (|it| it.is_checking_members = true, Wait::MemberCheck, "xxx...."),
    (|it| it.is_seating = true, Wait::Seating, "xx....."),
    (|it| it.may_lose_right = true, Wait::Succession, "xx....."),
    (|it| it.right = Right::Undecided, Wait::Succession, "xx.xx.."),
    (|it| it.may_be_copy = true, Wait::KeyUpdate, "xxxxxxx"),
];

fn facts(rules: &[&Rule]) -> SendFacts {
    let mut facts = SendFacts::default();
    rules.iter().for_each(|(set, ..)| set(&mut facts));
    facts
}

fn reason((_, wait, stops): &Rule, column: usize) -> Option<Wait> {
    (stops.as_bytes()[column] == b'x').then_some(*wait)
}

#[test]
fn each_reason_stops_exactly_its_classes() {
    for (column, class) in CLASSES.into_iter().enumerate() {
        assert!(permit(&SendFacts::default(), class).is_ok());
        for rule in &RULES {
            let expected = reason(rule, column).map(Blocked::Wait);
            assert_eq!(permit(&facts(&[rule]), class).err(), expected, "{class:?}");
        }
    }
}

#[test]
fn no_reason_cancels_another_and_the_first_is_given() {
    let changes = |rule| {
        let facts = facts(&[rule]);
        [facts.first_removal.is_some(), facts.first_addition.is_some()]
    };
    for (column, class) in CLASSES.into_iter().enumerate() {
        for (one, other) in RULES.iter().flat_map(|one| RULES.iter().map(move |it| (one, it))) {
            // One would overwrite the other.
            if changes(one) == [false; 2] || changes(one) != changes(other) {
                let first = reason(one, column).into_iter().chain(reason(other, column)).min();
                let facts = facts(&[one, other]);
                assert_eq!(permit(&facts, class).err(), first.map(Blocked::Wait), "{facts:?}");
                assert_eq!(may_queue(&facts, class), matches!(first, None | Some(Wait::KeyUpdate)));
            }
        }
    }
}

#[test]
fn a_message_waits_for_its_own_file_and_correction() {
    let judge = |message| permit(&SendFacts::default(), Class::User(message)).err();
    assert_eq!(
        judge(UserMessage { awaits_file: true, ..PLAIN }),
        Some(Blocked::Wait(Wait::Upload))
    );
    let edited = UserMessage { is_being_edited: true, ..PLAIN };
    assert_eq!(judge(edited), Some(Blocked::Wait(Wait::Editing)));
}

#[test]
fn only_recovery_goes_without_the_right_to_post() {
    let facts = SendFacts { right: Right::None, ..SendFacts::default() };
    for (class, mark) in CLASSES.into_iter().zip("xx.xx..".chars()) {
        let expected = (mark == 'x').then_some(Blocked::Never(Forbidden::Posting));
        assert_eq!(permit(&facts, class).err(), expected, "{class:?}");
    }
}

#[test]
fn nothing_is_refused_by_a_policy_that_may_be_out_of_date() {
    for rule in RULES.iter().filter(|(.., stops)| !stops.contains('.')) {
        let facts = SendFacts { right: Right::None, ..facts(&[rule]) };
        assert_eq!(permit(&facts, Class::User(PLAIN)).err(), Some(Blocked::Wait(rule.1)));
    }
}

#[test]
fn anothers_message_is_deleted_only_by_one_who_is_an_admin_when_nothing_else_is_in_the_way() {
    let deletion = Class::User(UserMessage { needs_admin: true, ..PLAIN });
    let member = SendFacts::default();
    assert_eq!(permit(&member, deletion).err(), Some(Blocked::Never(Forbidden::Moderating)));
    assert!(permit(&SendFacts { right: Right::Moderate, ..member }, deletion).is_ok());
    let held = SendFacts { has_departing_member: true, ..member };
    assert_eq!(permit(&held, deletion).err(), Some(Blocked::Wait(Wait::Removal)));
}
