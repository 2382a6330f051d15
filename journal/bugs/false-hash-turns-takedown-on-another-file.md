# A false hash turned a takedown on another file

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** An add-only key's unlanded publish with a false hash makes the admin's takedown order name an innocent ISO's chunk list: it gives 451 by hash, the client can not read the ISO through a GET-only CDN, and a slow new mirror took 63 s or more instead of 14 s.

**Cause.** The search for an order's objects believed the tree of a publish whose hashes were still being checked.

**Fix.** It reads only versions and stages.

**Test.** `TestAnOrderBelievesNoPublishThatIsUnderWay`.

**Cost.** None.
