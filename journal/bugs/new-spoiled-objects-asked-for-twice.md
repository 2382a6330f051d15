# An object whose parts didn't fit is fetched several times at once

State: fixed

**Found by** a model, when `TestALiarAmongThoseWhoSendPartsIsFound` failed by chance: a liar had cost 2.66 times the bytes, for a limit of 2.5. 0.4.0 has it.

**How it showed** That test failed 2 times in about 970. The bytes were right and the liar was found.

**Cause** Such an object is asked for again whole. Each old request for its parts, as it ended, marked those parts as not asked for, so the whole was asked for once more.
And the rules for asking a second source took a new request to be small, so they repeated whole objects that were on time or mostly there.

**Fix** Requests for parts no longer count once an object must come whole. Its request is repeated only if it is late and a new one would end sooner.

**Test** The three in `schedule/wholeobjects_test.go`, each seen to fail without its part of the fix. The test that found it is unchanged, and then passed 1,862 cases in a row, at about 2.4 times the bytes or less.
A peer that lies in everything can still cost 2.35, if it is asked for half of the whole objects before the first arrives.

**Cost** None.

**What failed, and wrong guesses** The first cause alone was mended at first, and the test then failed more often.

**For the changelog** Nothing: it cost only bytes.
