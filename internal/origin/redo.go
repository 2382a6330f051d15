package origin

import (
	"cmp"
	"context"
	"errors"
	"sort"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// A recovery can't learn the --id of every version that it takes from mirrors: release 0.4.0
// neither signs nor keeps [trust.Names], and a mirror may skip many versions. A job that runs again does no harm while the head still shows its
// changes. But any later version may undo them. So they are noted, and a named publish may not
// repeat one of its publisher's, unless the request itself shows that it came after the recovery.

// errMaybeUsed is not a conflict, since no later base would mend it.
var errMaybeUsed = errors.New("the id may have been used")

// adoptedNames returns the names that a plan's roots give, oldest root first. A false one would pass for
// a publish that has landed. So none is believed that a thief may have signed, or that may be of a dropped history.
func (r Recovery) adoptedNames(plan state.Plan, keys *trust.Chain) (all []trust.Names) {
	if r.UpTo > 0 || plan.Forked > 0 {
		return nil
	}
	for _, root := range plan.Adopted {
		if names, found := root.Names(); found && root.Version >= keys.Latest().Current().First {
			all = append(all, names)
		}
	}
	return all
}

// areNamed reports whether the names are known of all the versions from first to last.
func areNamed(all []trust.Names, first, last uint64) bool {
	// A later root's names reach no further back.
	i := sort.Search(len(all), func(i int) bool { return all[i].To >= last })
	return i < len(all) && all[i].From <= first
}

// namelessChanges returns the digests of the changes that were made on the way from one
// version through the adopted ones, except where the names are known.
func (s *salvage) namelessChanges(ctx context.Context, from trust.SignedRoot, adopted []trust.SignedRoot, names []trust.Names) (digests []uint64, _ error) {
	for _, root := range adopted {
		if areNamed(names, from.Version+1, root.Version) {
			from = root
			continue
		}
		publisher := state.AnyPublisher
		if root.Parent == from.ID() {
			publisher = root.Publisher
		}
		for c, err := range manifest.Diff(ctx, s.store.Nodes(), from.Tree, root.Tree) {
			if err != nil && s.damaged && ctx.Err() == nil {
				break // the operator has given up what can't be read
			}
			if err != nil {
				return nil, err
			}
			if c.New.Kind != manifest.Dir { // other jobs make the same folders
				digests = append(digests, state.ChangeDigest(publisher, c))
			}
		}
		from = root
	}
	return digests, nil
}

// refuseRedo refuses a change of a named publish that may have landed before a recovery.
func (p *publication) refuseRedo(c manifest.Change) error {
	if p.Name == "" || !view(p.replica, func(s *state.State) bool { return s.MadeNamelessly(p.by.Name, c) }) {
		return nil
	}
	epoch := trust.Epoch(p.replica.head().Version)
	suffix := "@" + strconv.FormatUint(epoch*trust.EpochSize+1, 10) // the version that the last recovery made
	if strings.HasSuffix(p.Name, suffix) || trust.Epoch(p.revertedVersion()) == epoch {
		return nil
	}
	return fail.As(errMaybeUsed, "nothing was published: the id %q may have been used, since a version whose id a recovery lost made this change to %q; "+
		"if this is a new job, end its id with %s", p.Name, c.Path, suffix)
}

// revertedVersion returns the version that a revert names, or 0.
func (p *publication) revertedVersion() uint64 {
	_, number, _ := strings.Cut(p.Undoes, " ")
	named, _ := strconv.ParseUint(number, 10, 64) // 0 if there is none
	return cmp.Or(p.Revert, named)
}
