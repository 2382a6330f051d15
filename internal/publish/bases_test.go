package publish

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestTheNextPublishKnowsASlowLinksRateForADay(t *testing.T) {
	dir := t.TempDir()
	first := openBaseCache(dir)
	first.uploaded, first.busy = 2_000_000, 4*time.Second
	first.close()
	if rate := openBaseCache(dir).rate; first.rate != 0 || rate != 500_000 {
		t.Errorf("the first knew of %v, and the next of %v", first.rate, rate)
	}
	long := time.Now().Add(-2 * remeasureAfter)
	if err := os.Chtimes(filepath.Join(first.dir, slowFile), long, long); err != nil {
		t.Fatal(err)
	}
	if rate := openBaseCache(dir).rate; rate != 0 {
		t.Errorf("two days later it knew of %v", rate)
	}
}
