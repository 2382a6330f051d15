# Small indexes run the origin out of memory

State: fixed

**Found by** a model that pushed the origin's check of indexes past its limits.

**How it showed.** Ten lists of 23 kB, each of one stanza 4 million times, took two leaders in turn past 1.1 GiB.

**Cause.** Parsers were rationed by the packed size, so a small file needed no turn, and each list could grow to 256 MiB.

**Fix.** Decoders, parsers and lists count their bytes on a meter before they take them, and each meter draws on its key's share of one budget. The first refusal stops the request's other readers. See [the design](../index-check.md).

**Test.** `TestListsThatUnpackToTooMuchAreRefusedOneAtATime`, `TestEachReadingEndsAtItsMetersLimit`, `TestADecodersWindowIsCountedBeforeItIsTaken` and `TestOneKeyCannotTakeWhatAnotherNeeds`.
