# A tag makes a returned stage omit a deletion

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** An old node had expired the kept version, and still had a tagged one. The stage lacked a deletion.

**Cause.** It was the difference from the tagged version.

**Fix.** A return starts from the kept tree, with the changes of earlier returns. If nobody has that, it says so, and a mirror writes its tar. See [the design](../returns.md).

**Test.** `TestAReturnStartsFromTheKeptVersionAndNotFromAnOlderTag`

**Cost.** None.
