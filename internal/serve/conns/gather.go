package conns

import (
	"cmp"
	"net/http"
	"sync"
)

// WriteAtOnce writes and flushes some of a response's body. net/http would make three writes of a
// chunk: its first 4 KiB, the rest, and the line's end. Each takes its own way through the network
// stack and may wake the receiver, which costs more than the bytes do. Here they are made as one.
func (c *Conn) WriteAtOnce(w http.ResponseWriter, body []byte) (int, error) {
	if c.IsSecure() || len(body) == 0 {
		return w.Write(body)
	}
	g := gatherers.Get().(*gatherer)
	defer g.recycle()
	g.body = body
	c.gatherer = g
	_, err := w.Write(body)
	err = cmp.Or(err, http.NewResponseController(w).Flush())
	c.gatherer = nil
	if err == nil {
		err = c.flow.WriteAll(g.pieces)
	}
	if err != nil {
		c.Reset() // net/http takes the bytes for sent
		return 0, err
	}
	return len(body), nil
}

// A gatherer keeps what net/http writes during [Conn.WriteAtOnce].
type gatherer struct {
	body   []byte
	pieces [][]byte // each in body or in copied
	copied []byte
}

var gatherers = sync.Pool{New: func() any { return new(gatherer) }}

func (g *gatherer) add(p []byte) {
	endsBody := len(p) > 0 && &p[len(p)-1] == &g.body[len(g.body)-1]
	if !endsBody { // so net/http may use its memory again
		g.copied = append(g.copied, p...)
		p = g.copied[len(g.copied)-len(p):]
	}
	g.pieces = append(g.pieces, p)
}

func (g *gatherer) recycle() {
	clear(g.pieces)
	*g = gatherer{pieces: g.pieces[:0], copied: g.copied[:0]}
	gatherers.Put(g)
}
