# An emptied node would not link with a removed node that still led

Bug: N13

Found by: a run of the simulator; by whom is not recorded.

**How it showed.** In a simulated run, two nodes were emptied just as the removal of three others was completed. They never caught up, and the votes never moved.

**Cause.** Removed nodes [keep their votes](r2-voters-were-a-mixture-of-two-lists.md) until a majority of the new list keeps up, and one of them may lead meanwhile. A node links
with a removed one only if its own log shows that vote, or a peer says so. Peers said so only while they had no leader. So the emptied nodes waited for the votes to move, and the votes waited for them.

**Fix.** While a removed node still votes, each heartbeat names it to the peers that are not up to date.

**Cost.** The peers' protocol has one more item, and a new version.

**Test.** `an_emptied_node_catches_up_from_a_removed_node_that_still_leads`.
