package overlap

import (
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// maxReplaced bounds the nodes that one is compared with. An edit seldom joins more than two.
const maxReplaced = 3

// A position is a name in a directory, or an offset in a file.
type position struct {
	name   string
	offset uint64
}

func (p position) before(other position) bool { return p.name < other.name || p.offset < other.offset }

func firstPosition(node *manifest.Node, offset uint64) position {
	if len(node.Entries) > 0 {
		return position{name: node.Entries[0].Name}
	}
	return position{node.Links[0].First, offset}
}

// A span is a node, and where its part of a directory or a file begins.
type span struct {
	id    object.ID
	from  position
	above int // its parent's height, or 0 for a top node
}

// spansOf returns the nodes that a node at an offset links to.
func spansOf(node *manifest.Node, offset uint64) (spans []span) {
	if node.Height == 0 {
		return nil
	}
	for _, link := range node.Links {
		spans = append(spans, span{link.ID, position{link.First, offset}, node.Height})
		if node.ChunkList {
			offset += link.Size
		}
	}
	return spans
}

// covering returns the first few spans that reach into a range, but for some. The range ends where
// the first of next begins.
func covering(spans []span, from position, next []span, except map[object.ID]bool) (found []span) {
	for i, s := range spans {
		if i+1 < len(spans) && !from.before(spans[i+1].from) {
			continue
		}
		if len(found) == maxReplaced || (len(next) > 0 && !s.from.before(next[0].from)) {
			break
		}
		if !except[s.id] {
			found = append(found, s)
		}
	}
	return found
}
