# Saving the catalog passed the origin's memory

State: fixed

**Found by** a model that read how the catalog is saved.

**How it showed.** With 800,000 symlinks, an idle node peaked at 1,040 to 1,220 MiB whenever it wrote `indexes/catalog-*`.

**Cause.** All the marks were laid out for gob, which made a copy, and the shelf another.

**Fix.** They are written 1,024 at a time, straight to the file.

**Test.** `TestSavingACatalogTakesLittleMemory`.
