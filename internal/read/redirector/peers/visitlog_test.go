package peers

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/slipway/internal/read/redirector/visit"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestAVisitThatReleaseEightSavedKeepsItsVersion(t *testing.T) {
	file := filepath.Join(t.TempDir(), "visits")
	line := fmt.Sprintf(`{"at":%q,"key":7,"promised":{"count":1,"node":2},"accepted":{"count":1,"node":2},"version":3,"quiet":5000,"stale":9,"round":[11]}`, time.Now().Format(time.RFC3339Nano))
	if err := os.WriteFile(file, []byte(line), 0o600); err != nil {
		t.Fatal(err)
	}
	ledger := newLedger()
	(&visitLog{path: file}).replay(ledger)
	s, _ := ledger.peek(7)
	if got := s.visit.Ask(visit.Request{Path: "b/InRelease", Role: visit.Entry}, visit.Offer{Version: 4}, s.visit.Last); got.Version != 3 {
		t.Errorf("it goes on with version %d", got.Version)
	}
}

// 0.8.0 passes a record on without its trail.
func TestKnownAPollerMovesSoonThoughAPeerIsOfReleaseEight(t *testing.T) {
	var fault error
	testnet.Bubble(t, func(t *testing.T) {
		s, began := slot{visit: visit.Visit{Version: 1, Last: time.Now()}}, time.Now()
		offer := visit.Offer{Version: 2, Differs: func(string, uint64, uint64) bool { return true }}
		for s.visit.Version == 1 {
			if time.Since(began) > visit.MaxStale+time.Minute {
				t.Fatal("it never moves")
			}
			r := recordOf(7, s)
			r.Trail = nil
			s = r.slot()
			time.Sleep(2 * time.Second)
			s.visit = s.visit.Ask(visit.Request{Path: "InRelease", Role: visit.Entry}, offer, time.Now())
		}
		if took := time.Since(began); took > 2*visit.Patience {
			fault = fmt.Errorf("it is stale for %v", took)
		}
	})
	testbug.Known(t, "poller-stays-stale-while-redirectors-are-of-two-releases", fault)
}

func TestALoneRedirectorSyncsAVisitBeforeItGivesItsVersion(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		dir := t.TempDir()
		floor, err := OpenFloor(filepath.Join(dir, "floor"), 1)
		if err != nil {
			t.Fatal(err)
		}
		g := New(Config{Floor: floor, VisitsFile: filepath.Join(dir, "visits")})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { g.Run(ctx) })
		for key := range Key(4) { // which fill more than one file
			_, err := g.Update(ctx, key, func(v visit.Visit, newest uint64) visit.Visit {
				return v.Ask(visit.Request{Path: "InRelease"}, visit.Offer{Version: newest}, time.Now())
			})
			g.log.syncing.Lock()
			if err != nil || g.log.synced != uint64(key)+1 || g.log.listed != g.log.file {
				t.Errorf("of %d writes %d are on the disk: %v", key+1, g.log.synced, err)
			}
			g.log.syncing.Unlock()
			time.Sleep(visit.Linger)
		}
		for i, r := range []visit.Request{{Path: "InRelease"}, {Path: "a.deb", Role: visit.File}, {Path: "Release"}} {
			_, err := g.Update(ctx, 3, func(v visit.Visit, newest uint64) visit.Visit {
				return v.Ask(r, visit.Offer{Version: newest}, time.Now())
			})
			synctest.Wait()
			if isSynced := g.log.synced == g.log.written; err != nil || i > 0 && isSynced != (r.Path == "Release") {
				t.Errorf("after %s it has synced: %v, %v", r.Path, isSynced, err)
			}
		}
		stop()
		running.Wait()
	})
}

func TestACrowdSharesItsSyncs(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		log := newVisitLog(filepath.Join(t.TempDir(), "visits"))
		defer log.close(false)
		var crowd sync.WaitGroup
		flushes := map[uint64]bool{}
		for key := range Key(1000) {
			log.append(record{Key: key})
			began := time.Now()
			crowd.Go(func() {
				log.sync()
				log.syncing.Lock()
				defer log.syncing.Unlock()
				flushes[log.synced] = true
				if waited := time.Since(began); log.synced <= uint64(key) || waited > time.Second/syncsASecond+time.Millisecond || key < syncBurst && waited > 0 {
					t.Errorf("write %d waited %v, and %d are on the disk", key, waited, log.synced)
				}
			})
			time.Sleep(time.Millisecond)
		}
		crowd.Wait()
		if len(flushes) > syncsASecond+syncBurst+1 {
			t.Errorf("it flushed %d times in a second", len(flushes))
		}
	})
}
