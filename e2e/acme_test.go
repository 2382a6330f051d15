package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testport"
)

// An authority is Pebble on loopback. Every name leads it to 127.0.0.1, where it makes its challenges to two addresses.
type authority struct {
	*site
	plain, secure string
	flags         string
	stop          func()
}

func newAuthority(t *testing.T, validity time.Duration) *authority {
	need(t, "curl", "pebble", "pebble-challtestsrv")
	a := &authority{site: newLoneSite(t, time.Hour)}
	a.write("tree/a_1.deb", "package")
	a.publish()
	a.plain, a.secure = a.address(), a.address()
	directory, management, dns := a.address(), a.address(), testport.Addr(t, "127.0.0.2") // the UDP port is held on 127.0.0.1
	certificate, key := testnet.Certificate("pebble")
	a.write("pebble.pem", string(certificate))
	a.write("pebble.key", string(key))
	a.write("pebble.json", fmt.Sprintf(`{"pebble": {"listenAddress": %q, "managementListenAddress": %q, "certificate": "pebble.pem", "privateKey": "pebble.key",
		"httpPort": %s, "tlsPort": %s, "certificateValidityPeriod": %.0f}}`, directory, management, portOf(a.plain), portOf(a.secure), validity.Seconds()))
	names := a.address()
	a.serve("pebble-challtestsrv -dns01 %s -management %s -http01 '' -https01 '' -tlsalpn01 '' -defaultIPv6 '' -defaultIPv4 127.0.0.1", dns, names)
	a.awaitOutput("404", "curl -s -o /dev/null -w '%%{http_code}' http://%s/", names)
	a.stop = a.serve("env PEBBLE_VA_NOSLEEP=1 PEBBLE_AUTHZREUSE=0 pebble -config pebble.json -dnsserver %s >pebble.log", dns)
	a.awaitOutput("CERTIFICATE", "curl -fs --cacert pebble.pem https://%s/roots/0 | tee root.pem", management)
	a.env = append(a.env, "SSL_CERT_FILE="+a.dir+"/pebble.pem")
	a.flags = "--acme --acme-directory https://" + directory + "/dir"
	return a
}

func (a *authority) address() string { return testport.Addr(a.t, "127.0.0.1") }

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// curlTo is a command that trusts only the authority, and takes every name to an address.
func curlTo(address string) string { return "curl -fs --cacert root.pem --connect-to ::" + address }

func TestAMirrorGetsACertificateAndKeepsItThroughARestart(t *testing.T) {
	a := newAuthority(t, time.Hour)
	plain := a.address() // which the authority can't reach, so its challenge is by TLS
	mirror := fmt.Sprintf("slipway mirror --data secure --advertise https://mirror.test --listen %s --tls-listen %s %s", plain, a.secure, a.flags)
	for range 2 {
		stop := a.serve("%s", mirror)
		a.awaitOutput("package", "%s https://mirror.test/v/1/a_1.deb", curlTo(a.secure))
		a.want("package", "curl -fs http://"+plain+"/v/1/a_1.deb")
		a.want("700", "stat -c %a secure/acme")
		stop()
		a.stop()
	}
}

func TestACacheRenewsItsCertificateByHTTP(t *testing.T) {
	a := newAuthority(t, 12*time.Second)
	secure := a.address()
	a.serve("slipway cache --data cache --size 20MB --listen %s --tls-listen %s %s --acme-domain cache.test --acme-domain other.test", a.plain, secure, a.flags)
	for _, name := range []string{"cache.test", "other.test"} {
		a.awaitOutput("package", "%s https://%s/v/1/a_1.deb", curlTo(secure), name)
	}
	expiry := curlTo(secure) + " -v https://cache.test/healthz 2>&1 | grep 'expire date'"
	seen := map[string]bool{}
	a.eventually("it has renewed the certificate", func() bool {
		if date, err := a.try("%s", expiry); err == nil {
			seen[date] = true
		}
		return len(seen) > 1
	})
}

func TestARedirectorAnswersItsPeersChallenge(t *testing.T) {
	a := newAuthority(t, time.Hour)
	plain, secure := []string{a.plain, a.address()}, []string{a.secure, a.address()}
	for i := range plain { // the name leads only to the first
		a.serve("slipway redirector --state doors --listen %s --tls-listen %s %s --acme-domain dl.test --peer http://%s", plain[i], secure[i], a.flags, strings.Join(plain, " --peer http://"))
		a.awaitOutput("404", "curl -s -o /dev/null -w '%%{http_code}' http://%s/.well-known/acme-challenge/unknown", plain[i])
		a.awaitOutput("package", "%s https://dl.test/v/1/a_1.deb", curlTo(secure[i]))
	}
}

func TestAServerThatGetsNoCertificateSaysSoAndServesHTTP(t *testing.T) {
	a := newAuthority(t, time.Hour)
	for _, role := range []string{"mirror --data unreached", "redirector --state doors"} {
		plain := a.address()
		a.serve("slipway %s --listen %s --tls-listen %s %s --acme-domain unreached.test", role, plain, a.address(), a.flags)
		a.awaitOutput("There is no certificate for unreached.test", "curl -s http://%s/status", plain)
		a.awaitOutput("package", "curl -fs http://%s/v/1/a_1.deb", plain)
	}
}

func TestARedirectorWithBothPortsKeepsHTTPSReadersOffPlainMirrors(t *testing.T) {
	need(t, "curl")
	s := newSite(t, time.Hour)
	s.write("tree/a_1.deb", "package")
	s.publish()
	certificate, key := testnet.Certificate("dl.example.org")
	s.write("cert.pem", string(certificate))
	s.write("key.pem", string(key))
	plain, secure := testport.Addr(t, "127.0.0.1"), testport.Addr(t, "127.0.0.1")
	s.serve("slipway redirector --listen %s --tls-listen %s --tls-cert cert.pem --tls-key key.pem", plain, secure)
	s.awaitOutput("302", "curl -sI http://%s/a_1.deb", plain)
	s.want("package", "curl -fs --cacert cert.pem https://"+secure+"/a_1.deb")
}
