package state

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

func tagging(name string, version uint64) Command {
	return Command{By: builder, Tag: &control.Tagging{Name: name, Version: version, Delete: version == 0}}
}

// tagModel keeps the truth about tags beside a state. Versions are retained for an hour.
type tagModel struct {
	f       *fixture
	meant   map[string]uint64
	deleted map[string]bool
	now     time.Duration
	needed  map[uint64]time.Duration // when each version was last the head or tagged
	madeAt  map[uint64]int64
}

const modelTick = 29 * time.Minute

func drawTagName(t *rapid.T) string {
	return rapid.SampledFrom([]string{"a", "b", "c", "d"}).Draw(t, "name")
}

func (m *tagModel) Publish(*rapid.T) {
	c := m.f.change(builder, "")
	c.Time = time.Unix(1000, 0).Add(m.now)
	m.madeAt[m.f.must(c).Version] = c.Time.Unix()
}

func (m *tagModel) Tick(*rapid.T) {
	m.f.must(m.f.tick(modelTick))
	m.now += modelTick
}

func (m *tagModel) Rotate(*rapid.T) { m.f.must(m.f.rotation(m.f.Head().Version)) }

func (m *tagModel) Restart(*rapid.T) { m.f = m.f.restored() }

func (m *tagModel) Tag(t *rapid.T) {
	name, version := drawTagName(t), rapid.Uint64Range(1, m.f.Head().Version+1).Draw(t, "version")
	_, retained := m.f.Root(version)
	var want error
	switch meant, taken := m.meant[name]; {
	case m.deleted[name] || (taken && meant != version):
		want = fail.ErrConflict
	case version > m.f.Head().Version:
		want = fail.ErrNotFound
	case !retained:
		want = fail.ErrExpired
	default:
		m.meant[name] = version
	}
	if err := m.f.do(tagging(name, version)).Err; !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func (m *tagModel) Delete(t *rapid.T) {
	name := drawTagName(t)
	if _, taken := m.meant[name]; !taken {
		m.f.fails(tagging(name, 0), fail.ErrNotFound)
		return
	}
	m.f.must(tagging(name, 0))
	m.deleted[name] = true
}

func (m *tagModel) Check(t *rapid.T) {
	m.needed[m.f.Head().Version] = m.now
	for name, version := range m.meant {
		tag, err := checkpoint.OpenTag(m.f.chain, name, m.f.checkpoint.ProveTag(name))
		if err != nil || tag.Number != version || tag.Deleted != m.deleted[name] {
			t.Fatalf("%s was given to %d, and is %+v: %v", name, version, tag, err)
		}
		_, nextRetained := m.f.Root(version + 1)
		if tag.Since != m.madeAt[version] || (tag.Until != m.madeAt[version+1] && (tag.Until != 0 || nextRetained)) {
			t.Fatalf("the times of %+v are not those of %v", tag, m.madeAt)
		}
		if !tag.Deleted {
			m.needed[version] = m.now
		}
	}
	for version := range m.madeAt {
		_, retained := m.f.Root(version)
		if idle := m.now - m.needed[version]; (!retained && idle < time.Hour) || (retained && idle > time.Hour+2*modelTick) {
			t.Fatalf("%v after version %d was last needed, its being retained is %v", idle, version, retained)
		}
	}
}

func TestTagsAgainstModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		t.Repeat(rapid.StateMachineActions(&tagModel{
			f: newFixture(t), meant: map[string]uint64{}, deleted: map[string]bool{}, needed: map[uint64]time.Duration{}, madeAt: map[uint64]int64{},
		}))
	})
}

func TestWhoMayTag(t *testing.T) {
	f := newFixture(t)
	f.must(f.change(builder, ""))
	f.must(tagging("kept", 1))
	narrow := credential.Identity{Role: credential.Publisher, Name: "narrow", Key: "k2"}
	f.must(Command{By: admin, Grant: &control.Grant{Name: narrow.Name, Role: narrow.Role, Key: narrow.Key, Prefixes: []control.Path{"pool"}}})
	for _, name := range []string{"", "12", "latest", "a/b", "..", "-x"} {
		f.fails(tagging(name, 1), fail.ErrUsage)
	}
	f.must(Command{By: admin, Revoke: builder.Name})
	for _, by := range []credential.Identity{narrow, builder} {
		f.fails(Command{By: by, Tag: tagging("new", 1).Tag}, control.ErrDenied)
		f.fails(Command{By: by, Tag: tagging("kept", 0).Tag}, control.ErrDenied)
	}
}

func TestALateCheckpointTakesItsTagsNames(t *testing.T) {
	lost := newFixture(t)
	f := lost.inNextEpoch(Restart{HeedsFrom: 1})
	lost.must(lost.change(builder, ""))
	lost.must(tagging("missed", 1))
	lost.must(tagging("reused", 1))
	head := f.Head().Version
	f.must(tagging("reused", head))
	f.heed(lost)
	f.fails(tagging("missed", head), fail.ErrConflict)
	if reused, _ := f.checkpoint.Tag("reused"); !reused.Deleted || len(f.lateCommands(lost)) > 0 {
		t.Errorf("the tag is %+v, with %v still to do", reused, f.lateCommands(lost))
	}
}

func TestARetiredKeyLeavesHalfOfTheNamesForTags(t *testing.T) {
	const free = 10
	thief := newFixture(t)
	used := make([]checkpoint.Tag, checkpoint.MaxTags-free)
	for i := range used {
		used[i] = checkpoint.Tag{Name: fmt.Sprint("old-", i), Deleted: true}
	}
	f := thief.inNextEpoch(Restart{HeedsFrom: 1, Tags: used})
	thief.must(thief.change(builder, ""))
	for i := range free {
		thief.must(tagging(fmt.Sprint("false-", i), 1))
	}
	for range 2 {
		f.heed(thief)
		f = f.restored()
	}
	if left := checkpoint.MaxTags - len(f.checkpoint.Tags()); left != free/2 || len(f.lateCommands(thief)) > 0 {
		t.Errorf("%d of %d names are left, with %d commands still to do", left, free, len(f.lateCommands(thief)))
	}
	f.must(tagging("true", f.Head().Version))
}
