# `resume` made a second cluster after an interrupted `add`

Bug: N210

Found by: an independent tester of the operator's tools.

**How it showed.** On real relays, `add` began to grow one node to three, and was interrupted during its wait. That wait is a day, so most will be. The cluster completed the change.
The founder was then restored from an image, out of the others' reach. `status` advised `resume`, which succeeded, although the operator could reach both new nodes. Two clusters were then ready.

**Cause.** `resume` took the folder's *listed* nodes as its evidence, and asked only those. A node is listed only when a command sees it vote.

**Fix.** It asks every node in the folder, and refuses if one that the cold start does not wait for has a later list. It also refuses while the folder has any node of which the waiting list has never heard.
The operator can clear such a node with `--not-members`, which does not overrule a later list.

| Option | Verdict |
|---|---|
| Only ask the unlisted nodes too | They may be down, or out of the operator's reach. |
| Save the list's version in the folder | Not built. It would change `federation.toml` at every drain, and a deliberate restore would still need a flag. |
| Doubt every node that is not accounted for | Chosen. A spare node costs one flag after a long outage. |

A folder that has never heard of the new nodes is still no evidence, and nor is one that has them as removed while they cannot be reached.

**Tests.** `a_founder_that_is_put_back_out_of_reach_has_expired_and_is_not_resumed` now also runs with the new nodes unlisted, both up and down.
