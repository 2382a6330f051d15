package writeonce

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

var isos = testrepo.Must(Compile([]string{"*.iso"}))

// An archive publishes under the pattern *.iso, as an origin whose checkpoint has a given size would.
type archive struct {
	*testrepo.Repo
	t    *testing.T
	past checkpoint.PathView
	size uint64
}

func simulate(t *testing.T, first testrepo.Files, test func(*archive)) {
	testrepo.Simulate(t, func(t *testing.T, r *testrepo.Repo) {
		r.Publish(first)
		test(&archive{Repo: r, t: t})
	})
}

func (a *archive) publish(files testrepo.Files) error {
	before := a.Tree(a.Head)
	ledger := NewLedger(isos, a.past)
	for c, err := range manifest.Diff(a.t.Context(), before.Nodes, before.Root, a.Publish(files).Tree) {
		if err := ledger.Add(a.t.Context(), before, testrepo.Must(c, err)); err != nil {
			return err
		}
	}
	if err := ledger.CheckLinks(a.t.Context(), a.Tree(a.Head), func(path string) bool { return !manifest.Within(path, "theirs") }); err != nil {
		return err
	}
	a.past = a.past.With(ledger.Tombstones(a.size, a.Head.Stamp), nil)
	return nil
}

func (a *archive) wantHolding(want map[string]bool) {
	a.t.Helper()
	for path, holds := range want {
		if got := testrepo.Must(isos.Holds(a.t.Context(), a.Tree(a.Head), a.past, path)); got != holds {
			a.t.Errorf("%s is write-once: %v", path, got)
		}
	}
}

func TestNoPathThatASymlinkHasServedIsWriteOnce(t *testing.T) {
	simulate(t, testrepo.Files{"r1/a.iso": "1", "a.txt": "t", "latest.iso": "-> r1/a.iso", "current": "-> r1"}, func(a *archive) {
		a.wantHolding(map[string]bool{"r1/a.iso": true, "a.txt": false, "latest.iso": false, "current/a.iso": false})
		testrepo.Must(0, a.publish(testrepo.Files{"latest.iso": "2", "current": testrepo.Deleted}))
		testrepo.Must(0, a.publish(testrepo.Files{"current/a.iso": "2", "r2/a.iso": "2"}))
		a.wantHolding(map[string]bool{"r1/a.iso": true, "r2/a.iso": true, "latest.iso": false, "current/a.iso": false})
	})
}

func TestANameThatALostVersionHadUsedIsNeverWriteOnce(t *testing.T) {
	simulate(t, testrepo.Files{"reused.iso": "2", "same.iso": "1"}, func(a *archive) {
		first := object.Sum([]byte("1"))
		a.past = a.past.With([]checkpoint.Tombstone{{Path: checkpoint.HashPath("reused.iso"), Sum: first}, {Path: checkpoint.HashPath("same.iso"), Sum: first}}, nil)
		a.wantHolding(map[string]bool{"reused.iso": false, "same.iso": true})
		testrepo.Must(0, a.publish(testrepo.Files{"reused.iso": testrepo.Deleted}))
		testrepo.Must(0, a.publish(testrepo.Files{"reused.iso": "1"}))
		a.wantHolding(map[string]bool{"reused.iso": false})
	})
}

func TestADeletionThatCannotBeRememberedCastsADoubtOnLaterFiles(t *testing.T) {
	for size, elsewhere := range map[uint64]bool{filesSize: true, doubtsSize: false} {
		simulate(t, testrepo.Files{"old/a.iso": "1", "old/b.iso": "b"}, func(a *archive) {
			a.size = size
			testrepo.Must(0, a.publish(testrepo.Files{"old/a.iso": testrepo.Deleted}))
			testrepo.Must(0, a.publish(testrepo.Files{"old/a.iso": "2", "new/c.iso": "c"}))
			a.wantHolding(map[string]bool{"old/a.iso": false, "old/b.iso": true, "new/c.iso": elsewhere})
		})
	}
}

func TestAMassDeletionFitsInALogEntry(t *testing.T) {
	ledger := NewLedger(isos, checkpoint.PathView{})
	for i := range 3 * maxAtOnce {
		c := manifest.Change{Path: fmt.Sprintf("pool/%d/%d/a.iso", i%7, i), Old: manifest.Entry{Kind: manifest.File, Sum: object.Sum(nil)}}
		testrepo.Must(0, ledger.Add(t.Context(), manifest.Tree{}, c))
	}
	for i := range maxAtOnce {
		testrepo.Must(0, ledger.Add(t.Context(), manifest.Tree{}, manifest.Change{Path: fmt.Sprint("folder", i), Old: manifest.Entry{Kind: manifest.Dir}}))
	}
	if got := ledger.Tombstones(0, 5); len(got) != 7 || got[0] != doubt("pool/0", 5) {
		t.Errorf("it leaves %d tombstones", len(got))
	}
}

func TestAReviewFindsChangesThatOnlyTheRecordHas(t *testing.T) {
	simulate(t, testrepo.Files{"once.iso": "1", "twice.iso": "2", "reverted.iso": "r", "restored.iso": "s"}, func(a *archive) {
		review := NewReview(isos, Patterns{}, a.past)
		for path, changes := range map[string]int{"once.iso": 1, "twice.iso": 2, "reverted.iso": 3, "restored.iso": 3, "deleted.iso": 2} {
			for range changes {
				review.Logged(path)
			}
		}
		for _, next := range []testrepo.Files{nil, {"restored.iso": testrepo.Deleted}, {"restored.iso": "s"}} {
			tree := a.Tree(a.Publish(next))
			testrepo.Must(0, review.Retained(a.t.Context(), tree.Nodes, tree.Root))
		}
		testrepo.Must(0, review.EndLog(a.t.Context()))
		if got := testrepo.Must(review.Rewritten(a.t.Context())); !slices.Equal(got, []string{"twice.iso"}) {
			t.Errorf("it finds %q", got)
		}
		a.past = a.past.With(review.Tombstones(0, a.Head.Stamp+1), nil)
		a.wantHolding(map[string]bool{"once.iso": true, "restored.iso": true, "reverted.iso": false})
	})
}

// declare reviews an archive whose only retained version is its head, given how often the audit log has each path.
func (a *archive) declare(logged map[string]int) {
	review := NewReview(isos, Patterns{}, a.past)
	for path, changes := range logged {
		for range changes {
			review.Logged(path)
		}
	}
	head := a.Tree(a.Head)
	testrepo.Must(0, review.Retained(a.t.Context(), head.Nodes, head.Root))
	testrepo.Must(0, review.EndLog(a.t.Context()))
	if rewritten := testrepo.Must(review.Rewritten(a.t.Context())); len(rewritten) > 0 {
		a.t.Fatalf("it refuses %q", rewritten)
	}
	a.past = a.past.With(review.Tombstones(a.size, a.Head.Stamp+1), nil)
}

func TestNoNameWhosePastHasExpiredIsWriteOnce(t *testing.T) {
	simulate(t, testrepo.Files{"current/net.iso": "2", "43/a.iso": "a"}, func(a *archive) {
		a.declare(map[string]int{"current": 2, "current/net.iso": 1, "43": 1, "43/a.iso": 1, "43/deleted.iso": 2, "latest": 2})
		testrepo.Must(0, a.publish(testrepo.Files{"43/deleted.iso": "2", "43/new.iso": "n", "latest/net.iso": "2"}))
		a.wantHolding(map[string]bool{"current/net.iso": false, "43/deleted.iso": false, "latest/net.iso": false, "43/a.iso": true, "43/new.iso": true})
	})
}

func TestTooManyDoubtsStillCoverTheFilesThatAreThere(t *testing.T) {
	for size, sound := range map[uint64]bool{0: true, doubtsSize: false} {
		simulate(t, testrepo.Files{"pool/reverted.iso": "r", "pool/sound.iso": "s", "current/net.iso": "2"}, func(a *archive) {
			logged := map[string]int{"pool/reverted.iso": 3, "pool/sound.iso": 1, "current": 2}
			for i := range 2 * maxAtOnce {
				logged[fmt.Sprintf("pool/%d.iso", i)] = 2
			}
			a.size = size
			a.declare(logged)
			testrepo.Must(0, a.publish(testrepo.Files{"pool/7.iso": "again"}))
			a.wantHolding(map[string]bool{"pool/reverted.iso": false, "current/net.iso": false, "pool/7.iso": false, "pool/sound.iso": sound})
		})
	}
}

func TestASymlinkRewritesNoPathWhoseFolderWentWithNoMark(t *testing.T) {
	simulate(t, testrepo.Files{"44/net.iso": "2", "same/net.iso": "1"}, func(a *archive) {
		a.past = a.past.With([]checkpoint.Tombstone{{Path: checkpoint.HashPath("43/net.iso"), Sum: object.Sum([]byte("1"))}}, nil) // as 0.8.0 left it
		testrepo.Must(0, a.publish(testrepo.Files{"43": "-> same"}))
		if _, refused := errors.AsType[*RewriteError](a.publish(testrepo.Files{"43": "-> 44"})); !refused {
			t.Error("it landed")
		}
	})
}

func TestNoLaterFileTakesAPathWhoseFolderWentWithNoMark(t *testing.T) {
	simulate(t, testrepo.Files{"43": "-> 44", "44/README": ""}, func(a *archive) {
		past := a.past.With([]checkpoint.Tombstone{{Path: checkpoint.HashPath("43/net.iso"), Sum: object.Sum([]byte("1"))}}, nil)
		for _, content := range []string{"1", "2"} {
			before := a.Tree(a.Head)
			err := CheckBehind(a.t.Context(), before, a.Tree(a.Publish(testrepo.Files{"44/net.iso": content})), past, slices.Values([]string{"43"}))
			if _, refused := errors.AsType[*RewriteError](err); refused != (content == "2") {
				t.Errorf("%q gives %v", content, err)
			}
		}
	})
}

func TestKnownALinkToManyPathsRewritesNoneWhoseFolderWentWithNoMark(t *testing.T) {
	respin := testrepo.Files{"44/net.iso": "2"}
	for i := range unmarkedPaths {
		respin[fmt.Sprint("44/a/", i)] = ""
	}
	simulate(t, respin, func(a *archive) {
		a.past = a.past.With([]checkpoint.Tombstone{{Path: checkpoint.HashPath("43/net.iso"), Sum: object.Sum([]byte("1"))}}, nil)
		var fault error
		if a.publish(testrepo.Files{"43": "-> 44"}) == nil {
			fault = errors.New("it lands")
		}
		testbug.Known(a.t, "folder-deleted-before-the-upgrade-lets-a-symlink-rewrite-a-write-once-path", fault)
	})
}

func TestASymlinkInAFoldersPlaceLeadsNoPathToOtherBytes(t *testing.T) {
	const gone = testrepo.Deleted
	for name, c := range map[string]struct {
		versions []testrepo.Files
		refused  bool // the last
	}{
		"at once":            {[]testrepo.Files{{"43": "-> 44"}}, true},
		"later":              {[]testrepo.Files{{"43": gone}, {"43": "-> 44"}}, true},
		"after the file":     {[]testrepo.Files{{"43/x/net.iso": gone}, {"43": "-> 44"}}, true},
		"further down":       {[]testrepo.Files{{"43": gone}, {"43/x": "-> ../44/x"}}, true},
		"repointed":          {[]testrepo.Files{{"43": "-> same"}, {"43": "-> 44"}}, true},
		"filled afterwards":  {[]testrepo.Files{{"43": "-> empty"}, {"empty/x/net.iso": "2"}}, true},
		"ahead of a folder":  {[]testrepo.Files{{"43": "-> later"}, {"later/x/net.iso": "2"}}, true},
		"through another":    {[]testrepo.Files{{"current": "-> same"}, {"43": "-> current"}}, true},
		"into another key's": {[]testrepo.Files{{"43": "-> theirs"}}, true},
		"to the same bytes":  {[]testrepo.Files{{"43": "-> same"}}, false},
		"to other names":     {[]testrepo.Files{{"43": "-> empty"}, {"empty/x/respin.iso": "2"}}, false},
		"under another name": {[]testrepo.Files{{"43": gone}, {"current": "-> 44"}}, false},
	} {
		simulate(t, testrepo.Files{"43/x/net.iso": "1", "43/x/README": "", "44/x/net.iso": "2", "same/x/net.iso": "1", "empty/README": ""}, func(a *archive) {
			for i, files := range c.versions {
				err := a.publish(files)
				if _, refused := errors.AsType[*RewriteError](err); refused != (c.refused && i == len(c.versions)-1) || !refused && err != nil {
					t.Errorf("%s: version %d gives %v", name, i+1, err)
				}
			}
		})
	}
}
