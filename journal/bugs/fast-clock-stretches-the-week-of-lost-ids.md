# A fast clock stretched the week of lost ids

State: fixed

**Found by** a model that tested this release's fixes.

**How it showed.** A recovered node first ran with its clock 300 days fast. New ids were then refused for 307 days, even once the clock was mended.

**Cause.** [A fix](046-id-lands-twice-after-recover.md) had started the week at the first command's time, whatever that was.

**Fix.** By a model. Once the clock reads over an hour before that time, the week counts from the recovery's stamp, as it used to.

**Test.** `TestAFastClockDoesNotStretchTheWeekOfLostIDs`, seen to fail without the fix.

**Cost.** A clock that is wrongly set back does the same.
