package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

var workingRelay = fleet.MirrorView{Alive: true, Relay: true, Listed: true}

// originOf returns an origin node that lists so many relays, and an object that it holds.
// Its leader sees each relay as seen, or there is no leader if that is nil.
func originOf(t *testing.T, relays int, seen *fleet.MirrorView) (*site, object.ID) {
	s := newSite(t, func(c *Config) {
		c.Fleet = func(context.Context) (fleet.View, error) {
			if seen == nil {
				return fleet.View{}, errors.New("no leader")
			}
			return fleet.View{Settled: true, Mirrors: slices.Repeat([]fleet.MirrorView{*seen}, relays)}, nil
		}
	})
	list := trust.MirrorList{Repository: "harborline", Time: time.Now(), Origins: []string{s.url}}
	for i := range relays {
		list.Mirrors = append(list.Mirrors, trust.Mirror{Name: fmt.Sprint("m", i), URL: fmt.Sprintf("http://m%d.example", i), Relay: true})
	}
	check(s.board.PostMirrors(must(s.signer.SignMirrors(list))))
	return s, s.publish(files{"a": "1"}).Tree
}

func askFor(ctx context.Context, c *wire.Client, id object.ID) error {
	return c.Objects(ctx, []object.ID{id}, 0, func(object.Record) error { return nil })
}

// copiesToStarved has 40 starved relays ask for an object.
func copiesToStarved(t *testing.T, s *site, id object.ID) (copies int) {
	for n := range uint64(40) {
		err := askFor(wire.Refusable(t.Context(), wire.Claim{Mirror: n + 1}), wire.NewMirrorClient(s.url, nil), id)
		if err == nil {
			copies++
		} else if !errors.Is(err, wire.ErrRationed) {
			t.Fatal(err)
		}
	}
	return copies
}

func TestAnOriginRationsStarvedMirrorsAndNobodyElse(t *testing.T) {
	s, id := originOf(t, enoughRelays, &workingRelay)
	if copies := copiesToStarved(t, s, id); copies > 8 {
		t.Errorf("it sent %d copies", copies)
	}
	if err := askFor(t.Context(), wire.NewMirrorClient(s.url, nil), id); err != nil {
		t.Errorf("a mirror with no peer: %v", err)
	}
	if err := askFor(t.Context(), s.client, id); err != nil {
		t.Errorf("a client: %v", err)
	}
}

func TestOnlyAFleetWithEnoughWorkingRelaysIsRationed(t *testing.T) {
	for name, c := range map[string]struct {
		relays   int
		seen     *fleet.MirrorView
		rationed bool
	}{
		"no relay":                   {0, &workingRelay, false},
		"a few, which may be slow":   {enoughRelays - 1, &workingRelay, false},
		"dead ones that stay listed": {enoughRelays, &fleet.MirrorView{Relay: true}, false},
		"full disks":                 {enoughRelays, &fleet.MirrorView{Alive: true, Relay: true, Listed: true, Stopped: true}, false},
		"making their first copies":  {enoughRelays, &fleet.MirrorView{Alive: true, Relay: true, Level: 1}, true},
		"no leader to ask":           {enoughRelays, nil, true},
	} {
		s, id := originOf(t, c.relays, c.seen)
		if copies := copiesToStarved(t, s, id); (copies < 40) != c.rationed {
			t.Errorf("%s: it sent %d copies", name, copies)
		}
	}
}

func TestAColdFleetStaysRationedWhileThereIsNoLeader(t *testing.T) {
	s, id := originOf(t, 0, nil) // none is listed before it has a version
	copying := fleet.MirrorView{Alive: true, Relay: true, Level: 1}
	s.server.status.fleet.view = fleet.View{Mirrors: slices.Repeat([]fleet.MirrorView{copying}, enoughRelays)}
	s.server.status.fleet.at = time.Now().Add(time.Hour)
	copiesToStarved(t, s, id)
	s.server.status.fleet.mu.Lock()
	s.server.status.fleet.at = time.Time{}
	s.server.status.fleet.mu.Unlock()
	if copies := copiesToStarved(t, s, id); copies > 1 {
		t.Errorf("it sent %d more copies", copies)
	}
}

func TestPartsAreRationedForAMirrorThatGivesNoNumber(t *testing.T) {
	s, id := originOf(t, enoughRelays, &workingRelay)
	copiesToStarved(t, s, object.ID{1})
	statuses := map[int]int{}
	for range 40 {
		response, err := plainClient.Get(fmt.Sprintf("%s/parts/%s?from=0&to=1&of=2&relay=", s.url, id))
		check(err)
		check(response.Body.Close())
		statuses[response.StatusCode]++
	}
	if given := statuses[http.StatusOK]; given < 6 || given > 16 || given+statuses[http.StatusTooManyRequests] != 40 {
		t.Errorf("the statuses were %v", statuses)
	}
}

func TestKnownAStarvedFleetWithFewRelaysIsBounded(t *testing.T) {
	s, id := originOf(t, enoughRelays-1, &workingRelay)
	var fault error
	if copies := copiesToStarved(t, s, id); copies > 8 {
		fault = fmt.Errorf("the origin sent %d copies", copies)
	}
	testbug.Known(t, "081-starved-fleet-floods-origin", fault)
}

// With no leader, nobody can tell that the listed relays have died.
func TestOldMirrorsOutliveTheRelaysAndTheLeader(t *testing.T) {
	s, id := originOf(t, enoughRelays, nil)
	refusals := 0
	for served := 0; served < 20; {
		err := askFor(wire.Refusable(t.Context(), wire.Claim{}), wire.NewMirrorClient(s.url, nil), id)
		if err == nil {
			served++
			continue
		}
		refusals++
		if !errors.Is(err, wire.ErrRationed) || refusals > 1 {
			t.Fatalf("after %d copies: %v", served, err)
		}
		time.Sleep(time.Second) // as Retry-After says
	}
}
