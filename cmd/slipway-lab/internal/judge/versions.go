package judge

import (
	"maps"
	"strings"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/history"
)

// A version is what the judge has worked out about one number.
type version struct {
	history.Note
	// madeBy is nil for a version that someone outside the run published.
	madeBy *history.Publish
	files  history.Files // in the run's folder
	// changedIn gives, for each of the files, the version that last changed it.
	changedIn map[string]uint64
	// newestAt is the latest time at which it is known not to have been superseded.
	newestAt time.Duration
}

func (v *version) apply(change history.Files) {
	v.files = maps.Clone(v.files)
	v.changedIn = maps.Clone(v.changedIn)
	for path, digest := range change {
		if digest == "" {
			delete(v.files, path)
			delete(v.changedIn, path)
		} else if v.files[path] != digest {
			v.files[path] = digest
			v.changedIn[path] = v.Version
		}
	}
}

// versions holds each version from the run's first on, with no gaps.
type versions struct {
	first uint64
	list  []*version
}

func (vs versions) get(number uint64) *version {
	if number < vs.first || number-vs.first >= uint64(len(vs.list)) {
		return nil
	}
	return vs.list[number-vs.first]
}

func (vs versions) last() uint64 { return vs.first + uint64(len(vs.list)) - 1 }

// beyond reports whether a number was never reached, as far as the roots show.
func (vs versions) beyond(number uint64) bool { return number > vs.last() }

// change returns what an attempt expects its paths to hold, and puts there.
func (vs versions) change(p *history.Publish) (before, after history.Files) {
	undone := vs.get(p.Revert)
	earlier := vs.get(p.Revert - 1)
	if undone != nil && earlier != nil {
		after = history.Files{}
		for _, files := range []history.Files{undone.files, earlier.files} {
			for path := range files {
				if undone.files[path] != earlier.files[path] {
					after[path] = earlier.files[path]
				}
			}
		}
		return undone.files, after
	}
	if base := vs.get(p.Base); base != nil {
		return base.files, p.New
	}
	return p.Old, p.New
}

// buildVersions follows the chain of roots, applying the change that each names.
// It reports whether there is a chain to judge the rest by.
func (t *trial) buildVersions() bool {
	if len(t.Publishes) == 0 || t.Publishes[0].Outcome != history.OK {
		t.fail(0, Sound, "the history has no first publish")
		return false
	}
	attempts := map[string]*history.Publish{}
	for i := range t.Publishes {
		attempts[t.Publishes[i].Tag] = &t.Publishes[i]
	}
	roots := t.distinctRoots()
	t.versions.first = t.Publishes[0].Version
	previous := &version{files: history.Files{}, changedIn: map[string]uint64{}}
	for number := t.versions.first; roots[number].Text != ""; number++ {
		at := roots[number].At
		v := &version{Note: history.ParseNote(roots[number].Text), files: previous.files, changedIn: previous.changedIn}
		if previous.Version != 0 && (v.Parent != previous.ID || v.Stamp < previous.Stamp) {
			t.fail(at, OneNumber, "version %d doesn't follow version %d: its parent is %.16s, not %.16s, or its stamp %d is below %d",
				number, number-1, v.Parent, previous.ID, v.Stamp, previous.Stamp)
		}
		v.madeBy = attempts[v.Message]
		if v.madeBy != nil {
			_, after := t.versions.change(v.madeBy)
			v.apply(after)
			previous.newestAt = v.madeBy.Start
		} else if strings.HasPrefix(v.Message, t.Folder+"/") {
			t.fail(at, AppliesOnce, "version %d comes from %s, which nobody sent", number, v.Message)
		}
		for path, last := range previous.changedIn {
			if v.files[path] != previous.files[path] && t.versions.get(last).Stamp >= v.Stamp {
				t.fail(at, OneNumber, "versions %d and %d both change %s under stamp %d", last, number, path, v.Stamp)
			}
		}
		t.versions.list = append(t.versions.list, v)
		previous = v
	}
	for number, root := range roots {
		if t.versions.beyond(number) {
			t.fail(root.At, Saved, "no server was seen to hold version %d, though one held %d", t.versions.last()+1, number)
			break
		}
	}
	t.verdict.Versions = len(t.versions.list)
	return len(t.versions.list) > 0
}

// distinctRoots returns the last root seen for each number, which after a fork
// is from the branch that lived.
func (t *trial) distinctRoots() map[uint64]history.Root {
	roots := map[uint64]history.Root{}
	for _, root := range t.Roots {
		note := history.ParseNote(root.Text)
		if other, seen := roots[note.Version]; seen && other.Text != root.Text {
			t.fail(root.At, OneNumber, "version %d is %s on %s, and was %s on %s",
				note.Version, note.Message, root.Server, history.ParseNote(other.Text).Message, other.Server)
		}
		roots[note.Version] = root
	}
	return roots
}
