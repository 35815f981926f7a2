# The operator could not revoke a person who was in many groups

Bug: A9

Found by: the independent review of `48cb672` (the relay's edges).

## How it showed

For a person with 64 devices in 2,600 groups, `admin revoke`, `offboard`, `person` and `people` all failed with "EOF while parsing an object", and the
device was still let in.

## The cause

Each command first fetches the account. The report listed every group of every device, and the command cuts an answer at 16 MiB, so the order was never sent.

## The fix

A report lists at most 16,384 groups for an account's valid devices, in equal shares, and visits a bounded number of memberships to find them.
`more_groups` says that some may be left out. It does not say how many, as counting them is the work that is to be avoided. `admin device` and `revoke` list
the groups of that one device alone. A page of `people` ends once it is that large. While a command waits for its effect, it asks less and less often.
Each answer checks at most 32,768 more memberships to see whether the ended devices are shut out, and the node remembers how far it has got.

## The cost

`admin person` lists only 256 groups for each of 64 devices. The JSON has a new field. A command may notice its effect up to half a second later, or four seconds for the largest account.

## Tests

`a_person_in_many_groups_can_be_revoked_and_off_boarded` runs the commands on a real relay as before. After one run of each, every device that it ends
must be refused as revoked. Only then is a command that says "repeat it" repeated, since whether it waits long enough to confirm depends on the machine's speed. `an_operators_report_of_the_largest_account_is_bounded_and_says_what_it_leaves_out`
counts the work.

The changed test was checked independently. Only the complaint "has not confirmed this; repeat it" is passed over, so the original failure is still caught, and all 64 devices are tried.
That version did not show that one run of a command has its effect, so the check between the runs was added later.

The check between the runs was also checked independently, and is stricter: one run must make each device be refused, and as revoked. The two reports may no longer be repeated at all.
