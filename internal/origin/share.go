package origin

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/units"
)

// Each publisher has a share of the disk and of memory, so that one that runs
// wild holds up only itself.
const (
	// An upload's call holds about 2 MiB, and a publish up to 100. Further ones wait.
	uploadsAtOnce   = 64
	publishesAtOnce = 8
)

// leftForOthers is how much of the disk must be free for an upload of own bytes to
// go on, if its publisher holds so many. A first import can take nearly all, yet
// however many take all that they may, some is left for the next.
func leftForOthers(own, held uint64) uint64 {
	// The margin is for the calls under way, and the store's reserve, which grows in steps.
	const margin = 256 << 20
	left := held/16 + min(held, margin)
	if own < parcelBytes { // a small publish may follow one that was too large
		return left / 2
	}
	return left
}

// uploadName names a request's use of the store.
func uploadName(by credential.Identity, request string) string {
	return url.PathEscape(by.Name) + "/" + request
}

func publisherOf(upload string) string {
	publisher, _, _ := strings.Cut(upload, "/")
	return publisher
}

// checkShare refuses more of an upload whose publisher has had its share of the disk.
func (n *node) checkShare(upload string) error {
	free, err := n.disk.fs.Free(n.dir)
	if err != nil {
		return fmt.Errorf("measure the disk: %w", err)
	}
	if own, held := n.leases.receive(upload, 0); leftForOthers(own, held) > free {
		return fail.As(store.ErrFull, "no space left for this publisher: its recent uploads take %v, and the last %v are kept for others",
			units.Bytes(held), units.Bytes(free))
	}
	return nil
}

// slots limits how many calls of one kind each publisher has under way.
type slots struct {
	each        int64
	byPublisher sync.Map
}

func (s *slots) take(ctx context.Context, by credential.Identity) (free func(), err error) {
	found, _ := s.byPublisher.LoadOrStore(by.Name, semaphore.NewWeighted(s.each))
	own := found.(*semaphore.Weighted)
	return func() { own.Release(1) }, own.Acquire(ctx, 1)
}
