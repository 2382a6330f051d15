package origin_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestRecoveryGivesLaterTimesToWhatTheVersionsThatItGivesUpReplaced(t *testing.T) {
	for name, onDisk := range map[string]bool{"on its disk": true, "on another server": false} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, c *cluster) {
				recovered, survivor, lost := c.Nodes[0], c.Nodes[1], c.Nodes[2]
				trusted := files{"bin/tool": "sound", "bin/other": "sound", "top": "sound", "lib/same": "sound"}
				recovered.AwaitVersion(c.Publish(trusted))
				if !onDisk {
					recovered.Stop()
				}
				time.Sleep(time.Minute)
				c.Publish(files{"bin/tool": "backdoor", "top": "backdoor", "new/file": "backdoor"})
				last := c.Publish(files{"top": "sound"}) // a copier may have missed this one
				survivor.AwaitVersion(last)
				if onDisk {
					recovered.AwaitVersion(last)
					survivor.Stop()
				}
				time.Sleep(time.Minute)
				copiedAt := time.Now()
				recovered.Stop()
				lost.Stop()

				recovery := recoveryOf(c, recovered)
				recovery.UpTo = 1
				done, err := recovery.Run(t.Context())
				check(t, err)
				recovered.Start()
				wantFiles(t, recovered, done.Version, trusted)
				for path, want := range map[string]int{"bin/tool": 200, "top": 200} {
					if got := statusSince(t, fmt.Sprintf("%s/v/%d/%s", recovered.URL, done.Version, path), copiedAt); got != want {
						t.Errorf("%s gave %d, want %d", path, got, want)
					}
				}
			})
		})
	}
}

func TestARecoveredFileIsNewerThanAnyThatWasGivenUp(t *testing.T) {
	for name, tc := range map[string]struct {
		burst   int
		deleted bool
	}{"deleted by a later version": {deleted: true}, "stamped ahead of the clock": {burst: 40}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, func(t *testing.T, c *cluster) {
				node := c.Nodes[0]
				c.Publish(files{"bin/tool": "sound", "other": "sound"})
				time.Sleep(time.Minute)
				for i := range tc.burst {
					c.Publish(files{"other": fmt.Sprint(i)})
				}
				bad := c.Publish(files{"bin/tool": "backdoor"})
				reply, err := http.Head(fmt.Sprintf("%s/v/%d/bin/tool", node.URL, bad))
				check(t, err)
				reply.Body.Close()
				copied := testrepo.Must(http.ParseTime(reply.Header.Get("Last-Modified")))
				if tc.deleted {
					c.Publish(nil, "bin/tool")
				}
				node.Stop()

				recovery := recoveryOf(c, node)
				recovery.UpTo = 1
				done, err := recovery.Run(t.Context())
				check(t, err)
				node.Start()
				wantFiles(t, node, done.Version, files{"bin/tool": "sound", "other": "sound"})
				if got := statusSince(t, fmt.Sprintf("%s/v/%d/bin/tool", node.URL, done.Version), copied); got != http.StatusOK {
					t.Errorf("got %d", got)
				}
			})
		})
	}
}
