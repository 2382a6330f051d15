# 34. pip can't read a published Python index

State: partly fixed (pip before 22.2 still gets the listing)

**Found by** a model's test of 0.5.0.

**How it showed** `pip download -i .../v/N/simple/` found no versions.

**Cause** A folder's URL always gave the listing, and `index.html` was typed as plain text.

**Fix** A client that accepts the media type of PEP 691 gets the folder's `index.html`, under that type. Such a folder's replies carry `Vary: Accept`.

Giving the page to everyone, as a plain web server does, was weighed and not built. `wget -r` and rclone would copy only what it links to, and a publisher's HTML would be rendered under a volunteer's host name.
The price is that a pip older than 22.2, which asks only for `text/html`, still gets the listing.

**Test** `TestPipGetsAFoldersIndexPageAndCopiersItsListing`, seen to fail without the fix. The real pip was run against it too.

**What remains** `TestKnownAnOldPipGetsAFoldersIndexPage`. To know that pip by its user agent was weighed and not built: it takes only `text/html`, and a CDN that ignores `Vary: User-Agent` would hand that page to browsers.
