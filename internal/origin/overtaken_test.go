package origin_test

import (
	"context"
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/testbug"
	"github.com/harborline/slipway/internal/testcluster"
)

const overtakenIndexes = 50

// An overtakenPublish is one of builder's that the origin is working out again, since another
// came first. Each pass reads its indexes, and a paused read stands in for millions of changes.
type overtakenPublish struct {
	*openPublish
	resume                  func()
	firstReads, secondReads atomic.Int64
}

// pauseSecondPass runs on the real clock, since the store's probe waits for a read on a lock.
func pauseSecondPass(t *testing.T) (*cluster, *overtakenPublish) {
	resumed := make(chan struct{})
	p := &overtakenPublish{resume: sync.OnceFunc(func() { close(resumed) })}
	watchReads := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt {
			return nil
		}
		switch stack := string(debug.Stack()); {
		case !strings.Contains(stack, ".checkIndexDate("):
		case strings.Contains(stack, ".refresh("):
			p.secondReads.Add(1)
			<-resumed
		default:
			p.firstReads.Add(1)
		}
		return nil
	})
	c := testcluster.Start(t, testcluster.Options{FS: func() vfs.FS { return errorfs.Wrap(vfs.Default, watchReads) }})
	t.Cleanup(p.resume)
	awaitRead := func(reads *atomic.Int64) {
		testcluster.Eventually(t, func() error {
			if reads.Load() == 0 {
				return fmt.Errorf("no index has been read, and %d results are in", len(p.result))
			}
			return nil
		})
	}

	before, after := files{}, files{}
	for i := range overtakenIndexes {
		path := fmt.Sprint("dists/", i, "/Release")
		before[path] = fmt.Sprint("before ", i)
		after[path] = fmt.Sprint("after ", i)
	}
	builder := c.Client(c.Grant(credential.Publisher, "builder"))
	long, changes := startPublishOn(t, builder, c.Publish(before), after)
	p.openPublish = long
	for _, change := range changes {
		long.changes <- change
	}
	long.send(manifest.Change{Path: "e"})
	awaitRead(&p.firstReads)
	c.Publish(files{"first": "overtakes"})
	close(long.changes)
	awaitRead(&p.secondReads)
	return c, p
}

func TestARevocationEndsAnOvertakenPublishsSecondPass(t *testing.T) {
	t.Parallel()
	c, long := pauseSecondPass(t)
	check(t, c.Admin.Revoke(t.Context(), "builder"))
	long.resume()
	wantError(t, <-long.result, control.ErrDenied)
	if reads := long.secondReads.Load(); reads >= overtakenIndexes {
		t.Errorf("it went on for %d reads", reads)
	}
	c.Publish(files{"next": "publish"})
}

func TestKnownAnOvertakenPublishHoldsUpNobody(t *testing.T) {
	t.Parallel()
	c, long := pauseSecondPass(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, fault := change{Files: files{"small": "publish"}}.Send(ctx, c.Client(c.AdminKey))
	long.resume()
	check(t, <-long.result)
	testbug.Known(t, "new-long-stream-redone-under-head-lock", fault)
}
