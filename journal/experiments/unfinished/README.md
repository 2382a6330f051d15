# Unfinished changes

These drafts are not in the product. None has been through the end-to-end tests, a review or a fault run. Apply one with `git apply -3`, and delete it once it has landed.
