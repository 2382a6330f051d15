package checkpoint

import (
	"encoding/binary"
	"fmt"

	"github.com/harborline/slipway/internal/format/object"
)

// MaxStages is how many stages an origin may have at once.
const MaxStages = 256

// A Stage is one that mirrors are to fetch.
type Stage struct {
	Name     string `json:"name"`
	Revision uint64 `json:"revision"`
	// Content is a tree that has the stage's files under numbers, in place of their paths.
	// Once the stage has been prepared, it has the tree of the version that would land them.
	Content  object.ID `json:"-"`
	Size     uint64    `json:"size"`
	Prepared bool      `json:"prepared,omitempty"`
	// Stamp is that of the prepared entries. A preparation with another has none of this one's nodes.
	Stamp int64 `json:"stamp,omitempty"`
}

// SetStages replaces the stages that are spreading. They share one record, so one that ends leaves nothing behind.
func (d *Draft) SetStages(spreading []Stage) {
	var data []byte
	for _, s := range spreading {
		fields := binary.AppendUvarint(binary.AppendUvarint(appendBytes(nil, s.Name), s.Revision), s.Size)
		if fields = append(fields, s.Content[:]...); s.Prepared {
			fields = binary.AppendUvarint(append(fields, 1), uint64(s.Stamp))
		}
		data = appendBytes(data, fields)
	}
	d.set(stages.key(), data)
}

// SetRevisions sets [Contents.Revisions].
func (d *Draft) SetRevisions(count uint64) {
	if count != asNumber(d.get(revisions.key())) {
		d.setNumber(revisions.key(), count)
	}
}

// NoteStaging makes this a new checkpoint, and tells no more of a stage under embargo than when one changed.
// So a position also orders the stages of two logs or backups, and shows an origin that it has lost some.
// The nonce sets two histories apart.
func (d *Draft) NoteStaging(nonce string) {
	sum := object.Sum([]byte(d.get(stagings.key()) + nonce))
	d.set(stagings.key(), sum[:])
}

// Stages returns those that are spreading, by name. It fails only for a checkpoint that no origin would sign.
func (c *Checkpoint) Stages() (spreading []Stage, _ error) {
	for list := (reader{data: []byte(c.table().get(stages.key()))}); len(list.data) > 0; {
		in := reader{data: list.bytes()}
		s := Stage{Name: string(in.bytes()), Revision: in.number(), Size: in.number()}
		in.fill(s.Content[:])
		s.Prepared = len(in.data) > 0 && in.data[0] == 1
		if s.Prepared {
			stamp, _ := binary.Uvarint(in.data[1:])
			s.Stamp = int64(stamp)
		}
		if in.err != nil || len(spreading) == MaxStages {
			return nil, fmt.Errorf("the checkpoint's stages: %w", errMalformed)
		}
		spreading = append(spreading, s)
	}
	return spreading, nil
}
