package mirror

import (
	"bytes"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

func TestFirstCopyLeavesReplacedFilesUntilLast(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		u.retention = time.Minute
		c, replaced := u.config(), []byte("replaced")
		c.DownloadLimit = 100e3
		m := start(t, c)
		u.publish(files{"a": noise(1, 3<<20), "b": replaced})
		time.Sleep(20 * time.Second)
		u.publish(files{"b": noise(2, 100<<10)})
		time.Sleep(3 * time.Second)

		// It had already asked for all of so small a tree. A restart has it choose again.
		m.stop()
		var asked atomic.Bool
		u.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
			body, id := must(io.ReadAll(r.Body)), object.Sum(replaced)
			r.Body = io.NopCloser(bytes.NewReader(body))
			asked.CompareAndSwap(false, r.URL.Path == wire.PathObjects && bytes.Contains(body, id[:]))
			return false
		}))
		m = start(t, c)
		if time.Sleep(5 * time.Second); asked.Load() || m.version() != 0 {
			t.Errorf("at version %d, it had asked for the replaced file: %v", m.version(), asked.Load())
		}
		m.await(1)
		m.expect("/v/1/b", 200, replaced)
	})
}
