Holds back wake-ups with a deadline on each read; see [the comparison](../../relay-cpu.md#what-failed). It applies to the parent of commit 5a54e5b.
