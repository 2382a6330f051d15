package control

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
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
	endorsed := func(statements ...credential.Statement) bool {
		return client.openEndorsements("a:1", statements).predict("a:1", *client.origins.Load()) != nil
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
		if endorsed(statement) {
			t.Errorf("%s was believed", name)
		}
	}
	if !endorsed(altered, sign(admin, origin, "2", Endorsement{"1", "b:1", time.Now()})) {
		t.Error("a sound one was not believed")
	}
}

// endorsedLeader starts node 9, which shows node 2's word from an address and acknowledges anything as version 7.
func (f fixture) endorsedLeader(from string) string {
	mux := http.NewServeMux()
	Leads.Handle(mux, func(context.Context, Caller, None) (Leadership, error) { return Leadership{}, nil })
	Begin.Handle(mux, func(context.Context, Caller, None) (Ticket, error) {
		statement, err := Endorsement{"9", from, time.Now()}.Sign(must(f.admin.Issue(credential.Origin, "2")))
		return Ticket{Endorsements: []credential.Statement{statement}}, err
	})
	HandlePublish(mux, answers(nil))
	return f.serveAs("9", mux)
}

func TestAnEndorsementCountsOnlyIfItsSignerIsAtAListedAddress(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		mute := func(name string) string { return f.serveAs(name, http.NewServeMux()) }
		for second, want := range map[string]error{mute("2"): nil, mute("5"): fail.ErrUnknownOutcome, f.frozen(): fail.ErrUnknownOutcome} {
			leader := f.endorsedLeader(second)
			client := f.client(time.Minute, leader, second, f.frozen())
			client.leader.Store(&route{node: leader})
			must(client.Begin(t.Context()))
			outcome, err := client.Publish(t.Context(), Request{}, nil)
			if !errors.Is(err, want) || (outcome.Version == 7) != (want == nil) {
				t.Errorf("got version %d and %v, want %v", outcome.Version, err, want)
			}
		}
	})
}

func TestAPublishThatRemovedNodesAcknowledgeGoesOnToTheOrigin(t *testing.T) {
	simulate(t, func(t *testing.T, f fixture) {
		leader := f.node("", func(context.Context, Caller, Request, io.Reader) (Outcome, error) { return Outcome{Version: 8}, nil })
		second := f.node(leader, nil)
		removed := f.endorsedLeader(second)
		client := f.client(time.Minute, removed, second, f.node(leader, nil))
		client.leader.Store(&route{node: removed})
		must(client.Begin(t.Context()))
		if outcome, err := client.Publish(t.Context(), Request{}, nil); err != nil || outcome.Version != 8 {
			t.Errorf("%+v, %v", outcome, err)
		}
	})
}
