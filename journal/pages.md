# Listings and error pages

A model designed these, and looked at them in Chromium at 1,000 and 375 pixels.

**The problem.** A listing looked like another site, with exact byte counts and no way up but `../`. An error was one bare line. But wget, rclone and lftp read listings, and apt and curl show errors' text.

| Choice | Why | Not built |
|---|---|---|
| Rows stay lines in one `<pre>`, and only the frame is a template | A folder can have 500,000 entries. A narrow screen shifts the dates out of view. | A table, with four more elements a row |
| One listing for everyone | It is cached for the whole retention | One for browsers, which needs `Vary: Accept` of every CDN |
| Every link of the frame leads out of the folder | rclone, `wget -np`, and lftp's `mirror`, `cls` and `find` pass over those. lftp's raw `ls` shows them. | |
| At most 12 breadcrumbs | Each relative link is as long as the path is deep, so 2,000 steps would make 6 MB | |
| An error is a page only if `Accept` begins as a browser's does | pip accepts `text/html` too, and apt needs a 503 with no body | |
| Name, sponsor and contact are text | Nothing has to judge a URL | Links and logos |

A plain listing of 500,000 entries, from a mirror on two shared cores, old and new in turn six times: 0.87 to 1.25 s for 43.8 MB before, and 0.80 to 1.19 s for 39.8 MB after.
Each small listing gained about 3 kB of frame.
