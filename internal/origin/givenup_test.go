package origin_test

import (
	"fmt"
	"testing"
	"time"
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
				for path, want := range map[string]int{"bin/tool": 200, "top": 200, "bin/other": 304, "lib/same": 304} {
					if got := statusSince(t, fmt.Sprintf("%s/v/%d/%s", recovered.URL, done.Version, path), copiedAt); got != want {
						t.Errorf("%s gave %d, want %d", path, got, want)
					}
				}
			})
		})
	}
}
