# An unopened request named its carrier, so `decline --from` could pick the wrong one

Bug: KA34

Found by: the review of the journal at `598afa08`.

**How it showed.** Sam asked to add Ana and went quiet, and Cleo's device committed that. Ana's quota left the request unopened. It was listed as Cleo's, and `decline --from cleo` declined it.

**Cause.** An offer named the member who committed the addition. The asker was known only from the Welcome's entry, which an unopened request has not fetched.

**Fix.** The commit's log entry already had the askers, beside its Welcome. Each node now reads them as it applies that, and keeps the asker with the seat. So offers, their shares and the allowance of pushes all go by who asked. No format changes.

**Cost.** A node parses each Welcome's entry once. A seat that a node of 0.2.0 applied still names its committer there, and in any snapshot from that node.
The relays keep no adder for a seat that has ended, so such an offer names the group's creator, as before.

**Test.** `declining_from_a_person_spares_an_unopened_request_that_he_only_carried` was the expected failure.
