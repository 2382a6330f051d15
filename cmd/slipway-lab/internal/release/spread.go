package release

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
)

// A spread is how far the stage has got, as the status command tells an operator.
type spread struct {
	mirrors   []roster.Mirror
	size      int64
	began     time.Time
	copies    []stageCopy // parallel to mirrors
	thirdDone chan struct{}
}

// A stageCopy is a mirror's first word that it holds the stage, or else its last word.
type stageCopy struct {
	at    time.Time
	bytes int64
	rate  units.Rate
	held  bool
}

// mirrorStatus is a mirror in "status --json".
type mirrorStatus struct {
	URL    string
	Seen   time.Duration // how long ago it said this
	Stages map[string]stageStatus
}

type stageStatus struct {
	Held uint64 // a revision
	Left int64
	Rate units.Rate
}

func newSpread(mirrors []roster.Mirror, size int64) *spread {
	return &spread{mirrors: mirrors, size: size, copies: make([]stageCopy, len(mirrors)), thirdDone: make(chan struct{})}
}

// note takes what a mirror said of a stage whose last revision is given.
func (s *spread) note(url string, said stageStatus, at time.Time, revision uint64) {
	i := slices.IndexFunc(s.mirrors, func(m roster.Mirror) bool { return m.URL == url })
	switch {
	case i < 0 || s.copies[i].held:
	case said.Held >= revision:
		s.copies[i] = stageCopy{at: at, bytes: s.size, held: true}
	case said.Left > 0:
		s.copies[i] = stageCopy{at: at, bytes: max(s.size-said.Left, 0), rate: said.Rate}
	}
}

// shares returns the share of the fast mirrors that hold the stage, and of its bytes that they should have by now.
func (s *spread) shares(now time.Time) (holding, fetched float64) {
	var fast float64
	for i, c := range s.copies {
		if !s.mirrors[i].Fast() {
			continue
		}
		fast++
		fetched += min(1, (float64(c.bytes)+float64(c.rate)*now.Sub(c.at).Seconds())/float64(s.size))
		if c.held {
			holding++
		}
	}
	return holding / fast, fetched / fast
}

// followSpread reads the status until nine in ten of the fast mirrors hold the stage.
func (d *Day) followSpread(ctx context.Context, revision uint64) error {
	const every = 500 * time.Millisecond
	passThird := sync.OnceFunc(func() {
		d.say("the fast mirrors have a third of the stage")
		close(d.spread.thirdDone)
	})
	for delay.For(ctx, every) {
		var status struct{ Mirrors []mirrorStatus }
		// The command fails while the origin has no leader.
		if output, err := d.publisher.Publisher.Run(ctx, "status", "--json", "--timeout", "3s"); err == nil {
			if err := json.Unmarshal([]byte(output), &status); err != nil {
				return fmt.Errorf("read the status: %w", err)
			}
		}
		now := time.Now()
		for _, m := range status.Mirrors {
			d.spread.note(m.URL, m.Stages[d.publisher.Stage], now.Add(-m.Seen), revision)
		}
		holding, fetched := d.spread.shares(now)
		if fetched >= 1.0/3 {
			passThird()
		}
		if holding >= 0.9 {
			d.say("nine in ten of the fast mirrors hold the stage")
			close(d.ripe)
			return nil
		}
		if now.Sub(d.spread.began) > d.Patience {
			return fmt.Errorf("after %v, only %.0f%% of the fast mirrors hold the stage", d.Patience, 100*holding)
		}
	}
	return nil
}
