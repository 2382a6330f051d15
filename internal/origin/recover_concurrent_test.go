package origin_test

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/operate/admin"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestARecoveryDoesNotDropWhatWasAcknowledgedWhileItRan(t *testing.T) {
	for _, heldBy := range []string{"survivor", "survivor that stops"} {
		t.Run(heldBy, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered, survivor, visitor := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				stopAll(c, c.Publish(files{"f": "one"}))
				survivor.Start()
				recovery := recoveryOf(c, recovered)
				visit := sync.OnceFunc(func() {
					visitor.Start()
					survivor.AwaitVersion(c.Publish(files{"g": "two"}))
					visitor.Stop()
					if heldBy == "survivor that stops" {
						survivor.Stop()
					}
					time.Sleep(time.Minute)
				})
				recovery.ReadState = func(config.Repo) (admin.Saved, error) { // called once the servers have been asked
					visit()
					return admin.Saved{}, nil
				}
				_, err := recovery.Run(t.Context())
				wantRefusal(t, err, "nothing has changed")

				if !survivor.Running() {
					survivor.Start()
				}
				done, err := recovery.Run(t.Context())
				check(t, err)
				recovered.Start()
				wantFiles(t, recovered, done.Version, files{"f": "one", "g": "two"})
			})
		})
	}
}

func TestASlowMirrorHidesNoPublishFromARecovery(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, survivor, visitor := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		var askingAgain atomic.Bool
		held, release := context.WithCancel(t.Context())
		defer release()
		asked := make(chan struct{})
		mirror := newStandIn(t, c, "slow", survivor, func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == wire.PathWatch && askingAgain.Swap(false) {
					close(asked)
					<-held.Done()
					http.NotFound(w, r)
					return
				}
				next.ServeHTTP(w, r)
			})
		})
		stopAll(c, c.Publish(files{"f": "one"}))
		survivor.Start()
		recovery := recoveryOf(c, recovered)
		recovery.Mirrors = []string{mirror.url}
		recovery.Without = append(recovery.Without, mirror.url, plan.SilentMirrors) // the stand-in doesn't say whose key it has
		recovery.ReadState = func(config.Repo) (admin.Saved, error) {
			askingAgain.Store(true)
			return admin.Saved{}, nil
		}
		result := make(chan error, 1)
		go func() {
			_, err := recovery.Run(t.Context())
			result <- err
		}()
		select {
		case <-asked:
		case err := <-result:
			t.Fatalf("the recovery ended before it asked the mirror again: %v", err)
		}
		time.Sleep(time.Second)
		visitor.Start()
		c.Publish(files{"g": "two"})
		release()
		wantRefusal(t, <-result, "still has a quorum")
	})
}

func TestARecoveryFailsIfAPublishSlipsInBeforeTheFence(t *testing.T) {
	simulate(t, 3, func(t *testing.T, c *cluster) {
		recovered, survivor, visitor := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		stopAll(c, c.Publish(files{"f": "one"}))
		survivor.Start()
		fencing, reached := context.WithCancel(t.Context())
		held, release := context.WithCancel(t.Context())
		defer release()
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(string) {
			if hasSignedAList(c) { // noted just before the fence
				reached()
				<-held.Done()
			}
		}})
		result := make(chan error, 1)
		recovery := recoveryOf(c, recovered)
		go func() {
			defer reached()
			_, err := recovery.Run(ctx)
			result <- err
		}()
		<-fencing.Done()
		visitor.Start()
		survivor.AwaitVersion(c.Publish(files{"g": "two"}))
		visitor.Stop()
		release()
		wantRefusal(t, <-result, "recover there with --abandon-list 2")

		survivor.Stop()
		recovery = recoveryOf(c, survivor)
		recovery.AbandonList = 2
		done, err := recovery.Run(t.Context())
		check(t, err)
		survivor.Start()
		wantFiles(t, survivor, done.Version, files{"f": "one", "g": "two"})
	})
}
