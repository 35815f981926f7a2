# A request named the wrong person

Bug: BK2 and BK3

Found by: [the independent test of blocks](../runs/trying-to-break-blocks.md).

**BK3, a loss.** Sam's request was paused, he removed her, and Ben added her. The request kept Sam's name while any of the first seat was unread, so `decline --from Sam` ended Ben's addition.

**BK2.** A request named the member who committed the addition, who may only have carried it for an asker that had gone quiet. If the carrier was a contact, a stranger's group became an ordinary one.

**Fix.** A request is from whoever asked for the present seat. The asker is the relay's word, and must be in the tree. So a captured relay can name a contact who is in that group, which the threat model already allowed. Without the fix a stranger could do that with honest relays.

**What is left.** By the code, a request that has not been opened still names its carrier.

**Tests.** `a_request_is_its_askers_whether_a_contact_or_a_stranger_carried_it`, and the one about declining from a person in `strangers/declining.rs`. Both failed without the fix.
