# A device that shares before its own history has come passes on only a part

Bug: XD10, XR13

Found by: the independent test of a person's devices at `598afa08`. What follows is of that commit.

**As XD10.**

- **Steps.** The old phone shares with a new phone. On an 8 Mbit/s link, the new phone's next command is `devices share LAPTOP`.
- **Expected.** The laptop gets all 3,600 earlier messages, or she is told.
- **Got.** The phone has all. The laptop has none in the first run, and 986 in a trial with another shaper. Every command exits with 0, and none warns. On loopback the fetch wins the race.
- **Breaks.** "`devices link` and `devices share` send a new device the earlier messages", and D55.
- **Cause.** `crates/chat/src/siblings/orders.rs:160` walks the store once, and ends at its present start. `Orders::note` (line 80) sees only the device's own entries, and no import.
- **Rule.** Whatever an import changes is passed on to every standing order. That also ends the first case of XD4.

**As XR13.**

- **Harm:** broken promise: the next device lacks messages, and nobody is told. **Takes:** plain use on a slow link.
- **Steps:** Ana shares 5,000 messages with a new phone. On a link of 2 Mbit/s, that phone at once links a laptop and runs `devices share`.
- **Expected:** the laptop ends with 5,000. **Got:** exit 0. The phone ends with 5,000, and the laptop with 1,968 to 2,470. Its `status` warns of nothing.
- **Runs:** 3 of 3. With 2,000 messages it was 2 of 3. **Promises:** Q116, D55.
- **Cause:** crates/cli/src/member/devices.rs:218 gives history without waiting for its own parcels. An order is finished once it has reached the oldest entry that was there (crates/chat/src/siblings/orders.rs:188).
- **Rule:** a group's order is not finished while parcels of that group are still awaited.

**Fix.** An order now owes whatever its giver takes in later. See [the decision](../decisions/history-carries-all-that-is-shown.md). `devices share` also waits for what is still coming to this device, and exits with 4 if [more is owed](../decisions/an-order-is-a-debt.md).

**Test.** `audit/bugs/device/xd10_history_is_passed_on_before_it_has_come.py` and `audit/bugs/record/xr13_a_second_link_gets_part_of_the_history.py`.
