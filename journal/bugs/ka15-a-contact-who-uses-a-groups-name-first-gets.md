# A contact who uses a group's name first gets what is sent to that name

Bug: KA15

Found by: the review of the journal at `598afa08`.

Open: A contact who uses a group's name first gets what is sent to that name.

**How it shows.** Cleo means to add Ana to "Payroll". Ben, a contact, adds her to a group of that name first. What she sends to the name goes to his. Once she is in both, the name is refused.

**No rule on the device can end it.** Take that run, and one in which Cleo makes no group and Ana means Ben's. Her device and all that the relays may tell it are the same in both, as they do not know names and she is not in Cleo's group. So a rule that refuses the first refuses the second.
That would have her accept every contact's group before writing to its name, which the guides promise that she need not, and she could still accept the wrong one. Only an id says which she means, and the guide tells scripts to give one.

**Test.** `audit/bugs/device/ka15_a_contact_uses_a_name_first.py`, expected to fail.
