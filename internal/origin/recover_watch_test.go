package origin_test

import (
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/operate/recovery"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestARecoveryRefusesOnlyAHeartbeatThatNoServerHad(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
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
			return newStandIn(t, c, name, c.Nodes[1], answering(wire.PathWatch, func(w http.ResponseWriter, _ *http.Request) {
				body := later
				if time.Since(began) < wait {
					body = earlier
				}
				maps.Copy(w.Header(), reply.Header)
				_, _ = w.Write([]byte(body))
			})).url
		}
		mirrors := []string{hearsAfter("late", time.Minute), hearsAfter("current", 0)}
		stopAll(c, version)
		run := func(mirrors []string) error {
			options := recoveryOf(c, c.Nodes[0])
			options.Watch, options.Mirrors = recovery.DefaultWatch, mirrors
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
