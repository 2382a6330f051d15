# A far node takes over 10 s to join

State: open

**Found by** `slipway-lab faults --far --uploads --seed 99060`, which a model ran for the release on eight cores of a busy host.

**How it showed.** A sixth node was added to five that are 80 to 150 ms apart, and gave 503 for 11.4 s. The judge allows 10. No origin node had a fault meanwhile, and publishing went on.

**Cause.** Not traced. By its own answers it fetched the retained versions for 4.8 s, caught up with the log for 3.4 s, and fetched again for 1.8 s.

**Fix.** None was tried, and the run was not repeated.

**Test.** None: it is a time on real processes, seen once.
