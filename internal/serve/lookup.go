package serve

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// maxLookupSteps bounds the nodes visited for one request, symlinks and all.
	maxLookupSteps = 32 * wire.MaxBatch
	// A reply has up to freeLookupRecords, and one more for every bytesPerRecord of
	// the request. So the memory of which were sent is covered by the body's.
	freeLookupRecords = 1024
	bytesPerRecord    = 8
	// maxLookupContent is how much content a reply carries. The rest is left to
	// /objects, which a client can resume and race.
	maxLookupContent = 128 << 10
	// maxListedFile is the largest file whose whole chunk list is sent. Of a
	// larger one, a client fetches the parts that it reads.
	maxListedFile = 128 << 20
)

var errLookupFull = errors.New("the lookup has reached its limit")

// lookup answers POST /lookup by resolving the paths itself, and sending each
// node that it had to read. The client then repeats the work and verifies it.
func (o *objectHandler) lookup(w *reply, r *http.Request, _ string) error {
	version, err := wire.ParseNumber(r.URL.Query(), "version")
	if err != nil {
		return badRequest(err)
	}
	body, release, err := o.limits.readBody(w, r, wire.MaxLookupBytes)
	if err != nil {
		return err
	}
	defer release()
	l, err := wire.ParseLookup(body)
	if err != nil {
		return badRequest(err)
	}
	l.Depth = wire.Depth(r.URL.Query().Get("depth"))
	// A server that skipped the version may still have most of the tree named.
	if root, release, err := o.versions.acquireLookedUp(r.Context(), version); err == nil {
		defer release()
		l.Tree = cmp.Or(l.Tree, root.Tree)
	}
	o.reader.fetchPaths(r.Context(), l)
	w.speakProtocol()
	return o.limits.buffered(w, func(out *bufio.Writer) error {
		p := &proof{batch: batch{reader: o.reader, ctx: r.Context(), reply: w, out: out}, known: make(map[object.ID]bool, len(l.Have))}
		p.room = freeLookupRecords + len(body)/bytesPerRecord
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
	room  int   // for more records
	err   error // ends the reply, where a node that can't be read ends one path
}

// resolve sends the folders' nodes first, so that one file's chunk list or
// content can't crowd other paths out.
func (p *proof) resolve(l wire.Lookup) {
	var content []manifest.Ref
	var chunked []manifest.Entry
	for _, path := range l.Paths {
		_, entry, _ := manifest.Tree{Nodes: p, Root: l.Tree}.Resolve(p.ctx, path)
		ref, ok := entry.Ref()
		switch {
		case !ok || l.Depth == wire.Entries:
		case ref.Node && entry.Kind == manifest.File:
			chunked = append(chunked, entry)
		case l.Depth == wire.Content && (ref.Node || ref.Size <= maxLookupContent):
			content = append(content, ref)
		}
	}
	for _, file := range chunked {
		if file.Size <= maxListedFile {
			p.chunkList(file.Tree)
		} else {
			p.send(file.Tree)
		}
	}
	content = p.reader.wantFirst(content, maxLookupContent)
	full := p.bytes + maxLookupContent
	for _, ref := range content {
		if p.bytes < full {
			p.send(ref.ID)
		}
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
	p.steps++
	if p.err == nil && p.steps > maxLookupSteps {
		p.err = errLookupFull
	}
	if p.err != nil {
		return nil, p.err
	}
	if p.reader.gate.isPrivate(id) {
		return nil, errNoSuchObject
	}
	node, err := p.reader.store.Nodes().Load(ctx, id)
	if err != nil {
		return nil, err
	}
	if p.isNew(id) {
		p.err = p.sendNode(id)
	}
	return node, p.err
}

// send adds an object to the reply, unless the client has it.
func (p *proof) send(id object.ID) {
	if p.isNew(id) {
		_, p.err = p.sendIfHeld(id)
	}
}

// isNew reports whether an object is to be sent now, and takes it for known.
func (p *proof) isNew(id object.ID) bool {
	if p.err != nil || p.known[id] {
		return false
	}
	if p.room == 0 || p.bytes+object.MaxHeaderSize+object.MaxSize > wire.MaxNodeBytes {
		p.err = errLookupFull
		return false
	}
	p.known[id] = true
	p.room--
	return true
}

// sendNode sends a node's record through the cache, since every lookup sends the
// same upper nodes.
func (p *proof) sendNode(id object.ID) error {
	key := keyOf(id, keptRecord)
	record, ok := p.reader.cache.get(key)
	if !ok {
		err := p.reader.miss(p.ctx, func(scratch []byte) error {
			o, err := readInto(p.ctx, p.reader.store, id, scratch)
			if err == nil {
				record = p.reader.cache.put(key, o.Append(nil))
			}
			return err
		})
		if err != nil {
			return p.ctx.Err() // the client fetches what is left out
		}
	}
	p.bytes += len(record)
	_, err := p.out.Write(record)
	return err
}
