# Old images of the relays whose clocks went back too can start a second cluster

Bug: KA6

Found by: the review of the journal at `598afa08`.

Open: Old images of the relays whose clocks went back too can start a second cluster.

**How it shows,** in the simulator. Three relays are imaged. Their list expires, and the cluster grows to seven on the operator's promise that no such image will run. The three are then put back with their clocks, out of the others' reach. They resume, and the log forks.

**Proof.** Let every node of a list be imaged at a time t.

1. In one run the power fails at t, and returns at once. The cluster must resume with no operator, as [is promised](../decisions/a-power-cut-ends-by-itself.md).
2. In the other, the images are started any time later, with their clocks at t. They reach no node that has gone on.

Each node has the same disk and clock in both, and hears the same. So any rule that resumes in the first resumes in the second. It could differ only by word from outside the images, and each kind of that is used or has been weighed:

| Word from | What it does |
|---|---|
| A node that went on | One that reaches one image stops them (`restored_founders_do_not_fork_the_cluster_if_one_new_node_reaches_one_of_them`) |
| A device with a true clock | It is refused, and says why ([CS3](cs3-images-whose-clocks-went-back.md)) |
| A device that has read a later record | It proves the rollback, and stops in that group |
| The operator | A list with no cap always waits for her. As the default, that stops every power cut from ending by itself |
| A time server | Every start would wait for one, and whoever puts a clock back can answer for that too |

A device that has neither a true clock nor a later record also sees the same in both runs. Where lists never expire, as on loopback, no clock needs to go back.

**Test.** `images_whose_clocks_went_back_with_them_start_no_second_cluster`, expected to fail.
