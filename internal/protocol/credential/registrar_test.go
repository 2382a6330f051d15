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

func TestAPublishersSignatureCountsOnlyForItsJobs(t *testing.T) {
	admin := must(NewAuthority())
	authority := admin.CertificatePEM()
	origin := must(must(admin.Issue(Origin, "0")).ServerTLS(authority))
	ci := must(admin.Issue(Publisher, "ci"))
	job := must(Parse(must(ci.Issue(Publisher, JobName("ci", "job"))).Encode()))
	client := must(job.ClientTLS(authority))
	if seen, err := greet(origin, client); err != nil || seen != fmt.Sprint(job.Identity) || job.MadeBy() != ci.Identity {
		t.Errorf("the job was seen as %q, %v", seen, err)
	}

	refused := func(made *Credential, issuers ...*Credential) {
		presented := tls.Certificate{Certificate: [][]byte{made.certificate.Raw}, PrivateKey: made.secret}
		for _, issuer := range issuers {
			presented.Certificate = append(presented.Certificate, issuer.certificate.Raw)
		}
		presenting := client.Clone()
		presenting.Certificates = []tls.Certificate{presented}
		if seen, err := greet(origin, presenting); err == nil {
			t.Errorf("a key by %s was seen as %s", issuers, seen)
		}
	}
	for _, name := range []string{"ci", "other", "other/job", "ci/a/b", "ci/"} {
		refused(must(issue(ci, Publisher, name)), ci)
	}
	for _, role := range []Role{Admin, Origin, Mirror, Registrar, Auditor} {
		refused(must(issue(ci, role, "ci/job")), ci)
	}
	refused(job)
	refused(job, must(admin.Issue(Publisher, "ci")))
	refused(must(issue(job, Publisher, "ci/job/part")), job)
	refused(must(issue(job, Publisher, "ci/job/part")), job, ci)
}
