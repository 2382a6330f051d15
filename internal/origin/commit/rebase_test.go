package commit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
)

// A dice makes changes to so few paths that they often meet.
type dice struct{ *rand.Rand }

func (d dice) pick(from ...string) string { return from[d.IntN(len(from))] }

func (d dice) path() string {
	return d.pick("", "a/", "a/", "b/", "c/", "a/b/", "a/c/", "b/a/") + d.pick("a", "b", "c", "f", "g", "x.tmp", "Release")
}

// changes returns up to so many, none of which lies beneath a file of the others.
func (d dice) changes(most int) string {
	var paths, words []string
	for range 1 + d.IntN(most) {
		path := d.path()
		word := d.pick(path+"=1", path+"=2", path+"=3", path+"=OLD", path+"=NEW", path+"/", "-"+path, "-"+path, path+">"+d.pick("", "", "../")+d.path())
		if d.IntN(20) == 0 {
			path = d.pick("", "a/") + ".slipwayignore"
			word = path + d.pick("=*.tmp", "=b", "=g")
		}
		clashes := slices.Contains(paths, path)
		for i, other := range paths {
			clashes = clashes || (manifest.Within(path, other) && words[i][0] != '-') || (manifest.Within(other, path) && word[0] != '-')
		}
		if !clashes {
			paths = append(paths, path)
			words = append(words, word)
		}
	}
	return strings.Join(words, " ")
}

func (d dice) flags() string {
	all := []string{
		"base", "base", "overwrite", "sync", "intact", "expect", "guarded", "exclude=*.tmp", "exclude=/c",
		"depends=" + d.path(), "delete=" + d.path(), "spelling=" + d.path() + ":" + d.path(),
	}
	return strings.Join(slices.DeleteFunc(all, func(string) bool { return d.IntN(4) > 0 }), " ")
}

func TestARebaseAgreesWithAFreshJudgement(t *testing.T) {
	t.Parallel()
	rebased := 0
	for seed := range uint64(20_000) {
		d, m := dice{rand.New(rand.NewPCG(seed, 0))}, newMemory(t)
		start, meanwhile, send, flags := d.changes(12), d.changes(2), d.changes(4), d.flags()
		base := m.force(Head{}, start)
		head := m.force(base, meanwhile)
		stamp := base.Stamp + 1 + d.Int64N(2) // overtaken or not
		c := New(m, m.request(base, send, flags))
		first, err := c.Apply(t.Context(), base, stamp)
		if err != nil {
			continue
		}
		got, err := c.Rebase(t.Context(), first, head, stamp)
		if _, overlaps := errors.AsType[*manifest.OverlapError](err); overlaps {
			continue
		}
		m.check(err)
		rebased++
		want, err := c.Apply(t.Context(), head, stamp)
		counts := func(r Result) string {
			return fmt.Sprint(r.Added, r.Changed, r.Deleted, r.Root.Count, r.Root.Size, r.IsNoOp())
		}
		if err != nil || counts(got) != counts(want) || m.leaves(got) != m.leaves(want) || m.diff(got.Root.Tree, want.Root.Tree) != "" {
			t.Fatalf("on %q, then %q, sending %q with %q:\na rebase gives %s %s\na judgement   %s %s %v",
				start, meanwhile, send, flags, counts(got), m.leaves(got), counts(want), m.leaves(want), err)
		}
	}
	if rebased < 4000 {
		t.Errorf("only %d were rebased", rebased)
	}
}

// leaves lists a result's files and symlinks, with their stamps.
func (m *memory) leaves(r Result) string {
	var words []string
	for item, err := range (manifest.Tree{Nodes: m, Root: r.Root.Tree}).Walk(m.t.Context(), "") {
		if m.check(err); isLeaf(item.Entry) {
			words = append(words, fmt.Sprint(item.Path, "@", item.Stamp))
		}
	}
	return strings.Join(words, " ")
}

func TestARebaseCostsOnlyTheOthersChanges(t *testing.T) {
	for _, flags := range []string{"guarded", "base guarded sync exclude=new", "base depends=index overwrite"} {
		m := newMemory(t)
		base := m.force(Head{}, "index= pool/7/old=")
		c := New(m, m.request(base, "index= pool/7/old= "+wide(200, "p"), flags))
		first, err := c.Apply(t.Context(), base, 100)
		m.check(err)
		head := m.force(base, "pool/7/new= other/new=")
		m.loads = 0
		result, err := c.Rebase(t.Context(), first, head, 100)
		if m.check(err); m.loads > 100 || result.Root.Count != first.Root.Count+3 {
			t.Errorf("with %s it loaded %d nodes, and made %d entries of %d", flags, m.loads, result.Root.Count, first.Root.Count)
		}
	}
}

func TestNothingIsRebasedPastATakedown(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "f=1")
	c := New(m, m.request(head, "g=bad", ""))
	first, err := c.Apply(t.Context(), head, 100)
	m.check(err)
	head.Takedowns = trust.Takedowns{Serial: 1}
	if _, err := c.Rebase(t.Context(), first, head, 100); !errors.As(err, new(*manifest.OverlapError)) {
		t.Errorf("got %v", err)
	}
}
