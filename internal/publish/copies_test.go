package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

// changeCounter counts the changes that a publisher sends.
type changeCounter struct {
	Origin
	sent int
}

func (c *changeCounter) option(p *Publisher) {
	c.Origin = p.Origin
	p.Origin = c
	p.Request.AllowMassDelete = true
}

func (c *changeCounter) Publish(ctx context.Context, request control.Request, changes changes) (control.Outcome, error) {
	for _, err := range changes {
		if err != nil {
			return control.Outcome{}, err
		}
		c.sent++
	}
	return c.Origin.Publish(ctx, request, changes)
}

// largeCopy returns a user who has published a large directory, "a".
func largeCopy(t *testing.T, r *rig) *user {
	u := r.user(t)
	u.prefix = new("under/here")
	for i := range 1000 {
		u.write(fmt.Sprintf("a/%d/%d", i%7, i), fmt.Sprint("content ", i))
	}
	u.write("a/large", randomText(1, 1<<20))
	check(t, errors.Join(os.Symlink("large", u.at("a/link")), os.Mkdir(u.at("a/empty"), 0o755)))
	_, err := u.publish(nil)
	check(t, err)
	return u
}

func (u *user) at(path string) string { return filepath.Join(u.dir, path) }

func TestRenamingOrCopyingADirectorySendsNothingForItsFiles(t *testing.T) {
	t.Parallel()
	u := largeCopy(t, newRig(t))
	expect := func(what string, changes, objects int) {
		t.Helper()
		offers, counter := new(meter), new(changeCounter)
		_, err := u.publish(nil, offers.option, counter.option)
		check(t, err)
		if counter.sent != changes || offers.offered != objects {
			t.Errorf("%s took %d changes and %d objects, want %d and %d", what, counter.sent, offers.offered, changes, objects)
		}
		if !maps.Equal(u.head(), readTree(t, u.dir)) {
			t.Fatalf("after %s the head differs from the tree", what)
		}
	}
	check(t, os.Rename(u.at("a"), u.at("b")))
	expect("a rename", 2, 0)

	check(t, os.CopyFS(u.at("c"), os.DirFS(u.at("b"))))
	u.write("c/0/0", "content !")
	u.write("c/0/added", "new")
	expect("a copy with two edits", 3, 2)

	check(t, errors.Join(os.Rename(u.at("c"), u.at("a")), os.Remove(u.at("a/1/1"))))
	expect("a rename with a deletion", 1012, 0)
}

func TestARenameDropsNobodysChangeToTheOriginal(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := largeCopy(t, r), r.user(t)
	other.prefix = u.prefix
	_, err := other.tar(makeTar(t, "a/0/0=theirs", "a/0/added=theirs"), func(p *Publisher) { p.Request.Overwrite = true })
	check(t, err)
	want := u.head()

	check(t, os.Rename(u.at("a"), u.at("b")))
	if _, err := u.publish(nil, new(changeCounter).option); !errors.Is(err, fail.ErrConflict) {
		t.Fatalf("the rename gave %v", err)
	}

	// As a copy it lands, with what this tree has and not what the head does.
	check(t, os.CopyFS(u.at("a"), os.DirFS(u.at("b"))))
	_, err = u.publish(nil)
	check(t, err)
	for path, content := range readTree(t, u.at("b")) {
		want["b/"+path] = content
	}
	want["b"] = dir
	if !maps.Equal(u.head(), want) {
		t.Errorf("the head differs at %q", differences(u.head(), want))
	}
}
