# The store's model of takedowns fails about one run in seven

State: fixed

**Found by** a model that ran the store's tests.

**How it showed.** `TestTakedownsAgainstModel` said "withheld with no order" after about 900 histories, on the code of 0.6.0 too.

**Cause.** The test was wrong. In each history a lost pack took a version's nodes and a file, so the store no longer offered the version. Another tree then brought the same bytes and was abandoned. The store withholds a former piece of a taken-down file that only an ended tree counts, and can't know that the lost nodes name it.

**Fix.** The model excuses an object only if a fault took it from that version, and the store doesn't offer the version. After the repair it must be given. My first guess, that the piece belonged to an order in force, was wrong: the order had been lifted or dropped.

**Test.** The three saved histories pass.

**Cost.** None: the product is unchanged.
