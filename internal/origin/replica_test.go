package origin

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	members "github.com/harborline/slipway/internal/origin/consensus/replica"
	"github.com/harborline/slipway/internal/origin/disk"
	"github.com/harborline/slipway/internal/origin/peer"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

type roomyFS struct{ store.FS }

func (roomyFS) Free(string) (uint64, error) { return 1 << 40, nil }

func TestExpiredObjectsLingerOnlyWhileAPeerCatchesUp(t *testing.T) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		s := testrepo.Must(store.Open(t.TempDir(), store.Options{}))
		defer s.Close()
		signer := testrepo.NewSigner()
		root := trust.Root{Repository: "harborline", Retention: time.Hour, Publisher: "ci", Count: 1}
		for _, content := range []string{"one", "two", "three", "four"} {
			file := testrepo.Must(manifest.BuildFile(strings.NewReader(content), s.Put))
			changes := func(yield func(manifest.Change, error) bool) { yield(manifest.Change{Path: "f", New: file}, nil) }
			root.Tree = testrepo.Must(manifest.Tree{}.Apply(t.Context(), changes, manifest.ApplyOptions{Put: s.Put})).Root.Tree
			root.Version++
			check(t, s.Commit(testrepo.Must(signer.SignRoot(root))))
		}
		held := func(content string) bool {
			check(t, s.Collect(t.Context()))
			_, err := s.Get(t.Context(), object.Sum([]byte(content)))
			return err == nil
		}
		r := &replica{store: s, peers: new(peer.Clients), disk: disk.New(roomyFS{}, "")}

		if check(t, r.expire(1)); held("one") {
			t.Error("a version lingers though no peer is catching up")
		}
		r.peers.Update(consensus.Status{Members: []members.MemberStatus{{CatchingUp: true}}})
		expired := time.Now()
		if check(t, r.expire(2)); !r.expiredHere(2) {
			t.Error("a lingering version is still offered")
		}
		for held("two") && time.Since(expired) < time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if kept := time.Since(expired); kept < lingerFor || held("two") {
			t.Errorf("its objects were kept for %v", kept)
		}

		r.peers.Update(consensus.Status{Members: []members.MemberStatus{{CatchingUp: true, FetchingSnapshot: true}}})
		expired = time.Now()
		check(t, r.expire(3))
		for held("three") && time.Since(expired) < 2*longestLinger {
			time.Sleep(time.Second)
		}
		if kept := time.Since(expired); kept < longestLinger || held("three") {
			t.Errorf("beside a snapshot's fetch, they were kept for %v", kept)
		}
	})
}
