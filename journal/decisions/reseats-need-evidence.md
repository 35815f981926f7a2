# A device reseats only on evidence that the committer signed

## The problem

A device answered any Turn that held key packages with a [reseat](reseat-after-poison.md). A reseat encrypts the new epoch to every
member's last-resort key, whose secret is kept for months. A relay that ordered one every few minutes kept all traffic under those keys,
so that stealing any one phone later would open it all. A test gave a healthy device such a Turn, and it signed.

## Options

| The device reseats if | What a relay then does |
|---|---|
| it is asked (as it was) | Asks. |
| it has itself failed to use a commit or Welcome | Flips one bit of a membership tag. MLS does not sign that, nor a Welcome. Our own tests made their poison in just this way. |
| the same, but ignoring bad membership tags, which the confirmation tag makes redundant | Spoils the Welcome of a real reseat. It would also break RFC 9420 §6.2, and split us from other implementations. |
| **it has failed to use bytes that the committer signed** | Needs a member's help. |

Only the last was built. A commit now carries one more signature, over the commit, its cited proposals and a reseat's Welcome. The gate
requires it, or a poisoner would leave it out to avoid the reseat. Members check it on every commit, so a spoilt tag is now an alarm
against the relay, and the device keeps its keys. It costs 66 bytes and one verification for each commit.

## Two ways round it, both closed

- **The relay picks the key packages.** Given one real poisoning, it could offer a package whose secret its owner has deleted. That member fails
  on a signed Welcome, reseats in turn, and so on for ever. So a failure counts only if the device holds that secret. A hostile *member* could then
  reseat by spent packages and leave nobody with evidence, so the gate takes only the packages that it offered.
- **The relay saves evidence up.** One poisoned commit gives 8,000 devices evidence. It therefore lapses after an hour, and at any reseat.

## What was given up

A newcomer is sent only its own part of a Welcome, and so cannot check a signature over the whole. We sketched a Merkle tree over the entries, and
fetching the whole on failure. Neither helps against a hostile adder, which can cut off the same newcomers by adding them with spent packages, or
simply not add them. So a bad first Welcome no longer causes a reseat: each newcomer rejoins by itself, and 8,000 members keep their keys.

## Measured

Seconds until every online member of 8,000 had keys again, against a goal of 30. Every promise held in every run. The 32 cores were saturated throughout.

| Spoilt | Before | Optimised, load 35 to 42 | With debug assertions, load 49 to 64 | The same on 12 cores, load 49 to 89 |
|---|---|---|---|---|
| Membership tag | 13.2 | 13.0 | 18.8 | 29.5 |
| Welcome | 10.4 | | | 9.8 |
| GroupInfo and Welcome | 13.7, 15.6 | 24.9 | 25.4 | **32.0** |

The last row is slower. The likely cause is that the newcomer whose rejoin cuts everyone off has no evidence, so the reseat now waits for another member's
rejoin. We did not isolate that from the other changes made since the first figures.

## Can the other members check a reseat?

Only those that the same commit cut off. To convince the rest, a victim would have to reveal or prove things about a private tree key, which
MLS has no way to do. They would gain little: a member that reseats without cause can already hand the relay every plaintext.
