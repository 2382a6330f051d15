# HTTP's rules, against the text

The reader was written from memory of RFC 9110, 9111 and 9112. This is the check against their text.
`internal/serve/rules_test.go` holds the cases.

The text was the working group's XML source of the three RFCs (`httpwg/http-core` at `3cdfb4d`), and for RFC 9110 §9 and §12 to §15 a
third party's plain copy. That copy has §15.1 to the opening of §15.3.7 only in Korean, and §6.6.1's rule on `Date` was read only as
others quote it. The tables list all that was read; errata were not. **Not read:** RFC 9110 §1 to §7, §9.1 and §10; RFC 9111 §4.2 to
§4.4, which bind caches; RFC 9112 §6.3 past its third rule, §7.1, and §9.4 to §9.8. `net/http` does the framing in those.

## RFC 9110

| Section | Rule | Found |
|---|---|---|
| 8.3, 8.4 | Name the type and the coding; never `identity` | Kept |
| 8.4.1.3 | `x-gzip` means `gzip` | **Fixed** |
| 8.6, 9.3.2 | `HEAD`'s length must be what `GET` would send, and its other fields should be | **Fixed.** `HEAD` described the plain file even to a client that `GET` would send zstd |
| 8.6 | A 304 has no other length than the 200's | Kept: it has none |
| 8.8.1, 8.8.3 | A tag that two codings share is weak | Kept |
| 8.8.2.1 | `Last-Modified` is never later than `Date` | **Fixed**; see below |
| 8.8.3.1 | Send a tag where one can be had | **Fixed** for listings, which get a weak one |
| 12.5.3 | The highest `q` is preferred, and 0 refuses | **Fixed.** zstd won at any weight, and an older test expected that |
| 12.5.5 | `Vary` on whatever is negotiated, in the plain response too | Kept |
| 13.1.1, 13.1.2 | Tags must be weighed for any request that selects a representation | **Fixed.** Only files did; `/objects/HEX` sent a tag and ignored it |
| 13.1.1 to 13.1.4 | The fields of tags are lists; several dates are to be ignored | **Fixed.** `http.ServeContent` reads only a field's first line |
| 13.1.5 | `If-Range` takes only a strong validator | **Fixed.** A date also names the compressed file, so it now fails for a client that would be sent one |
| 13.2 | The order of conditions; errors and redirects first; ranges last | Kept |
| 14.1 | A unit's name has no case | **Fixed** |
| 14.1.2 | Huge numbers must not cause errors | **Fixed.** `bytes=0-` and twenty nines got 416 |
| 14.2 | Ignore `Range` on `HEAD` or with an unknown unit; may on an empty file or many ranges | Kept |
| 14.4, 14.6, 15.3.7 | `Content-Range`, the parts and their order, no parts for one range | Kept |
| 15.4.5 | A 304 repeats `ETag`, `Vary` and `Cache-Control`, and little else | Kept |
| 15.5 | A 4xx explains itself; 405 has `Allow`; 416 has the length | Kept, and 412 now has a body too |

A method that HTTP doesn't define now gets 501, since 405 is for one that the server knows (§15.5.6).

Conditions are now weighed in one place, as a response begins, from the headers that it has by then. With the range parser that
replaced `http.ServeContent` and the adapters that had worked around it.

### Last-Modified in a burst
A stamp is at least a second after the last, so more than a publish a second runs ahead of the clock. The RFC's remedy is to send `Date`
in its place. Then two versions can share a time, and with equal times apt, pacman, `wget -N`, rclone and rsync all kept stale content
and exited 0. Weighing `If-Modified-Since` against the true stamp would cure apt, but pacman discards the 200. Leaving the field out
leaves rclone stale. Holding publishes to one a second would put the burst into everyone's lag.

So the stamp stays and `Date` is raised to it, in both lanes: a stamp is signed evidence of the time, which also serves a mirror whose
clock is slow. That keeps the MUST on the two fields' order. The price is a `Date` that is early by the length of the backlog, on the
files that the burst changed, and a proxy that writes its own `Date` undoes it.

## RFC 9111
It binds caches, and the reader is none. §3, §4.1 and §5.2.2 were read for what caches may do with its responses. `max-age` is sent
as a token; 404, 405, 410 and 414 would be cacheable by default, and carry `no-store`; parts are joined only under a strong tag,
which a compressed response never has. Nothing was wrong.

## RFC 9112
Each case was sent on a new connection and again in the express lane, which hands back whatever it doubts.

| Section | Rule | Found |
|---|---|---|
| 2.2, 5.1 | A bare CR, a space before the first field or before a colon: 400 | Kept |
| 3.2, 3.2.2 | No `Host` or two: 400. The absolute form is accepted | Kept |
| 6.1 | An unknown transfer coding: 501. No chunks to HTTP/1.0 | Kept |
| 6.1 | Close after a length beside chunks, or chunks in HTTP/1.0 | **Fixed.** `net/http` drops the offending field and goes on, so every chunked or HTTP/1.0 request now ends its connection |
| 8, 9.3, 9.3.2 | A cut response is recognisable; bodies are drained; answers keep their order | Kept |

## Departures that remain
- A request line beyond the limit on the head gets 431 where §3 of RFC 9112 demands 414, an empty line before a request gets 400
  where §2.2 would have it ignored, and those refusals have no `Date`. `net/http` makes them before any handler runs.
- `Accept-Encoding: *` and `identity;q=0` get the plain file.
- A 503 has no body, because apt retries one that has for 7 s.
