# Landing one stage ended another's embargo

State: fixed

**Found by** a model that tested the core under load.

**How it showed.** A builder's upload took an embargoed package along into the farm's stage. That landed with exit 0, and the package was public.

**Cause.** The origin's guard let an addition to a private stage pass, and at a landing looked only at what the request itself uploaded.

**Fix.** A landing, and a spread, are checked against the other stages under embargo, as far as that key may read them. The stage that had the file first may go, or two that share a source tarball would block each other. Refusing the addition would miss every builder whose key can't read the other stage.

**Test.** `TestNoStageDisclosesAFileThatAnotherHadUnderEmbargoFirst`, seen to fail without the fix.

**Cost.** One stray file holds the farm's landing up until it is taken out. Revisions are dated in whole seconds, and both ways of settling a tie failed tests. So the leader remembers their order; after a change of leader, a tie refuses both until `--allow-staged`. Two older tests landed the later of two stages with the same bytes, and were changed.

**What the first fix got wrong.** A model that tested it found three faults, which `cmd/slipway/testdata/embargo_stages.txt` covers:

| Fault | Now |
|---|---|
| A file that had been taken out and sent again kept its first date, and so was disclosed. | A stage's last sending is compared with the other's first. |
| `--allow-staged .` under a prefix also let out landed files outside it, and could not name those. | It reaches only the prefix, and the message gives another way on. |
| Two stages that each had a file first blocked each other, and a spread had no way on. | `stage spread --allow-staged`. They still need that word, since each may hold a stray copy of the other's secret. |
