# A key that is given in place of a file's name is printed

State: fixed, but for short parts of a key

**Found by** a model that tried 0.5.0 as a release engineer would.

**How it showed** A CI job put the key itself in `SLIPWAY_KEY`. The error was "open", the whole key, and "file name too long".

**Cause** Errors quote their input: ours, and those of the flag parser, the TOML parser and the operating system.

**Fix** Package `redact` is shown every argument, variable, config and key file, and every error and log line goes through it. It hides keys by their form, a URL's
user, password and query, and any 12 characters from an input that looks random, so a secret that a message has quoted, cut or split is found too. An argument that is surely
a key is refused, since `-m` would publish it.

| Option | Why not |
|---|---|
| Mend each message | The next flag leaks again, and libraries write their own |
| Never quote a key's path | Covers one flag of many, and makes a misspelt path hard to find |
| Match only the forms of keys | Misses a part of one, and gzip |
| Hide all that looks random in any message | Hides the names of files in a list of conflicts |
| Accept the key itself in the variable | `--check` commands would inherit it, and the other flags would still leak |

Whole keys, plain or in base64, are found by their form. A bare fragment rests on 20 characters that mix capitals, small letters and digits. Of a million random ones:

| Characters of base64 | 20 | 24 | 32 | 43, a whole seed |
|---|---|---|---|---|
| Missed | 5.4% | 2.1% | 0.43% | 0.03% |

Of 153,037 paths under a Debian machine's `/usr`, 0.7% look random, such as `MachineScheduler.h` with its folder. Part of such a path is hidden if it was typed and doesn't exist.

**Test** `TestNoInputShowsASecret` gives six forms of secret to the program in 14 ways, and was seen to fail without the filter. Package `redact` has more forms, and a fuzz test. `TestKnownAPartOfAKeyThatLooksLikeAWordIsHidden` shows what remains.

**Cost** 11 microseconds for a log line. What `--check` and `--run` print isn't filtered, nor are errors that the Go package returns to its caller.

**In 0.7.0** a URL with a user or a query is refused without being quoted, since `client.Open` returned a mirror's password (`TestNoErrorShowsAMirrorsPassword`, seen to fail). No later call is given a secret, since such a URL is refused.
The output of `--check` and `--run` stays unfiltered. It is the user's own program's, and a pipe would take its terminal away, and kill or wait for whatever it leaves running.
