# An old decline kept her in a group unseen

Bug: FC3

Found by: the independent test of the fixes at `bf903d15`.

**How it showed.** Ana declined a stranger's group and replaced her phone. The stranger added her again, and she stayed a member with the group hidden. A contact's `add` then changed nothing, and his message never arrived.
`roll.py blocked_committers` showed the same at a round trip of 200 ms, and now holds there.

**Cause.** Since [K13](k13-the-block-list-is-unsigned-so-a.md), an entry that no valid device has signed only hid a group.

**Fix.** The first covered only declines. Now every request is either left or shown, and is hidden only while an answer from the relays is on its way.

| What was hidden for good | Now |
|---|---|
| An ended device's block | Left, if the adder is a stranger or she has enrolled a device since. Otherwise shown |
| An earlier release's block | The device that stored it signs it after its upgrade, if it still stands. Until then, shown |
| A forged block | Shown |
| A blocked adder whom only the relay names: in a replacement's Seat, or after 8 MiB of his trees | Left |
| A repeat on a device that lacks some contacts ([DC6](dc6-an-ended-group-hides-a-contacts-messages.md)) | Shown |

**Cost.** Each of those choices [can be wrong](cd2-a-block-that-cannot-be-verified.md).

**Tests.** `a_contacts_addition_holds_although_an_unwanted_person_tried_first`, `a_decline_is_not_remembered` and `an_earlier_releases_block_holds_on_every_later_phone`.

**Since then,** [the relays refuse the addition](../decisions/blocks-refuse-at-the-relay.md) of a blocked person, and no device leaves unasked. The tests that are named here check that.
