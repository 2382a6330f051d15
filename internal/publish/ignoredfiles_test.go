package publish

import (
	"errors"
	"maps"
	"os"
	"testing"
)

func TestADeletedFolderThatHoldsAnIgnoredFileIsNotPublishedAgain(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar(".slipwayignore=*.log", "a=", "b=", "old/deep/pkg=")
	check(t, u.checkout(steady()))
	u.write("old/deep/build.log", "the only copy")
	_, err := u.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"old"} })
	check(t, errors.Join(err, u.checkout(steady())))
	for _, options := range [][]option{nil, {checking(passes)}} {
		u.write("a", string(rune('0'+len(options))))
		u.mustPublish(options...)
		check(t, u.checkout(steady()))
		if u.head()["old"] != "" || readTree(t, u.dir)["old/deep/build.log"] == "" {
			t.Fatalf("the head holds %q, and the copy %q", u.head(), readTree(t, u.dir))
		}
	}

	// The folder is published with a new file, and leaves the disk once it holds nothing.
	u.write("old/new", "")
	u.mustPublish(checking(passes))
	check(t, errors.Join(os.Remove(u.at("old/deep/build.log")), u.checkout(steady())))
	if got := readTree(t, u.dir); !maps.Equal(got, u.head()) || got["old/new"] == "" || got["old/deep"] != "" {
		t.Errorf("the head holds %q, and the copy %q", u.head(), got)
	}
}

func TestADiscardedFolderThatHoldsAnIgnoredFileIsNotPublished(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar(".slipwayignore=*.log")
	want := u.head()
	u.write("withdrawn/pkg", "")
	u.write("withdrawn/build.log", "the only copy")
	check(t, u.checkout(steady(), ""))
	u.mustPublish()
	if !maps.Equal(u.head(), want) || readTree(t, u.dir)["withdrawn/build.log"] == "" {
		t.Errorf("the head holds %q, and the copy %q", u.head(), readTree(t, u.dir))
	}
}

func TestADiscardNamesAnIgnoredFolderThatHasTakenAFilesPlace(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("a=", "b=", "build=")
	u.mustTar(".slipwayignore=build/")
	check(t, errors.Join(u.checkout(steady()), os.Remove(u.at("build"))))
	u.write("build/x.o", "the only copy")
	u.wantConflict(u.checkout(steady(), ""))
	check(t, errors.Join(os.RemoveAll(u.at("build")), u.checkout(steady(), "")))
	if got := readTree(t, u.dir); !maps.Equal(got, u.head()) {
		t.Errorf("the copy holds %q", got)
	}
}
