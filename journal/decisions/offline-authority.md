# The authority stays offline: an invitation is a one-time key

Chains of sponsors and ids taken from invitations were later [replaced by accounts](accounts-are-device-lists.md). The authority still stays offline.

## The problem

A captured relay must not be able to mint a member, so it cannot hold the authority's key. Yet a new
phone has to get its own key certified, once, with nothing but a code and a relay to talk to.

## Options

| | Signatures to check for each member | Needs |
|---|---|---|
| The authority runs a service that signs device keys | 1 | a second service, online, holding the one key that matters |
| The authority makes the device's key and hands it over | 1 | trusting that it, and the channel, forget that key |
| **The authority certifies a one-time key; the device certifies its own key with that** | 2 | nothing online |

## The choice

The third. The relay sees only public halves. Its part is to make an invitation single-use: the
device's id is taken from the invitation's key, and the first certificate logged for an id stands.
The same shape lets a phone invite its owner's next phone, by standing in for the authority.

## What it costs

A certificate is about 230 bytes, and a joiner checks three signatures for each member, not two.

Members cannot tell when an invitation was used, so its expiry and its single use are enforced by
the relay alone. A captured relay *and* a leaked invitation can make a second certificate for that
device; it can join only groups that the first is not in, and only if a member adds it.
