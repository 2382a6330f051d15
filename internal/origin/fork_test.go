package origin

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestASnapshotWithAnotherVersionOfOneNumberIsAFork(t *testing.T) {
	rootKey := testrepo.NewSigner()
	secret, public, err := trust.GenerateKey("online")
	check(t, err)
	list := testrepo.Must(rootKey.SignKeyList(trust.FirstKeyList("repo", public)))
	first := testrepo.Must(testrepo.Must(trust.NewChain("repo", rootKey.Public())).Extend(list))
	historyOf := func(content string) *state.State {
		s := state.New(first)
		builder := credential.Identity{Role: credential.Publisher, Name: "builder", Key: "k1"}
		admin := credential.Identity{Role: credential.Admin, Name: "admin", Key: "k0"}
		check(t, s.Apply(state.Command{Found: secret}).Err)
		check(t, s.Apply(state.Command{By: admin, Grant: &control.Grant{Name: builder.Name, Role: builder.Role, Key: builder.Key}}).Err)
		draft := &state.Draft{Tree: object.Sum([]byte(content)), Stamp: state.NextStamp(trust.Root{}, 1000), Retention: time.Hour}
		check(t, s.Apply(state.Command{By: builder, Publish: &state.Publish{ID: s.NewRequestID(), Next: draft}}).Err)
		return s
	}

	r := &replica{first: first, state: historyOf("ours")}
	err = r.FetchSnapshot(t.Context(), consensus.Member{}, 9, testrepo.Must(historyOf("theirs").Snapshot()))
	if !errors.Is(err, consensus.ErrForked) {
		t.Errorf("got %v", err)
	}
}
