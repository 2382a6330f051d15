package wire

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"

	"github.com/harborline/slipway/internal/format/object"
)

// Depth says how far a lookup goes beyond each path's entry. A server that
// doesn't know the depth asked for goes to Lists.
type Depth string

const (
	// Entries is only the nodes that resolve the path.
	Entries Depth = "entries"
	// Lists adds a file's chunk list.
	Lists Depth = "lists"
	// Content adds a folder's top node, or a file that is one object.
	Content Depth = "content"
)

// Lookup asks for the objects that lead to Paths in Tree.
type Lookup struct {
	// Version, unless 0, is the version being read, which the server then holds.
	Version uint64
	// Tree, if zero, is that of Version, or else of the server's newest. So a
	// client can ask before it has a root.
	Tree  object.ID
	Depth Depth
	// Have are nodes that the client holds, at most MaxBatch. The server leaves
	// them out, and with a node of a chunk list everything beneath it.
	Have  []object.ID
	Paths []string
	// Progress, if set, gets the reply's bytes as they arrive.
	Progress io.Writer
}

const lookupHeader = IDSize + 2

// body is Tree, the length of Have in two bytes, Have, and then each path
// followed by a NUL.
func (l Lookup) body() []byte {
	body := binary.BigEndian.AppendUint16(appendIDs(nil, l.Tree), uint16(len(l.Have)))
	body = appendIDs(body, l.Have...)
	for _, path := range l.Paths {
		body = append(append(body, path...), 0)
	}
	return body
}

// split cuts l into lookups that each fit in one request.
func (l Lookup) split() []Lookup {
	var parts []Lookup
	l.Have = l.Have[:min(len(l.Have), MaxBatch)]
	for paths := l.Paths; len(paths) > 0; {
		n := 1
		size := lookupHeader + len(l.Have)*IDSize + len(paths[0]) + 1
		for ; n < min(len(paths), MaxBatch) && size+len(paths[n]) < MaxLookupBytes; n++ {
			size += len(paths[n]) + 1
		}
		l.Paths = paths[:n]
		paths = paths[n:]
		parts = append(parts, l)
	}
	return parts
}

// ParseLookup reads the body of a request to /lookup. Version and Depth are in the query.
func ParseLookup(body []byte) (Lookup, error) {
	if len(body) < lookupHeader {
		return Lookup{}, errors.New("the body must start with a tree id and a count")
	}
	end := lookupHeader + int(binary.BigEndian.Uint16(body[IDSize:]))*IDSize
	if len(body) < end {
		return Lookup{}, errors.New("the body holds fewer ids than its count")
	}
	have, err := ParseIDs(body[lookupHeader:end])
	if err != nil {
		return Lookup{}, err
	}
	l := Lookup{Tree: object.ID(body), Have: have}
	for rest := body[end:]; len(rest) > 0; {
		path, after, ended := bytes.Cut(rest, []byte{0})
		if !ended || len(l.Paths) == MaxBatch {
			return Lookup{}, fmt.Errorf("the body must hold at most %d paths, each followed by a NUL", MaxBatch)
		}
		l.Paths = append(l.Paths, string(path))
		rest = after
	}
	return l, nil
}

// Lookup calls each with the objects that l asks for, parents first. It is
// a shortcut: the server may leave any out, and proves nothing by doing so.
func (c *Client) Lookup(ctx context.Context, l Lookup, each func(object.Record) error) error {
	query := url.Values{"version": {strconv.FormatUint(l.Version, 10)}, "depth": {string(l.Depth)}}
	for _, part := range l.split() {
		req := request{path: PathLookup, query: query, body: part.body(), versioned: true}
		err := c.do(ctx, req, func(body io.Reader) error {
			return readRecords(bufio.NewReaderSize(io.TeeReader(body, cmp.Or(l.Progress, io.Discard)), 16<<10), MaxNodeBytes, each)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
