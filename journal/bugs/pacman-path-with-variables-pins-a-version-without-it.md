# A path with variables pins a version that lacks it

State: fixed

**Found by** a model that read how a pin chooses the mirrors' version.

**How it showed.** With `--path '$repo/os/$arch'` and a new repository, `pacman -Sy` exited 4. `setup` had also turned the database's signature check off for good.

**Cause.** Only the part of the path before its first variable was looked for, and `setup` inspected that older version.

**Fix.** As for [a new folder](new-folder-is-not-found-while-mirrors-are-behind.md) and [a replaced key](setup-installs-the-key-that-was-just-replaced.md). `pin --for` compares the folders that the variables match in both versions.

**Test.** `TestTheMirrorsVersionIsTakenOnlyIfItSuitsEverySource`, with real apt, dnf 4, dnf 5 and pacman, and `TestAListWithVariablesHasEveryFolderOfTheNewestVersion`.

**Cost.** None.
