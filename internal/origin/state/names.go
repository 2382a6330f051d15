package state

import (
	"encoding/base64"
	"slices"

	"github.com/harborline/slipway/internal/trust"
)

// Each root carries the names of the latest requests, so that a recovery from mirrors can
// restore them. It has more than its own, since mirrors skip versions.
const (
	// namesPerRoot cost 21 bytes each in every root.
	namesPerRoot = 8
	// namesSearch is how many requests back they are looked for.
	namesSearch = 1000
)

// latestNames returns the names for the root of a new version, whose own request has the
// digest name, or none. They stop at the last recovery, before which some may be lost.
func (q *requests) latestNames(version uint64, name string) trust.Names {
	names := trust.Names{From: version, To: version}
	add := func(r *record) {
		if r.Made {
			names.From = r.Version
		}
		if digest, _ := base64.RawStdEncoding.DecodeString(r.Name); len(digest) == trust.NameSize {
			names.Landed = append(names.Landed, trust.Named{Digest: [trust.NameSize]byte(digest), Version: r.Version, Made: r.Made})
		}
	}
	add(&record{Name: name, Version: version, Made: true})
	epoch := trust.Epoch(version)
	recovered := epoch*trust.EpochSize + 1
	for _, r := range slices.Backward(q.Records[max(0, len(q.Records)-namesSearch):]) {
		if r.Refusal != nil {
			continue
		}
		if len(names.Landed) == namesPerRoot || (epoch > 0 && r.Version <= recovered) {
			break
		}
		add(r)
	}
	return names
}

// restoreNames records the requests that it doesn't know.
func (q *requests) restoreNames(landed []trust.Named) {
	for _, named := range landed {
		if name := base64.RawStdEncoding.EncodeToString(named.Digest[:]); q.byDigest[name] == nil {
			// No request has that ID. It must not be the name, since a refusal is found by its ID alone.
			q.add(&record{ID: digest("", "restored", name), Name: name, Version: named.Version, Made: named.Made})
		}
	}
}
