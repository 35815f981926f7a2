# Relays bar what a list cannot end

## The problem

[Devices give revocations back](devices-give-revocations-back.md) after a restore. But the list may have lost the signer too ([YR2](../bugs/yr2-a-revocation-whose-signer-is-lost-stays-lost.md)), and nobody has signed the end of a phone that the thief has linked meanwhile ([TR1](../bugs/tr1-a-revoked-phones-links-outlasted-a-restore.md)).

## The options

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| A new kind of entry in the list | A device of 0.2.0 would refuse that account's whole list |
| Give back the lost entries themselves | Members do not keep them, and a thief could give back a tail that ends before his revocation |
| Enrol the signer again from its certificate | That covers only a recovery code, over a head that survived, and revives a device that may have been revoked since |
| **Keep the ending beside the list** | |

Any member already accepts the evidence as a warrant, so a barred phone is removed from its groups as usual. One that was only linked too late has no evidence. It cannot connect, sign or be added, but keeps any seat until it is revoked.

The relays decide as they apply the entry, when the list is current. They take a revocation for lost only if the list lacks that very amendment, and never by a date that its sender gives. Otherwise any member could replay the retirement of an old phone, and so end the new one that it had linked.

## What it gives up

- The list still shows a barred device as valid, and members who know better believe none of that list. So `admin status` names it, and `invite` revokes it before that person's next phone comes.
- On a cluster that has started cold, a node's directory key and any key of an account can have that account's other devices barred. That was so already for a captured relay ([N61](../bugs/n61-a-relay-had-an-honest-phone-evicted.md)). A signer that had ended before the loss counts for nothing.
