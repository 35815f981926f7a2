# A stolen phone can plant made-up history on its owner's other devices

Bug: KA5

Found by: the review of the journal at `598afa08`.

Open: A stolen phone can plant made-up history on its owner's other devices until it is revoked, and on one that is under a week old even if that connects only afterwards.

**How it shows.** A thief of Ana's phone changes its stored messages, and shares them with her laptop. The laptop takes them while that phone is valid, and in its own first week even after the revocation, if they were logged before it.

**No rule on the taker can end it.** The thief has all of the phone's keys, and a stored message has no signature of its author's. So until the revocation, what he sends is byte for byte what an honest phone with that history would send.

| Rule | Why not |
|---|---|
| Take nothing from a revoked phone | It was the first rule, and [lost all history](../runs/trying-to-break-earlier-history.md) when people linked and then revoked. It does not help if the laptop connects before the revocation |
| Take only what had a receipt before it | The same: a laptop that is online gives the thief his receipt |
| Erase what a revoked phone has sent | Every change of phones would erase the history |
| Keep authors' signatures | Earlier releases stored none, and each would be lasting proof of who said what |
| Ask the user at a revocation whether the phone was stolen, and since when | This could work. It needs each imported message's source to be stored, and a new question in every app, so it was not built |

**Test.** `a_new_phone_takes_no_made_up_history_from_one_that_is_then_revoked`, expected to fail.
