package fetch

import (
	"testing"
	"time"
)

func TestBackupsMakeUpForAWeakParent(t *testing.T) {
	longTransfer(t, 12, func(t *tree) {
		t.mirrors[0].up.rate = linkRate * 1.5 // for two children, and so too fast to lose a race
		t.expect(time.Minute+5*time.Second, topRelays)
		for _, m := range t.mirrors {
			if blamed := m.pool.Failing(); len(blamed) > 0 {
				t.Errorf("mirror %s blames %v", m.name, blamed)
			}
		}
	})
}

func TestMirrorsThatKeepUpTakeNothingFromTheirBackups(t *testing.T) {
	longTransfer(t, 12, func(t *tree) {
		t.expect(time.Minute+time.Second, topRelays)
		for _, m := range t.mirrors[topRelays:] {
			if sent := m.sent.Load(); sent > longCopy*weight/100 {
				t.Errorf("mirror %s has no children, but sent %d bytes", m.name, sent)
			}
		}
	})
}
