# Easy slips exit 0, having done something else

State: fixed

**Found by** a model's independent test of the command line. 0.4.0 has them all.

| How it showed | Cause | Fix |
|---|---|---|
| `--repo "$UNSET"` published to `$SLIPWAY_REPO` | An empty flag counted as none | It is refused if the variable is set, and so are `--key` and `--state`. Servers are left as they were |
| `pin --write ""` wrote nothing, and `--path ""` pinned the root | The same | Refused |
| `pin --write` replaced a symlink, or `/dev/null` | It renames over the name | It follows the symlink, and replaces only a plain file |
| `get LINK/` gave a dangling symlink | The slash was dropped | Refused |
| `repo refesh` printed help | `repo` took any arguments | Refused |
| `publish .` in a folder of a working copy went to the root | A tree that was never used has no prefix | Refused without `--prefix` |
| Under umask 177, a copy's lost executable bits were published | The umask took the owner's too | The program keeps that one bit out of its umask |
| After `--prefix P --base N`, a publish with no prefix went to the root | `--base` makes no record, though `--help` said that the prefix is kept | The help and manual are corrected. One build folder serves many prefixes, so remembering one would misplace others' files |

**Test** `slips.txt` and `linked_folder.txt`, each part seen to fail without its fix. The tester's script for the slips passes. That for the last row still shows it.

**Cost** A tree inside a working copy needs `--prefix .` to go to the root.

**For the changelog** An empty `--repo`, `--key`, `--state`, `--write` or `--path` is refused, and so is a folder inside a working copy with no `--prefix`. `pin --write` follows a symlink.
