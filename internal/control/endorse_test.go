package control

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/credential"
)

func TestOnlyAnotherListedNodesRecentWordEndorsesALeader(t *testing.T) {
	admin, _ := credential.NewAuthority()
	stranger, _ := credential.NewAuthority()
	secure, err := admin.ClientTLS(credential.WithoutNode(admin.CertificatePEM(), "4"))
	if err != nil {
		t.Fatal(err)
	}
	client := NewClient([]string{"a:1", "b:1", "c:1"}, secure, time.Second)
	client.ids.Store("a:1", "1")
	sign := func(issuer *credential.Credential, role credential.Role, name string, e Endorsement) credential.Statement {
		key, _ := issuer.Issue(role, name)
		statement, _ := e.Sign(key)
		return statement
	}
	const origin = credential.Origin
	now := time.Now()
	sound := Endorsement{"1", "b:1", now}
	altered := sign(admin, origin, "2", Endorsement{"3", "b:1", now})
	altered.Text = strings.Replace(altered.Text, `"3"`, `"1"`, 1)
	for name, statement := range map[string]credential.Statement{
		"its own":              sign(admin, origin, "1", sound),
		"a removed node's":     sign(admin, origin, "4", sound),
		"a publisher's":        sign(admin, credential.Publisher, "2", sound),
		"another repository's": sign(stranger, origin, "2", sound),
		"of another leader":    sign(admin, origin, "2", Endorsement{"3", "b:1", now}),
		"an unlisted node's":   sign(admin, origin, "2", Endorsement{"1", "d:1", now}),
		"old":                  sign(admin, origin, "2", Endorsement{"1", "b:1", now.Add(-time.Minute)}),
		"altered":              altered,
		"empty":                {},
	} {
		if client.endorsed("a:1", []credential.Statement{statement}) != nil {
			t.Errorf("%s was believed", name)
		}
	}
	if client.endorsed("a:1", []credential.Statement{altered, sign(admin, origin, "2", Endorsement{"1", "b:1", time.Now()})}) == nil {
		t.Error("a sound one was not believed")
	}
}
