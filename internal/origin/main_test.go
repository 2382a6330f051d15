package origin

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

// TestMain runs more tests at once than a small machine has cores, since most of
// their time goes in waiting for elections and timeouts. -parallel overrides it.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), 5))); err != nil {
		panic(err)
	}
	os.Exit(m.Run())
}

// Check lends check to the tests outside the package.
var Check = check

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
