package cache

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestACacheKeepsToItsMonthlyLimitAcrossARestart(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		content := testrepo.Binary(1, 100_000)
		s.Publish(testrepo.Files{"f": content})
		s.config.MonthlyLimit = 550_000
		s.start()
		for read := range 5 { // the first counts twice, since it is fetched too
			if (node{s.cache}).Status().NoReaders && read < 4 && read > 0 {
				t.Errorf("it wants no readers after %d", read)
			}
			s.wantFile("/v/1/f", content)
			settle()
		}
		s.start()
		s.wantStatus("/v/1/f", http.StatusServiceUnavailable)
		if status := (node{s.cache}).Status(); !status.NoReaders || status.MonthBytes < 600_000 {
			t.Errorf("past its limit: %+v", status)
		}
	})
}

func TestACacheWithNoRoomToKeepFilesWantsNoReadersUntilItHasSome(t *testing.T) {
	simulate(t, func(t *testing.T, s *site) {
		content := testrepo.Binary(1, 100_000)
		s.Publish(testrepo.Files{"f": content})
		var free atomic.Int64
		free.Store(1e9)
		s.config.KeepFree = 1e9
		s.prepare = func(c *Cache) { c.objects.free = free.Load }
		s.start()
		s.wantFile("/v/1/f", content)
		if settle(); s.onDisk(content) || s.cache.canFetch() {
			t.Error("it took room that it was to keep free, or still wants readers")
		}
		free.Store(2e9)
		if settle(); !s.cache.canFetch() {
			t.Error("it didn't notice the room")
		}
	})
}
