package serve

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"sync"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

func newPushingSite(t *testing.T) *site {
	s := newSite(t, func(c *Config) {
		c.Fleet = func(context.Context) (fleet.View, error) { return fleet.View{}, errors.New("no leader") }
	})
	s.publish(files{"old": "from before"})
	return s
}

func incompressible(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return string(data)
}

// subscribe opens a holder's streams, and returns the parts that come on them.
func (s *site) subscribe(place string, cell []string, streams int) <-chan object.Part {
	parts := make(chan object.Part, 1<<12)
	var opened sync.WaitGroup
	opened.Add(streams)
	ctx := httptrace.WithClientTrace(s.t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: opened.Done})
	for i := range streams {
		go func() {
			_ = s.client.Pushes(ctx, wire.Push{Place: place, Cell: cell, Stream: i, Streams: streams}, func(part object.Part, _ int) { parts <- part })
		}()
	}
	opened.Wait()
	return parts
}

func TestEachHolderIsPushedItsShareOnce(t *testing.T) {
	s := newPushingSite(t)
	cell := []string{"1.1.a", "1.1.b"}
	pushes := []<-chan object.Part{s.subscribe(cell[0], cell, 7), s.subscribe(cell[1], cell, 7)}
	s.publish(files{"new": incompressible(2 << 20)})

	for i, parts := range pushes {
		plan := must(planOf(wire.Push{Place: cell[i], Cell: cell}))
		owed := map[object.ID][][]byte{}
		for _, chunk := range s.chunks("new") {
			if plan.Holds(chunk.ID) {
				owed[chunk.ID] = make([][]byte, object.MaxParts)
			}
		}
		if len(owed) == 0 {
			t.Fatal("it has no share")
		}
		for len(owed) > 0 {
			part := <-parts
			if owed[part.ID] == nil || owed[part.ID][part.Index] != nil {
				t.Fatalf("holder %d isn't owed part %d of %s", i, part.Index, part.ID)
			}
			if owed[part.ID][part.Index] = part.Data; object.Sum(slices.Concat(owed[part.ID]...)) == part.ID {
				delete(owed, part.ID)
			}
		}
	}
}

func TestOnlyWhatACommittedVersionAddsIsPushed(t *testing.T) {
	s := newPushingSite(t)
	parts := s.subscribe("1.1.a", []string{"1.1.a"}, 1)
	check(s.put(object.New([]byte("uploaded, and then refused"))))
	for _, content := range []string{"first", "second"} {
		s.publish(files{content: content})
		if part := <-parts; string(part.Data) != content {
			t.Fatalf("%q was pushed in place of %q", part.Data, content)
		}
	}
}

func TestOnlyTheStartOfALargeChangeIsPushed(t *testing.T) {
	s := newPushingSite(t)
	s.publish(files{"large": incompressible(schedule.MaxPush + 1)})
	if items := s.server.pushes.pushable(1, 2); len(items) != len(s.chunks("large"))-1 {
		t.Errorf("%d objects would be", len(items))
	}
}

func TestBadPushesAreRefused(t *testing.T) {
	s := newPushingSite(t)
	for _, query := range []string{"", "place=1.1.a&cell=1.1.a&stream=1&of=1", "place=1.1.a&cell=1.1.a&of=9999", "place=x&cell=1.1.a&of=1", "place=1.1.a&cell=x&of=1"} {
		if got := s.do("/push?" + query); got.code != http.StatusBadRequest {
			t.Errorf("%q gave %d", query, got.code)
		}
	}
	if got := newSite(t).do("/push?place=1.1.a&cell=1.1.a&of=1"); got.code != http.StatusNotFound {
		t.Errorf("a mirror gave %d", got.code)
	}
}
