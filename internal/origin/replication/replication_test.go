package replication

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// oneAnswer is a source that answers every request with the same record.
type oneAnswer struct {
	name   string
	record object.Record
	asked  int
}

func (s *oneAnswer) String() string { return s.name }

func (s *oneAnswer) Objects(_ context.Context, _ []object.ID, _ time.Duration, each func(object.Record) error) error {
	s.asked++
	return each(s.record)
}

func TestAFollowerWaitsForAStuckPredecessorOnlyOnce(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		o := object.New([]byte("a node"))
		stuck, leader := &oneAnswer{name: "stuck", record: object.Record{ID: o.ID, Codec: object.Missing}}, &oneAnswer{name: "leader", record: o.Record}
		pool := newChainPool([]fetch.Source{stuck, leader})
		const levels = 5
		for range levels {
			if _, err := pool.Get(t.Context(), o.ID); err != nil {
				t.Fatal(err)
			}
		}
		if stuck.asked != 1 || leader.asked != levels {
			t.Errorf("the predecessor was asked %d times, and the leader %d", stuck.asked, leader.asked)
		}
	})
}

func (*oneAnswer) Parts(context.Context, object.ID, object.Span, func(object.Part) error) error {
	return errors.ErrUnsupported // only objects of known size are asked for in parts
}

func TestFetchesOutlastTheirPublishButNotTheTerm(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		term, resign := context.WithCancel(t.Context())
		publish, acknowledge := context.WithCancel(term)
		fetching := withGrace(term, publish)
		time.Sleep(2 * gracePeriod)
		acknowledge()
		start := time.Now()
		<-fetching.Done()
		if took := time.Since(start); took != gracePeriod {
			t.Errorf("the fetch went on for %v", took)
		}

		fetching = withGrace(term, publish)
		resign()
		if fetching.Err() == nil {
			t.Error("a fetch outlasted the term")
		}
	})
}
