# The fixes to restarts, people's messages and edges were checked

Three independent tests of `3cd4e0b6` found 18 bugs: WC1 to WC4, WO1 to WO5 and WW1 to WW9. Three tests of the fixes, at `044208c6`, found 20: VR1 to VR8, VP1 to VP9 and VO1 to VO3.

**What held.** Six recorded loads, with about 13,800 commands and 220 faults, lost no confirmed message. Nine relays and three edges of `598afa08` were upgraded, rolled back and finished under load three times. The longest stalls were 1.7 s at `3cd4e0b6`, and 1.0 s at `044208c6`.

**No independent test has seen** the fixes to those 20, batched additions, the web app's fixes, or most of those to edges' guards and to overload.

## Changed checks

An independent reader compared every changed check with `3cd4e0b6`'s. Six bugs were listed again for what their fixes leave, EH4's assertion was restored, and the promise list got its clauses back. These are still weaker:

- BR1 and what is left of KA4, KA16 and ZB3 have no expected failure.
- N412's test calls the migration's two steps by hand.
- D100's test no longer has a case in which the device settles first. Nor does it check that an uninformed member leaves the thief out (KE3).
- One wave of Claims is no longer held to 1 MiB logged and 13 held.
- The promise list's D8 has two more reasons for a relay to exit.

KE11, KE14, KE17, KE22, KE25 to KE28 and KT1 to KT12 were not worked on.

The reader found the proofs of KA6, FD5 and N61 sound. YF4's does not cover links, YF5's and H18's do not prove their bounds, and R21's covers only odd lists. X3, A25 on an even list and N78 have had no new attempt.

## Leads

- A phone that was linked by one which the operator had revoked stays valid after a restore.
- `hawser invite` exits with 0 for a code that has expired by the cluster's time.
- On a linked device, `read @PERSON --new` once printed two generations in reverse order: [TH1](../bugs/th1-earlier-generations-are-read-in-reverse.md).
- A restored phone's next backup lost an edit's notice ([VP3](../bugs/vp1-a-restored-phone-is-not-always-corrected.md)), and a link does not carry a storage limit's gap.
- An account's first device that an earlier release set up cannot take a backup or history.
- A device forgets revocations beyond 1,024. Members can flood edits, so that a new device omits the heaviest senders' earlier messages.
- On a 10 kbit/s uplink, a `send` of 40 kB gives up with exit code 4.
