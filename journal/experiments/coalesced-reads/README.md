Holds back wake-ups with a deadline on each read; see [the comparison](../../relay-cpu.md#what-failed). It applies to commit cc4e27a.
