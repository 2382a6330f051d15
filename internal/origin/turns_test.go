package origin_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/testutil/testcluster"
)

const slowFolders = 50

// A slowOrigin has folders with ignore files, which are read each time that a deletion there is judged.
// A paused read stands in for millions of changes.
type slowOrigin struct {
	*cluster
	deletions change
	read      sync.Map // the offsets of those files
	pauses    atomic.Bool
	resume    func()
}

// startSlowOrigin runs on the real clock, since the store's probe waits for a read on a lock.
func startSlowOrigin(t *testing.T) *slowOrigin {
	const pattern = "watched-pattern"
	resumed := make(chan struct{})
	o := &slowOrigin{resume: sync.OnceFunc(func() { close(resumed) })}
	watchReads := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && bytes.Contains(startOfRead(op), []byte(pattern)) {
			pauses := o.pauses.Load()
			if o.read.Store(op.Offset, true); pauses {
				<-resumed
			}
		}
		return nil
	})
	o.cluster = testcluster.Start(t, testcluster.Options{FS: func() vfs.FS { return errorfs.Wrap(vfs.Default, watchReads) }})
	t.Cleanup(o.resume)
	before := files{}
	for i := range slowFolders {
		before[fmt.Sprintf("d/%02d/.slipwayignore", i)] = fmt.Sprint(pattern, i)
		before[fmt.Sprintf("d/%02d/f", i)] = "doomed"
		o.deletions.Delete = append(o.deletions.Delete, fmt.Sprintf("d/%02d/f", i))
	}
	o.deletions.Request = request{Base: o.Publish(before), Intent: &control.Intent{Exclusions: new(control.Exclusions)}}
	return o
}

// startOfRead is enough for a frame's header and the first words of its object.
func startOfRead(op errorfs.Op) []byte {
	start := make([]byte, 80)
	if file, err := os.Open(op.Path); err == nil {
		defer file.Close()
		_, _ = file.ReadAt(start, op.Offset)
	}
	return start
}

func (o *slowOrigin) reads() (count int64) {
	for range o.read.Range {
		count++
	}
	return count
}

func (o *slowOrigin) awaitReads(t *testing.T, want int64) {
	testcluster.Eventually(t, func() error {
		if reads := o.reads(); reads < want {
			return fmt.Errorf("%d ignore files have been read, not %d", reads, want)
		}
		return nil
	})
}

// pauseSecondPass returns a publish of builder's that is being judged again, since another has made one of its changes first.
func (o *slowOrigin) pauseSecondPass(t *testing.T) *openPublish {
	long, changes := startPublishOn(t, o.Client(o.Grant(credential.Publisher, "builder")), o.deletions.Request, files{"both": "the same"})
	long.changes <- changes[0]
	for _, path := range o.deletions.Delete {
		long.changes <- manifest.Change{Path: path}
	}
	long.send(manifest.Change{Path: "e"})
	o.awaitReads(t, slowFolders)
	o.Publish(files{"both": "the same"})
	o.read.Clear()
	o.pauses.Store(true)
	close(long.changes)
	o.awaitReads(t, 1)
	return long
}

func TestARevocationEndsAnOvertakenPublishsSecondPass(t *testing.T) {
	o := startSlowOrigin(t)
	long := o.pauseSecondPass(t)
	check(t, o.Admin.Revoke(t.Context(), "builder"))
	o.resume()
	wantError(t, <-long.result, control.ErrDenied)
	if reads := o.reads(); reads >= slowFolders {
		t.Errorf("it went on for %d reads", reads)
	}
	o.Publish(files{"next": "publish"})
}

func TestAnOvertakenPublishHoldsUpNobody(t *testing.T) {
	o := startSlowOrigin(t)
	long := o.pauseSecondPass(t)
	o.Publish(files{"small": "publish"})
	o.resume()
	check(t, <-long.result)
	o.wantBoth(t, o.deletions.Base+3)
}

func TestAPublishThatStallsInItsTurnHoldsUpNobody(t *testing.T) {
	o := startSlowOrigin(t)
	o.pauses.Store(true)
	stalled := make(chan error, 1)
	client := o.Client(o.AdminKey)
	go func() {
		_, err := o.deletions.Send(t.Context(), client)
		stalled <- err
	}()
	o.awaitReads(t, 1)
	o.Publish(files{"small": "publish"})
	o.resume()
	check(t, <-stalled)
	o.wantBoth(t, o.deletions.Base+2)
}

func (o *slowOrigin) wantBoth(t *testing.T, version uint64) {
	wantFiles(t, o.Nodes[0], version, files{"small": "publish"})
	if status, _ := get(fmt.Sprint(o.Nodes[0].URL, "/v/", version, "/d/07/f")); status != http.StatusNotFound {
		t.Errorf("a deleted file gives %d", status)
	}
}
