# A second pattern spins the leader

State: fixed

**Found by** a model that moved a package collection to Slipway from the manual.

**How it showed.** After `immutable add '/releases/**/*.iso'`, `immutable add '*.iso'` never returned, and the leader used a core until it was restarted.

**Cause.** The review took every path in the audit log for a change, including the earlier pattern's own text. `ArchiveRoot` then climbed that text's folders until `.`, which never comes after a leading slash.

**Fix.** `record.EachChange` visits only the paths of acts that made a version. `ArchiveRoot` also stops at `/`.

**Test.** `cmd/slipway/testdata/immutable.txt`, which never ends on 0.8.0.

**Cost.** An act's paths come before it in the log, so up to 65,536 are held until its kind is known. Only a version has more.
