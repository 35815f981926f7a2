# A captured edge could pose as a browser, by taking another's name

Bug: KA9

Found by: reading what [EG1](eg1-a-second-challenge-could-bear-any-name.md)'s fix had left. It was not run in a browser.

**How it would show.** A captured edge refers a browser to its own address under another edge's name, and passes on that edge's Challenge. With the proof it is that device there, for as long as it likes, even after it is revoked.
It could also add its own address to the browser's last resorts, and later pass on a relay's Challenge.

**Cause.** A browser checks the host in an address, and cannot see the name in a certificate. A proof was a bearer's token for a whole session.

**Fix.** A proof for an edge no longer lets its bearer send any request, as each needs [a tag](../decisions/devices-tag-requests-through-edges.md), and the relay ends the session after an hour. A browser takes no relay's address from an edge.

**What is left.** The captured edge can still stand between the browser and the other edge. It can then withhold, and fetch ciphertext, as it could in its own name, and for at most an hour after the browser has left. The web app of 0.2.0 makes no tags.

**Tests.** `a_browser_takes_no_relays_address_from_an_edge`, `no_kind_of_request_that_could_change_anything_passes_without_its_tag` and `an_edge_cannot_keep_a_session_for_long_after_its_device_must_have_left`.
