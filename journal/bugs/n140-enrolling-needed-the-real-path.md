# Enrolling failed in a folder whose real path cannot be had

Bug: N140

Found by: a failure of the first fix of N133, whose code the device shared; by whom is not recorded.

**How it showed.** The first fix for [N133](n133-a-new-data-folder-was-not-synced-in-its-parent.md) failed on folders in another mount namespace, and the device had the same code. In a test, it could not make a home whose real path is longer than the system allows.

**Cause.** The fix for [N115](n115-a-new-home-was-not-synced.md) resolved the folder's real path before it synced those above it.

**Fix.** It goes up the path as it was given. Every folder that it has made is on that path, and so is that folder's parent.

**Cost.** None.

**Test.** `a_folder_can_be_made_where_its_real_path_cannot_be_had` fails without the fix.

**Checked independently.** The test fails without the fix. By reading, a path with links or `..` in it, and a key file with a bare name, still have every new folder's parent synced.
