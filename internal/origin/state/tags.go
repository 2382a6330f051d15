package state

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// The state has its tags only in its checkpoint. Invariants:
//   - A name's version never changes, and a deleted tag never comes back.
//   - The version of every other tag is retained. It is then like any version to the
//     store, and so to repairs, takedowns, backups and nodes that catch up.

func (s *State) tag(by credential.Identity, t control.Tagging) Result {
	grant, err := s.Authorize(by, control.MayTag)
	switch {
	case err != nil:
	case len(grant.Prefixes) > 0:
		err = fail.As(control.ErrDenied, "a tag keeps the whole tree, and publisher %q is held to %q", grant.Name, grant.Prefixes)
	case t.Delete:
		t.Version, err = s.deleteTag(t.Name)
	default:
		err = s.addTag(t.Name, t.Version)
	}
	return Result{Settlement: control.Settlement{Outcome: control.Outcome{Version: t.Version}}, Err: err}
}

func (s *State) addTag(name string, version uint64) error {
	if err := checkpoint.CheckTagName(name); err != nil {
		return err
	}
	earlier, taken := s.checkpoint.Tag(name)
	root, retained := s.Root(version)
	switch {
	case s.Halt != "": // what was lost may have had the name
		return fail.As(fail.ErrUnavailable, "%s", s.Halt)
	case earlier.Deleted:
		return fail.As(fail.ErrConflict, "the deleted tag %s meant version %d, and a name is never used again", name, earlier.Number)
	case taken && earlier.Number != version:
		return fail.As(fail.ErrConflict, "the tag %s already means version %d", name, earlier.Number)
	case taken:
		return nil
	case version == 0 || version > s.Head().Version:
		return fail.As(fail.ErrNotFound, "there is no version %d", version)
	case !retained:
		return fail.As(fail.ErrExpired, "version %d has expired", version)
	case len(s.checkpoint.Tags()) >= checkpoint.MaxTags:
		return fail.As(fail.ErrUsage, "the repository has used all of its %d names for tags", checkpoint.MaxTags)
	}
	s.unsigned.tag = &checkpoint.Tag{
		Name: name, Version: checkpoint.Version{Number: version, Root: root.ID()},
		Since: s.checkpoint.PublishedAt(root.Root),
	}
	if i, _ := s.findRoot(version + 1); i < len(s.roots) && s.roots[i].Parent == root.ID() {
		s.unsigned.tag.Until = s.checkpoint.PublishedAt(s.roots[i].Root)
	} else if next, found := s.checkpoint.Date(version + 1); found && s.AtVersion7() {
		s.unsigned.tag.Until = next.Unix
	}
	return nil
}

// deleteTag leaves the version a whole retention, for its readers and for second thoughts.
func (s *State) deleteTag(name string) (version uint64, _ error) {
	tag, taken := s.checkpoint.Tag(name)
	if !taken {
		return 0, fail.As(fail.ErrNotFound, "there is no tag %.80q", name)
	}
	if !tag.Deleted {
		tag.Deleted = true
		s.unsigned.tag = &tag
		s.Ledger.Restart(tag.Number)
	}
	return tag.Number, nil
}

// lateTags returns the work that a late checkpoint's tags give [State.takeLateTag].
func (s *State) lateTags(found []checkpoint.Tag) (work []checkpoint.Tag) {
	for _, t := range found {
		switch own, taken := s.checkpoint.Tag(t.Name); {
		case !taken && s.hasRoomForLateTag():
			work = append(work, t)
		case taken && !own.Deleted && s.endsTag(t, own):
			work = append(work, s.substituteFor(own), t)
		}
	}
	return work
}

// endsTag reports whether a late checkpoint has deleted a tag, or given its name to another version.
func (s *State) endsTag(late, own checkpoint.Tag) bool {
	return own.Version != late.Version || (late.Deleted && s.AtVersion7())
}

// substituteFor returns a tag to keep the version of one that ends on a retired key's word.
func (s *State) substituteFor(t checkpoint.Tag) checkpoint.Tag {
	for n := 1; ; n++ {
		t.Name = fmt.Sprintf("%d.recovered-%d", t.Number, n)
		if other, taken := s.checkpoint.Tag(t.Name); !taken || (!other.Deleted && other.Version == t.Version) {
			return t
		}
	}
}

// takeLateTag takes a name or a deletion that a recovery missed. If the name has since gone to another version,
// it ceases to mean either. It never takes a version's last tag, since whoever has the retired key could then free any.
func (s *State) takeLateTag(t checkpoint.Tag) {
	own, taken := s.checkpoint.Tag(t.Name)
	alsoKeeps := func(other checkpoint.Tag) bool { return !other.Deleted && other.Name != t.Name }
	switch {
	case taken && s.endsTag(t, own):
		if !s.AtVersion7() || slices.ContainsFunc(s.checkpoint.TagsOf(own.Number), alsoKeeps) {
			_, _ = s.deleteTag(t.Name) // which is there
		}
	case !taken && s.hasRoomForLateTag() && checkpoint.CheckTagName(t.Name) == nil:
		root, retained := s.Root(t.Number)
		t.Deleted = t.Deleted || !retained || root.ID() != t.Root
		s.unsigned.tag = &t
		if s.AtVersion9() {
			s.Late.Tags++
		}
	}
}

// hasRoomForLateTag keeps half of the free names from a retired key, which could otherwise end all tagging for good.
func (s *State) hasRoomForLateTag() bool {
	return len(s.checkpoint.Tags())+s.Late.Tags < checkpoint.MaxTags
}

// noteDate puts the time of a new version into the checkpoint, and into the tags of the one before.
func (s *State) noteDate(draft *checkpoint.Draft, root trust.Root, c Command) {
	unix := root.Stamp
	if c.Time.Unix() > 0 {
		unix = c.Time.Unix()
	}
	if unix != root.Stamp || s.AtVersion7() { // it ends the time of the version before, which may outlive this root
		draft.SetDate(checkpoint.Date{Version: root.Version, Unix: unix, Slack: int64(c.Slack / time.Second)})
	}
	for _, t := range s.checkpoint.TagsOf(root.Version - 1) {
		t.Until = unix
		draft.SetTag(t)
	}
}

// redate corrects the dates of versions, also in the tags that have copied them.
func (s *State) redate(draft *checkpoint.Draft, dates []checkpoint.Date) {
	if len(dates) == 0 {
		return
	}
	unix := map[uint64]int64{}
	for _, date := range dates {
		draft.SetDate(date)
		unix[date.Version] = date.Unix
	}
	for _, t := range s.checkpoint.Tags() {
		t.Since, t.Until = cmp.Or(unix[t.Number], t.Since), cmp.Or(unix[t.Number+1], t.Until)
		draft.SetTag(t)
	}
}

// tagsAfterRecovery ends the time of the version that the new head follows.
func (s *State) tagsAfterRecovery(tags []checkpoint.Tag) []checkpoint.Tag {
	tags = slices.Clone(tags)
	for i, t := range tags {
		if t.Until == 0 && t.Root == s.Head().Parent {
			tags[i].Until = s.Head().Stamp
		}
	}
	return tags
}

func describeTag(act *control.Act, t checkpoint.Tag) {
	act.Action = control.Tagged
	if t.Deleted {
		act.Action = control.Untagged
	}
	act.Subject = fmt.Sprintf("%s of version %d", t.Name, t.Number)
}
