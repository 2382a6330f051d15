# 53. `fs.Glob` takes an outage for no matches

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** No names and no error, with the only server stopped.

**Cause** `io/fs` drops every error of its own Glob, and the session had none.

**Fix** `Session.Glob` runs that Glob over a view that keeps the first error other than absence.

**Test** `TestGlobTellsAnOutageFromNoMatches`, also through `fs.Sub`. Seen to fail without the fix. The case glob-hides-unavailable passes.

**Cost** None.

**For the changelog** `fs.Glob` on a session reports an outage or expiry, where it gave no matches.
