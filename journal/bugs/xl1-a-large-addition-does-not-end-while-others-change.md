# A large addition does not end while others change keys

Bug: XL1

Found by: the independent test of limits at `598afa08`. What follows is of that commit.

**How it showed.** A large addition does not end while others change keys.

`xl1_a_large_addition_never_ends_in_a_busy_group.py`. **Hang. Plain use.**

- **Steps.** Ada adds many people. Meanwhile other members rotate keys at a steady rate. One change in 2.5 s is what `storm-24k.toml`'s churn gives a group of 8,000.
- **Expected.** The addition ends. None starves.
- **Got.** She builds and uploads the commit again and again, and loses each epoch. Her later messages to the group wait behind it. It ends once the others stop.

| People | Her uplink | A change every | Busy group | Quiet group |
|---|---|---|---|---|
| 100 | 250 kbit/s | 2.5 s | not in 90 s; 63 s | 8 s |
| 260 | 250 kbit/s | 2.5 s | not in 90 s | |
| 300 | 250 kbit/s | 2.5 s | not in 90 s | 28 s |
| 400 | 1 Mbit/s | 2.5 s | 43 s | |
| 1,000 | 1 Mbit/s | 2.5 s | not in 120 s; not in 90 s, with 14 MB sent | 22 s |
| 8,000 | loopback | 1 s | not in 120 s; not in 90 s | 12 s |

- **Runs.** Each figure is one run. 250 kbit/s is the 3g link of `weak-signal.toml`.
- **Promise.** P14; the brief's commit storms.
- **Cause (read).** A lease is 400 ms and 200 µs for each operation, but the holder's own additions are not counted (`sequencer/src/scheduler/mod.rs:356`). It is stretched four times at most (`backoff.rs:18`).
  Once it lapses anybody else may commit. The device never makes the addition smaller (`device/src/group/changes/agenda.rs`, `take_on`).
- **Rule.** No commit is larger than its lease allows: a device that loses a turn halves its batch, and keeps what each commit has done.

**Fix.** The device commits a long addition [in batches](../decisions/long-additions-go-in-batches.md), and halves the batch whenever it loses an epoch. The relays are unchanged.

**Tests.** `a_few_hundred_are_added_on_3g_while_keys_change_and_all_read_the_next_message`, the simulator's `a_long_addition_on_a_thin_uplink_ends_in_a_busy_group_and_keeps_every_promise`, and `audit/bugs/signal/xl1_a_large_addition_never_ends_in_a_busy_group.py`.
Every simulated run now fails if an addition of over 32 devices loses ten epochs in a row.
