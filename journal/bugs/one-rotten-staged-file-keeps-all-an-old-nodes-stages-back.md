# One rotten staged file kept all an old node's stages back

State: fixed

**Found by** a model that tested the newest fixes to recovery.

**How it showed.** With one bit flipped in one staged file, neither that stage's sound revision nor any stage with a later name came back.

**Cause.** A stage's tree was fetched whole, and the first failure ended the loop.

**Fix.** If the fetch is refused, the revisions are fetched one by one. The damaged ones are left out and counted in `status`, and another old node can still give them. One stage's failure no longer stops the next.

**Test.** `TestADamagedRevisionKeepsNoOtherFromReturning`

**Cost.** A fetch for each revision of a damaged stage.
