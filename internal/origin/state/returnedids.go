package state

import (
	"encoding/base64"
	"fmt"
	"maps"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// The names of a lost version's requests are free, until that version comes back as a stage. Only a
// checkpoint of a retired key has them, and it may turn up before the version does, or after.

// maxMissedIDs is ten checkpoints' worth.
const maxMissedIDs = 10 * checkpoint.Recent

// MissedIDs returns the command that takes in those of such a checkpoint's ids that this history lacks, if it has any.
func (s *State) MissedIDs(found []checkpoint.ID) (commands []Command) {
	q, lacking := &s.Requests, map[string]uint64{}
	for _, id := range found {
		key := base64.RawStdEncoding.EncodeToString(id.Name[:])
		isEarlier := trust.Epoch(id.Version) < s.chain.Latest().Epoch()
		if id.Made && isEarlier && q.byDigest[key] == nil && !q.Spent.Has(key, false) && q.Missed[key] == 0 {
			lacking[key] = id.Version
		}
	}
	if len(lacking) == 0 || len(q.Missed)+len(lacking) > maxMissedIDs || !s.AtVersion9() {
		return nil
	}
	return []Command{{MissedIDs: lacking}}
}

func (s *State) noteMissedIDs(versions map[string]uint64) {
	if s.Requests.Missed == nil && len(versions) > 0 {
		s.Requests.Missed = map[string]uint64{}
	}
	maps.Copy(s.Requests.Missed, versions)
}

// checkNotReturned refuses a name whose lost version has come back.
func (s *State) checkNotReturned(key, name string) error {
	version := s.Requests.Missed[key]
	for _, r := range s.Returns {
		if version <= r.Version && trust.Epoch(version) == trust.Epoch(r.Version) && r.Stage != "" {
			return fmt.Errorf("the id %q made version %d, which a recovery lost, and whose changes came back in stage %s: "+
				"if that was dropped, or this is a new change, give it a new id", name, version, r.Stage)
		}
	}
	return nil
}
