package serve

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

func TestKnownASmallMirrorsSocketsFitItsMemory(t *testing.T) {
	const overshoot = 64 << 10 // by which the kernel lets a socket pass any limit
	s := sizeWithin(Config{}, 1<<20)
	var fault error
	if held := s.connections * overshoot; held > s.unsent {
		fault = fmt.Errorf("its %d sockets may hold %d MiB, and are allowed %d", s.connections, held>>20, s.unsent>>20)
	}
	testbug.Known(t, "sockets-pass-a-small-mirrors-memory", fault)
}
