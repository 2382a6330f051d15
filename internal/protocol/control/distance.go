package control

import (
	"sync"
	"time"
)

// Far is the round trip from which one is worth some work to save.
const Far = 20 * time.Millisecond

// distances are the least times that a client has taken to connect to each node. The zero value is ready.
type distances struct {
	mu     sync.Mutex
	byNode map[string]time.Duration
}

func (d *distances) note(node string, took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byNode == nil {
		d.byNode = map[string]time.Duration{}
	}
	if least, known := d.byNode[node]; !known || took < least {
		d.byNode[node] = took
	}
}

// to returns zero for a node that the client has yet to connect to.
func (d *distances) to(node string) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.byNode[node]
}

// muchNearerThan returns the nearest node, if that is nearer than a leader by a quarter, and by [Far]. Otherwise it returns "".
func (d *distances) muchNearerThan(leader string) (nearest string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	least := min(d.byNode[leader]*3/4, d.byNode[leader]-Far)
	for node, distance := range d.byNode {
		if distance < least {
			nearest, least = node, distance
		}
	}
	return nearest
}
