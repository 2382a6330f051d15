package publish

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"
)

// publishTarFile does something to a tar's file between two of the publisher's reads, which a change of leader keeps apart.
func publishTarFile(t *testing.T, meanwhile func(path string) error) (tree, error) {
	u := newRig(t).user(t)
	u.mustTar("first=")
	path := u.at("out.tar")
	check(t, errors.Join(os.WriteFile(path, makeTar(t, ".slipwayignore=b", "a=1"), 0o600), os.Chtimes(path, buildTime, buildTime)))
	file, err := os.Open(path)
	check(t, err)
	defer file.Close()
	options := []option{ignoring, failing(loseUploads), preceded(func() { check(t, meanwhile(path)) })}
	_, err = u.run(options, func(p *Publisher) error { return p.Tar(t.Context(), file) })
	return u.head(), err
}

var buildTime = time.Unix(1e9, 0)

func TestATarThatIsRewrittenWhileItIsReadIsRefused(t *testing.T) {
	t.Parallel()
	head, err := publishTarFile(t, func(path string) error {
		return errors.Join(os.WriteFile(path, makeTar(t, ".slipwayignore=a", "a=2"), 0o600), os.Chtimes(path, buildTime, buildTime))
	})
	if err == nil || !strings.Contains(err.Error(), "changed while") || len(head) != 1 {
		t.Errorf("got %v, and the head holds %q", err, head)
	}
}

func TestATarThatIsTouchedAndRemovedWhileItIsReadIsPublished(t *testing.T) {
	t.Parallel()
	head, err := publishTarFile(t, func(path string) error {
		return errors.Join(os.Chtimes(path, time.Now(), time.Now()), os.Remove(path))
	})
	if err != nil || head["a"] != file("1") {
		t.Errorf("got %v, and the head holds %q", err, head)
	}
}
