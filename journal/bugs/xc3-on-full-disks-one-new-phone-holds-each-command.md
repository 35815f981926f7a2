# On full disks, one new phone holds each command of its groups' members for 30 s

Bug: XC3

Found by: the independent test of the core at `598afa08`. What follows is of that commit.

**How it showed.** On full disks, one new phone holds each command of its groups' members for 30 s.

- **Harm:** hang, and a wrong answer. It is a regression: `f1688e7b` passes.
- **It takes:** an ordinary fault. The disks are at their reserve, and some member's new phone has yet to be seated.
- **Script:** `xc3_a_new_phone_holds_every_command_on_full_disks.py`.

**Steps.** Ben enrols a second phone while the others are offline. The disks fill. Ana runs `read`, a `remove` in another group, and `send`.

**Expected.** Reading and removals work as usual. `send` says that the disks are full.

**Got.** `read` takes 36 s. It shows everything, and says falsely that the device "has yet to catch up, so this may be out of date". The `remove` is done, but returns after 31 s.
`send` exits with 4 after 30 s, and says that it waits "until members' new devices are added". It does not mention the disks, or say to tell the operator. Each later command waits again.

**Runs.** 4 of 4. With no new phone they take 0.4, 0.3 and 5 s, and `send` names the disks, 2 of 2 for `read` and `remove` and 1 of 1 for `send`.

**Promises.** D10 to D12, and P14's stated reason.

**Cause** (read). The seating commit finds no room (`crates/relay/src/node/space.rs:154`), but the offer to seat stays open. So the group stays unsettled and `is_seating`.
`is_waiting_for_room` (`crates/device/src/device.rs:477`) seems not to count that, so `stay_for_seats` (`crates/cli/src/member/session/leftovers.rs:114`) waits its whole 30 s.

**The rule.** Whatever a device does unasked gives way once the relays say that they are full. It holds no command, and does not count as being behind.

**Fix.** Full relays refuse an offer to seat, as they refuse its commit. With no message queued, the device then gives the seating up, and the next message begins it again. With one, the seating waits for room, and says so.
A relay of 0.2.0 refuses only the commit, which the device takes in the same way.

**Tests.** `on_full_disks_a_seating_holds_only_messages_and_those_say_why`, and `audit/bugs/core/xc3_a_new_phone_holds_every_command_on_full_disks.py`.
