# Devices give revocations back

## The problem

A restore or a rollback forgets revocations. The phone connected again ([YR1](../bugs/yr1-a-restore-let-revoked-devices-back-in.md)), whoever knew better stalled ([BR5](../bugs/br5-a-lost-revocation-stalls-a-sender.md)), and whoever did not could seat it ([KA10](../bugs/ka10-a-captured-relay-can-offer-a-seat-in-a.md)). Yet every member of its groups holds the signed amendment, and relays go by an amendment's signer.

## When to send it

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| When a lookup shows the phone as valid | Nobody may look for weeks. It is kept, for a rollback that nobody has proved |
| All of them, when a group is found frozen | A device holds up to 1,024. Two million devices could send hundreds of millions |
| Only from a restart's witnesses | A rollback has no restart, and a direct conversation no witness |
| **Ready gives the span that was lost, and a device sends what it has learnt since that began** | |

The span begins a day before the backup's latest entry, as pages are read one after another. Four are unanswered at once, and each is saved as done for that loss.

## The trap

Giving it back puts the true revocation after any phone that the thief has linked meanwhile, where that looks honest. So a device also keeps the time at which it first learnt of it, and takes a later link for an impostor's ([RV1](../bugs/rv1-a-revocation-is-known-before-its-list.md)). The head that the revoker signed would not do: the authority signs none, and an honest link may follow it.

Time decides only where entries were lost or the list differs, so clocks that differ a little accuse nobody in plain use. Such a phone is not added or written to, and is evicted if a device signed the revocation. After a loss, a device also looks up that account before it writes to any phone of it that no list has shown.

## What it gives up

- A thief who connects before any of those members is in until one does.
- Until the upgrade is finished, a restored cluster does not know its backup's date, so each device sends all that it holds, once. That load has not been measured.
- If the relays' clocks went back with their disks, a link can be dated before the revocation.
- A list cannot take a revocation whose signer it has lost, so [the relays bar that device](relays-bar-what-a-list-cannot-end.md).
