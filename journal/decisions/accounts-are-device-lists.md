# A person is an account with a list of devices, and a leaf carries no chain

## The problem

In `e5c4575` a person was a free-text name with any chain of up to three sponsors behind it. A review found six faults with that one cause,
four of them with failing tests:

- A spent or expired invitation, or a revoked phone, could enrol a device as that person. A device's id came from its invitation's key, so whoever held
  the invitation could make any number of certificates with an active id, and the relay checked only the sponsor's id.
- A revoked phone's signature still evicted its owner, if a member carried it inside a commit.
- Two people called John Smith were one account, and `ada`, `Ada` and Cyrillic `аda` were three.
- The fifth phone in a chain could not enrol, nothing renewed a certificate, and an expired device kept its leaf.

A chain proves that somebody once had authority. It cannot say whether they had it when they used it. That needs an order of events.

## What goes in a leaf

The tree of 8,000 had to stay within 4 MB, and joining had to get no slower. These options were weighed on paper, and only the last was built.

| | Bytes and signatures in a leaf | Why not |
|---|---|---|
| Keep chains, and check each link against the directory | Grow with every change of phone | A person could still change phones only so often. |
| An account key that signs each device | Constant: 2 signatures | Every device must hold it in order to link, so one theft means a new key, and a new leaf for every device in every group. |
| The device list, or a proof from it, beside the tree | Grow with the account's age | A newcomer would fetch and check 8,000 lists. |
| **A grant key that signs each device, and a list that says which are valid** | Constant: 2 signatures | Chosen |

The grant key is the account key made harmless. Linked devices inherit it, so a thief can always make certificates, but a certificate
gives no authority. The relay admits a device, and accepts it in a commit, only if the list has enrolled that very key, and an adder checks the list too.
A device's id is now the hash of its account and key, so no second certificate can borrow an id. The key is left out of the credential, since
the leaf has it already, and that pays for the account's id and the term.

`cargo bench -p hawser-device --bench tree`, for a full tree of 8,000:

| Bytes in each handle | Bytes in the tree, at `e5c4575` | Now |
|---|---|---|
| 5 | 3,823,903 | 3,775,903 |
| 14 | 3,903,903 | 3,847,903 |
| 24 | 3,983,903 | 3,927,903 |

Checking the tree took 454 to 657 ms before, and 457 to 658 ms now, in 18 alternating measurements of each on two idle VMs whose speed varied that much.

A handle may have 64 bytes. The tree passes 4,000,000 bytes only if the *mean* handle is longer than 33, and is 4.25 MB at the very worst.

## One log decides

Uniqueness of handles, single use of invitations and the validity of a signer must each be decided in one order. With devices spread over shards by id, each
would have needed a transaction across shards. Instead the last two bytes of an account's id are a hash of its handle's skeleton, and a device's id ends as
its account's does. So an account, its devices and all look-alike handles are in one shard, and each rule is a plain check in that shard's state machine.

The costs are that a handle can never change, that `unicode-security` is pinned because its tables decide the shard, and that ids have 112 random bits.
Finding another key for somebody's id takes 2^112 steps. Finding two keys of one's own with one id takes 2^56, so the relay compares whole certificates, not ids.

## A signer names a prefix, not the head

The first sketch had each entry's signer sign the hash of the entry before, as a compare-and-swap. A thief with a script would then win every race
by appending changes of display name, and the owner's revocation would never be the next entry. So a signer signs the head as it knew it, and the list must only *begin* so. The relay chains the
entries. It cannot show an entry without everything that its signer had seen. Renewals and display names count only if their signer had seen the previous one, so they cannot be replayed.

## Inviting needs the cluster

`hawser invite` must refuse a taken handle. A ledger in the operator's folder would work offline, but two copies of the folder would disagree, which is the fault that
[orders to nodes](orders-name-a-uid.md) had. So the command registers the invitation in the directory, and prints the code only once the log has it. The relay also enrols with an
unregistered grant if its handle is free, which the load generator uses to make two million devices.

## Expiry

A device renews by an entry in the list, so its leaf never changes. The leader of its shard logs an expiry, which then takes the same path as a revocation.
Members cannot see renewals, so they take an expiry on the relay's word, but only after the first term, which the authority signed. Putting each renewal
into every group would remove that trust, at the price of one commit for each seat each year.

## Room for what comes next

- **Delegated enrolment.** Only `Trust::has_signed` knows who may sign a grant. A delegate is a key that the authority endorses, as it endorses directory keys.
- **Recovery.** A recovery key is a listed device that never connects, with a long term. It can link and revoke under the present rules, and there is no chain to run out.
- **A witness.** `Account::head` is one hash for everything about an account. A Merkle map from handles to heads, cosigned by a witness, would close most of what
  [SECURITY.md](../../SECURITY.md#accounts) lists as not prevented.

## Testing the table

`no_dead_credential_has_any_power_in_any_history` passed 1,000 seeds, and failed when each of four checks was taken out in turn. It still missed a hole that a
second reader found: its accomplice always removes the dead first, so it never cited a dead admin's proposal in a turn that began before the revocation.

## Wrong guesses

- We first folded case and then look-alikes. That misses letters that resemble others in one case only, so the skeleton is now taken before and after each change of case.
- We thought that checking the committer was enough. A commit could cite an Add by the very member that it removed, so a revoked phone could leave a successor. Such a commit is now invalid.
- A limit of 64 devices first applied to the authority's invitations too. A thief could then fill the account, and keep out the owner's next phone.
- We held the authors of cited Adds and Updates against the lists, and left those of Removes to the rule above. But a commit need not remove a device that was revoked
  after its turn began, so an accomplice could cite a revoked admin's Remove. The random histories missed it, as their accomplice always removes the dead first.
- We then held those authors against the lists alone. An admin whose Removal has been accepted is still in her list, so an accomplice could cite her Remove, or carry
  a Removal that she signed afterwards. The leader now refuses both from any member that is going.
- We thought that a change to a list was small because the list takes only small ones. One that is refused is still logged, and any key can sign it, so any device
  could write a frame's worth to any shard's log with no quota.
- Limiting its size was not enough, since small ones were still logged, and kept their priority under overload. The leader now tries each on its own copy of the list.
  It may have been deposed, so a signer that it does not know is told to try again if it is the sender, which is known to have enrolled. Only a sender's own revocation has priority.
- We thought that the skeleton covered every look-alike. A second acute accent, or a dot above an `i`, changes the skeleton and often not the glyph.
