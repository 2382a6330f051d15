# A Debian-sized origin passes its memory

State: fixed

**Found by** a model that ran the origin's check of indexes at its users' size.

**How it showed.** With 1.7 million packages and five suites in `xz -9`, three updates at once took a node to 1,403 MiB.

**Cause.** Each core had a parser with twice its dictionary. The caches counted only a part of a list, and requests kept lists that the caches had dropped.

**Fix.** All of those draw on one budget. Records are packed, and the xz reader takes a quarter more than its dictionary, in few steps. [The design](../index-check.md) has the figures.

**Test.** `TestADecodersWindowIsCountedBeforeItIsTaken` and `TestOneKeyCannotTakeWhatAnotherNeeds`. The peak itself is measured only from outside.

**Cost.** One key unpacks two or three `xz -9` lists at a time, however many cores there are. The default `xz -6` allows all ten.
