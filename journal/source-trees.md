# Real source trees

0.3.0 was tried mostly on generated trees. A real one has an indexer's database, half-written uploads, `lost+found`, years of modification times, and sometimes a key.

## Exclusions
The patterns are gitignore's, translated to regular expressions. A test writes 100 random sets of ignore files and compares every path's fate with
`git ls-files`. One thing differs on purpose: git passes over a malformed pattern, and here that would publish what was meant to stay out, so it is an error.

Ignore files count in every folder, and inside a tar, since one that is silently not obeyed is a leak. Looking for one in every directory added 15% to the CPU time of a scan
that found nothing, so a folder's is read only when something in it has changed or is a directory. That is still 5% of a profile, and with 100,000 files
on a busy machine such a scan took 0.21 to 0.23 s against 0.3.0's 0.19.
In a tar the file may come after the members that it names, so its patterns apply once all is read, and those members' bytes are uploaded in vain.

| An excluded path that is already published | |
|---|---|
| Is deleted | One forgotten or mistyped `--exclude` then removes packages from every mirror |
| Goes on being published, as in git | There is then no way to leave out a folder that has become unreadable |
| **Stays as it is, as in rsync** | Chosen. Removing it takes a `--delete` |

## Times
A stamp must rise whenever a path's content changes, or apt, wget and rsync keep the old file. A source's time promises no such thing. Keeping it for any added
file fails for a path that is deleted and added again. So the origin keeps times only inside a folder that is empty in every retained version, and never past the
version's own stamp. It can't see further back, which is why `--keep-times` is an option and not the default.

0.3.0's origin ignores fields that it doesn't know, and would report success with the times not kept, or with `--sync` deleting nothing. A flag in the ticket
isn't enough, since the lead can move to an old node in mid-publish. Such requests go to a path that 0.3.0 doesn't have.

## Secrets
Files are recognised by content, before any of their bytes leave the machine. Signing keys have the form of Go's checksum database, whose source code has a valid
example key, so the key's name must be one that Slipway gives. Packages carry many test keys in PEM, so a private key counts only after a Slipway certificate.
Only the first 256 KiB are searched, so that a large index pays nothing.

## A file that is linked or touched while it is read
The change time moves for a new hard link as it does for a write, and a nightly `cp -al` failed the publish. Ignoring that time would let through an edit that
restores the modification time. The file is read a second time instead, by name, and accepted if both readings agree.

## The guard on mass deletion
`createrepo_c` gives six index files new names each time, which is over half of a small repository. Setting all additions against deletions would also let
through the wrong tree, which is what the guard is for. Only files with 32 or more hex digits in their name offset each other.

## Archives
A test runs GNU tar and bsdtar with 32 sets of options, and cuts or doubles each archive. The kinds that 0.3.0 refused were compressed ones, volume labels, and
the directories of incremental dumps. Writing to a pipe, bsdtar pads a compressed stream with zeros, which the decoders take for a damaged second stream.
Names that are absolute or hold `..` are still refused.
