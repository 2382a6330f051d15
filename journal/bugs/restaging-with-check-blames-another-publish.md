# Restaging with `--check` blames another publish

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** A respin was staged over a stage that still had the old package. The check ran ten times, and then it said that another publish had changed that file.

**Cause.** The origin compared the checked tree with the head plus the stage, and called every difference a moved head, which is a reason to try again.

**Fix.** A difference that is the stage's own is a plain conflict, which names `stage remove` and `--sync`.

**Test.** `restaged_with_check.txt`.

**Cost.** None.
