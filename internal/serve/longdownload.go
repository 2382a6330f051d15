package serve

import (
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// expiryCheck is how long a download may keep all of a version that has expired.
const expiryCheck = 5 * time.Second

// A partHolder is a [Store] that can keep a part of a version without the rest.
type partHolder interface {
	AcquirePart(node object.ID) (release func())
}

// narrowHold has a download give up its version once that has expired, and hold only its file's chunk list until end.
func narrowHold(s Store, version uint64, releaseVersion func(), chunkList object.ID) (end func()) {
	parts, ok := s.(partHolder)
	if !ok || chunkList.IsZero() {
		return func() {}
	}
	var mu sync.Mutex
	var timer *time.Timer // nil after the end
	releaseFile := func() {}
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(expiryCheck, func() {
		mu.Lock()
		defer mu.Unlock()
		switch {
		case timer == nil:
		case hasExpired(s, version):
			releaseFile = parts.AcquirePart(chunkList)
			releaseVersion()
		default:
			timer.Reset(expiryCheck)
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		timer.Stop()
		timer = nil
		releaseFile()
	}
}

func hasExpired(s Store, version uint64) bool {
	_, release, err := s.AcquireWhole(version)
	if err == nil {
		release()
	}
	return errors.Is(err, fail.ErrExpired)
}
