# The timeline names who asked, not who committed

**The problem.** Both apps said only that somebody had joined, or "left or was removed". So a person could be added again and again, and not know whom to block.
The JSON had the committer, who is often only a carrier: removals ride on anybody's turn, proposals are folded together, and an addition outlasts its asker's connection.

| The change | Who is named | What shows that to a member |
|---|---|---|
| An addition, inline or cited | Its proposer | The commit |
| An addition that another carried | The Addition's author | That signed Addition, now in the commit's authenticated data |
| A reserved place | The committer, as nobody else can ask for one | The commit |
| A removal or a leave | The author of a valid Removal, or else the proposer | The warrants |
| New rules | Their proposer | The commit |
| A further device, a seat that the roll made due, a revocation, a succession | Nobody | |

A newcomer is not sent the commit that adds it. Its Entry names the asker, which the relay works out by the same function.

## Options for the newcomer

*Only the last was built.*

| Option | Why not |
|---|---|
| Name the Welcome's signer | It blames a carrier |
| The committer says who asked, in the Welcome | A changed client could blame anybody, and so never be blocked |
| The same, with the signed proposals | A Turn may hold 2 MiB of them, and a Welcome's GroupInfo only 64 KiB. A harasser would claim that they did not fit |
| **The relay says** | A captured relay can name another member. Only the label depends on it |

The relay could also have attached carried Additions to the record. But it forgets a turn's terms in a failover, and would then have blamed the carrier.

## Cost

About 120 bytes in a commit for each carried addition, and one signature to check for that or for a Removal. A commit that only changes keys costs nothing more.
A member that has seen an Addition can cite it again, and so have its author named, until that author next changes its key. A carrier that runs an earlier release is named itself.

**Tests.** [`askers.rs`](../../crates/device/tests/core/timelines/askers.rs).
