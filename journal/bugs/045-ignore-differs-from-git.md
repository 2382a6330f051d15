# 45. Ignore patterns differ from git's

State: fixed

**Found by** a model's independent test of 0.4.0.

**How it showed** `***/secret` was published, `caf?` left out `café`, and macOS's patterns for its icon file were misread.

**Cause** Only two stars spanned folders, patterns matched characters, and every carriage return ended a line. Brackets went to the regular expression library, whose
classes differ and can match a slash.

**Fix** Patterns match bytes, and brackets have their own parser. A carriage return inside a line is an error, except in brackets and in the icon's name.

**Test** `TestOddPatternsMeanWhatTheyDoInGit` and `TestLineEndsOfAnIgnoreFile`. Both were seen to fail without the fix. With `-ignore-files 600` the first tries
30,000 random files, and git 2.39 agrees on each that isn't refused as malformed. It leaves out `a**/b`, where that git departs from its manual. The case
ignore-differs-from-git passes.

**Cost** None.

**For the changelog** Ignore patterns now match bytes, as git's do, so `?` no longer matches `é`. If yours rely on that, look with `--dry-run` before publishing.
An ignore file with a carriage return in the middle of a line is now refused.
