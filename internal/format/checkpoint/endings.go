package checkpoint

import "encoding/binary"

// A RevisionHash stands for one revision of one stage. Only a log or backup that has the revision can tell which.
type RevisionHash [12]byte

// An Ending says that a stage's revision has landed or been dropped, so that a recovery doesn't bring it back.
type Ending struct {
	Revision RevisionHash
	// Version landed it, or was the head when it was dropped.
	Version uint64
	Dropped bool
}

func (e Ending) encode() []byte {
	data := binary.AppendUvarint(e.Revision[:], e.Version)
	if e.Dropped {
		return append(data, 1)
	}
	return append(data, 0)
}

func readEnding(in *reader) (e Ending) {
	in.fill(e.Revision[:])
	e.Version = in.number()
	e.Dropped = in.number() != 0
	return e
}

// AddEnding adds a revision that has landed or been dropped.
func (d *Draft) AddEnding(e Ending) {
	if oldest := d.push(endings, e.encode()); oldest != "" {
		d.raise(endingsFrom, readEnding(&reader{data: []byte(oldest)}).Version+1)
	}
}
