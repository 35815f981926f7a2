# The last node to recover from a general stall told its devices to go elsewhere

Bug: N12

Found by: a test that failed during the fix of R3, and was then tried with more seeds; by whom is not recorded.

**How it showed.** `one_late_node_of_a_bare_majority_unseats_no_other_and_sends_no_device_elsewhere` passed with its one seed, but a closer look found the
fault with 40 seeds of 60. For some tens of milliseconds at the end of a stall that had stopped every node, some nodes judged that they alone were behind.
A relay then tells its devices to try another every 4 s, in place of every minute.

**Cause.** A node was behind if most of its peers served and it had been stalled for 300 ms. That allowed for nodes that stall at different moments, but not for
nodes that recover at different moments.

**Fix.** The 300 ms count from when the others began to serve, if that is later.

**Cost.** A node that really stays behind after a general stall says so 300 ms later.

**Test.** That test now runs with twenty seeds, its old one among them, and looks every 10 ms in place of every 50.
