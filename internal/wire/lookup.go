package wire

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"

	"github.com/harborline/slipway/internal/object"
)

// Lookup asks for every manifest node needed to resolve Paths in Tree and, for
// files, to list their chunks.
type Lookup struct {
	// Version, unless 0, is the version being read, which the server then holds.
	Version uint64
	Tree    object.ID
	// Have are nodes that the client holds, at most MaxBatch. The server leaves
	// them out, and with a node of a chunk list everything beneath it.
	Have  []object.ID
	Paths []string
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
		n, size := 1, lookupHeader+len(l.Have)*IDSize+len(paths[0])+1
		for ; n < min(len(paths), MaxBatch) && size+len(paths[n]) < MaxLookupBytes; n++ {
			size += len(paths[n]) + 1
		}
		l.Paths, paths = paths[:n], paths[n:]
		parts = append(parts, l)
	}
	return parts
}

// ParseLookup reads the body of a request to /lookup. Version is in the query.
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
		l.Paths, rest = append(l.Paths, string(path)), after
	}
	return l, nil
}

// Lookup calls each with the manifest nodes that l needs, parents first. It is
// a shortcut: the server may leave any out, and proves nothing by doing so.
func (c *Client) Lookup(ctx context.Context, l Lookup, each func(object.Record) error) error {
	query := url.Values{"version": {strconv.FormatUint(l.Version, 10)}}
	for _, part := range l.split() {
		req := request{path: PathLookup, query: query, body: part.body(), versioned: true}
		err := c.do(ctx, req, func(body io.Reader) error {
			return readRecords(bufio.NewReaderSize(body, 16<<10), MaxNodeBytes, each)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
