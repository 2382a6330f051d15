package recovery

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestASlowMirrorThatSkippedManyVersionsHoldsUpNoRecovery(t *testing.T) {
	root := testrepo.NewSigner()
	list := testrepo.Must(root.SignKeyList(trust.FirstKeyList("test", testrepo.NewSigner().Public())))
	s := &survey{chain: testrepo.Must(testrepo.Must(trust.NewChain("test", root.Public())).Extend(list))}
	log := logged{{Root: trust.Root{Version: 1}}, {Root: trust.Root{Version: 10_000}}}
	testnet.Bubble(t, func(t *testing.T) {
		asked := 0
		skippedAll := func(ctx context.Context, _ uint64) ([]byte, error) {
			asked++
			if !delay.For(ctx, time.Second) {
				return nil, ctx.Err()
			}
			return nil, wire.ErrNotHeld
		}
		began := time.Now()
		s.findFork(t.Context(), skippedAll, log, 1, 10_000)
		if took := time.Since(began); took > time.Minute || asked < 10 {
			t.Errorf("the search took %v, and asked for %d versions", took, asked)
		}
	})
}
