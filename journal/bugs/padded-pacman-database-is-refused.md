# A padded pacman database is refused

State: fixed

**Found by** a model that compared the decoders with the formats' own tools.

**How it showed.** Into a pipe, bsdtar adds zeros after the gzip stream. pacman read it, and both checks refused it.

**Cause.** The decoder's error for what follows the last stream was taken for damage.

**Fix.** gzip and bzip2 end where no other stream follows. A pacman database in zstd may be padded too.

**Test.** `TestWhatClientsPassOverIsPassedOver`.

The reader of tars adds zeros so that a short padding isn't taken for a cut header. That would hide a cut here, since a small gzip file ends in zeros. So this one looks for the next member's magic instead.
