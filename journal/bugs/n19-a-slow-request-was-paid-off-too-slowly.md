# One slow request kept its sender waiting on an idle thread

Bug: N19

Found by: a test of the fair queue; by whom is not recorded.

**How it showed.** In a test of the [fair queue](h6-searches-kept-out-messages.md), a person whose request took 200 ms waited about 1,000 rounds for the next one, while the thread did one small request in each.
A request's time includes any for which the thread was not running, so this can happen to anyone.

**Cause.** Virtual time moved only as far as the last person served, which for newcomers is 0.2 ms a round. A person is meant to have 2 ms.

**Fix.** A round that had time for everybody's slice moves virtual time on by a whole slice. It costs nothing.

**Test.** `a_slow_piece_is_paid_off_by_a_slice_a_round_however_little_the_others_ask`.
