package serve

import (
	"bufio"
	"context"
	"errors"
	"net/http"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

// maxLookupSteps bounds the nodes visited for one request, symlinks and all.
const maxLookupSteps = 32 * wire.MaxBatch

var errLookupFull = errors.New("the lookup has reached its limit")

// lookup answers POST /lookup by resolving the paths itself, and sending each
// node that it had to read. The client then repeats the work and verifies it.
func (s *Server) lookup(w *reply, r *http.Request, _ string) error {
	version, err := wire.ParseNumber(r.URL.Query(), "version")
	if err != nil {
		return badRequest(err)
	}
	body, release, err := s.limits.readBody(w, r, wire.MaxLookupBytes)
	if err != nil {
		return err
	}
	defer release()
	l, err := wire.ParseLookup(body)
	if err != nil {
		return badRequest(err)
	}
	// A server that skipped the version may still have most of its nodes.
	if _, release, err := s.Store.AcquireWhole(version); err == nil {
		defer release()
		s.Node.Hold(version)
	}
	w.speakProtocol()
	return buffered(w, func(out *bufio.Writer) error {
		p := &proof{batch: batch{server: s, ctx: r.Context(), reply: w, out: out}, known: make(map[object.ID]bool, len(l.Have))}
		for _, id := range l.Have {
			p.known[id] = true
		}
		p.resolve(l)
		if errors.Is(p.err, errLookupFull) {
			return nil
		}
		return p.err
	})
}

// proof is a manifest.Loader that sends the client each node that it loads.
type proof struct {
	batch
	known map[object.ID]bool // to the client
	steps int
	err   error // ends the reply, where a node that can't be read ends one path
}

// resolve sends the folders' nodes first, so that one huge file's chunk list
// can't crowd other paths out.
func (p *proof) resolve(l wire.Lookup) {
	var chunkLists []object.ID
	for _, path := range l.Paths {
		_, entry, err := manifest.Tree{Nodes: p, Root: l.Tree}.Resolve(p.ctx, path)
		if err == nil && entry.Kind == manifest.File && !entry.Tree.IsZero() {
			chunkLists = append(chunkLists, entry.Tree)
		}
	}
	for _, id := range chunkLists {
		p.chunkList(id)
	}
}

func (p *proof) chunkList(id object.ID) {
	if p.known[id] {
		return
	}
	if node, err := p.Load(p.ctx, id); err == nil && node.ChunkList && node.Height > 0 {
		for _, link := range node.Links {
			p.chunkList(link.ID)
		}
	}
}

func (p *proof) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if p.steps++; p.err == nil && (p.steps > maxLookupSteps || p.bytes+object.MaxHeaderSize+object.MaxSize > wire.MaxNodeBytes) {
		p.err = errLookupFull
	}
	if p.err != nil {
		return nil, p.err
	}
	node, err := p.server.Store.Nodes().Load(ctx, id)
	if err != nil || p.known[id] {
		return node, err
	}
	p.known[id] = true
	_, p.err = p.sendIfHeld(id)
	return node, p.err
}
