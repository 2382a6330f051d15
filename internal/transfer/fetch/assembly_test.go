package fetch

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

const partedCount, partedSize = 40, 256 << 10

// farPeers returns four peers that share the receiver's link, so far away that
// every object comes in parts.
func (f *fixture) farPeers() []*server {
	own := &pipe{rate: 12.5e6}
	peers := f.servers("a", "b", "c", "d")
	for _, peer := range peers {
		peer.pipe = own
		peer.roundTrip = 60 * time.Millisecond
	}
	f.pool.Use(Sources{Peers: asSources(peers)})
	return peers
}

func (f *fixture) liars() (names []string) {
	for _, s := range f.pool.Stats() {
		if s.Lied {
			names = append(names, s.Source.String())
		}
	}
	return names
}

// partLiar spoils its parts, which can't be checked alone, and no whole object.
type partLiar struct{ *server }

func (l partLiar) Parts(ctx context.Context, id object.ID, span object.Span, each func(object.Part) error) error {
	return l.server.Parts(ctx, id, span, func(part object.Part) error {
		part.Data = make([]byte, len(part.Data))
		return each(part)
	})
}

func TestARelayThatLiesIsNamedByItsFirstObject(t *testing.T) {
	scenario(t, partedCount, partedSize, func(f *fixture) {
		peers := f.farPeers()
		f.usePeers(peers)
		usual := f.fetchAll()
		peers[1].tamper = spoil

		before := f.pool.Received()
		took := f.fetchAll()
		ratio := float64(f.pool.Received()-before) / (partedCount * partedSize)
		if took > 3*usual/2 || ratio > 1.25 || !slices.Equal(f.liars(), []string{"b"}) {
			f.Errorf("took %v against %v, and %.2f times the bytes; banned: %v", took, usual, ratio, f.liars())
		}
		asked := peers[1].requests.Load()
		f.fetchAll()
		if peers[1].requests.Load() != asked {
			f.Error("the liar was asked again")
		}
	})
}

func TestALiarAmongThoseWhoSendPartsIsFound(t *testing.T) {
	for name, lie := range map[string]func(*server) Source{
		"in everything": func(s *server) Source {
			s.tamper = spoil
			return s
		},
		"only in parts": func(s *server) Source { return partLiar{s} },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, partedCount, partedSize, func(f *fixture) {
				peers := f.farPeers()
				usual := f.fetchAll()
				sources := asSources(peers)
				sources[1] = lie(peers[1])
				f.pool.Use(Sources{Peers: sources})

				before := f.pool.Received()
				took := f.fetchAll()
				ratio := float64(f.pool.Received()-before) / (partedCount * partedSize)
				f.Logf("took %v against %v, and %.2f times the bytes", took, usual, ratio)
				// What is under way when the first object fails to fit is fetched again.
				if took > 2*usual+patience || ratio > 2.5 || !slices.Equal(f.liars(), []string{"b"}) {
					f.Errorf("banned: %v", f.liars())
				}
				asked := peers[1].requests.Load()
				f.fetchAll()
				if peers[1].requests.Load() != asked {
					f.Error("the liar was asked again")
				}
			})
		})
	}
}

func TestPeersThatStoreAnObjectInDifferentFormsAreNotBlamed(t *testing.T) {
	scenario(t, partedCount, partedSize, func(f *fixture) {
		compressed := map[object.ID]object.Record{}
		for id, record := range f.records {
			compressed[id] = object.New(record.Data).Compress().Record
		}
		peers := f.farPeers()
		peers[0].objects = compressed
		peers[2].objects = compressed
		f.fetchAll()
		f.expectThrift(f.pool.Received(), partedCount*partedSize)
	})
}

func TestServersWithoutPartsAreAskedForWholeObjects(t *testing.T) {
	for name, old := range map[string]int{"one": 1, "all": 4} {
		t.Run(name, func(t *testing.T) {
			scenario(t, partedCount, partedSize, func(f *fixture) {
				peers := f.farPeers()
				for _, peer := range peers[:old] {
					peer.noParts = true
				}
				f.fetchAll()
				f.expectThrift(f.pool.Received(), partedCount*partedSize*4/3)
				if peers[0].sent.Load() == 0 {
					f.Error("such a server was not used")
				}
			})
		})
	}
}

func TestALiarStaysBannedWhateverElseHappens(t *testing.T) {
	scenario(t, 10, 100, func(f *fixture) {
		liar := f.server("liar")
		liar.tamper = spoil
		origin := f.server("origin")
		f.pool.SetSources([]Source{liar}, origin)
		f.fetchAll()
		asked := liar.requests.Load()
		for range 11 {
			time.Sleep(10 * time.Second)
			f.pool.SetSources(nil, origin)
			f.pool.SetSources([]Source{liar}, origin)
			f.pool.Recovered(liar)
			f.pool.ResetBackoffs()
			f.fetchAll()
		}
		if liar.requests.Load() != asked || f.pool.Sources()[0] != origin {
			f.Errorf("it was asked %d more times, and the order is %v", liar.requests.Load()-asked, f.pool.Sources())
		}
	})
}
