# A captured relay can revive a revoked phone

Bug: A25

Open: Someone who holds both a relay and a revoked phone can hide the revocation from other people, so that the phone is added to groups in its owner's name and reads them.

**How it showed.** It had only been read. In the test, Ana revokes a stolen phone and goes offline. The relay goes back to its state from
before that. A member who has not seen her list adds "ana" to a group, and the stolen phone reads the next message.

**Cause.** A device list is signed and hash-chained, so a relay cannot forge an entry. But every prefix of the list is a valid list too, and
only the relay says which is the latest.

**Why it is not fixed.** The member that adds Ana receives exactly the bytes that it would have received had she revoked nothing. So no
check on that device can tell the two apart. It needs word from a party that the relay does not control: an independent witness that co-signs
the heads of lists, or a recent signature by each of Ana's valid devices. The first is a new service. The second would keep a person from being added
while any device of theirs is offline, and the stolen phone could sign a list in which the others are revoked.

The README said without qualification that relays cannot mint a member, and now states this limit.

**Cost.** None.

**Test.** `a_captured_relay_with_a_revoked_phone_cannot_add_a_reader` is expected to fail.
