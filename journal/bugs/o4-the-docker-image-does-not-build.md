# The Docker image does not build

Bug: O4

Found by: the independent test of what lies outside the product at `414cbc76`.

**How it showed.** Whether Cargo can load the files that the Dockerfile is given. Nothing is compiled or downloaded.

**Cause.** The workspace gained `testing/*`, which the image's files left out. Cargo loads every member's manifest.

**Fix.** The files include it. Docker itself has not been run.

**Test.** `the_docker_images_files_hold_every_member_of_the_workspace`.
