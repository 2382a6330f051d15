# 33. The curl and wget recipes replace a good copy with something else

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** Exit 0 with a redirect's page, half a listing, mangled names or a mirror's other bytes.

**Cause** Neither tool checks a hash, and the recipes trusted their exit status.

**Fix** As for bug 32: nothing is replaced before `slipway cmp` accepts it. A download that fails the check is deleted, so the next URL starts afresh.
curl follows redirects. A mirror that alters one small file can still stay listed, since no sample finds it; its bytes no longer reach a user of the
recipes.

**Test** `TestARecipeReplacesACopyOnlyWithTheVersion` and `TestTheWgetRecipeFailsOnNamesThatWgetChanges`, both seen to fail on the old recipes, and
`TestCmpNamesTheFirstDifference`. Three cases pass with the new recipes. altering-mirror-stays-listed has the old curl line built in, and still fails;
the front that alters files stands in for it.

A listing now states its length, since wget takes a cut chunk for the end (`TestAPlainListingStatesItsLength`).

**Cost** A plain listing is made twice, once to count it. A tree with names that wget changes can't be copied by wget at all now.

**What failed, and wrong guesses** At first a failed check kept wget's folder. wget then took the altered file for current at every later URL, so the
recipe could never finish.

**For the changelog** The curl and wget recipes could end with wrong files and exit 0. Replace them with the new ones.
