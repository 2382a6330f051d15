package manifest

import "github.com/harborline/slipway/internal/base/fail"

// AppendEntry encodes all of an entry but its name, for keeping outside a node.
func AppendEntry(dst []byte, e Entry) []byte { return appendEntry(dst, &e) }

// ParseEntry undoes [AppendEntry], and returns what follows the entry.
func ParseEntry(data string) (e Entry, rest string, err error) {
	in := decoder{rest: data}
	e = in.entry()
	if in.err != nil {
		return Entry{}, "", fail.As(fail.ErrCorrupt, "malformed entry: %w", in.err)
	}
	return e, in.rest, nil
}
