# A key in a larger archive was published

State: partly fixed

**Found by** a model that tested the faults that the journal and manual record.

**How it showed.** Admin.key at the start of a 300 kB tar.gz is published with exit 0, and anyone can fetch it.

**Cause.** For speed, 0.6.0 searched inside only small files.

**Fix.** A gzip or zstd file is decoded throughout, beside its upload. Every window of a zip, tar or package is searched for members, and an xz or bzip2 file's first 32 KiB. All of an xz stream would cost 240 s of CPU for a GB, so a key further in is still missed.

**Test.** `TestASecretAnywhereInALargeArchiveIsRefused`, in place of a test that asserted the limit.

**Cost.** A publisher decodes each gzip and zstd file once, which was not measured.
