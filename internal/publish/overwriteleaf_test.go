package publish

import (
	"os"
	"testing"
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
