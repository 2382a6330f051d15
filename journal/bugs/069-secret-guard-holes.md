# 69. Slipway's own keys can be published

State: partly fixed (a key in another encoding, such as hex or 7z, isn't found, nor one [far into an xz stream](key-in-a-larger-archive-is-published.md))

**Found by** the project's own journal or manual, and reproduced by a model on 0.4.0.

**How it showed** A key late in a tar, a gzipped one, and one that came before its certificate were all published.

**Cause** Only a file's first 256 KiB were searched, as they were, and for one order of PEM blocks.

**Fix** The whole file is searched, and so is what it decodes to under gzip, bzip2, xz or zstd. Bytes are uploaded only once searched. In such a stream, and in
an archive or a package, further streams are found by their magic numbers, three deep. That needs no parser for each format. A private key counts if a
Slipway certificate near it has its public key. No search can find every encoding, and a private key alone looks like any other. Since 0.7.0 base64 is decoded too, around each place that spells `PRIVATE` in it (`TestASecretInBase64IsRefused`). That costs three more passes over the bytes, and misses a signing key if a line ends inside that word.

**Test** `TestASecretIsRefusedBeforeItIsSent` and `TestASecretInACompressedMemberIsRefused`, each seen to fail without its fix, and
`TestTheSearchOfAnArchiveThatExpandsWithoutBoundEnds`. `TestKnownASecretInAnotherEncodingIsRefused` shows what remains. The case secret-guard-holes passes, and so did
a trial with dpkg-deb's three compressors, Python's zip and GNU tar. The test's RPM is only a magic number and a payload.

**Cost** Each compressed file, archive or package that is read is also decoded, eight at a time, with a window of up to 128 MiB for each level. A tester measured 3 MB of bzip2 and 7 MB of xz a second on a core, about 30 times
0.4.0's CPU, so an import of such archives or packages takes hours more. That is kept: a search that stopped early would miss the key at the end of a build's tar. The scan after
`--check` doesn't search again.

**For the changelog** Keys are now found anywhere in a file, and in compressed files, archives and packages, which makes those slower to publish. If 0.4.0 may have published one that way, rotate or revoke it.
