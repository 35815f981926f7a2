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

The list of siblings is unsigned, but members check it: each comes with the key of a signed target, whose id is a hash of that key and its account. A relay that leaves a sibling out is caught by the admin's device when it next connects.

## A wrong guess

At first a sibling counted only while its target was a member, so that the rule against old Removals, which goes by the target's seat, protected siblings too.
But a person could add a new device and have the named one leave before the Removal arrived. It then covered nobody until the admin was next online
(`a_person_who_swaps_devices_under_a_removal_goes_although_the_admin_is_offline`).

So we do keep the epoch since which each account has been in a group without a break, which the second option had seemed to rule out. It is cheap: a device that is added beside
another of its account inherits that one's epoch, and only such devices need an entry. The relay lists a sibling only if that epoch is no later than the Removal's.
Members keep the same number for the additions that they have seen, and refuse a sibling that breaks the rule. A newcomer does not know it for earlier members, just as it does not know their seats.

The asker's own account has no siblings. It never leaves while the asker stays, so one Removal would otherwise cover its new devices for ever.
