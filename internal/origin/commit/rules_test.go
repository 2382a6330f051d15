package commit

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A row is a request that was made from a base, and meets a head that others have changed meanwhile.
type row struct {
	name                         string
	base, meanwhile, send, flags string
	// want is the request's effect or, if it is refused, a part of the message.
	want    string
	refused error
	// absent, public and noPool are the notes.
	absent, public, noPool string
}

func run(t *testing.T, rows []row) {
	for _, r := range rows {
		// The verdict must not depend on whether the request has met the base before the head moved.
		for _, overtaken := range []bool{false, true} {
			t.Run(fmt.Sprint(r.name, ", overtaken ", overtaken), func(t *testing.T) {
				m := newMemory(t)
				base := m.force(Head{}, r.base)
				head := m.force(base, r.meanwhile)
				c := New(m, m.request(base, r.send, r.flags))
				if overtaken {
					_, _ = c.Apply(t.Context(), base, base.Stamp+1)
				}
				result, err := c.Apply(t.Context(), head, head.Stamp+1)
				if r.refused != nil {
					wantRefusal(t, err, r.refused, r.want)
					return
				}
				m.check(err)
				effect := m.diff(head.Tree, result.Root.Tree)
				if counted := result.Added + result.Changed + result.Deleted; effect != r.want || int(counted) != len(strings.Fields(effect)) {
					t.Errorf("got %q, counted as %d; want %q", effect, counted, r.want)
				}
				notes := fmt.Sprint(result.Notes.Absent.Paths, result.Notes.StillPublic.Paths, result.Notes.NoPool.Paths)
				if want := "[" + r.absent + "] [" + r.public + "] [" + r.noPool + "]"; notes != want {
					t.Errorf("the notes are %s, not %s", notes, want)
				}
			})
		}
	}
}

func TestExcludedPathsStay(t *testing.T) {
	const keep = " exclude=*.keep"
	run(t, []row{
		{name: "a file replaces a folder", base: "d/x=", send: "d=", flags: "overwrite" + keep, want: "~d -d/x"},
		{name: "that has gained an excluded path", base: "d/x=", meanwhile: "d/e/db.keep=", send: "d=", flags: "overwrite" + keep, refused: fail.ErrConflict, want: `"d/e/db.keep"`},
		{name: "a symlink does, over a base", base: "d/db.keep=", send: "d>e", flags: "base" + keep, refused: fail.ErrConflict, want: `"d/db.keep"`},
		{name: "a sync does", base: "d/db.keep=", send: "d=", flags: "base sync" + keep, refused: fail.ErrConflict, want: `"d/db.keep"`},
		{name: "the folder is named for deletion", base: "d/db.keep=", send: "d=", flags: "base delete=d" + keep, want: "~d -d/db.keep"},
		{name: "and only deleted", base: "d/db.keep=", send: "-d", flags: "base delete=d" + keep, want: "-d -d/db.keep"},
		{name: "a listed folder", base: "d/e/db.keep= d/e/x= d/f/y=", send: "-d", flags: "base" + keep, want: "-d/e/x -d/f -d/f/y"},
		{name: "whose excluded path has changed", base: "d/db.keep= d/x=", meanwhile: "d/db.keep=2", send: "-d", flags: "base" + keep, want: "-d/x"},
		{name: "whose other path has changed", base: "d/db.keep= d/x=", meanwhile: "d/x=2", send: "-d", flags: "base" + keep, refused: fail.ErrConflict, want: `"d/x"`},
		{name: "that has lost a path", base: "d/x= d/y=", meanwhile: "-d/y", send: "-d", flags: "base", refused: fail.ErrConflict, want: `"d"`},
		{name: "with no base", base: "d/x=", send: "-d", refused: fail.ErrConflict, want: `"d"`},
		{name: "that is itself excluded", base: "d/", send: "-d", flags: "base exclude=d/"},
		{name: "a sync", base: "a= d/db.keep= d/x= e/x=", send: "a=2", flags: "base sync" + keep, want: "~a -d/x -e -e/x", public: "d/db.keep"},
		{name: "a sync beside a busy folder", base: "a= c/x=", meanwhile: "c/x=2 c/y=", send: "a=2", flags: "base sync exclude=/c", want: "~a", public: "c"},
		{name: "a sync that overwrites", base: "a=", meanwhile: "a=3 b= c/y=", send: "a=2", flags: "overwrite sync exclude=/c", want: "~a -b", public: "c"},
		{name: "patterns are relative to the prefix", base: "p/c= p/p/c=", send: "p/", flags: "base sync prefix=p exclude=/c", want: "-p/p -p/p/c", public: "p/c"},
		{name: "a deeper file overrides", base: "a.k= d/b.k=", send: "!.slipwayignore=*.k !d/.slipwayignore=!b.k", flags: "base sync", want: "-d -d/b.k", public: "a.k"},
		{name: "a published ignore file", base: "d/db/x=", meanwhile: "d/.slipwayignore=db/", send: "d=", flags: "overwrite", refused: fail.ErrConflict, want: `"d/db", which a published`},
		{name: "under a sync", base: "d/db/x= d/.slipwayignore=db/", flags: "base sync", refused: fail.ErrConflict, want: `"d/db", which a published`},
		{name: "that the source has edited", base: "db= .slipwayignore=db", send: ".slipwayignore=other", flags: "base sync", want: "~.slipwayignore -db"},
		{name: "that is partly malformed", base: "db= .slipwayignore=[,db", send: "-db", flags: "base", refused: fail.ErrConflict, want: `"db"`},
		{name: "that is too long", base: "db= .slipwayignore=" + strings.Repeat("a,", 10_001), send: "-db", flags: "base", refused: fail.ErrUsage, want: "over the limit"},
		{name: "a revert", base: "db= .slipwayignore=db", send: "-db", flags: "base undoes=of:1", want: "-db"},
		{name: "a malformed pattern", base: "a=", send: "-a", flags: "base exclude=[", refused: fail.ErrUsage, want: "--exclude"},
	})
}

func TestNewlyExcludedPathsAreNamed(t *testing.T) {
	run(t, []row{
		{name: "a new ignore file", base: "a= d/p.db= e.db/x=", send: ".slipwayignore=*.db", want: "+.slipwayignore", public: "d/p.db e.db"},
		{name: "a path that came meanwhile", base: "a.db=", meanwhile: "b.db=", send: ".slipwayignore=*.db", want: "+.slipwayignore", public: "a.db b.db"},
		{name: "a new line", base: "a= b= .slipwayignore=a", send: ".slipwayignore=a,b", flags: "base", want: "~.slipwayignore", public: "b"},
		{name: "in a folder", base: "a= d/a=", send: "d/.slipwayignore=a", want: "+d/.slipwayignore", public: "d/a"},
		{name: "an unchanged one", base: "a= .slipwayignore=a", send: "b= .slipwayignore=a", want: "+b"},
		{name: "a path that goes too", base: "a=", send: "-a .slipwayignore=a", flags: "base delete=a", want: "+.slipwayignore -a"},
		{name: "a new command line", base: "a= b=", flags: "exclude=a changed", public: "a"},
		{name: "the same command line", base: "a= b=", flags: "exclude=a"},
		{name: "a sync", base: "a= p.db=", send: "a= .slipwayignore=*.db", flags: "base sync", refused: fail.ErrUsage, want: `["p.db"]`},
		{name: "that names the path", base: "a= p.db=", send: "a= .slipwayignore=*.db", flags: "base sync exclude=/p.db", want: "+.slipwayignore", public: "p.db"},
		{name: "the next sync", base: "p.db= .slipwayignore=*.db", send: ".slipwayignore=*.db,*.o", flags: "base sync", want: "~.slipwayignore"},
	})
}

func TestSymlinkedFoldersStay(t *testing.T) {
	const linked = "v2/pkg= stable>v2"
	const says = `"stable" is a symlink to the folder "v2"`
	run(t, []row{
		{name: "one that came meanwhile", meanwhile: linked, send: "stable/ stable/new=", flags: "overwrite", refused: fail.ErrUsage, want: says},
		{name: "a folder that is only implied", base: linked, send: "a/b= stable/sub/new=", flags: "base", refused: fail.ErrUsage, want: says},
		{name: "one whose folder came meanwhile", base: "stable>v2", meanwhile: "v2/pkg=", send: "stable/", flags: "base", refused: fail.ErrUsage, want: says},
		{name: "a sync's prefix", base: linked, send: "stable/", flags: "base sync prefix=stable", refused: fail.ErrUsage, want: says},
		{name: "above the prefix", base: "stable>nowhere", send: "stable/p/x=", flags: "overwrite prefix=stable/p", refused: fail.ErrUsage, want: "leads through"},
		{name: "with no base", base: linked, send: "stable/new=", refused: fail.ErrConflict, want: `"stable"`},
		{name: "one that leads nowhere", base: "stable>v2", send: "stable/", flags: "base", want: "~stable"},
		{name: "one to a file", base: "v2= stable>v2", send: "stable/", flags: "base", want: "~stable"},
		{name: "named for deletion", base: linked, send: "-stable stable/new=", flags: "base delete=stable", want: "~stable +stable/new"},
		{name: "replaced in a working copy", base: linked, send: "stable/", flags: "base unlink=stable", want: "~stable"},
		{name: "within a sync", base: linked, send: "stable/ v2/pkg=", flags: "base sync", want: "~stable"},
		{name: "a revert", base: linked, send: "stable/", flags: "base undoes=of:1", want: "~stable"},
	})
}

func TestDependencies(t *testing.T) {
	const pool = "index= pool/a= pool/d/b= other="
	const flags = "base depends=pool"
	run(t, []row{
		{name: "additions, and changes elsewhere", base: pool, meanwhile: "pool/d/c= pool/e/f= -other", send: "index=2", flags: flags, want: "~index"},
		{name: "a deletion", base: pool, meanwhile: "-pool/d/b", send: "index=2", flags: flags, refused: fail.ErrConflict, want: `"pool/d/b"`},
		{name: "other bytes", base: pool, meanwhile: "pool/a=2", send: "index=2", flags: flags, refused: fail.ErrConflict, want: `"pool/a"`},
		{name: "all of it gone", base: pool, meanwhile: "-pool", send: "index=2", flags: flags, refused: fail.ErrConflict, want: `"pool"`},
		{name: "though it overwrites", base: pool, meanwhile: "-pool/a", send: "index=2", flags: flags + " overwrite", refused: fail.ErrConflict, want: `"pool/a"`},
		{name: "though it is excluded", base: pool, meanwhile: "-pool/a", send: "index=2", flags: flags + " exclude=pool", refused: fail.ErrConflict, want: `"pool/a"`},
		{name: "one file", base: pool, meanwhile: "other=2", send: "index=2", flags: "base depends=other", refused: fail.ErrConflict, want: `"other"`},
		{name: "the root", base: pool, meanwhile: "-other", send: "index=2", flags: "base depends=", refused: fail.ErrConflict, want: `"other"`},
		{name: "its own deletion", base: pool, send: "index=2 -pool/a", flags: flags, want: "~index -pool/a"},
		{name: "through a symlink", base: "real/a= real/b= pool>real", meanwhile: "-real/a", flags: flags, refused: fail.ErrConflict, want: `"pool/a"`},
		{name: "that is repointed", base: "real/a= new/b= pool>real", meanwhile: "pool>new", flags: flags, refused: fail.ErrConflict, want: `"pool/a"`},
		{name: "a mistyped one", base: pool, send: "index=2", flags: "base depends=pol", refused: fail.ErrNotFound, want: `"pol"`},
		{name: "the first to fill it", base: "index=", send: "pool/a=", flags: flags, want: "+pool +pool/a"},

		{name: "an intact scope", base: pool, meanwhile: "new= -pool/d", send: "index=2", flags: "base intact exclude=b", want: "~index"},
		{name: "a scope that isn't", base: pool, meanwhile: "-pool/a", send: "index=2", flags: "base intact", refused: fail.ErrConflict, want: `"pool/a"`},
		{name: "a new scope", base: pool, send: "p/a=", flags: "base intact prefix=p", want: "+p +p/a"},
		{name: "an expected scope", base: pool, meanwhile: "contrib/bob/x=", send: "new=", flags: "expect exclude=/contrib/bob/", want: "+new"},
		{name: "an unexpected file", base: pool, meanwhile: "contrib/x=", send: "new=", flags: "expect", refused: control.ErrHeadMoved, want: `"contrib/x"`},
		{name: "an unexpected folder", base: pool, meanwhile: "contrib/", send: "new=", flags: "expect", refused: control.ErrHeadMoved, want: `"contrib"`},
	})
}

func TestDeletionsTakeEffect(t *testing.T) {
	run(t, []row{
		{name: "an absent path", base: "a=", send: "-a/b -c -c/d", flags: "base delete=c", absent: "a/b c"},
		{name: "through a symlink", base: "d/x=", meanwhile: "e/x= d>e", send: "-d/x", flags: "overwrite delete=d/x", refused: fail.ErrUsage, want: `leads through "d"`},
		{name: "one that goes too", base: "e/x= d>e", send: "-d -d/x", flags: "base delete=d delete=d/x", want: "-d"},
		{name: "put back as it was", base: "a=1", send: "a=1", flags: "base delete=a", refused: fail.ErrUsage, want: "still has it"},
		{name: "replaced", base: "a=1", send: "a=2", flags: "base delete=a", want: "~a"},
		{name: "and run again", base: "a=1", meanwhile: "a=2", send: "a=2", flags: "base delete=a"},
		{name: "misspelt", base: "a=", send: "-tree/a", flags: "base spelling=tree/a:a", refused: fail.ErrUsage, want: `did it mean "a"`},
		{name: "spelt right", base: "a= tree/a=", send: "-tree/a", flags: "base spelling=tree/a:a", want: "-tree/a"},
	})
}

func TestGrantsAndMassDeletes(t *testing.T) {
	run(t, []row{
		{name: "the folders above a grant", send: "p/ p/q/ p/q/a=", flags: "grant=p/q", want: "+p +p/q +p/q/a"},
		{name: "outside it, in conflict", base: "a=", send: "a=2", flags: "grant=p", refused: control.ErrDenied, want: `"a"`},
		{name: "a file above it", base: "p=", send: "p/q/a=", flags: "overwrite grant=p/q", refused: control.ErrDenied, want: `"p"`},
		{name: "a sync outside it", base: "p/c/x=", send: "p/ p/q/", flags: "base sync prefix=p grant=p/q", refused: control.ErrDenied, want: `"p/c`},
		{name: "that excludes the rest", base: "p/c/x=", send: "p/ p/q/", flags: "base sync prefix=p grant=p/q exclude=/c", want: "+p/q", public: "p/c"},
		{name: "half", base: "a= b= c= d=", send: "-a -b", flags: "base guarded", want: "-a -b"},
		{name: "over half by now", base: "a= b= c= d=", meanwhile: "-d", send: "-a -b", flags: "base guarded", refused: control.ErrMassDelete, want: "2 of the 3"},
		{name: "a revert", base: "a=", send: "-a", flags: "base guarded undoes=of:1", want: "-a"},
	})
}

func TestIndexDatesAdvance(t *testing.T) {
	const suites = "v1/Release=OLD v2/Release=NEW "
	run(t, []row{
		{name: "later", base: "Release=OLD", send: "Release=NEW", flags: "base", want: "~Release"},
		{name: "earlier by now", meanwhile: "Release=NEW", send: "Release=OLD", flags: "overwrite", refused: errOlderIndex, want: `"Release" would go back from 2027-01-05T10:00:00Z`},
		{name: "behind a symlink", base: "r= Release>r", meanwhile: "r=NEW", send: "r=OLD", flags: "overwrite", refused: errOlderIndex, want: `"Release"`},
		{name: "where apt won't look", base: "r=NEW", send: "r=OLD", flags: "base", want: "~r"},
		{name: "uncovered", base: "InRelease=NEW Release=OLD", send: "-InRelease", flags: "base", refused: errOlderIndex, want: `"Release"`},
		{name: "hidden", base: "InRelease=NEW Release=NEW", send: "Release=OLD", flags: "base", refused: errOlderIndex, want: `"Release"`},
		{name: "the other name by now", meanwhile: "Release=NEW", send: "InRelease=OLD", flags: "base", refused: errOlderIndex, want: `"InRelease"`},
		{name: "allowed", base: "Release=NEW", send: "Release=OLD", flags: "base older", want: "~Release"},
		{name: "repointed forward", base: suites + "stable>v1", send: "stable>v2", flags: "base", want: "~stable"},
		{name: "repointed back", base: suites + "stable>v2", send: "stable>v1", flags: "base", refused: errOlderIndex, want: `"stable/Release"`},
	})
}

func TestOnlyADryRunIsBelievedAboutDates(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "Release=OLD")
	request := m.request(head, "Release=NEW", "base")
	request.Intent.Dates = map[object.ID]control.IndexDate{m.parse("f=NEW")[0].New.Sum: {Unix: 1}}
	_, err := New(m, request).Apply(t.Context(), head, 2)
	m.check(err)
	request.DryRun = true
	_, err = New(m, request).Apply(t.Context(), head, 2)
	wantRefusal(t, err, errOlderIndex, "1970")
}

func TestWithdrawnBytesStayOut(t *testing.T) {
	m := newMemory(t)
	c := New(m, m.request(Head{}, "a=bad", ""))
	_, err := c.Apply(t.Context(), Head{}, 1)
	m.check(err)
	_, err = c.Apply(t.Context(), Head{Takedowns: trust.Takedowns{Orders: []trust.Order{{ID: 1, File: object.Sum([]byte("bad"))}}}}, 1)
	wantRefusal(t, err, fail.ErrTakenDown, `"a"`)
}

func TestDamageIsNoVerdict(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, "db= .slipwayignore=db")
	for _, lost := range []object.ID{object.Sum([]byte("db")), head.Tree} {
		delete(m.objects, lost)
		_, err := New(m, m.request(head, "-db", "base")).Apply(t.Context(), head, 2)
		if _, refused := errors.AsType[Refusal](err); refused || !errors.Is(err, errDamaged) {
			t.Errorf("got %v", err)
		}
	}
}

// wide returns a tree with so many folders of 100 files in pool.
func wide(folders int, name string) string {
	var text strings.Builder
	for i := range 100 * folders {
		fmt.Fprintf(&text, "pool/%d/%s%d= ", i/100, name, i)
	}
	return text.String()
}

func TestWorkFollowsTheChange(t *testing.T) {
	m := newMemory(t)
	base := m.force(Head{}, wide(500, "p")+"index= .slipwayignore=*.tmp")
	head := m.force(base, "pool/7/new=")
	for send, flags := range map[string]string{
		"index=2 pool/3/new= -pool/4/p400": "base guarded depends=pool intact exclude=*.o",
		"index=2 .slipwayignore=*.tmp":     "base guarded sync exclude=/pool",
		"pool/9/.slipwayignore=p900":       "base guarded",
	} {
		m.loads = 0
		_, err := New(m, m.request(base, send, flags)).Apply(t.Context(), head, 3)
		if m.check(err); m.loads > 150 {
			t.Errorf("%s loaded %d nodes", send, m.loads)
		}
	}
}

func TestCostlyPatternsAreRefusedOnlyWhereTheyAreNeeded(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, wide(5, strings.Repeat("a", 200)))
	rules := ".slipwayignore=" + strings.Repeat("a*[z]"+strings.Repeat("*a", 100)+",", 500)
	_, err := New(m, m.request(head, "!"+rules, "base sync")).Apply(t.Context(), head, 2)
	wantRefusal(t, err, fail.ErrUsage, "too long to match")
	_, err = New(m, m.request(head, "-pool !"+rules, "base delete=pool")).Apply(t.Context(), head, 2)
	m.check(err)
	result, err := New(m, m.request(head, rules, "")).Apply(t.Context(), head, 2)
	if m.check(err); !result.Notes.Unsearched {
		t.Error("nothing says that the search was cut short")
	}
}

func TestHundredsOfUsualPatternsAreWithinTheBudget(t *testing.T) {
	m := newMemory(t)
	head := m.force(Head{}, wide(100, strings.Repeat("libfoo_", 9)))
	rules := "!.slipwayignore="
	for i := range 150 {
		rules += fmt.Sprintf("**/build%d/**,*.tmp%[1]d,", i)
	}
	_, err := New(m, m.request(head, rules, "base sync")).Apply(t.Context(), head, 2)
	m.check(err)
}

func TestUndoLeavesTheFoldersAboveAGrant(t *testing.T) {
	m := newMemory(t)
	var paths []string
	for c, err := range Undo(t.Context(), m, control.Grant{Prefixes: []control.Path{"p/q"}}, m.force(Head{}, "p/q/a=").Tree, object.ID{}) {
		if m.check(err); c.New.Kind == manifest.Absent {
			paths = append(paths, c.Path)
		}
	}
	if got := fmt.Sprint(paths); got != "[p/q p/q/a]" {
		t.Errorf("it deletes %s", got)
	}
}

func TestAGrantPermitsItsPrefixesAndNewFoldersAboveThem(t *testing.T) {
	grant := control.Grant{Prefixes: []control.Path{"pkg/arm"}}
	for _, c := range []struct {
		path     string
		old, new manifest.Kind
		want     bool
	}{
		{"pkg/arm/a", manifest.Absent, manifest.File, true},
		{"pkg/arm", manifest.Dir, manifest.Absent, true},
		{"pkg", manifest.Absent, manifest.Dir, true},
		{"pkg", manifest.File, manifest.Dir, false},
		{"pkg", manifest.Dir, manifest.Absent, false},
		{"pkg", manifest.Absent, manifest.Symlink, false},
		{"pkg/arm64", manifest.Absent, manifest.Dir, false},
		{"index", manifest.Absent, manifest.File, false},
	} {
		got := permits(grant, manifest.Change{Path: c.path, Old: manifest.Entry{Kind: c.old}, New: manifest.Entry{Kind: c.new}})
		if got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
