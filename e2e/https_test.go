package e2e

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testport"
)

func TestAMirrorSpeaksHTTPSAndRereadsItsCertificate(t *testing.T) {
	need(t, "curl")
	s := newLoneSite(t, time.Hour)
	s.fill(1)
	s.publish()
	issue := func(name string) {
		certificate, key := testnet.Certificate(name)
		s.write(name+".pem", string(certificate))
		s.write("cert.pem", string(certificate))
		s.write("key.pem", string(key))
	}
	issue("first")
	address := testport.Addr(t, "127.0.0.1")
	s.serve(`sh -c 'echo $$ >pid; exec slipway mirror --data secure --listen %s --tls-cert cert.pem --tls-key key.pem 2>log'`, address)
	s.awaitOutput("ok", "curl -fs --cacert first.pem https://%s/healthz", address)
	s.sh("SSL_CERT_FILE=first.pem slipway checkout copy --mirror https://%s && diff -r -x .slipway-copy tree copy", address)

	s.write("key.pem", "half written")
	s.sh("kill -HUP $(cat pid)")
	s.awaitOutput("not reloaded", "cat log")
	s.sh("curl -fsS --cacert first.pem https://%s/healthz", address)

	issue("cut")
	s.sh("head -c 100 first.pem >>cert.pem && kill -HUP $(cat pid)")
	s.awaitOutput("is cut short", "cat log")

	issue("second")
	s.sh("kill -HUP $(cat pid)")
	s.awaitOutput("ok", "curl -fs --cacert second.pem https://%s/healthz", address)
}

// A start may take hours, if the index must be rebuilt. Here it waits for its settings, in a pipe.
func TestAHangupDuringAMirrorsStartIsNotLost(t *testing.T) {
	s := newLoneSite(t, time.Hour)
	s.sh("mkfifo slow.toml")
	s.serve(`sh -c 'echo $$ >pid; exec slipway mirror --data late --listen %s --config slow.toml 2>log'`, testport.Addr(t, "127.0.0.1"))
	s.sh("{ rm slow.toml && touch slow.toml && kill -HUP $(cat pid); } >slow.toml")
	s.awaitOutput("reloaded the limits", "cat log")
}
