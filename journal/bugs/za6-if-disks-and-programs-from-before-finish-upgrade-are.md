# If disks and programs from before `finish-upgrade` are put back, devices are told of the rollback, but `admin status` is not

Bug: ZA6

Found by: the independent test of the fixes that followed `598afa08`.

**How it showed.** Machines were put back, program and all, from before an upgrade that had been finished. Devices were told of the rollback, but `admin status` exited with 0.

**Cause.** The old program cannot verify a tag that names a branch, so it takes a device's proof for a forgery.

**Fix.** The old program cannot be changed, but the operator's can tell without it: a cluster's version never falls. `finish-upgrade` notes the version in the operator's folder, and `status` fails while the cluster is below that. So does `finish-upgrade`, which would hide it, until `acknowledge-rollback`.

**Limit.** Another operator's folder has no such note, and the old relays raise no alert.

**Test.** [The first case](../../audit/bugs/restores/za6_status_misses_a_rollback_to_images_that_have_the_old_program.py).
