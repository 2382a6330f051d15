package peers

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

const (
	// absenceAfter is how long a start waits for all the peers, before it makes do with a majority.
	// That is a second fault, and what only the absent one and this one had agreed on is then lost.
	absenceAfter = 3 * time.Second
	retryEvery   = 100 * time.Millisecond
	greetEvery   = time.Second
)

// Run catches up with the peers, and then keeps in touch with them until ctx ends.
func (g *Group) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer func() { g.log.close(g.isChanging()) }()
	defer g.links.close()
	defer running.Wait()
	copied := make(chan *link, len(g.links.all))
	for _, l := range g.links.all {
		running.Go(func() {
			for g.copyFrom(ctx, l) != nil {
				if !delay.For(ctx, retryEvery) {
					return
				}
			}
			copied <- l
			for delay.For(ctx, greetEvery) && !l.isSelf() {
				g.greet(ctx, l)
			}
		})
	}
	if g.awaitCopies(ctx, copied) {
		close(g.caughtUp)
	}
	<-ctx.Done()
}

func (g *Group) awaitCopies(ctx context.Context, copied <-chan *link) bool {
	patience := time.After(absenceAfter)
	heard := 0
	for left := len(g.links.all); left > 0 && (patience != nil || heard < (len(g.links.others())+1)/2); {
		select {
		case l := <-copied:
			left--
			if !l.isSelf() {
				heard++
			}
		case <-patience:
			patience = nil
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return false
		}
	}
	return true
}

func (g *Group) copyFrom(ctx context.Context, l *link) error {
	for ask := (message{Step: stepCopy, Room: copyRoom}); ; {
		a, _, err := l.call(ctx, ask)
		if l.isSelf() {
			return nil
		}
		if err != nil {
			return err
		}
		for _, r := range a.All {
			g.ledger.merge(r.Key, r.slot())
			ask.After = r.Key
		}
		if !a.More {
			return g.floor.Raise(a.Floor)
		}
	}
}

// greet keeps a connection open and the peer's state known, and spreads a floor that it has missed.
func (g *Group) greet(ctx context.Context, l *link) {
	_, _, _ = l.call(ctx, message{Step: stepRaise, Floor: g.floor.Version()}) // the link remembers a failure
}

// Health returns a sentence for each peer that is out of touch, and an error if no index can be given.
func (g *Group) Health() (problems []string, _ error) {
	others := g.links.others()
	for _, l := range others {
		if err := l.failure(); err != nil {
			problems = append(problems, fmt.Sprintf("The peer at %s is out of touch: %v", l.url, err))
		}
	}
	select {
	case <-g.caughtUp:
	default:
		return problems, errStarting
	}
	if len(others)-len(problems) < (len(others)+1)/2 {
		return problems, errNoMajority
	}
	return problems, nil
}
