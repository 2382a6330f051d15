package delta

import (
	"runtime"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

// Slack is how much later than whole objects a patch may be and still be taken.
// People pay for bytes, and no estimate of a link is finer than that.
const Slack = 250 * time.Millisecond

// ApplyWorkers is how many segments a receiver applies at once, at about 5 MB each.
func ApplyWorkers() int { return min(runtime.GOMAXPROCS(0), 8) }

// A Receiver chooses between patches and whole objects, by which would be sooner.
type Receiver struct {
	Rate    float64 // of its link, in bytes a second
	Workers int
}

// TimeFor returns how long the link takes over so many bytes.
func (r Receiver) TimeFor(bytes uint64) time.Duration {
	return time.Duration(float64(bytes) / r.Rate * float64(time.Second))
}

// Prefers reports whether to fetch and apply a chain of patches, in place of so
// many bytes of whole objects.
func (r Receiver) Prefers(chain []trust.SignedPatch, whole uint64) bool {
	var size, work uint64
	for _, p := range chain {
		size += p.Size
		work += p.Work
	}
	patched := r.TimeFor(size) + time.Duration(work)/time.Duration(r.Workers)
	return len(chain) > 0 && size < whole && patched <= r.TimeFor(whole)+Slack
}
