# A removal of a person covers devices that its signer never saw

## The problem

"Remove Dana" was resolved to her devices once. If she was adding a tablet just then, the admin was told that she had gone, and the tablet read on.
`removing_a_person_removes_the_device_that_they_are_adding` tries 30 timings of that race.

## Options

| | Holds if the admin goes offline | Cost |
|---|---|---|
| The admin's device keeps the wish until no device of the account is left | No: another member commits the signed Removal, and the tablet stays | None |
| A Removal names accounts | Yes | An old Removal would apply to a person who was added again. Telling that apart needs the epoch at which each *account* joined, which newcomers do not know. |
| **A Removal names devices and has a signed flag; the relay lists their siblings** | Yes | 36 bytes for each sibling |

## The choice

We built the first and the last, since each covers a case that the other does not. The first keeps `Done` truthful on the admin's device.
The last covers an admin who has gone (`the_device_that_they_were_adding_goes_too_if_the_admin_has_gone_offline`).

The list of siblings is unsigned, but members check it: a sibling counts only beside a signed target of the same account that is still a member. So the existing rule
against old Removals, which goes by the target's seat, protects siblings too. A relay that leaves a sibling out is caught by the admin's device when it next connects.
