package fleet

import (
	"testing"
	"time"
)

// BenchmarkReplan measures how long a change in the fleet holds the register's lock.
func BenchmarkReplan(b *testing.B) {
	w := standardFleet(b, 2000)
	m := w.register.members[w.mirrors[0].name]
	for b.Loop() {
		m.Link.Up++
		w.register.replan(w.now.Add(time.Second))
	}
}
