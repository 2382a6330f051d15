package credential

import (
	"crypto/tls"
	"fmt"
	"testing"
)

func TestARegistrarsSignatureCountsOnlyForAMirror(t *testing.T) {
	admin := must(NewAuthority())
	authority := admin.CertificatePEM()
	origin := must(must(admin.Issue(Origin, "0")).ServerTLS(authority))
	registrar := must(admin.Issue(Registrar, "team"))
	mirror := must(Parse(must(registrar.Issue(Mirror, "m")).Encode()))
	client := must(mirror.ClientTLS(authority))
	if seen, err := greet(origin, client); err != nil || seen != fmt.Sprint(mirror.Identity) {
		t.Errorf("the mirror was seen as %q, %v", seen, err)
	}

	refused := func(issuer *Credential, role Role) {
		made := must(issue(issuer, role, "1"))
		presenting := client.Clone()
		presenting.Certificates = []tls.Certificate{{Certificate: [][]byte{made.certificate.Raw, issuer.certificate.Raw}, PrivateKey: made.secret}}
		if seen, err := greet(origin, presenting); err == nil {
			t.Errorf("a key by %s was seen as %s", issuer, seen)
		}
	}
	for _, role := range []Role{Admin, Origin, Publisher, Registrar, Auditor} {
		refused(registrar, role)
	}
	for _, issuer := range []*Credential{mirror, must(admin.Issue(Publisher, "p")), must(must(NewAuthority()).Issue(Registrar, "team"))} {
		refused(issuer, Mirror)
	}
}
