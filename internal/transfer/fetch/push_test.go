package fetch

import (
	"bytes"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

const pushedCount, pushedSize = 8, 160_000

// useFarOrigin makes the fixture a lone holder that expects pushes.
func (f *fixture) useFarOrigin() *server {
	origin := f.server("origin")
	origin.roundTrip = 150 * time.Millisecond
	f.usePeers(nil, origin)
	f.pool.SawRoundTrip(origin, origin.roundTrip)
	f.pool.SetRoutes(schedule.Routes{Direct: true, Share: 1}, "")
	f.pool.ExpectPushes(true)
	return origin
}

// push sends all the objects' parts, after edit has had each. It loses those for which that says so.
func (f *fixture) push(from *server, edit func(*object.Part) (lost bool)) {
	parts := schedule.PartsOf(pushedSize)
	for _, id := range f.ids {
		for i := range parts {
			part := object.Part{Record: f.records[id], Index: i}
			part.Data = bytes.Clone(object.Span{From: i, To: i + 1, Of: parts}.Cut(part.Data))
			if !edit(&part) {
				f.pool.Pushed(from, part, parts)
			}
		}
	}
}

func intact(*object.Part) bool { return false }

func TestAPushSparesTheRoundTripOfAsking(t *testing.T) {
	for _, after := range []time.Duration{0, 130 * time.Millisecond} {
		scenario(t, pushedCount, pushedSize, func(f *fixture) {
			origin := f.useFarOrigin()
			time.AfterFunc(after, func() { f.push(origin, intact) })
			time.Sleep(100 * time.Millisecond) // until the announcement
			if took := f.fetchAll(); took > 30*time.Millisecond || origin.requests.Load() > 0 {
				f.Errorf("it took %v and %d requests", took, origin.requests.Load())
			}
		})
	}
}

func TestOnlyThePartsThatAPushLostAreAskedFor(t *testing.T) {
	scenario(t, pushedCount, pushedSize, func(f *fixture) {
		origin := f.useFarOrigin()
		f.push(origin, func(part *object.Part) bool { return part.Index == 3 })
		if took := f.fetchAll(); took > 4*origin.roundTrip || origin.sent.Load() > pushedCount*pushedSize/10 {
			f.Errorf("it took %v and %d more bytes", took, origin.sent.Load())
		}
	})
}

func TestASpoiledPushIsFetchedAgain(t *testing.T) {
	scenario(t, pushedCount, pushedSize, func(f *fixture) {
		f.push(f.useFarOrigin(), func(part *object.Part) bool {
			part.Data[0] ^= 1
			return false
		})
		f.fetchAll()
	})
}

func TestAPushThatNeverComesCostsAMoment(t *testing.T) {
	scenario(t, 1, pushedSize, func(f *fixture) {
		origin := f.useFarOrigin()
		if took := f.fetchAll(); took > origin.roundTrip+100*time.Millisecond {
			f.Errorf("it took %v", took)
		}
	})
}

func TestUnwantedPushesTakeBoundedMemoryForAMoment(t *testing.T) {
	scenario(t, 200, pushedSize, func(f *fixture) {
		f.push(f.useFarOrigin(), intact)
		var kept int
		f.pool.note(func(time.Time) { kept = f.pool.early.bytes })
		time.Sleep(2 * keepEarly)
		if left := len(f.pool.takeEarly()); kept > schedule.MaxPush || left > 0 {
			f.Errorf("%d bytes were kept, and %d parts still are", kept, left)
		}
	})
}
