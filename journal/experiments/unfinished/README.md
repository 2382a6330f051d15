# Unfinished changes

These drafts are not in the product. None has been through the end-to-end tests, a review or a fault run. Apply one with `git apply -3`, and delete it once it has landed.

`store.patch` bounds a replaced node's walks, fetches only a lost pack's objects, and attempts three store bugs. Its gain is unmeasured. On 0.7.0, in one run with 2 million files, a mirror that lost one pack served `/latest` after 102 s.
