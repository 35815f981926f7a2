# A removal is a signed request, not an MLS proposal

## The problem

Removals are the one change that must be quick, and they come with three difficulties. A member
cannot commit its own leave. In a busy group, ten askers taking a turn each need several seconds. And
an MLS Remove proposal dies with its epoch, so folding them needs a round trip to every asker in
every epoch, and a leaver that has switched its phone off never leaves.

## Options

- **Remove proposals by reference.** Plain MLS, with the faults above.
- **The relay as an external sender** (Wire, Discord). No round trip, but members then have to take
  the relay's word for who should go.
- **SelfRemove.** A draft, for leaves only, still bound to its epoch; the two Rust libraries do not
  agree on its code point.
- **A request signed by the asker, outside MLS.** Whoever commits next puts in an ordinary Remove,
  and carries the request in the commit's authenticated data as its warrant.

## The choice

The last. Leaving, removing and revoking a lost phone become one mechanism, the wire format stays
plain RFC 9420, and members check the warrant themselves. A request that nobody commits within 1.5 s
is logged, and the gate shuts until somebody has, so a removal takes effect even in an empty room.

Two details took thought:

- A warrant outlives its epoch, so it could be replayed against a device that has since been added
  again. It names the asker's epoch, and the relay refuses it for a later seat. A member checks that
  too, but only for seats that it saw begin, as a joiner does not know when the others came. A relay that
  skips it can only get a member removed, which it could also do in effect by not serving it,
  and those who saw the seat begin raise an alarm.
- Of two members that ask to remove each other, the first to be heard stays. Carrying out both
  would leave a group of two with nobody to commit.
