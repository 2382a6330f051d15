package mirror

import (
	"testing"
	"time"
)

// A child process needs the real clock. The command would outlast the test's own time limit.
func TestAHungCommandIsReportedAndStoppedOnceItHoldsUpTheNext(t *testing.T) {
	u := newUpstream(t)
	u.publish(files{"file": {1}})
	m := &Mirror{config: Config{OnSwitch: "exec sleep 3600"}, board: u.board, store: u.store, health: &health{log: logTo(t)}}
	h := m.newHook()
	h.overdue, h.limit = time.Millisecond, 2*time.Millisecond
	ended := make(chan error)
	go func() { ended <- h.catchUpInTime(t.Context()) }()
	for {
		select {
		case err := <-ended:
			if err == nil || !m.health.failing(hooking) {
				t.Errorf("it ended with %v, and the problems %q", err, m.health.status().Problems)
			}
			return
		case <-time.After(50 * time.Millisecond):
			u.publish(files{"file": {byte(u.head.Version + 1)}})
		}
	}
}
