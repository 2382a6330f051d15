# `recover --stolen` revives a deleted tag in silence

State: fixed

**Found by** a model that tested the fixes of 0.7.0.

**How it showed.** A tag was deleted after the last backup. `recover --stolen` read the deletion at a mirror, put the tag back in force, and said nothing.

**Cause.** A thief can sign a deletion, and a deleted tag's name and version are gone for good. So the tag is rightly kept, but the report left that out.

**Fix.** The report names such tags, with the command that deletes them again.

**Test.** The row "a thief's" in `internal/operate/recovery/plan/tags_test.go`.

**Cost.** The report's JSON has a new field, `disputed_tags`.
