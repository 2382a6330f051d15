package publish

import (
	"bytes"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/read/session"
)

func TestOverwritingAFileThatHasBecomeAFolderDeletesNothingExcluded(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*user){
		"deleted": func(u *user) { check(u.t, os.Remove(u.at("extra"))) },
		"edited":  func(u *user) { u.write("extra", "mine") },
	} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).user(t)
			u.mustTar(".slipwayignore=ports/", "a=", "b=", "c=", "extra=")
			check(t, u.checkout(steady()))
			u.mustTar("extra/ports/theirs=")
			edit(u)
			_, err := u.publish(nil, ignoring, overwriting)
			u.wantConflict(err)
			if u.head()["extra/ports/theirs"] == "" {
				t.Errorf("the head holds %q", u.head())
			}
		})
	}
}

func TestAFileFromNoWorkingCopyReplacesNoFolderWithExcludedPaths(t *testing.T) {
	t.Parallel()
	for name, publish := range map[string]func(*user, *Publisher) error{
		"a tar": func(u *user, p *Publisher) error {
			return p.Tar(u.t.Context(), bytes.NewReader(makeTar(u.t, ".slipwayignore=ports/", "extra=mine")))
		},
		"a folder": func(u *user, p *Publisher) error {
			u.write(".slipwayignore", "ports/")
			u.write("extra", "mine")
			return p.Overlay(u.t.Context(), u.dir, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).user(t)
			base := u.mustTar("a=", "b=", "c=", "extra/ports/theirs=")
			deleting := func(paths ...string) error {
				_, err := u.run([]option{ignoring}, func(p *Publisher) error {
					p.Request.Base = base
					p.Delete = paths
					return publish(u, p)
				})
				return err
			}
			u.wantConflict(deleting())
			if err := deleting("extra"); err != nil || u.head()["extra"] != file("mine") {
				t.Errorf("with --delete: got %v, and the head holds %q", err, u.head())
			}
		})
	}
}

func TestNoSourceReplacesAFolderWithPathsThatAnIgnoreFileExcludes(t *testing.T) {
	t.Parallel()
	for name, ignoreFile := range map[string]string{"its own": "extra/.slipwayignore=ports/", "the top's": ".slipwayignore=ports/"} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).user(t)
			u.mustTar("a=", "b=", "c=", "d=", "extra/ports/theirs=")
			base := u.mustTar(ignoreFile)
			based := func(p *Publisher) { p.Request.Base = base }
			u.write("extra", "mine")
			_, err := u.tar(makeTar(t, "extra=mine"), ignoring, based)
			u.wantConflict(err)
			_, err = u.run([]option{ignoring, based}, func(p *Publisher) error { return p.Overlay(t.Context(), u.dir, nil) })
			u.wantConflict(err)
			if u.head()["extra/ports/theirs"] == "" {
				t.Errorf("the head holds %q", u.head())
			}
		})
	}
}

func TestATreeWithNoRecordOverwritesNoFolderWithExcludedPaths(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("a=", "b=", "c=", "extra/ports/theirs=")
	u.write(".slipwayignore", "ports/")
	u.write("extra", "mine")
	_, err := u.publish(nil, ignoring, overwriting)
	u.wantConflict(err)
}

func TestATarOverABaseThatReplacesNoFolderReadsFromNoPublicServer(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	base := u.mustTar("dir/a=1")
	reader, err := session.Open(session.Options{Repo: u.repo, StateDir: u.state, Mirrors: []string{"http://127.0.0.1:1"}})
	check(t, err)
	defer reader.Close()
	_, err = u.tar(makeTar(t, ".slipwayignore=*.log", "dir/a=2", "new/b="), ignoring, func(p *Publisher) {
		p.Request.Base = base
		p.Reader = reader
	})
	check(t, err)
}
