// Package missed gets the versions that a recovery lacks from the old nodes and mirrors that have them.
// It finds out which those are, and fetches their changes. Package origin makes a stage of them.
package missed

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// MaxVersions is how many of a gap's versions are told apart. The first takes in the changes of any earlier ones.
const MaxVersions = 1000

// A Version is one of the history that a recovery replaced.
type Version struct {
	Number uint64 `json:"number"`
	// ID is its root's. It is zero if the version is in a log that doesn't say whether it was committed.
	ID        object.ID `json:"id,omitzero"`
	Tree      object.ID `json:"tree,omitzero"`
	Publisher string    `json:"publisher,omitempty"`
	Message   []byte    `json:"message,omitempty"`
}

// VersionOf returns a root's.
func VersionOf(root trust.Root) Version {
	return Version{Number: root.Version, ID: root.ID(), Tree: root.Tree, Publisher: root.Publisher, Message: []byte(root.Message)}
}

// A Lister returns some of a server's versions below a number, from the newest down. It returns none if there are none.
type Lister func(ctx context.Context, before uint64) ([]Version, error)

// A Gap is what one server has of one epoch, and the recovered origin lacks.
type Gap struct {
	Versions []Version // oldest first
	// Base is the server's newest version that the origin has. It is zero if the server has none such.
	Base Version
}

// Find goes down a server's versions until it meets one that the origin has. It passes over
// those of earlier epochs than the newest, which either led to that or are a gap of their own.
func Find(ctx context.Context, list Lister, has func(Version) bool) (gap Gap, _ error) {
	for before := uint64(math.MaxUint64); ; {
		page, err := list(ctx, before)
		if err != nil {
			return Gap{}, err
		}
		for _, v := range page {
			if v.Number >= before {
				return Gap{}, errors.New("it lists its versions out of order")
			}
			before = v.Number
			if has(v) {
				gap.Base = v
				break
			}
			if n := len(gap.Versions); n == 0 || (n < MaxVersions && trust.Epoch(v.Number) == trust.Epoch(gap.Versions[0].Number)) {
				gap.Versions = append(gap.Versions, v)
			}
		}
		if len(page) == 0 || gap.Base.Number != 0 {
			slices.Reverse(gap.Versions)
			return gap, nil
		}
	}
}
