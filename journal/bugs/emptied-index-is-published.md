# An index with no bytes replaces a working one

State: fixed

**Found by** a model that tried what other mirrors' operators have reported.

**How it showed.** A failed step left `InRelease`, `repomd.xml`, a pacman database or `repodata.json` empty. Each landed with exit 0, and its tool then failed. Putting the sound file back was refused, for its unchanged signature.

**Cause.** A file that no parser recognized was taken for one that only has an index's name. Nothing asked what the parent had there.

**Fix.** `Step.CheckReplacements` looks at each path where clients would find another file. If the old one was a readable index, the new one must be, or be what its tool writes for no packages. An `InRelease` needs the end of its signature, and a plain list may not end in a stanza that names no file.
An OpenPGP signature holds 16 bits of the signed hash in the clear, so with no key the origin can tell that an unchanged signature fits the new file and not the old. That lets a sound index be put back.

**Test.** `TestAnIndexThatCouldBeReadStillCanBe`, `TestOnlyWhatAToolWritesForNothingIsBlank` and `TestASoundIndexCanBePutBackBesideItsOwnSignature`.

**Cost.** A file with an index's name that was one, and becomes something else on purpose, needs `--allow-missing`.

A plain `Packages` that is cut between two stanzas, or to nothing, is still a valid list. Only a `Release` that was made before the cut shows it.
