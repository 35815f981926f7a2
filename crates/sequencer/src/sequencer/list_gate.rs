//! Keeping what cannot change a device list out of the log, and judging it cheaply.
//!
//! Every node replays an account's list to apply an entry of it. An entry that the leader's own copy
//! of the list accepts is therefore the only kind that is free, and the list's own allowance bounds
//! those. The leader may have been deposed, so it must log some that its copy refuses too, and those
//! draw on a token bucket of the account's. A thief who empties that blocks no revocation.

mod growth;

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::wire::list_entry::Event;
use hawser_protocol::wire::{
    Certificate, Enrolment, Grant, ListEntry, Reason, Recovery, amendment,
};
use hawser_protocol::{Account, AccountId, Denial, DeviceId};

use self::growth::ClerkAllowances;
use crate::job::{GivenBack, ListRequest};
use crate::origin::Now;
use crate::owner::Owner;
use crate::scheduler::Buckets;
use crate::state::State;

/// An account may have one doubtful entry logged this often, after a burst of 32.
const DOUBTFUL: Duration = Duration::from_secs(1);
const BURST: Duration = Duration::from_secs(31);
/// The leader's copy lacks the entries that are in flight, so it accepts any number of rivals to
/// them. Beyond this many, they count as doubtful. A revocation has a place of its own.
const IN_FLIGHT: usize = 16;
/// How many of the longest lists are kept replayed, and the least length that is worth it.
const CACHED: usize = 64;
const CACHED_ENTRIES: usize = 16;

/// A leader's state for its shard's device lists.
#[derive(Default)]
pub(super) struct ListGate {
    cache: Vec<Account>,
    /// Each account's entries that are proposed but not applied, as the devices that they revoke.
    in_flight: HashMap<AccountId, Vec<Option<DeviceId>>>,
    doubtful: Buckets,
    clerks: ClerkAllowances,
    /// When the shard last started cold, or zero.
    pub(super) cold_start_ms: u64,
    /// Until the operator has said whether that was a restore, the nonce that codes must bear.
    pub(super) hold: Option<u64>,
}

/// Whether a request must be logged, as far as the leader's copy of the list can tell.
enum Verdict {
    /// The list has it already.
    Repeat,
    Accepted,
    /// The copy refuses it, but a later entry might allow it.
    Doubtful,
    Unsigned(Recovery),
}

/// What the caller must do with a request.
pub(super) enum Admission {
    Log,
    /// The list has it already.
    Repeat,
    /// A recovery code would be taken, but its device must first sign this.
    Unsigned(Recovery),
}

impl ListGate {
    pub(super) fn admit(
        &mut self,
        sender: DeviceId,
        request: &ListRequest,
        state: &State,
        voided_ms: u64,
        now: Now,
    ) -> Result<Admission, Denial> {
        let (id, revoked) = (request.account, revoked_by(request));
        let in_flight = self.in_flight.get(&id).map_or(&[][..], Vec::as_slice);
        let has_place = match revoked {
            Some(_) => !in_flight.contains(&revoked),
            None => in_flight.len() < IN_FLIGHT,
        };
        if !has_place {
            self.check_tokens(id, now.instant)?;
        }
        state.directory(id).check_handle(id, &request.skeleton)?;
        let mut account = self.take_account(id, state);
        // A cold start from a membership of format 6 is taken for an upgrade, unless the operator voids.
        let restored_ms = state.restored_ms().unwrap_or(0).max(self.cold_start_ms).max(voided_ms);
        let growth = match &request.event {
            Event::Amended(it) => growth::check_amendment(&account, it, now.wall_ms),
            _ => Ok(()),
        };
        // An invitation is paid for once, as it enters the list.
        let is_invited = match &request.event {
            Event::Enrolled(it) => {
                it.link.is_some()
                    || Certificate::parse(it.certificate.clone()).is_ok_and(|it| {
                        account
                            .invitations(now.wall_ms)
                            .any(|(listed, _)| listed.key == it.grant.key)
                    })
            }
            _ => false,
        };
        let verdict = is_forgotten(&account, sender, request, restored_ms, voided_ms)
            .and_then(
                |it| if it { Err(forgotten()) } else { self.holds(&account, sender, request) },
            )
            .and_then(|it| if it { Err(held()) } else { Ok(()) })
            .and_then(|()| match &request.given_back {
                Some(GivenBack { evidence, resumed_ms, .. }) => {
                    let ended = state.directory(id).ended_by(&account, evidence, *resumed_ms)?;
                    Ok(if ended.is_empty() { Verdict::Repeat } else { Verdict::Accepted })
                }
                None => judge(&mut account, sender, request, now.wall_ms),
            });
        // If the copy took the entry, it is no longer the list that has been applied.
        if !matches!(verdict, Ok(Verdict::Accepted)) {
            self.keep_account(account);
        }
        let verdict = verdict?;
        if !matches!(verdict, Verdict::Repeat) {
            state.shard(state.layout.account_shard(id)).revoked_clerks.check(&request.event)?;
            growth?;
            if request.given_back.is_none() {
                state.directory(id).check_unbarred(id, &request.event)?;
            }
        }
        match verdict {
            Verdict::Repeat => return Ok(Admission::Repeat),
            Verdict::Unsigned(recovery) => return Ok(Admission::Unsigned(recovery)),
            Verdict::Accepted if has_place => {}
            Verdict::Accepted | Verdict::Doubtful => {
                self.check_tokens(id, now.instant)?;
                self.doubtful.charge(id.into(), DOUBTFUL, BURST + DOUBTFUL, now.instant);
            }
        }
        if !is_invited && matches!(verdict, Verdict::Accepted) {
            self.clerks.spend(&request.event, state.layout.shards(), now.instant)?;
        }
        self.in_flight.entry(id).or_default().push(revoked);
        Ok(Admission::Log)
    }

    /// Whether this is a code that may be from before the last cold start. Its date cannot tell, as the
    /// relays' clocks may have gone back with their disks.
    fn holds(
        &self,
        account: &Account,
        sender: DeviceId,
        request: &ListRequest,
    ) -> Result<bool, Denial> {
        let Some(wanted) = self.hold else { return Ok(false) };
        let nonce = match &request.event {
            Event::Invited(grant) if is_unlisted(account, sender, grant) => grant.restart_nonce,
            Event::Enrolled(_) if account.device(sender).is_some() => wanted,
            Event::Enrolled(Enrolment { link: Some(link), .. }) => link.restart_nonce,
            Event::Enrolled(it) => Certificate::parse(it.certificate.clone())?.grant.restart_nonce,
            Event::Invited(_) | Event::Amended(_) | Event::Expired(_) => wanted,
        };
        Ok(nonce != wanted)
    }

    /// The oldest of an account's entries in flight has been applied.
    pub(super) fn note_applied(&mut self, id: AccountId) {
        match self.in_flight.get_mut(&id) {
            Some(entries) if entries.len() > 1 => drop(entries.remove(0)),
            _ => drop(self.in_flight.remove(&id)),
        }
    }

    fn check_tokens(&self, id: AccountId, now: Instant) -> Result<(), Denial> {
        match self.doubtful.wait(Owner::from(id), BURST, now) {
            Some(_) => Err(Reason::Unavailable.because("too many requests for this device list")),
            None => Ok(()),
        }
    }

    fn take_account(&mut self, id: AccountId, state: &State) -> Account {
        let place = self.cache.iter().position(|account| account.id() == id);
        let cached = place.map(|place| self.cache.swap_remove(place));
        // A list only grows while this node leads its shard.
        let length = state.directory(id).entries(id).len();
        cached.filter(|it| it.entries().len() == length).unwrap_or_else(|| state.account(id))
    }

    fn keep_account(&mut self, account: Account) {
        if account.entries().len() >= CACHED_ENTRIES {
            self.cache.push(account);
        }
        if self.cache.len() > CACHED {
            let shortest = (0..self.cache.len()).min_by_key(|at| self.cache[*at].entries().len());
            self.cache.swap_remove(shortest.expect("the cache is not empty"));
        }
    }
}

/// A recovery revokes them all, and stands for that by an id that no device has.
fn revoked_by(request: &ListRequest) -> Option<DeviceId> {
    match &request.event {
        Event::Amended(amendment) => amendment.revoked(),
        _ => request.recovery.as_ref().map(|_| DeviceId::default()),
    }
}

/// Whether this is an invitation that the list does not show, from before a proved rollback or a cold start,
/// which may be an unproved one. Lost entries may have used it and revoked its device, and the
/// operator could neither see it nor revoke again. One from before `voided_ms` enrols nobody, even if it is listed.
fn is_forgotten(
    account: &Account,
    sender: DeviceId,
    request: &ListRequest,
    restored_ms: u64,
    voided_ms: u64,
) -> Result<bool, Denial> {
    let is_grant_forgotten =
        |grant: &Grant| grant.issued_ms() < restored_ms && is_unlisted(account, sender, grant);
    Ok(match &request.event {
        Event::Invited(grant) => is_grant_forgotten(grant),
        Event::Enrolled(_) if account.device(sender).is_some() => false,
        Event::Enrolled(Enrolment { link: Some(link), .. }) => link.issued_ms < restored_ms,
        Event::Enrolled(Enrolment { certificate, link: None }) => {
            let grant = Certificate::parse(certificate.clone())?.grant;
            grant.issued_ms() < voided_ms || is_grant_forgotten(&grant)
        }
        Event::Amended(_) | Event::Expired(_) => false,
    })
}

/// Whether a device brings a grant that the list lacks, as any can. The operator's orders have no sender.
fn is_unlisted(account: &Account, sender: DeviceId, grant: &Grant) -> bool {
    sender != DeviceId::default() && account.invitations(0).all(|(it, _)| it.key != grant.key)
}

fn held() -> Denial {
    let why = "the relays have all restarted, and earlier invitations wait until their operator has run `hawser admin resume`";
    Reason::Held.because(why)
}

pub(super) fn forgotten() -> Denial {
    let why = "the relays have all restarted, perhaps from a backup, and know neither this device nor its invitation";
    Reason::RolledBack.because(why)
}

/// This node may have been deposed, so it refuses for good only what no later entry could allow.
fn judge(
    account: &mut Account,
    sender: DeviceId,
    request: &ListRequest,
    time_ms: u64,
) -> Result<Verdict, Denial> {
    let entry = ListEntry { event: Some(request.event.clone()), ..ListEntry::default() };
    if let Some(offered) = &request.recovery {
        let wanted = account.recovery();
        let is_signed = offered.devices == wanted.devices && account.begins_with(&offered.seen);
        if !is_signed && account.clone().append(entry.clone(), time_ms) == Ok(true) {
            return Ok(Verdict::Unsigned(wanted));
        }
    }
    let verdict = account.admit(entry, request.revocations.clone(), time_ms);
    let is_spent = |it: &Denial| matches!(it.reason, Reason::InvitationUsed | Reason::Revoked);
    let Event::Amended(amendment) = &request.event else {
        return match verdict {
            Ok(true) => Ok(Verdict::Accepted),
            Ok(false) => Ok(Verdict::Repeat),
            Err(denial) if is_spent(&denial) => Err(denial),
            Err(_) => Ok(Verdict::Doubtful),
        };
    };
    let behind = || Reason::Unavailable.because("the leader's device list does not allow this");
    let signer = amendment.signer();
    if let Some(signer) = signer.filter(|signer| account.device(*signer).is_none()) {
        // The sender has enrolled, so if it signed, this node has missed that.
        let forged =
            || Reason::BadCredential.because("its signer is neither listed nor its sender");
        return Err(if signer == sender { behind() } else { forged() });
    }
    let is_renaming = matches!(amendment.action, Some(amendment::Action::DisplayName(_)));
    let has_seen_more = amendment.seen.length > account.head().length;
    let is_replay = signer.is_some_and(|signer| signer != sender);
    match verdict {
        Ok(true) => Ok(Verdict::Accepted),
        // A name is the only repeat that a later entry could make new again.
        Ok(false) if is_renaming && !is_replay => Ok(Verdict::Doubtful),
        Ok(false) => Ok(Verdict::Repeat),
        Err(denial) if is_spent(&denial) || denial.reason == Reason::Forbidden => Err(denial),
        Err(denial) if denial.reason == Reason::Invalid && !has_seen_more => Err(denial),
        Err(_) if is_replay || has_seen_more => Err(behind()),
        // A listed device or the authority may know more than this node, so the log decides.
        Err(_) => Ok(Verdict::Doubtful),
    }
}
