**lrzip came later.** It had been put off as a container for five other compressors, but four of those had decoders already, and its own pass of long matches is 40 lines.
Each of the four gave back 37 MB of an index, noise and zeros. A file of several chunks wasn't tried: lrzip's smallest window is 100 MB.
zpaq, which `repo-add` uses only if `COMPRESSLRZ` asks for it, isn't read. Such a database is now refused, as is any other in a compression that is known and unread, unless a `.slipwaypartial` names it.
`TestADatabaseInLrzipNamesNoMissingPackage` shows both, and was an expected failure.

**Cost.** About 600 lines. A match may reach back to the start, so a database in lrzip must unpack within the 256 MiB that one index may take.
