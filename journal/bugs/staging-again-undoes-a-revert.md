# Staging again under one name undoes a revert

State: fixed

**Found by** a model that tested stages and the other tools of release engineers.

**How it showed** A working copy that always stages under one name sends its landed changes again, so its next landing silently brings back a package that was reverted, with exit 0 and no flag.

**Cause** The guard passed over the list of the stage that the request named, though that list's revisions had landed.

**Fix** A list keeps the id of its oldest request. A working copy asks the origin what became of that, and moves what has landed to a list of its own, which is guarded like any other stage's.

**Test** `staged_again.txt`.

**Cost** One more call for each list. Comparing with the head and the stage alone was weighed, but can't tell a revert from a drop. Lists that 0.6.0 wrote have no id.
