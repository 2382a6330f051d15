# The manual's way to leave an export can delete the only copy

State: fixed

**Found by** a model's independent test, by reading.

**How it showed** The steps ended in `rm -r /srv/export` on a line of its own. That ran even if the tree hadn't been moved out, as when the site had no symlink to remove, or the move crossed to a disk that filled.
`rm -r /srv/export/adopted` also emptied any disk that was mounted inside the old copy. And the steps for checking an export left rsyncd on a symlink, with no hold.

**Fix** The commands depend on each other, and stay on one file system. The check ends by putting the new export in the old one's place.

**Test** None in the suite. The new steps were run by hand.
