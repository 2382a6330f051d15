package checkpoint

import (
	"encoding/binary"

	"github.com/harborline/slipway/internal/format/trust"
)

// A Recovery describes the one that began an epoch.
type Recovery struct {
	Epoch uint64
	Stamp int64 // of its first version
	// HeedsFrom is the first of the retired key lists whose checkpoints count if they turn up after it, or 0 if none does.
	HeedsFrom uint64
	// LostIDs says that it kept versions whose ids no log or checkpoint gave.
	LostIDs bool
	// WantsMissed says that it turned no version down. So any that it lacks is one that it didn't find.
	WantsMissed bool
	// LacksFrom follows the last version that is known to have led to its first. Releases before 0.9.0 left it 0.
	LacksFrom uint64 `json:",omitempty"`
	// Pruned says that it left out files of that last version, since it found no sound copy.
	Pruned bool `json:",omitempty"`
}

// encode ends early where it can, so that the records of earlier releases keep their bytes.
func (r Recovery) encode() []byte {
	value := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(r.Stamp)), r.HeedsFrom)
	value = appendBool(value, r.LostIDs)
	if r.WantsMissed || r.LacksFrom != 0 {
		value = appendBool(value, r.WantsMissed)
	}
	if r.LacksFrom != 0 {
		value = appendBool(binary.AppendUvarint(value, r.LacksFrom), r.Pruned)
	}
	return value
}

func appendBool(dst []byte, b bool) []byte {
	if b {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func readRecovery(epoch uint64, in *reader) Recovery {
	r := Recovery{Epoch: epoch, Stamp: int64(in.number()), HeedsFrom: in.number(), LostIDs: in.number() != 0}
	r.WantsMissed = len(in.data) > 0 && in.number() != 0
	if len(in.data) > 0 {
		r.LacksFrom, r.Pruned = in.number(), in.number() != 0
	}
	return r
}

// Recovery returns the one that began an epoch. It has no stamp if the checkpoint doesn't know of it.
func (c *Checkpoint) Recovery(epoch uint64) Recovery {
	return readRecovery(epoch, &reader{data: []byte(c.table().get(recoveries.numbered(epoch)))})
}

// RecoveredAt returns the stamp of the first version of a version's epoch.
// It is 0 in the first epoch, and if the checkpoint doesn't say.
func (c *Checkpoint) RecoveredAt(version uint64) int64 {
	epoch := trust.Epoch(version)
	if epoch == 0 {
		return 0
	}
	return c.Recovery(epoch).Stamp
}
