# A stolen phone can plant made-up history on its owner's other devices

Bug: KA5

Found by: the review of the journal at `598afa08`.

Open: A stolen phone can plant made-up history on its owner's other devices until it is revoked, and on one that is under a week old even if that connects only afterwards.

**How it shows.** A thief of Ana's phone changes its stored messages, and shares them with her laptop. The laptop takes them while that phone is valid, and in its own first week even after the revocation, if they were logged before it.

**Tried.** [Taking nothing from a phone that is revoked by then](../tried/take-nothing-from-a-revoked-phone.patch) stopped the planted words of this bug's test. But three honest tests of `siblings::` then failed, `a_new_phone_gets_its_history_although_the_old_one_is_revoked_first` among them: whoever links a phone and revokes the old one would lose her history. That is the worse, so it was undone.

**Proof that no rule on the taker ends it.** Take two runs. In one, Ana did write some words, her phone shares them, and it is then revoked. In the other she wrote others of that length, and a thief changes the store and shares it.
He has all of the phone's keys, and the laptop has none for that epoch, so it gets parcels that it cannot tell apart. Authors' signatures would not help with her own words, which he can sign, nor with what earlier releases stored.
Other members know better, but they may be gone, or lie. So the laptop takes both histories or neither, and it must take the first. Only the user can know that the phone was stolen.

| Rule | Why not |
|---|---|
| Take nothing from a revoked phone | It was the first rule, and [lost all history](../runs/trying-to-break-earlier-history.md) when people linked and then revoked. It does not help if the laptop connects before the revocation |
| Take only what had a receipt before it | The same: a laptop that is online gives the thief his receipt |
| Erase what a revoked phone has sent | Every change of phones would erase the history |
| Keep authors' signatures | Earlier releases stored none, and each would be lasting proof of who said what |
| Ask the user at a revocation whether the phone was stolen, and since when | This could work. It needs each imported message's source to be stored, and a new question in every app, so it was not built |

An independent reading found the proof sound for rules on the taker alone, and the attempt weak, as it only restores the first rule. Asking the user is a fix left to try.

**Test.** `a_new_phone_takes_no_made_up_history_from_one_that_is_then_revoked`, expected to fail.
