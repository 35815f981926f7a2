# Signatures have one rule, with faster checks in front of it

*All figures are measured, on one thread of a busy 2.3 GHz Xeon VM.*

## The problem

The first engine checked every signature with `ed25519-dalek` (it is at `63cda74`). We had guessed
that this would match mls-rs on AWS-LC. It did not: decrypting took 49-52 µs against 45, and joining
8,000 members 411-465 ms against 375, at or past our limit of a tenth slower. Nine tenths of both
is Ed25519.

| For one signature | µs |
|---|---|
| `ed25519-dalek`, with 4.9 to parse and vet the key | 45 |
| ... with its AVX-512 backend | 44 |
| AWS-LC, which does not build for browsers | 40 |
| `ed25519-dalek` in batches of 32, key included | 24 |

We also weighed caching each sender's parsed key. It would save 5 µs, and cost up to 1.7 MB in a
group of 8,000, so we did not build it.

## The trap

A signer can bend its own signature by a point of small order. One library then accepts it and
another refuses, and a batch's verdict depends on what else is in the batch. A relay that accepts
what a phone refuses has cut that phone off for good.

Our first batch (`f2dd056`) fell back on a strict single check. That looked safe, since commits are
checked strictly. But a group's first tree never passes through a commit: its creator could get a
bent leaf past the relay's batch and have it fail in a later joiner's.

## The choice

The rule is the most lenient sound one: ZIP 215's cofactored equation, from `ed25519-zebra`, for keys
that are neither weak nor unreduced. AWS-LC and the batch accept only what that rule accepts, so they
may say yes early, and only the rule may say no. The verdict is then the same on every platform and
in every batch, and a test tries all 64 ways of bending a signature.

Decrypting now takes 43 µs (57 in the worst run), and joining 185-242 ms. A bad signature costs two checks. We accept some
bent signatures that other MLS libraries refuse; no honest client makes one.

## Certificates, and a second reading

Since `a268043`, the signatures on a tree's certificates go through the same batch. We read that and both libraries again, and found no
way to a split verdict. The batch and the rule hash the same bytes, decode points alike, and both refuse an unreduced response. Eight
times the batch's equation is a sum of the rule's, under 128-bit weights that depend on every key, message and signature. A batch that
fails decides nothing. Only the *reason* for refusing a tree with two faults can differ.

Two tests came of it: 128 odd commitments, unreduced or off the curve, and each of the six signatures of a twice-sponsored certificate.
