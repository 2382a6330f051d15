package checkpoint

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/harborline/slipway/internal/format/trust"
)

// A Position names one checkpoint, and its place in the order. The zero value comes before all.
type Position struct {
	KeySeq uint64 // the key list that it is signed under
	Seq    uint64 // rises by one with each checkpoint, and starts again at a recovery
	// Sum is the start of its ID. It tells apart the histories of an origin that ran twice from one backup.
	Sum uint64
}

// PositionOf returns the position of the checkpoint with that note.
func PositionOf(c trust.Checkpoint) Position {
	if c.Seq == 0 {
		return Position{}
	}
	id := c.ID()
	return Position{c.KeySeq, c.Seq, binary.BigEndian.Uint64(id[:])}
}

// After reports whether p comes later in the order. The key list counts first, so that a new
// key's checkpoints replace whatever a stolen one has signed.
func (p Position) After(other Position) bool {
	return cmp.Or(cmp.Compare(p.KeySeq, other.KeySeq), cmp.Compare(p.Seq, other.Seq)) > 0
}

const positionFormat = "%d.%d.%016x"

func (p Position) String() string { return fmt.Sprintf(positionFormat, p.KeySeq, p.Seq, p.Sum) }

// MarshalText returns the position as [Position.String] does.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText undoes MarshalText.
func (p *Position) UnmarshalText(text []byte) error {
	var read Position
	_, _ = fmt.Sscanf(string(text), positionFormat, &read.KeySeq, &read.Seq, &read.Sum) // checked below
	if read.String() != string(text) {
		return fmt.Errorf("%.64q is not a checkpoint's position", text)
	}
	*p = read
	return nil
}

// A Relation says where another checkpoint stands, as seen from one's own.
type Relation int

const (
	// Same is one's own checkpoint.
	Same Relation = iota
	// Behind is one that led to one's own, or none at all. One of the same key that is more
	// than [Recent] checkpoints old is taken to have done so.
	Behind
	// Ahead is later in the order. Whether it continues one's own can be seen only from there.
	Ahead
	// Forked was signed by the same key, and is neither later nor in one's own history.
	Forked
	// Superseded was signed by an earlier key, and is not known to be in one's own history.
	// All checkpoints from before a recovery are.
	Superseded
)

func (r Relation) String() string {
	return [...]string{"the same", "behind", "ahead", "forked", "superseded"}[r]
}

// Compare says where the checkpoint at other stands, as seen from own.
func Compare(own *Checkpoint, other Position) Relation {
	at := own.Position()
	switch {
	case other == at:
		return Same
	case other.After(at):
		return Ahead
	case other == Position{}, own.table().get(ancestorKey(other)) == ancestorValue(other):
		return Behind
	case other.KeySeq < at.KeySeq:
		return Superseded
	case at.Seq-other.Seq > Recent:
		return Behind
	}
	return Forked
}

func ancestorKey(p Position) string { return ancestors.numbered(p.Seq % Recent) }

func ancestorValue(p Position) string { return string(binary.BigEndian.AppendUint64(nil, p.Sum)) }
