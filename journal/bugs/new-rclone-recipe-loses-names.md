# The rclone recipe loses empty folders and some names

State: fixed

**Found by** a model's independent test of 0.4.0, while the known bugs were being fixed.

**How it showed** Exit 0 without an empty folder, one of two Unicode forms of a name, or a name with a tab.

**Cause** rclone's defaults, and no check of the copy.

**Fix** The recipe has the two flags that it needs, and [checks the copy](032-rclone-recipe.md). A name with a control character now fails it.

**Test** `TestARecipeReplacesACopyOnlyWithTheVersion` has an empty folder and both forms, and was seen to fail without the flags.

**Cost** None.

**For the changelog** Covered by bug 32's line.
