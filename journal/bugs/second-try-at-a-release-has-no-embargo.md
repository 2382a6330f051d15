# A release's second try had no guard against other stages

State: fixed

**Found by** a model that tested [the guard between stages](other-stages-landing-ends-an-embargo.md).

**How it showed.** `f43` landed, was reverted, and was staged again with a private fix. A builder sent that file to the farm's queue, which landed it.

**Cause.** A name that has landed counts as a queue, even if the landing was reverted.

**Fix.** A name's history no longer counts. A stage is an embargo unless its name is [declared](../declared-intent.md) open.

**Test.** `embargo_open.txt`, whose embargo has a name that has landed before.

**Cost.** A build farm runs `stage open` once.
