# Checking the promises with edges

Somebody who wrote none of the edges listed the promises, recorded real clients under faults, and read the code for its likeliest breaks.
**No run lost, repeated, reordered, forked or leaked a message.** Reading found two ways for a captured edge to outlast its revocation, [EG1](../bugs/eg1-a-second-challenge-could-bear-any-name.md) and [EG2](../bugs/eg2-a-lying-edge-could-keep-its-devices.md). Two orders reported false success, which is [EG3](../bugs/eg3-orders-to-edges-reported-false-success.md).

Unless it says otherwise, a run used a dev build of about `80d30ad7`, before those fixes, on a shared 32-core machine at a load of 60 to 90. So no time is judged.

## The promises

| From | Promise | Result |
|---|---|---|
| Brief | What is acknowledged survives any minority of relays. | Held |
| Brief | Each epoch has one commit and one secret, in any partition. | Held |
| Brief | A removed member or revoked device reads nothing later. | Held |
| Brief | Every member gets every message, once and in its sender's order. | Held, but not tried over 30 days |
| Brief | Relays store no plaintext. | Held, by a search of their folders and the edges' |
| Command line | What is queued goes later, what is refused never appears, and files arrive whole. | Held |
| Operations | Losing any or all edges loses nothing, and an edge goes on from another relay. | Held |
| Operations | A drained edge exits. | EG3 |
| Operations | A revoked edge is cut off for good, and its devices leave, within 40 minutes if it lies. | Held for an honest edge. EG1, EG2, EG3 |
| Operations | A device that has read a lost record proves the rollback, and stops. | Held |
| Security | An edge cannot vote, give orders or attest. | Held in part: see below |
| Load | An offline device is pushed for what is unread. | Held |

## Random faults

Five relays, three edges at a time and 14 devices, mostly two a person, each had a network namespace or shared the devices' one. A switch between them delayed, lost and cut packets. Long-lived `send`, `chat` and `read --follow` ran over both transports, beside short commands.
In 180 s with seed 7101, 22 faults struck edges and 15 struck relays. At the end a minority was emptied, and another lost for good.

The record has 8,949 acknowledgements, 90,316 deliveries, 231 epochs and 8 files, and broke no promise. Edges held 65% of the connections in 35 counts, two thirds of them over QUIC. They linked to a relay 66 times, and made 37,644 live deliveries.
The checker noticed each of seven forgeries of that record: a drop, a repeat, a swap, a vanished message, an outsider's read, a fork and a changed file.

After the fixes, three relays took 18 faults, some overlapping, in 70 s with seed 7102. Its 4,692 acknowledgements and 61,144 deliveries broke no promise either.

## Where two features meet

| Case | Result |
|---|---|
| Two members are removed, or two devices revoked, while their edge is paused, alone or changing relay | All six held. They were told, and read none of the next 20 messages. |
| They catch up from an edge whose cache has the whole log | The removed read exactly their 400 of 800, and the revoked one nothing later. |
| The edge can reach only a relay that was paused, cut off, emptied or put back | All four held, with no false rollback. It linked only to the first. |
| Sends and commits are in flight through seven changes of relay | 436 messages and 28 commits agreed on four devices. |
| Every relay is killed, and devices reach only the edge | All 99 messages came. |
| Every relay is put back, under an edge that keeps its devices and cache | The rollback was proved through the edge, and nobody read across it. |
| A revoked edge tries a relay that was cut off, emptied, put back or restarted | None took it. |
| Its certificate is given to `admin` and to a node, and others' to an edge | Each program refuses to load it. The relay's own checks were only read. |
| 600 phones with push, while edges are killed, paused and cut off (`5b4e1d03`, seed 71903) | None of 4,449 pushes was stray, and none was missed. The edges' share is unknown, as the last kill reset their counters. |
| Two browsers, one served by the edge, as it changes relay, dies and is revoked | Both read all 33 messages. |

**Files.** A first try did not reach the edge, as a device whose user is waiting ignores a Referral. A backlog takes it there. After the fixes, 6 MiB went up and came down whole, each through three changes of relay, at a round trip of 300 ms.
With a change every 4 s without end, that upload had not finished in 60 s, at 33 requests a session. That was [EG6](../bugs/eg6-an-upload-began-slowly-in-every-session.md).

**Not tried:** browsers with public certificates.

**Small faults.** `admin certify` lets a node take an edge's name, after which `renew` of that name renews only the edge. `status` shows a revoked edge as "not linked", and `renew` gives it a new key. These are [EG5](../bugs/eg5-more-false-answers-about-edges.md).

## The changed checks

Each was read against `f1688e7b`.

| Commit | Check | As strict? |
|---|---|---|
| `f9440dc9` | Needless elections | Yes. The one excuse applies only to scenes with a sequel, which are new. |
| | Seating before a message | It is new, and stricter than before that commit. A leave that was asked for at any time still counts towards its excuse. |
| | Overload seeds | Yes, in `make soak`, but for seed 1 of the dip. `make test` runs 4 and 16 of the 199 seeds, in tests that were then expected to fail. |
| | The checker's offline time | **No.** Only its comment changed. It still excuses the wait of a device that left within 2 s of reading. |
| | The audit's emptied relays | **No, by design.** It forbade them to vote or serve before they had their share. It now requires the vote, and no longer looks at serving. Readiness is judged as before. |
| `96431a4e` | The forgotten device | Yes. Only an argument changed. |
| | The model of lists, and the CS3 script | Both are new. The model now covers clocks that go back, but leaves out the lists that the operator has promised not to start. |
| | The simulator's rejections | **No.** None was excused then. After a cold start, it now excuses `HELD` or `ROLLED_BACK` for a phone that has not enrolled, and `HELD` for one whose clock is a day ahead. That lasts for the rest of the run, and should end when the operator has answered. |
