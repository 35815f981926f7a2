# The messages of a poisoned epoch are lost to its victims

Bug: X3

**How it shows.** One member spoils the path secret for half of the tree, while those members are offline. Nobody reports it. The author is removed, and
the admin writes on each of seven days. The four victims return, rejoin, and read none of the seven. A spoilt Welcome does the same to a newcomer.

**The cause.** The relay cannot check a commit's encrypted parts. A victim never gets the secrets of that epoch, nor of any that follows until it rejoins or is
reseated, and nothing gives them to it afterwards.

**What is done.** The victim now reads [what it has the keys for](x1-poison-cost-the-keys-of-earlier-epochs.md), and is
[told who made the commit](x6-nobody-was-told-who-poisoned.md). The loss itself is not fixed. That needs a member who was there to hand the victim those
epochs' secrets, which is new cryptography and weakens forward secrecy, so it must be attacked before it is built.

**The test.** `a_member_cannot_make_those_who_are_offline_miss_acknowledged_messages` is an expected failure.

Open: A faulty or hostile member's key change can make others miss every message until they are given new keys, which for a member who is offline may be when it returns.
