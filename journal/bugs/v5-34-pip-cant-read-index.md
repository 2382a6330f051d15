# 34. pip can't read a published Python index

State: fixed

**Found by** a model's test of 0.5.0.

**How it showed** `pip download -i .../v/N/simple/` found no versions.

**Cause** A folder's URL always gave the listing, and `index.html` was typed as plain text.

**Fix** A client that accepts the media type of PEP 691 gets the folder's `index.html`, under that type. Such a folder's replies carry `Vary: Accept`.

Giving the page to everyone, as a plain web server does, was weighed and not built. `wget -r` and rclone would copy only what it links to, and a publisher's HTML would be rendered under a volunteer's host name.
A pip older than 22.2 asks only for `text/html`, and is known by its user agent. Its answer has `no-store`, since a CDN that ignores `Vary: User-Agent` would hand the page to browsers.

**Test** `TestPipGetsAFoldersIndexPageAndCopiersItsListing`, seen to fail without the fix. The real pip was run against it too.

`TestAnOldPipGetsAFoldersIndexPageWhichNoCacheKeeps` was an expected failure. pip 18.1, 22.0.4 and 24.2 were run against a server and a redirector.

**Cost** A cache keeps such a folder's replies for each user agent. One that ignores `Vary` can still give any pip a listing that it has kept.
