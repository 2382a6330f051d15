# A retained list that is current again goes unchecked

State: open

**Found by** a model that tested [a fix](respin-then-any-revision-is-refused.md).

**How it showed.** A stage got the lists A, B and A again, with B retained. A landed, though it named a deleted rpm.

**Cause.** Since 29f2e9f4 only one `primary.xml` counts. That is the last to have changed, not the one that `repomd.xml` names.

**Fix.** None.

**Test.** `TestKnownARetainedListThatIsCurrentAgainIsChecked`.
