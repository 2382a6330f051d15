package publish

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/object"
)

// ignoring obeys ignore files.
func ignoring(p *Publisher) { p.Exclude, _ = pathlist.NewRules(nil) }

// An eavesdropper notes every object that is offered.
type eavesdropper struct {
	Origin
	offered sync.Map
}

func (e *eavesdropper) Missing(ctx context.Context, request string, ids []object.ID) ([]object.ID, error) {
	for _, id := range ids {
		e.offered.Store(id, true)
	}
	return e.Origin.Missing(ctx, request, ids)
}

func TestAnIgnoredMemberNeverLeavesThePublisher(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	rules, err := pathlist.NewRules([]string{".*"}) // which leaves out the ignore file, and not its rules
	check(t, err)
	e := &eavesdropper{Origin: u.origin}
	archive := makeTar(t, "db/password=hunter2", "db/shared=public", "a=1", "link=>db/shared", ".slipwayignore=/db/")
	_, err = u.tar(archive, func(p *Publisher) { p.Origin, p.Exclude = e, rules })
	_, leaked := e.offered.Load(object.Sum([]byte("hunter2")))
	if err != nil || leaked || !maps.Equal(u.head(), tree{"a": file("1"), "link": file("public")}) {
		t.Errorf("got %v; leaked: %v; the head holds %q", err, leaked, u.head())
	}
}

func TestALongPipeIsSentAgainToANewLeader(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	archive := makeTar(t, "a=1", "zeros="+strings.Repeat("\x00", 65<<20))
	_, err := u.run([]option{failing(loseUploads)}, func(p *Publisher) error {
		return p.Tar(t.Context(), struct{ io.Reader }{bytes.NewReader(archive)})
	})
	if err != nil || !slices.Equal(slices.Sorted(maps.Keys(u.head())), []string{"a", "zeros"}) {
		t.Errorf("got %v", err)
	}
}

func TestUnusualTarsAreAccepted(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	twice := makeTar(t, ".slipwayignore=*.tmp", ".slipwayignore=>.slipwayignore", "a.tmp=", "a=1")
	const skippableFrame = "\x50\x2a\x4d\x18\x04\x00\x00\x00size" // as pzstd writes
	_, err := u.tar([]byte(skippableFrame+compress(t, "zstd", string(twice))), ignoring)
	if err != nil || !maps.Equal(u.head(), tree{".slipwayignore": file("*.tmp"), "a": file("1")}) {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}
