package trust

import (
	"bytes"

	"github.com/harborline/slipway/internal/format/object"
)

// TreeOfRoot returns the tree in a note that [ParseRoot] has accepted before, at a small part of its cost.
func TreeOfRoot(note []byte) (object.ID, error) {
	_, rest, _ := bytes.Cut(note, []byte("\ntree "))
	text, _, _ := bytes.Cut(rest, []byte("\n"))
	return object.ParseID(string(text))
}
