# One host for ports and certificates

**The problem.** The mirror and the redirector each loaded and reloaded a certificate, with different checks: only the mirror noticed a chain that was cut short. The cache had no HTTPS. A port spoke HTTP or HTTPS, though nine in ten of AlmaLinux's mirrors offer both, and a volunteer had to run certbot and send SIGHUP.
A model designed and built this.

| Where TLS is decided | |
|---|---|
| A server for each port | Each would have its own connection table and upload limit, so together they could take twice what the operator allowed |
| `tls.NewListener` in the command | TLS would be below the pacing, which needs the TCP socket |
| **One listener, whose connections carry their TLS settings (kept)** | The roles still take a `net.Listener`, and know nothing of certificates. Plain connections keep `sendfile`. A server with any HTTPS counts every connection at TLS's 80 kB. |

## ACME

`golang.org/x/crypto/acme/autocert` comes from the Go team, in a module that was already a dependency, and adds only `x/net/idna`. CertMagic and lego have DNS challenges and more dependencies; neither was tried.

autocert's usual form orders a certificate during a client's handshake, and tries again a minute after a failure. Let's Encrypt allows five failed validations an hour, so strangers could keep a misconfigured server locked out.
The host therefore orders at its start, waits 2 minutes to an hour between failures, and gives handshakes only what it has.

Three redirectors share a name, so two challenges in three reach the wrong one. Sharing one certificate would send a private key between peers, who have no shared secret. A redirect to the right peer needs to know which that is.
So a redirector that doesn't know a token asks its peers, which ask no further. autocert tries `tls-alpn-01` first, which can't be passed on, so an order may cost one failed validation.

The tests use Debian's Pebble 2.4 on loopback: each kind of challenge, a renewal, a restart with the authority down, a peer's challenge, and a name that leads nowhere. No public authority was tried.
