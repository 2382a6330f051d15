# A closed installer image beneath `dists` is published

State: fixed

**Found by** a model that tested the fix of [closed files](file-closed-to-others-is-published.md). 0.8.0 has it too.

**How it showed.** `dists/trixie/main/installer-amd64/…/netboot.tar.gz`, with mode 0600, was published.

**Cause.** That fix exempted everything beneath `dists`.

**Fix.** Only apt's own lists are exempt there.

**Test.** `private_folder.txt`.

**Cost.** None.
