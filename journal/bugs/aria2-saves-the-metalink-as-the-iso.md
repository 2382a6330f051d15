# aria2 saved the Metalink under the image's name

State: fixed

**Found by** a model that tested clients and connectors. No release had it.

**How it showed.** For a path that had changed, `aria2c 'URL?metalink'` exited 0, and `a.iso` was 331 bytes of XML. The image was in `HASH/a.iso`.

**Cause.** [An earlier fix](metalink-resume-leaves-mixed-bytes.md) put a folder in the name. aria2 refuses that in `Content-Disposition`, and uses the URL's. Its test kept the Metalink in memory.

**Fix.** By a model. The name is `HASH-NAME`.

**Test.** `TestAria2SavesNoMetalinkUnderTheImagesName`, seen to fail without the fix.

**Cost.** None.
