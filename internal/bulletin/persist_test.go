package bulletin

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/testnet"
	"github.com/harborline/slipway/internal/trust"
)

func TestAMirrorListIsSavedAtOnceAndOutlastsItsKey(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		b, o := newBoard()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { _ = b.Run(ctx) }()
		synctest.Wait()
		origins := []string{"http://moved"}
		check(b.PostMirrors(must(o.online.SignMirrors(trust.MirrorList{Repository: "repo", Time: time.Now(), Origins: origins}))))
		synctest.Wait()
		check(b.PostKeyList(o.rotate(0)))
		synctest.Wait()

		crashed := must(Open(o.store, o.first)).State()
		if !slices.Equal(crashed.Mirrors.Origins, origins) || crashed.MirrorsNote != nil {
			t.Errorf("after a crash the origins are %q, and the note to pass on is %q", crashed.Mirrors.Origins, crashed.MirrorsNote)
		}
	})
}
