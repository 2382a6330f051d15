# An index with a damaged header or trailer landed

State: fixed

**Found by** a model that compared the origin's verdicts with pacman's and apt's, on cut and damaged indexes.

**How it showed.** One flipped bit in the framing of xz, lzip, lzop or lz4 passed, and pacman couldn't open the database.

**Cause.** The decoders compared only the checksums of the text.

**Fix.** They compare those of the framing too, lzip's sizes, and lz4's sums of blocks. Patches and the search for keys still read past such damage.

**Test.** `TestAChangeToAHeaderOrATrailerIsNoticed`.
