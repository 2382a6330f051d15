package publish

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/testutil/testhost"
)

// copiesOnTwoDisks returns a copy on an ordinary disk, and one of the same version on exFAT, which ignores case.
func copiesOnTwoDisks(t *testing.T) (author, u *user) {
	r := newRig(t)
	author, u = r.user(t), r.user(t)
	mount := exec.Command("sh", "-ec", `truncate -s 16M exfat; mkfs.exfat exfat; mkdir tree
		loop=$(losetup -f --show exfat); trap 'losetup -d $loop' EXIT; mount.exfat-fuse $loop tree`)
	mount.Dir = u.dir
	if out, err := mount.CombinedOutput(); err != nil {
		testhost.Lacks(t, fmt.Sprintf("can't mount exFAT: %v: %s", err, out))
	}
	u.dir = filepath.Join(u.dir, "tree")
	t.Cleanup(func() { check(t, unix.Unmount(u.dir, unix.MNT_DETACH)) })
	author.writeExecutables("1", "2", "3", "4", "File", "Pkg/a", "Я")
	author.mustPublish()
	check(t, u.checkout(steady()))
	return author, u
}

// writeExecutables writes files as exFAT shows them.
func (u *user) writeExecutables(names ...string) {
	for _, name := range names {
		u.write(name, name)
		check(u.t, os.Chmod(u.at(name), 0o755))
	}
}

// lowerCase goes by way of another name, since a disk may take a change of case for none.
func (u *user) lowerCase(names ...string) {
	for _, name := range names {
		check(u.t, errors.Join(os.Rename(u.at(name), u.at("moving")), os.Rename(u.at("moving"), u.at(strings.ToLower(name)))))
	}
}

func TestAChangeOfCaseIsCheckedOutAndPublishedOnADiskThatIgnoresIt(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"checked out", "published"} {
		t.Run(direction, func(t *testing.T) {
			from, to := copiesOnTwoDisks(t)
			if direction == "published" {
				from, to = to, from
			}
			from.lowerCase("File", "Pkg", "Я")
			want := readTree(t, from.dir)
			from.mustPublish()
			check(t, to.checkout(steady()))
			to.mustPublish()
			if got := readTree(t, to.dir); !maps.Equal(got, want) || !maps.Equal(to.head(), want) {
				t.Errorf("the copy differs at %q, and the head at %q", differences(got, want), differences(to.head(), want))
			}
		})
	}
}

func TestACheckoutMergesNoFoldersThatDifferOnlyInCase(t *testing.T) {
	t.Parallel()
	author, u := copiesOnTwoDisks(t)
	author.writeExecutables("pkg/b")
	check(t, os.Remove(author.at("1")))
	author.mustPublish()
	before := readTree(t, u.dir)
	u.wantConflict(u.checkout(steady()))
	if got := readTree(t, u.dir); !maps.Equal(got, before) {
		t.Errorf("the refused checkout changed %q", differences(got, before))
	}
	u.mustPublish()
	if want := readTree(t, author.dir); !maps.Equal(u.head(), want) {
		t.Errorf("the head differs at %q", differences(u.head(), want))
	}
}

// Release 0.4.0 left such records.
func TestAPublishDeletesNoNameThatTheDiskTakesForAnotherRecordedOne(t *testing.T) {
	t.Parallel()
	_, u := copiesOnTwoDisks(t)
	u.lowerCase("File")
	_, err := u.publish([]string{"file"})
	check(t, err)
	_, err = u.publish(nil)
	u.wantConflict(err)

	_, err = u.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"File"} })
	check(t, errors.Join(err, u.checkout(steady())))
	u.mustPublish()
	if got := readTree(t, u.dir); got["file"] == "" || !maps.Equal(u.head(), got) {
		t.Errorf("the head holds %q, and the copy %q", u.head(), got)
	}
}

func TestAnOrdinaryDiskHoldsNamesThatDifferOnlyInCase(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	author, u := r.user(t), r.user(t)
	for _, names := range [][]string{{"ascii/aB", "other/Я"}, {"ascii/ab", "ascii/AB", "other/я"}} {
		author.writeExecutables(names...)
		author.mustPublish()
		check(t, u.checkout(steady()))
	}
	check(t, errors.Join(os.Remove(u.at("ascii/ab")), os.Remove(u.at("other/Я"))))
	u.mustPublish()
	if got := readTree(t, u.dir); len(got) != 5 || !maps.Equal(u.head(), got) {
		t.Errorf("the head holds %q, and the copy %q", u.head(), got)
	}
}

func TestAChangeOfCaseIsRefusedWhileTheOldFolderHoldsALocalFile(t *testing.T) {
	t.Parallel()
	author, u := copiesOnTwoDisks(t)
	author.lowerCase("Pkg")
	author.mustPublish()
	u.write("Pkg/mine", "")
	before := readTree(t, u.dir)
	u.wantConflict(u.checkout(steady()))
	if got := readTree(t, u.dir); !maps.Equal(got, before) {
		t.Errorf("the refused checkout changed %q", differences(got, before))
	}
	check(t, os.Remove(u.at("Pkg/a")))
	u.mustPublish()
	if head := u.head(); head["pkg/a"] == "" || head["Pkg/mine"] == "" || head["Pkg/a"] != "" {
		t.Errorf("the head holds %q", head)
	}
}

func TestACheckoutAddsNothingToAFolderWhoseCaseWasChangedLocally(t *testing.T) {
	t.Parallel()
	author, u := copiesOnTwoDisks(t)
	u.lowerCase("Pkg")
	author.writeExecutables("Pkg/new")
	author.mustPublish()
	u.wantConflict(u.checkout(steady()))
}

func TestAChangeOfTheLastLettersCaseIsCheckedOut(t *testing.T) {
	t.Parallel()
	author, u := copiesOnTwoDisks(t)
	check(t, errors.Join(os.Rename(author.at("Pkg"), author.at("PkG")), os.Rename(author.at("File"), author.at("FilE"))))
	author.mustPublish()
	check(t, u.checkout(steady()))
	if got := readTree(t, u.dir); !maps.Equal(got, u.head()) {
		t.Errorf("the copy differs at %q", differences(got, u.head()))
	}
}

func TestADiscardSettlesAClashOfCaseThatHasJustBeenRefused(t *testing.T) {
	t.Parallel()
	author, u := copiesOnTwoDisks(t)
	author.writeExecutables("new")
	author.mustPublish()
	check(t, os.Mkdir(u.at("New"), 0o755)) // a new file would be read only after the disk's tick of 2 s
	u.wantConflict(u.checkout(steady()))
	check(t, u.checkout(steady(), ""))
	if got := readTree(t, u.dir); !maps.Equal(got, u.head()) {
		t.Errorf("the copy differs at %q", differences(got, u.head()))
	}
}

func TestTwoNewNamesThatDifferOnlyInCaseAreAConflict(t *testing.T) {
	t.Parallel()
	author, u := copiesOnTwoDisks(t)
	author.writeExecutables("dir/New", "dir/new")
	check(t, os.Remove(author.at("1")))
	author.mustPublish()
	before := readTree(t, u.dir)
	u.wantConflict(u.checkout(steady()))
	if got := readTree(t, u.dir); !maps.Equal(got, before) {
		t.Errorf("the refused checkout changed %q", differences(got, before))
	}

	// An empty tree doesn't show that it ignores case.
	empty := u.otherCopy()
	empty.dir = u.at("empty")
	empty.prefix = new("")
	check(t, os.Mkdir(empty.dir, 0o755))
	empty.wantConflict(empty.checkout(steady()))
	check(t, os.RemoveAll(empty.dir))

	check(t, os.Remove(author.at("dir/New")))
	author.mustPublish()
	check(t, u.checkout(steady()))
	if got := readTree(t, u.dir); got["dir/new"] == "" || !maps.Equal(got, u.head()) {
		t.Errorf("the copy holds %q, and the head %q", got, u.head())
	}
}

func TestADiskThatKeepsNoModesChangesNone(t *testing.T) {
	t.Parallel()
	author, u := copiesOnTwoDisks(t)
	for _, name := range []string{"edited", "removed", "replaced"} {
		author.write(name, "1")
	}
	author.mustPublish()
	check(t, u.checkout(steady()))

	author.write("replaced", "2")
	author.write("added", "")
	check(t, errors.Join(os.Remove(author.at("removed")), os.Chmod(author.at("File"), 0o644)))
	author.mustPublish()
	if err := u.checkout(&flakyVersion{stopAfter: 3}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	check(t, u.checkout(steady()))
	u.write("edited", "2")
	u.mustPublish()
	author.write("edited", "2")
	if want := readTree(t, author.dir); !maps.Equal(u.head(), want) {
		t.Errorf("the head differs at %q", differences(u.head(), want))
	}
}
