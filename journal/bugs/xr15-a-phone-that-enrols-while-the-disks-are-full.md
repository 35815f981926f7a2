# A phone that enrols while the disks are full misses messages that are written later

Bug: XR15

Found by: the independent check of a record of requests at `598afa08`. What follows is of that commit.

**How it showed.** A phone that enrols while the disks are full misses messages that are written later.

- **Harm:** loss, with no gap. After a recovery, none of her devices gets those messages. **Takes:** an ordinary fault: full disks.
- **Steps:** with the relays' disks full, Ana enrols with her recovery code. It exits with 0, and warns that the phone "can join groups only once there is room". Room is made. Ben sends.
- **Expected:** his message waits for her seat. **Got:** exit 0, and she never gets it. That is so even if her phone stays connected, as it has yet to try again.
  In `for_good`, her next invited device is seated first. The first then never gets any group, awaits none, and is told nothing.
- **Runs:** 3 of 3 for each of three cases. The random load met it once, and 271 messages passed that device by.
- **Promises:** Q189, D190, Q120. docs/reliability.md excuses only a device that the sender cannot seat, "as when the group is full or the sender is suspended".
- **Cause:** crates/relay/src/node/space.rs:146 holds back the first Stock, and a device with no last resort is not due. JA4's entry takes that to be safe, since full disks take no message either. But when room returns, messages go before the Stock does.
- **Rule:** log a device's first last resort with its enrolment, so that a listed device can always be seated. That would end XR16 too.

**Fix.** Full disks take a device's first Stock with a last resort, as they took its enrolment. That is one for each device. It is then due like any other, so messages wait for it once there is room.
Logging the key package with the enrolment was not built, as it needs a new form of Hello and of log entry.

**Test.** `a_phone_that_enrols_while_the_disks_are_full_gets_what_is_written_once_there_is_room`, and `audit/bugs/record/xr15_a_phone_enrolled_on_full_disks_misses_later_messages.py`.
