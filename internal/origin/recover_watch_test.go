package origin_test

import (
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/backup"
	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestARecoveryRefusesOnlyAHeartbeatThatNoServerHad(t *testing.T) { testWatch(t, 3) }

// The node that it replaces may run on under the same address, at a site that only the mirrors reach.
func TestARecoveryOnAnEmptyFolderWatchesForAOneNodeOrigin(t *testing.T) { testWatch(t, 1) }

func testWatch(t *testing.T, nodes int) {
	simulate(t, nodes, func(t *testing.T, c *cluster) {
		version := c.Publish(files{"f": "one"})
		announce := func() string {
			time.Sleep(time.Minute)
			_, body := get(c.Leader().URL + wire.PathWatch)
			return body
		}
		earlier, later := announce(), announce()
		reply, err := http.Get(c.Leader().URL + wire.PathWatch)
		check(t, err)
		defer reply.Body.Close()
		reply.Header.Del("Content-Length")
		var began time.Time
		hearsAfter := func(name string, wait time.Duration) string {
			return newStandIn(t, c, name, c.Nodes[nodes/2], answering(wire.PathWatch, func(w http.ResponseWriter, _ *http.Request) {
				body := later
				if time.Since(began) < wait {
					body = earlier
				}
				maps.Copy(w.Header(), reply.Header)
				_, _ = w.Write([]byte(body))
			})).url
		}
		mirrors := []string{hearsAfter("late", time.Minute), hearsAfter("current", 0)}
		saved, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
		folder := c.Nodes[0].Dir
		if nodes == 1 {
			folder = t.TempDir()
			testrepo.Must(backup.Update(t.Context(), saved, backup.Options{Repo: c.Repo, Origin: c.Client(c.AdminKey), Timeout: time.Minute, Logger: quiet}))
		}
		stopAll(c, version)
		run := func(mirrors []string) error {
			options := recoveryOf(c, c.Nodes[0])
			options.Watch, options.Mirrors, options.DataDir = recovery.DefaultWatch, mirrors, folder
			if nodes == 1 {
				source := testrepo.Must(backup.Open(saved, quiet))
				defer source.Close()
				options.Sources = []recovery.Source{source}
			}
			options.Without = append(append(options.Without, mirrors...), "silent-mirrors", "late", "current")
			began = time.Now()
			_, err := options.Run(t.Context())
			return err
		}
		wantRefusal(t, run(mirrors[:1]), "still has a quorum")
		check(t, run(mirrors))
	})
}

func TestNodesThatWereStoppedThroughTheWatchAcknowledgeNothing(t *testing.T) {
	for watch, acknowledges := range map[time.Duration]bool{0: true, recovery.DefaultWatch: false} {
		t.Run(watch.String(), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				stopAll(c, c.Publish(files{"f": "one"}))
				options := recoveryOf(c, c.Nodes[0])
				options.Watch = watch
				testrepo.Must(options.Run(t.Context()))
				c.Nodes[1].Start()
				c.Nodes[2].Start()
				if err := overwrite(t, c.Client(c.AdminKey), files{"f": "two"}); (err == nil) != acknowledges {
					t.Errorf("a publish after a watch of %v: %v", watch, err)
				}
			})
		})
	}
}

func TestARecoveryThatGivesUpAMinorityDoesNotWatch(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		stopAll(c, c.Publish(files{"f": "one"}))
		c.Nodes[1].Start()
		options := recoveryOf(c, c.Nodes[0])
		options.Watch = recovery.DefaultWatch
		began := time.Now()
		testrepo.Must(options.Run(t.Context()))
		if took := time.Since(began); took >= options.Watch {
			t.Errorf("it took %v", took)
		}
	})
}

func TestARecoveryAsksAboutATenthOfTheMirrorsThatGoSilentDuringItsWatch(t *testing.T) {
	for silent, asks := range map[int]bool{1: false, 2: true} {
		t.Run(fmt.Sprint(silent), func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				version := c.Publish(files{"f": "one"})
				var cut, never atomic.Bool
				var mirrors []standIn
				var answers sync.Map
				for i := range 11 {
					cuts := &never
					if i < silent {
						cuts = &cut
					}
					mirrors = append(mirrors, newStandIn(t, c, fmt.Sprint("m", i), c.Leader(), func(next http.Handler) http.Handler {
						return abortingWhile(cuts)(repeatingOnceDown(&answers, next))
					}))
				}
				checkInWith(mirrors, 30*time.Second)
				for _, path := range []string{wire.PathWatch, wire.PathMirrors, wire.PathCheckpointNote, wire.PathCheckpoint + "0", wire.PathDisplacedNote, wire.PathDisplaced} {
					get(mirrors[0].url + path)
				}
				stopAll(c, version)

				options := recoveryOf(c, c.Nodes[0])
				options.Watch = recovery.DefaultWatch
				time.AfterFunc(30*time.Second, func() { cut.Store(true) })
				_, err := options.Run(t.Context())
				if asks {
					wantRefusal(t, err, "2 of 11 listed mirrors")
					options.Without = append(options.Without, "silent-mirrors")
					_, err = options.Run(t.Context())
				}
				check(t, err)
			})
		})
	}
}

// repeatingOnceDown gives the last answer to each request, when the node behind a stand-in has stopped.
func repeatingOnceDown(answers *sync.Map, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		next.ServeHTTP(answer, r)
		if last, known := answers.Load(r.Method + r.URL.Path); known && answer.Code == http.StatusBadGateway {
			answer = last.(*httptest.ResponseRecorder)
		}
		answers.Store(r.Method+r.URL.Path, answer)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes())
	})
}
