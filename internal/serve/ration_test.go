package serve

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// originOf returns an origin node that lists one mirror, and an object that it holds.
func originOf(t *testing.T, relay bool) (*site, object.ID) {
	s := newSite(t, func(c *Config) { c.Fleet = func(context.Context) (fleet.View, error) { return fleet.View{}, nil } })
	list := trust.MirrorList{Repository: "harborline", Time: time.Now(), Origins: []string{s.url},
		Mirrors: []trust.Mirror{{Name: "m", URL: "http://mirror.example", Relay: relay}}}
	check(s.board.PostMirrors(must(s.signer.SignMirrors(list))))
	return s, s.publish(files{"a": "1"}).Tree
}

func askFor(ctx context.Context, c *wire.Client, id object.ID) error {
	return c.Objects(ctx, []object.ID{id}, 0, func(object.Record) error { return nil })
}

func copiesToStarved(t *testing.T, s *site, id object.ID, mirrors uint64) (copies int) {
	for n := range mirrors {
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
	s, id := originOf(t, true)
	if copies := copiesToStarved(t, s, id, 40); copies > 8 {
		t.Errorf("it sent %d copies", copies)
	}
	if err := askFor(t.Context(), wire.NewMirrorClient(s.url, nil), id); err != nil {
		t.Errorf("a mirror with no peer: %v", err)
	}
	if err := askFor(t.Context(), s.client, id); err != nil {
		t.Errorf("a client: %v", err)
	}
}

func TestAFleetWithNoRelayIsNotRationed(t *testing.T) {
	s, id := originOf(t, false)
	if copies := copiesToStarved(t, s, id, 40); copies != 40 {
		t.Errorf("it sent %d copies", copies)
	}
}

func TestAnOldMirrorIsToldToAskForARationedObjectWhole(t *testing.T) {
	s, id := originOf(t, true)
	statuses := map[int]int{}
	for range 40 {
		response, err := plainClient.Get(fmt.Sprintf("%s/parts/%s?from=0&to=1&of=2&relay=", s.url, id))
		check(err)
		check(response.Body.Close())
		statuses[response.StatusCode]++
	}
	if given := statuses[http.StatusOK]; given < 6 || given > 16 || given+statuses[http.StatusNotFound] != 40 {
		t.Errorf("the statuses were %v", statuses)
	}
}
