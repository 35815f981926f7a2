# An old addition undid a removal, if the person's phone had just been revoked

Bug: G12

Found by: the independent test of membership at `414cbc76`

Ben queued `add eve` offline. Ana added Eve, Eve used her recovery code, and Ana removed her. When Ben connected, Eve was added again with no word, and read on.
A queued promotion outlasted the removal likewise, and so did either if Eve left by `devices revoke-this`.

**Cause.** Intents were told of a loss once for each device. A revocation is rightly not the loss of a person, so the commit that then struck her told them nothing: her device was going already.

**Fix.** Each place that ends is one loss. The group remembers the accounts of which its intents have been told, in the set that it already saved for vacant places, and a commit reports every other account that the roll strikes.
A last device that revokes itself counts as its owner's going, as it does on the roll. The separate case for devices known to be revoked is gone.

Reporting every struck account at the commit would have been simpler, but would refuse an addition that was asked for between the logged removal and its commit.

**Test.** `an_earlier_addition_brings_back_nobody_whose_phone_was_revoked_as_she_went` and `nor_does_an_earlier_promotion_outlast_her_place`. The control is `an_addition_that_follows_her_removal_is_made`.
