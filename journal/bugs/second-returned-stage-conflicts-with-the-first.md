# The second returned stage conflicts with the first

State: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `returned-3` exited 3 on a path that `returned-2` had just landed with the bytes that it expected.

**Cause.** It also expected the lost history's stamp.

**Fix.** A return that follows another expects only the content.

**Test.** `TestTheHeadEndsAsTheNewestVersionThatAnyMirrorHad`, whose every version rewrites an index

**Cost.** Such a stage doesn't notice that a path was changed and changed back.
