# Up to keeps half a stage

State: fixed

**Found by** a model that tested the leads that others had left.

**How it showed** After `--up-to` undid a partial landing, the rest of the stage was kept with no question, and landed an index without its package.

**Cause** Nothing compared a stage's open revisions with the landings that were given up.

**Fix** A copy of the stage from before the landing is preferred. With none, `recover` asks for `--without stage-history`, and names the stage.

**Test** `TestWhichRevisionsAreKept`.

**Cost** An ending doesn't name its stage, so it may also ask about a stage whose own landing is kept.
