package publish

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/publish/workcopy"
)

func TestAnAllowedKeyStopsOnlyAPublishThatChangesItsFile(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	author, u := r.user(t), r.user(t)
	source := strings.Repeat("padding\n", searchWindow/4) + repeatedKey(t)
	author.write("source", "1"+source)
	author.mustPublish(func(p *Publisher) { p.AllowKeys = []string{"source"} })
	touch := func(_ context.Context, dir string) error {
		return os.Chtimes(filepath.Join(dir, "source"), time.Time{}, time.Now())
	}

	check(t, errors.Join(u.checkout(steady()), touch(t.Context(), u.dir)))
	u.write("other", "")
	version := u.mustPublish()
	_, err := u.run(nil, func(p *Publisher) error { return p.Revert(t.Context(), Reversal{Version: version, Amend: touch}) })
	check(t, err)

	u.write("source", "2"+source)
	if _, err := u.publish(nil); !errors.Is(err, workcopy.ErrSecret) {
		t.Errorf("an edit of the same size gave %v", err)
	}
}
