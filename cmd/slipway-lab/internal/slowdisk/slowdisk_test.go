package slowdisk

import (
	"context"
	"testing"
)

func TestAnInterruptedBenchStillRunsItsDisksCommands(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := run(ctx, "true"); err != nil {
		t.Error(err)
	}
}
