# A staged index lands after its package is taken out

State: fixed

**Found by** a model that tested stages and clients' histories.

**How it showed.** Revision 1 had a package, 2 its index, and 3 took the package out or rebuilt it. The landing exited 0.

**Cause.** An index was compared with what the head and earlier revisions had lost, and never with later revisions.

**Fix.** It is now searched for the packages that later revisions replace or delete. Where a list can't be searched, a revision that changes another answers for itself, as a direct publish does. Otherwise each respin of an archive whose lists are too long to search would be refused.

**Test.** `named_package_taken_out.txt`, seen to fail without the fix.

**Cost.** A landing reads the later revisions once for each that has a list. The first form [refused a whole stage](index-staged-before-its-rebuilt-package-is-refused.md).
