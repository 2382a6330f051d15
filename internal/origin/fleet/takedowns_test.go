package fleet

import (
	"strings"
	"testing"
	"time"
)

func TestAMirrorThatCannotComplyIsUnlistedWhileATakedownIsInForce(t *testing.T) {
	w := newWorld(t, 5)
	old := w.mirrors[0]
	for _, m := range w.mirrors[1:] {
		m.Release = "0.4.0"
	}
	w.run(time.Minute)

	w.register.SetTakedownInForce(true)
	w.run(checkInEvery + time.Second)
	if w.listed(old) || !w.listed(w.mirrors[1]) || !strings.Contains(w.view(old).Unlisted, "takedown") {
		t.Errorf("the list is %+v, and the old mirror is %+v", w.list, w.view(old))
	}
	w.register.SetTakedownInForce(false)
	w.run(checkInEvery + time.Second)
	if !w.listed(old) {
		t.Error("it isn't listed after the lift")
	}
}
