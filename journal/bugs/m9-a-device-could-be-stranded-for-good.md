# A device could be stranded for good

Bug: M9

Found by: the independent review of `48cb672` (the promises, checked from outside; devices).

**How it showed.** In two ways. A captured relay sent one list of 128 relays at closed ports, and the device never dialled a true relay
again, even after a restart. And a device that was offline while every node that it knew was replaced reached nobody, although a new relay
served one of the old addresses, as the operator's guide advised.

**Cause.** A search remembered only 64 dials, so some false relay always looked untried, and was preferred to the true ones, which the list had
retired. Separately, a device insisted on the name of the node that it had dialled, in TLS and in the Challenge, and a removed node's name cannot be used again.

**Fix.** A search remembers as many dials as a list can hold, and after four dials to relays in service it gives one to a retired relay that it
has not tried. A device accepts any relay that the federation's root has certified, but not an operator. It checks instead that the certificate is for the name in the Challenge, because
its proof is good at the node of that name. It sends no server name in TLS, as a relay that is asked for a name other than its own shows its certificate
for browsers. A browser cannot learn a relay's name, and so checks only the host in the address. The name never protected it, because a relay
could list another's name at its own address.

**Cost.** In an outage up to one dial in five goes to a retired relay, until each has been tried. A proxy in front of the relays cannot route native
devices by server name ([since lifted](../decisions/dialling-and-listening.md)). A list still holds at most 256 relays, so after several false lists a device may have forgotten relays that it learned of later, though never those in its invitation.

**Tests.** `a_device_that_was_given_a_false_list_of_relays_still_dials_the_true_ones`, which now also demands a true relay by the fifth dial,
`a_device_finds_the_cluster_through_a_new_relay_at_an_address_that_it_knew` and `a_proof_is_given_only_to_the_relay_that_it_is_good_at`.

**With no relay at any address that it knows,** a device could not be told of another. Now its user gives any relay's address in `HAWSER_RELAY`, to the command line or to a program that uses the library, and
the error says so. That needs no setting made beforehand, so it serves devices of earlier releases too. The address needs no trust, as the relay must be certified. A browser knows relays only by DNS names, which the operator can point at another.
`a_device_that_was_offline_while_the_cluster_grew_outlasts_the_loss_of_a_minority` was an expected failure, and now gives the address, as does `old_addresses` in `audit/promises/operating.py`.

**Tried.** `hawser init` refused a federation with neither a DNS name nor a fallback address. That broke the example in the released `--help`, and helped no federation that exists, so it was undone.

**Proof.** No way back can need nobody's help. A device that has been offline since before the surviving nodes were added holds nothing that depends on their addresses, and they cannot dial a phone.
So either somebody makes something that it knows lead to them, or somebody tells it.

**Drained relays stranded it too.** An independent tester of the fix of N187 drained two real relays of three and killed the third, so that the two stood in. Once a new node had been added they stopped doing so,
and a device that had not been connected meanwhile could not send, although two relays that it knew were running. Ending one drain with `hawser admin add` mended that at once, and nothing was lost.
A drained node turned a device away without giving it the list of relays. [It no longer does](../decisions/draining-is-advice.md), and invitations can now carry a fallback address for the case above.
`a_device_that_knows_only_drained_relays_finds_the_one_that_was_added` fails without that. It shows that a plain `add` and `drain` are enough, with no relay lost.

The independent test of the fixes at `bf903d15` found the proof sound, given that the cluster may grow while devices are offline.
