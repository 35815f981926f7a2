# The operator's commands gave six small wrong answers

Bug: N178

Found by: an independent tester of the operator's tools.

None of these lost data. Each was seen on real relays.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `suspend --for 0s` reported success for a mistyped device, and the person stayed suspended | Only a new suspension checked the device | A device is refused if it has no seat, no account and no suspension | `lifting_the_suspension_of_an_unknown_device_is_an_error` |
| `status` said that a running joiner did not answer | It asked only the nodes that vote | It asks joiners too, for their own rows and the JSON's `nodes` | `status_asks_a_joining_node` |
| `renew` skipped joiners | It took only the nodes that vote | It takes the joiners from the cluster's list | `renew_covers_a_joining_node` |
| A repeated `cancel ID` failed, in the same words as for an invitation that had been used | It looked only among the open invitations | It then looks in every account, and succeeds or says that a device has used it | `a_cancellation_can_be_repeated_and_is_told_apart_from_a_use` |
| `cancel` said that the link which `invite --app` had printed was not open | It read only a bare code | It reads what follows the `#` | `the_operator_cancels_a_link_as_it_was_printed` |
| An invitation with `--valid-for 2days` was dead before its 7 days | A grant cannot be used after its term, and nothing said so | The help and the guide say so, and the behaviour is unchanged | `the_help_says_that_an_invitation_ends_with_its_term` |

Each test fails without its fix.

**Cost.** `cancel` reads every account if the id is not that of an open invitation. `status` asks joiners in a second round, so it waits longer for one that is silent.
If no node answers, `renew` cannot know the joiners, and they must be named. No format or protocol has changed.

**Attacked independently** on real relays. Nothing was found.
