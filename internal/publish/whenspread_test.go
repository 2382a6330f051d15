package publish

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

type takesUploads struct{ Origin }

func (takesUploads) Upload(context.Context, string, []object.Record) error { return nil }

func TestOnlyAPlainPublishThatHoldsTheFleetUpGetsTheHint(t *testing.T) {
	for name, c := range map[string]struct {
		origin    Origin
		stage     string
		head      uint64
		megabytes int
		hints     int
	}{
		"large":       {takesUploads{}, "", 7, 3000, 1},
		"smaller":     {takesUploads{}, "", 7, 999, 0},
		"an import":   {takesUploads{}, "", 0, 3000, 0},
		"staged":      {takesUploads{}, "s", 7, 3000, 0},
		"when spread": {&WhenSpread{Origin: takesUploads{}}, "", 7, 3000, 0},
	} {
		var log strings.Builder
		p := &Publisher{Origin: c.origin, Request: control.Request{Stage: c.stage}, Logger: slog.New(slog.NewTextHandler(&log, nil))}
		p.bases, p.opaque = openBaseCache(t.TempDir()), newOpaqueIndexes()
		u := p.newUploader(t.Context(), t.Context(), new(errgroup.Group), func() (control.Ticket, error) { return control.Ticket{Version: c.head}, nil })
		megabyte := []object.Record{{Data: make([]byte, 1e6)}}
		for range c.megabytes {
			if err := u.upload("request", megabyte); err != nil {
				t.Fatal(err)
			}
		}
		if hints := strings.Count(log.String(), "--when-spread"); hints != c.hints {
			t.Errorf("%s: %d hints", name, hints)
		}
	}
}

// slowStages spread by running a function.
type slowStages struct {
	Stages
	spread func()
}

func (s slowStages) Spread(context.Context, control.StageRevision) error {
	s.spread()
	return nil
}

func TestWhenSpreadHoldsItsBaseWhileItWaits(t *testing.T) {
	const retention = 4 * time.Minute
	testcluster.Simulate(t, testcluster.Options{Retention: retention}, func(t *testing.T, c *testcluster.Cluster) {
		base := c.Publish(map[string]string{"a": "old"})
		u := (&rig{c.Repo, c.Client(c.AdminKey)}).user(t)
		_, err := u.tar(makeTar(t, "a=new"), func(p *Publisher) {
			p.Request.Base, p.AllowStaged = base, []string{""} // since the stage isn't really spread
			p.Origin = &WhenSpread{Origin: p.Origin, Publisher: p, Stages: slowStages{spread: func() {
				c.Publish(map[string]string{"fix": "fix"})
				time.Sleep(retention * 3 / 2)
			}}}
		})
		check(t, err)
	})
}
