package silence

import (
	"testing"
	"time"
)

func TestTimeInWhichTheProcessDidNotRunIsNoSilence(t *testing.T) {
	clock := NewTransport(nil).NewClock(30 * time.Second)
	clock.update(+1, 0)
	clock.updated = clock.updated.Add(-time.Hour) // as after Ctrl-Z
	if clock.HasRunOut() {
		t.Error("the clock has run out")
	}
}
