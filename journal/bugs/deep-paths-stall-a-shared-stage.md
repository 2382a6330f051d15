# Deep paths stalled a shared stage

State: fixed

**Found by** a model that tested keys, embargoes and takedowns.

**How it showed.** An add-only key stages 100 tiny files 2,030 folders deep; other builders of that stage wait 20 to 40 s, and 10 to 20 s again after every version, even once the key is revoked.

**Cause.** A revision lists each new folder by its whole path, so its size grows with the square of the depth.

**Fix.** A publisher's addition is refused if its folders' paths come to over 32 times its own, plus 256 KiB. A limit on depth alone would still allow a hundredfold.

**Test.** `TestABuilderCannotFillAStageWithFolders`.

**Cost.** Such paths need the admin's key, or a direct publish. An addition's changes are read once more.
