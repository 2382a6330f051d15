package publish

import (
	"context"
	"errors"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

// deposed gives unconfirmed tickets for a head that has been superseded.
type deposed struct {
	Origin
	head uint64
}

func (o deposed) BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error) {
	ticket, err := o.Origin.BeginWith(ctx, opening)
	ticket.Unconfirmed = true
	ticket.Version = o.head
	return ticket, err
}

func TestASourceComparesOnlyWithAConfirmedHead(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	first, second := r.user(t), r.user(t)
	first.write("shared", "both have it")
	old, err := first.publish(nil)
	check(t, err)
	stale := func(p *Publisher) { p.Origin = deposed{p.Origin, old.Version} }
	first.write("newer", "only the head has it")
	_, err = first.publish(nil, stale)
	check(t, err)

	second.write("shared", "both have it")
	if _, err := second.publish(nil, stale); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("a tree with no record, which lacks a file of the head, got %v", err)
	}
}
