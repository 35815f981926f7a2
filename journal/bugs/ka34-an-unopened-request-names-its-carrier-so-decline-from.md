# An unopened request names its carrier, so `decline --from` can pick the wrong one

Bug: KA34

Found by: the review of the journal at `598afa08`.

Open: An unopened request names its carrier, so `decline --from` can pick the wrong one.

**How it shows.** Sam asks to add Ana and goes quiet, and Cleo's device commits that. Ana's quota leaves the request unopened. It is listed as Cleo's, and `decline --from cleo` declines it.

**Cause.** An offer names the member who committed the addition. The asker is known only from the Welcome's entry, which an unopened request has not fetched.

**Not tried.** Sparing unopened requests would stop `decline --from` from clearing a flood, which is what it is for. The relays would have to store the asker with each seat, which changes what the log's entries hold.

**Test.** `declining_from_a_person_spares_an_unopened_request_that_he_only_carried`, expected to fail.
