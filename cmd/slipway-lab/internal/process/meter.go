package process

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

// watchMemory samples a process until the returned function is called, which
// gives the most that it and its children held together. A process that lives
// for only a few milliseconds reads low.
func watchMemory(pid int) (peak func() uint64) {
	ctx, stop := context.WithCancel(context.Background())
	result := make(chan uint64)
	go func() {
		var most uint64
		for start := time.Now(); delay.For(ctx, min(2*time.Millisecond+time.Since(start)/20, 100*time.Millisecond)); {
			most = max(most, familyPeak(pid))
		}
		result <- most
	}()
	return func() uint64 { stop(); return <-result }
}

func familyPeak(pid int) uint64 {
	total := UsageOf(pid).PeakRSS
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", pid)) // none once it has ended
	for field := range strings.FieldsSeq(string(children)) {
		if child, err := strconv.Atoi(field); err == nil {
			total += familyPeak(child)
		}
	}
	return total
}
