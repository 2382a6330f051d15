# A publisher on 0.6.0 is told to give the flag that it gave

State: the advice is mended, and the refusal stays

**Found by** a model that tested the operator's tools, in changes made since 0.6.0.

**How it showed.** Its `--allow-staged` was refused by the origin's new guard, with advice to give `--allow-staged`.

**Cause.** Release 0.6.0 doesn't send that flag to the origin.

**Fix.** The refusal names the release that is needed. Exempting old publishers would leave the embargo open to them.

**Test.** `embargo_origin.txt`.

**Cost.** Such a publisher must be upgraded before it can end an embargo early.
