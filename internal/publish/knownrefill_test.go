package publish

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

func (u *user) wantRefusedWithoutPrune() {
	u.t.Helper()
	if _, err := u.publish(nil, func(p *Publisher) { p.Prune = false }); !errors.Is(err, workcopy.ErrRefused) {
		u.t.Fatalf("got %v, want a refusal", err)
	}
}

func TestARefillOfOneFolderDeletesNothing(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	for _, path := range []string{"README", "pool/old", "pool/fix"} {
		u.write(path, path)
		_, err := u.publish(nil)
		check(t, err)
	}
	check(t, os.RemoveAll(filepath.Join(u.dir, "pool")))
	u.write("pool/old", "pool/old")
	u.wantRefusedWithoutPrune()
}

func TestARefillOfAFlatTreeDeletesNothing(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	for _, path := range []string{"old", "fix"} {
		u.write(path, path)
		u.mustPublish()
	}
	check(t, errors.Join(os.Remove(u.at("old")), os.Remove(u.at("fix"))))
	u.write("old", "old")
	u.wantRefusedWithoutPrune()
}

// The restore is as by rsync -a --delete, from a backup that is older than the tree's first publish.
func TestARestoreThatOnlyRemovesAFileDeletesNothing(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("old", "old")
	u.write("fix", "fix")
	_, err := u.publish(nil)
	check(t, errors.Join(err, os.Remove(filepath.Join(u.dir, "fix"))))
	u.wantRefusedWithoutPrune()
}

func TestATarsExclusionNamesAPublishedPathThatItLacks(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("passwords.db=")
	rules, err := pathlist.NewRules([]string{"*.db"})
	check(t, err)
	outcome, err := u.tar(makeTar(t, "page="), func(p *Publisher) { p.Exclude = rules })
	check(t, err)
	if outcome.Notes == nil || outcome.Notes.StillPublic.Total != 1 {
		t.Errorf("the notes are %+v", outcome.Notes)
	}

	// In a large tree it looks as far.
	large := []string{"pool/own/key.db=", "pool/other/far.db="}
	for i := range 10_000 {
		large = append(large, fmt.Sprintf("pool/other/%d=", i))
	}
	u.mustTar(large...)
	outcome, err = u.tar(makeTar(t, "pool/own/new=", "passwords.db="), func(p *Publisher) { p.Exclude = rules })
	check(t, err)
	if got := outcome.Notes.StillPublic.Paths; !slices.Equal(got, []control.Path{"passwords.db", "pool/other/far.db", "pool/own/key.db"}) {
		t.Errorf("it names %q", got)
	}
}
