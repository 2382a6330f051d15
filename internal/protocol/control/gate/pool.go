package gate

import (
	"cmp"
	"container/list"
)

// An activity says what closing a connection would waste.
type activity int

const (
	idle activity = iota
	busy          // with a handshake or a call
	activities
)

// A pool is the open connections of one class.
type pool struct {
	share
	open    int
	uses    uint64 // counts changes of activity, to order them
	holders map[string]*holder
	turns   *turns
	// backgroundTurns are those of the callers that offer [BackgroundProtocol].
	backgroundTurns *turns
}

// A holder is the connections of one key or address: lists of *gatedConn, least recently used first.
type holder [activities]list.List

func (h *holder) open() int { return h[idle].Len() + h[busy].Len() }

func (h *holder) mostExpendable() *gatedConn {
	return cmp.Or(h[idle].Front(), h[busy].Front()).Value.(*gatedConn)
}

// mostExpendable looks among the holders with the most for an idle connection, and then for the least recently used.
func (p *pool) mostExpendable() (found *gatedConn) {
	most := 0
	for _, h := range p.holders {
		conn := h.mostExpendable()
		if found == nil || cmp.Or(cmp.Compare(most, h.open()), cmp.Compare(conn.activity, found.activity), cmp.Compare(conn.usedAt, found.usedAt)) < 0 {
			most = h.open()
			found = conn
		}
	}
	return found
}

func (p *pool) add(conn *gatedConn, name string, now activity) {
	if p.holders[name] == nil {
		p.holders[name] = new(holder)
	}
	p.uses++
	p.open++
	conn.pool = p
	conn.holder = name
	conn.activity = now
	conn.usedAt = p.uses
	conn.place = p.holders[name][now].PushBack(conn)
}

func (c *gatedConn) leavePool() {
	if c.pool == nil {
		return
	}
	h := c.pool.holders[c.holder]
	h[c.activity].Remove(c.place)
	if h.open() == 0 {
		delete(c.pool.holders, c.holder)
	}
	c.pool.open--
	c.pool = nil
}
