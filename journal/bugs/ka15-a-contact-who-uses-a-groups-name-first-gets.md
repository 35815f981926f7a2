# A contact who uses a group's name first gets what is sent to that name

Bug: KA15

Found by: the review of the journal at `598afa08`.

Open: A contact who uses a group's name first gets what a script sends to that name. If he renames a group that you have written in, a terminal does not ask either.

**How it shows.** Cleo means to add Ana to "Payroll". Ben, a contact, adds her to a group of that name first. What she sends to the name goes to his. Once she is in both, the name is refused.

**Fix, in part.** Only Ana can tell, so a terminal now names the adder and asks, until she has accepted the group or written in it.

**Tried,** in [a patch](../tried/a-name-picks-no-contacts-group.patch) to `3a89e705`: a script was refused too. The first case then held. But the leak only moved, as Ben still got her words if she ran `accept Payroll` as the refusal advises, or if he renamed a group that she had accepted.
And three of the first 480 tests on real relays failed, as they write to a contact's group by its name. The guide of 0.2.0 promises that to scripts. So it broke programs without ending the bug, and was undone.

**Proof.** Take that run, and one in which Cleo makes no group and Ana means Ben's. Her device and all that the relays may tell it are the same in both, as they do not know names and she is not in Cleo's group. So any commands that give only a name fail in the second, or leak in the first.
An id or `accept --from` says which she means, and the guide tells scripts to give one. That does not cover a terminal after a renaming, which could ask, and was not tried.

**Tests.** `a_terminal_is_asked_before_a_name_picks_a_contacts_group_that_she_has_not_written_in`. `audit/bugs/device/ka15_a_contact_uses_a_name_first.py` is expected to fail.
