package succession

import (
	"crypto/sha256"
	"runtime"
	"time"
)

// CPUShare computes for about so long, and returns the share of that time for which the host let it run, from 0 to 1.
// Other guests, other processes and quotas lower that. The process's own load doesn't, and nor does a slow processor.
func CPUShare(span time.Duration) float64 {
	work := make([]byte, 128<<10)
	return shareOf(span, func() { work[0] = sha256.Sum256(work)[0] })
}

// shareOf repeats a step, and takes the fastest for what each would take undisturbed.
func shareOf(span time.Duration, step func()) float64 {
	const yieldEvery = 4 * time.Millisecond // well before Go would preempt it
	var steps, total, yielded, fastest time.Duration
	for ; total < span; steps++ {
		began := time.Now()
		step()
		took := max(time.Since(began), time.Microsecond)
		if total += took; steps == 0 || took < fastest {
			fastest = took
		}
		if total-yielded > yieldEvery {
			yielded = total
			runtime.Gosched()
		}
	}
	return float64(steps*fastest) / float64(total)
}
