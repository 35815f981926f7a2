# Trying to break the rules for blocks

Somebody who wrote none of [them](../decisions/blocks-refuse-at-the-relay.md) read the code at `bc9f4268`, and tried it on real relays. The scenes are in `audit/bugs/carrying`.

| Case | Result |
|---|---|
| EE4, DE2, CD2, EE2, DE4, VE2 and DD8, as rewritten scenes | Held. VE5 was not run |
| Going round a block by a reservation, a roster, a queued addition, or a second or recovered device | Held, with true exit codes |
| A blocked member must seat her new phone | Held, with no hang |
| 18 races with a block or an unblock, six of them with a relay killed | Held |
| Nine ways to decline with two devices, and a flood of 45 | Held |
| Upgrades from `414cbc76` and `f1688e7b`, and two scenes in a browser | Held |
| `decline --from`, after another person has added her again | **[BK3](../bugs/bk2-a-request-named-the-wrong-person.md), a loss.** Fixed |
| An addition that another member carries | BK2. Fixed |
| A device that is seated during a decline | [BK5](../bugs/bk5-a-decline-misses-a-device-that-is-due.md). Fixed later |

## Leads

- By the code, no block is checked for an Add proposal, or for an addition that was already waiting for a carrier, which lasts up to ten minutes. Neither was reproduced. Such a seat would show as a request.
- In memory, a returning member whom she had blocked did not carry another's addition of her within 60 s. That was not traced.
